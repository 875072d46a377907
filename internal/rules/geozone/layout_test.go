package geozone

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

func TestEveryLayoutGivesTheSameZone(t *testing.T) {
	const (
		who     = `"identifier": "Z1", "country": "CHE", "type": "COMMON", "restriction": "PROHIBITED"`
		limits  = `"uomDimensions": "FT", "lowerLimit": 400, "lowerVerticalReference": "AGL", "upperLimit": 3000, "upperVerticalReference": "AGL"`
		volume  = `{` + limits + `, "horizontalProjection": {` + square + `}}`
		plain   = `{` + who + `, "geometry": [` + volume + `]}`
		layer   = `"lower": 400, "lowerReference": "AGL", "upper": 3000, "upperReference": "AGL"`
		dressed = `{"type": "Feature", "geometry": {` + square + `}, "properties": {%s}}`
	)
	want := read(t, valley, plain)
	floorM, _ := want.Plan.Altitudes(0)
	require.InDelta(t, 450+121.92, floorM, 0.01)
	for _, text := range []string{
		"[" + plain + "]", `{"uasZones": [` + plain + `]}`, `{"genericReply": {}, "uasZones": ` + collection(feature(square, layer+`, "uom": "ft"`, "")) + `}`,
		collection(fmt.Sprintf(dressed, who+`, "geometry": `+volume)),
		collection(fmt.Sprintf(dressed, who+`, "geometry": [`+volume+`]`)),
		collection(fmt.Sprintf(dressed, who+`, "geometry": {`+limits+`}`)),
		collection(fmt.Sprintf(dressed, who+`, `+limits)),
		collection(fmt.Sprintf(dressed, who+`, `+layer+`, "uom": "FT"`)),
		collection(fmt.Sprintf(dressed, who+`, `+layer+`, "UOM": "ft", "uom": null, "uomDimensions": "", "layer": ""`)),
		collection(fmt.Sprintf(dressed, `"identifier": "Z1", "country": "CHE", "type": "PROHIBITED", "restriction": "", "limitedApplicability": "",
			"applicability": null, "geometry": "", "layer": {`+layer+`, "uom": "ft", "uomDimensions": "", "lowerLimit": null}`)),
		collection(`{"type": "Feature", "geometry": {"type": "Point", "coordinates": [8, 47]}, "properties": {` + who + `, "geometry": ` + volume + `}}`),
		collection(fmt.Sprintf(dressed, `"UASZone": {"identifier": "Z1", "country": "CHE", "type": "PROHIBITED"}, "verticalLayer": {`+layer+`, "UOM": "FT"},
			"datasetMetadata": {"validFrom": "", "validTo": ""}, "limitedApplicability": [{"startDateTime": ""}]`)),
	} {
		file, err := Read([]byte(text), valley, today)
		require.NoError(t, err, text)
		require.Len(t, file.Zones, 1)
		require.Equal(t, want.Name, file.Zones[0].Name, text)
		require.Equal(t, want.Plan.Volumes(), file.Zones[0].Plan.Volumes(), text)
		require.Empty(t, file.Zones[0].Notes, text)
	}
	elsewhere := read(t, valley, fmt.Sprintf(dressed, who+`, "geometry": `+strings.ReplaceAll(volume, "[8", "[9")))
	for _, at := range []geo.LngLat{inside, {Lng: 9.005, Lat: 47.005}} {
		require.True(t, elsewhere.Plan.Contains(at, 600, today.UnixMicro()), "both outlines are closed")
	}
	require.Len(t, read(t, valley, fmt.Sprintf(dressed, who)).Notes, 2, "of the floor and the ceiling")
	require.True(t, read(t, valley, scheduled(`{"day": "", "startTime": "", "endTime": ""}`)).Plan.Contains(inside, 50, today.UnixMicro()))
}

func TestAnEmptyEditionLiftsNothing(t *testing.T) {
	_, err := Read([]byte(collection()), valley, today)
	require.ErrorContains(t, err, "lift the whole set instead")
}

