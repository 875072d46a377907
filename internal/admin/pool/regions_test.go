package pool

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geojson"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestAProvidersOwnRegionNeedsNoName(t *testing.T) {
	const (
		polygon = `{"type":"Polygon","coordinates":[[[1,2],[3,2],[3,4],[1,2]]]}`
		other   = `{"type":"Polygon","coordinates":[[[5,6],[7,6],[7,8],[5,6]]]}`
	)
	feature := func(properties, geometry string) string {
		return `{"type":"Feature","properties":{` + properties + `},"geometry":` + geometry + `}`
	}
	collection := func(features string) string { return `{"type":"FeatureCollection","features":[` + features + `]}` }
	read := func(text string) ([]client.LngLat, error) {
		path := filepath.Join(t.TempDir(), "region.geojson")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		first, more, err := ReadRegion("corvid", path)
		return append(first, slices.Concat(more...)...), err
	}
	rival := feature(`"name":"Halden"`, other)

	for _, text := range []string{
		polygon, "\ufeff" + polygon, feature("", polygon), collection(feature("", polygon)),
		collection(rival + "," + feature(`"name":"Corvid"`, polygon)),
	} {
		got, err := read(text)
		require.NoError(t, err, text)
		require.Equal(t, []client.LngLat{{1, 2}, {3, 2}, {3, 4}, {1, 2}}, got, text)
	}
	both, err := read(`{"type":"MultiPolygon","coordinates":[[[[1,2],[3,2],[3,4]]],[[[55,6],[57,6],[57,8]]]]}`)
	require.NoError(t, err)
	require.Equal(t, []client.LngLat{{1, 2}, {3, 2}, {3, 4}, {55, 6}, {57, 6}, {57, 8}}, both)
	for text, why := range map[string]string{
		`{"type":"Point","coordinates":[1,2]}`:                                                                    "must be one Polygon",
		collection(rival + "," + feature(`"name":"Tessel"`, polygon)):                                             `none with the id "corvid"`,
		`{"type":"MultiPolygon","coordinates":[[[[1,2],[3,2],[3,4]]],[[[5,6],[9,6],[9,9]],[[8,7],[8,8],[7,7]]]]}`: "without holes",
		collection("null"):  "is null",
		feature("", "null"): "is not a GeoJSON",
		"null":              "has no features",
		"{":                 "is not a GeoJSON",
	} {
		_, err := read(text)
		require.ErrorContains(t, err, why, text)
	}
}

func TestAnIDKeepsAccentedLetters(t *testing.T) {
	for name, want := range map[string]string{
		"Bâle": "bale", "Bôle": "bole", "Ba\u0302le": "bale", "Zürich Süd": "zurich-sud", "Łódź": "lodz", "Großhøj": "grosshoj", "東京": "provider1",
	} {
		feature := geojson.NewFeature(orb.Polygon{{{1, 2}, {3, 2}, {3, 4}, {1, 2}}})
		feature.Properties["name"] = name
		region, err := regionOf(feature, 0)
		require.NoError(t, err)
		require.Equal(t, want, region.ID)
	}
}

func TestANullInARegionIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "regions.geojson")
	require.NoError(t, os.WriteFile(path, []byte(`{"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {"name": "one"},
		"geometry": {"type": "Polygon", "coordinates": [[[10, 50], [11, 50], [null, 51], [10, 50]]]}}]}`), 0o600))
	_, err := ReadRegions(path)
	require.ErrorContains(t, err, "features.0.geometry.coordinates.0.2 is [null,51]")
	_, _, err = ReadRegion("one", path)
	require.ErrorContains(t, err, "must be [longitude, latitude]")
}
