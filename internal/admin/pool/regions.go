package pool

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geojson"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/outlines"
)

// Region is a provider of a new pool, with the airspace in its custody.
type Region struct {
	ID, Name     string
	Polygon      []client.LngLat
	MorePolygons [][]client.LngLat
}

// Larkmoor returns the five regions of the made-up metro, about 120 km each
// way: one downtown and four around it. Neighbours share their vertices, so the
// regions tile it exactly.
func Larkmoor() []Region {
	type p = client.LngLat
	var (
		nw, ne, se, sw     = p{-97.70, 39.05}, p{-96.30, 39.05}, p{-96.30, 37.95}, p{-97.70, 37.95}
		north, east        = p{-96.92, 39.05}, p{-96.30, 38.44}
		south, west        = p{-97.08, 37.95}, p{-97.70, 38.56}
		inN, inE, inS, inW = p{-96.98, 38.79}, p{-96.63, 38.48}, p{-97.03, 38.21}, p{-97.37, 38.52}
		inNE, inSW         = p{-96.74, 38.69}, p{-97.25, 38.31}
	)
	return []Region{
		{ID: "skyledger", Name: "SkyLedger", Polygon: []p{inN, inW, inSW, inS, inE, inNE}},
		{ID: "corvid", Name: "Corvid Ops", Polygon: []p{nw, west, inW, inN, north}},
		{ID: "halden", Name: "Halden Air", Polygon: []p{ne, north, inN, inNE, inE, east}},
		{ID: "tessel", Name: "Tessel", Polygon: []p{se, east, inE, inS, south}},
		{ID: "meridian", Name: "Meridian Uplink", Polygon: []p{sw, south, inS, inSW, inW, west}},
	}
}

// Grid returns count regions that tile Larkmoor's bounds in rows, for pools of
// other sizes.
func Grid(count int) []Region {
	const west, south, width, height = -97.70, 37.95, 1.40, 1.10
	columns := 1
	for columns*columns < count {
		columns++
	}
	rows := (count + columns - 1) / columns
	corner := func(column, row int) client.LngLat {
		return client.LngLat{west + width*float64(column)/float64(columns), south + height*float64(row)/float64(rows)}
	}
	regions := make([]Region, count)
	for i := range regions {
		c, r := i%columns, i/columns
		regions[i] = Region{
			ID:      fmt.Sprintf("provider%d", i+1),
			Name:    fmt.Sprintf("Provider %d", i+1),
			Polygon: []client.LngLat{corner(c, r), corner(c+1, r), corner(c+1, r+1), corner(c, r+1)},
		}
	}
	return regions
}

// ReadRegions reads a GeoJSON FeatureCollection with one Polygon or MultiPolygon for each
// provider. A provider's id is the feature's property "id", or else is made
// from its property "name".
func ReadRegions(path string) ([]Region, error) {
	data, err := readGeoJSON(path)
	if err != nil {
		return nil, err
	}
	collection, err := geojson.UnmarshalFeatureCollection(data)
	if err != nil {
		return nil, fmt.Errorf("%s is not a GeoJSON FeatureCollection: %w", path, err)
	}
	if collection == nil || len(collection.Features) == 0 {
		return nil, fmt.Errorf("%s has no features: give one polygon for each provider", path)
	}
	regions := make([]Region, len(collection.Features))
	seen := map[string]int{}
	for i, feature := range collection.Features {
		if regions[i], err = regionOf(feature, i); err != nil {
			return nil, fmt.Errorf("%s: features[%d] %w", path, i, err)
		}
		if first, taken := seen[regions[i].ID]; taken {
			return nil, fmt.Errorf("%s: features[%d] and features[%d] are both provider %q: give each its own name, or make them one MultiPolygon", path, first, i, regions[i].ID)
		}
		seen[regions[i].ID] = i
	}
	return regions, nil
}

// ReadRegion reads the region of the provider id. The file holds one Polygon or MultiPolygon,
// which needs no name, or is one for ReadRegions.
func ReadRegion(id, path string) (first []client.LngLat, more [][]client.LngLat, err error) {
	data, err := readGeoJSON(path)
	if err != nil {
		return nil, nil, err
	}
	if geometry := soleGeometry(data); geometry != nil {
		if first, more, err = polygonsOf(geometry); err != nil {
			return nil, nil, fmt.Errorf("%s %w", path, err)
		}
		return first, more, nil
	}
	regions, err := ReadRegions(path)
	if err != nil {
		return nil, nil, err
	}
	for _, region := range regions {
		if region.ID == id {
			return region.Polygon, region.MorePolygons, nil
		}
	}
	return nil, nil, fmt.Errorf("%s has %d regions, and none with the id %q", path, len(regions), id)
}

func readGeoJSON(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read regions: %w", err)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if err := outlines.Check(data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return data, nil
}

// soleGeometry returns nil unless data is a geometry, a feature, or a collection of one feature.
func soleGeometry(data []byte) orb.Geometry {
	if c, err := geojson.UnmarshalFeatureCollection(data); err == nil && c != nil && len(c.Features) == 1 && c.Features[0] != nil {
		return c.Features[0].Geometry
	}
	if feature, err := geojson.UnmarshalFeature(data); err == nil && feature != nil {
		return feature.Geometry
	}
	if geometry, err := geojson.UnmarshalGeometry(data); err == nil && geometry != nil {
		return geometry.Coordinates
	}
	return nil
}

var notInID = regexp.MustCompile(`[^a-z0-9]+`)

// unsplit spells out the Latin letters that are not a plain letter with an accent.
var unsplit = strings.NewReplacer("ß", "ss", "æ", "ae", "œ", "oe", "ø", "o", "đ", "d", "ð", "d", "þ", "th", "ł", "l", "ı", "i")

// plainLetters returns a name in lower case, without its accents.
func plainLetters(name string) string {
	bare, _, _ := transform.String(transform.Chain(norm.NFKD, runes.Remove(runes.In(unicode.Mn))), name) // Neither step can fail.
	return unsplit.Replace(strings.ToLower(bare))
}

func regionOf(feature *geojson.Feature, ordinal int) (Region, error) {
	if feature == nil {
		return Region{}, errors.New("is null")
	}
	var region Region
	region.Name, _ = feature.Properties["name"].(string)
	if strings.TrimSpace(region.Name) == "" {
		return region, errors.New(`needs the property "name", as text`)
	}
	region.ID, _ = feature.Properties["id"].(string)
	if region.ID == "" {
		id := notInID.ReplaceAllString(plainLetters(region.Name), "-")
		region.ID = strings.Trim(id[:min(len(id), 32)], "-")
	}
	if region.ID == "" {
		region.ID = fmt.Sprintf("provider%d", ordinal+1)
	}
	var err error
	region.Polygon, region.MorePolygons, err = polygonsOf(feature.Geometry)
	return region, err
}

func polygonsOf(geometry orb.Geometry) (first []client.LngLat, more [][]client.LngLat, err error) {
	polygons, _ := geometry.(orb.MultiPolygon)
	if polygon, ok := geometry.(orb.Polygon); ok {
		polygons = orb.MultiPolygon{polygon}
	}
	if len(polygons) == 0 || slices.ContainsFunc(polygons, func(p orb.Polygon) bool { return len(p) != 1 }) {
		return nil, nil, errors.New("must be one Polygon or MultiPolygon, without holes")
	}
	for i, polygon := range polygons {
		var vertices []client.LngLat
		for _, point := range polygon[0] {
			vertices = append(vertices, point)
		}
		if i == 0 {
			first = vertices
		} else {
			more = append(more, vertices)
		}
	}
	return first, more, nil
}