func TestAnEditionsDatesAreReadWhereverTheyStand(t *testing.T) {
	amsl := strings.ReplaceAll(low, "WGS84", "AMSL")
	zones := `"features": [` + feature(square, amsl, "") + `]`
	for _, layout := range []string{
		`{"metadata": {%s}, ` + zones + `}`, `{"datasetMetadata": {%s}, ` + zones + `}`, `{%s, ` + zones + `}`, `{"metadata": {}, "datasetMetadata": {%s}, ` + zones + `}`,
		`{"uasZones": {"metadata": {%s}, ` + zones + `}}`, collection(feature(square, amsl, `, "datasetMetadata": {%s}`)),
	} {
		for date, want := range map[string][2]string{
			"2027-03-10T00:00:00Z": {"2027-03-10T00:00:00Z", "2027-03-10T00:00:00Z"},
			"2027-03-10T00:00:00":  {"2027-03-09T10:00:00Z", "2027-03-10T12:00:00Z"},
			"2027-03-10":           {"2027-03-09T10:00:00Z", "2027-03-10T12:00:00Z"},
		} {
			file, err := Read(fmt.Appendf(nil, layout, `"validFrom": "`+date+`"`), valley, today)
			require.NoError(t, err, layout)
			start, _ := file.Zones[0].Plan.Span()
			require.Equal(t, want, [2]string{time.UnixMicro(start).UTC().Format(time.RFC3339), file.ValidFrom.UTC().Format(time.RFC3339)}, layout)
		}
		file, err := Read(fmt.Appendf(nil, layout, `"validFrom": "2027-03-01", "validTo": "2027-03-03", "otherGeoid": "LN02"`), &heights.Site{}, today)
		require.NoError(t, err, layout)
		require.Zero(t, file.ValidFrom)
		require.Contains(t, strings.Join(file.Zones[0].Notes, " "), "a sea level of its own")
		_, err = Read(fmt.Appendf(nil, layout, `"validTo": "2027-03-01"`), valley, today)
		require.ErrorContains(t, err, "valid only until", layout)
	}
}

func TestNamesakesAreToldApartByWhatTheyClose(t *testing.T) {
	fair, prison := feature(square, low, ""), feature(strings.ReplaceAll(square, "[8", "[9"), low, "")
	higher := feature(square, strings.Replace(low, "100", "200", 1), "")
	names := func(features ...string) (names []string) {
		file, err := Read([]byte(collection(features...)), valley, today)
		require.NoError(t, err)
		for _, zone := range file.Zones {
			names = append(names, zone.Name)
		}
		return names
	}
	first := names(fair, prison, higher)
	require.Equal(t, []string{first[2], first[1], first[0]}, names(higher, strings.ReplaceAll(prison, ", ", ",\n"), fair))
	require.Equal(t, first[1:], names(prison, higher))
	require.NotContains(t, first, names(prison)[0])
	require.Equal(t, []string{first[0], first[0] + "#2", first[0] + "#3"}, names(fair, fair, fair))
}

func TestAHoleWithNoAreaIsPassedOver(t *testing.T) {
	for _, hole := range []string{`[]`, `[[8.005, 47.005]]`, `[[8.005, 47.005], [8.005, 47.005], [8.005, 47.005]]`, `[[8.002, 47.002], [8.004, 47.004], [8.006, 47.006], [8.002, 47.002]]`} {
		zone := read(t, valley, feature(strings.TrimSuffix(square, "]")+", "+hole+"]", low, ""))
		require.Equal(t, read(t, valley, feature(square, low, "")), zone)
	}
}

func TestAZoneMayBeAllTheWorldButACountry(t *testing.T) {
	const world = `[[-180, -90], [180, -90], [180, 90], [-180, 90], [-180, -90]]`
	for _, country := range []string{
		`[[22, 58], [25, 57.5], [28, 58], [28, 59.5], [25, 59], [22, 59.5], [22, 58]]`,
		`[[25, 59], [28, 59.5], [28, 58], [25, 57.5], [22, 58], [22, 59.5], [25, 59]]`,
	} {
		zone := read(t, valley, feature(`"type": "Polygon", "coordinates": [`+world+`, `+country+`]`, low, ""))
		within := read(t, valley, feature(`"type": "Polygon", "coordinates": [`+country+`]`, low, ""))
		r := rand.New(rand.NewPCG(1, 2))
		for k := range 20_000 {
			at := geo.LngLat{Lng: 360*r.Float64() - 180, Lat: 180*r.Float64() - 90}
			if k%4 != 0 {
				at = geo.LngLat{Lng: 21 + 8*r.Float64(), Lat: 56.5 + 4*r.Float64()}
			}
			require.NotEqual(t, within.Plan.Contains(at, 50, today.UnixMicro()), zone.Plan.Contains(at, 50, today.UnixMicro()), at)
		}
	}
}

func TestANamesakeWhoseUnitChangesIsAnotherZone(t *testing.T) {
	nameIn := func(unit string) string {
		zone := `{"type": "Feature", "geometry": {` + square + `}, "properties": {"identifier": "Z1", "country": "CHE", "type": "PROHIBITED",
			"layer": {"uom": "` + unit + `", ` + low + `}}}`
		file, err := Read([]byte(collection(zone, feature(square, low, ""))), valley, today)
		require.NoError(t, err)
		return file.Zones[0].Name
	}
	require.NotEqual(t, nameIn("ft"), nameIn("m"))
}

func TestAZoneMayBeAllTheWorldButALargeCountry(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	ragged := func(b box) (ring orb.Ring) { // Every cut crosses it many times.
		for k := range 400 {
			sin, cos := math.Sincos(2 * math.Pi * float64(k) / 400)
			reach := 0.45 + 0.01*r.Float64() + 0.04*math.Sin(float64(k)/3)
			ring = append(ring, orb.Point{b.west + (b.east-b.west)*(0.5+reach*cos), b.south + (b.north-b.south)*(0.5+reach*sin)})
		}
		return append(ring, ring[0])
	}
	for _, country := range []orb.Ring{
		{{5, 58}, {12, 59}, {31, 70}, {25, 71}, {5, 62}, {5, 58}},
		{{0, 0}, {15, 0}, {30, 0}, {30, 20}, {15, 20}, {15, 10}, {0, 10}, {0, 0}},
		ragged(box{-125, 25, -67, 49}), ragged(box{-76, -56, -66, -17}), ragged(box{-74, -34, -34, 5}), ragged(box{73, 18, 135, 54}),
	} {
		text, err := json.Marshal(country)
		require.NoError(t, err)
		zone := read(t, valley, feature(`"type": "Polygon", "coordinates": [[[-180, -90], [180, -90], [180, 90], [-180, 90], [-180, -90]], `+string(text)+`]`, low, ""))
		near := country.Bound().Pad(1)
		for range 2000 {
			at := orb.Point{near.Left() + (near.Right()-near.Left())*r.Float64(), near.Bottom() + (near.Top()-near.Bottom())*r.Float64()}
			require.NotEqual(t, planar.RingContains(country, at), zone.Plan.Contains(geo.LngLat{Lng: at[0], Lat: at[1]}, 50, today.UnixMicro()), at)
		}
	}
}

func TestAListOfZonesThatIsNullIsNoList(t *testing.T) {
	file, err := Read([]byte(`{"UASZoneList": null, "features": [`+feature(square, low, "")+`]}`), valley, today)
	require.NoError(t, err)
	require.Len(t, file.Zones, 1)
	for _, empty := range []string{`{"UASZoneList": null}`, `{"UASZoneList": null, "features": []}`} {
		_, err = Read([]byte(empty), valley, today)
		require.ErrorContains(t, err, "has no zones")
	}
}

func TestAnEmptyTextIsNoListOfTimes(t *testing.T) {
	always := read(t, valley, feature(square, low, "")).Plan.Volumes()
	for _, times := range []string{
		`"applicability": ""`, `"limitedApplicability": ""`, `"limitedApplicability": [{"schedule": ""}]`, `"applicability": [{"dailyPeriod": ""}]`,
	} {
		require.Equal(t, always, read(t, valley, feature(square, low, ", "+times)).Plan.Volumes(), times)
	}
	_, err := Read([]byte(collection(feature(square, low, `, "applicability": "weekdays"`))), valley, today)
	require.ErrorContains(t, err, "must be an object")
}

func TestLimitsAmongPropertiesCountOnlyBesideTheirUnit(t *testing.T) {
	zone := read(t, valley, `{"type": "Feature", "geometry": {`+square+`}, "properties": {"identifier": "Z1", "type": "PROHIBITED",
		"lower": 3000, "lowerReference": "AMSL", "upper": 4000, "upperReference": "AMSL", "units": "ft"}}`)
	floorM, _ := zone.Plan.Altitudes(0)
	require.EqualValues(t, geo.MinAltitudeM, floorM)
}
