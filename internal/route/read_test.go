package route

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/airpact/airpact/internal/geo"
)

var fixtures = []string{"delivery.waypoints", "survey.plan", "line.kml", "line.geojson"}

func fixture(t require.TestingT, name string) string {
	content, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	return string(content)
}

// request has small margins. Sea level is at -28 m, so the fixtures' home is at 222 m.
func request(file string) *Request {
	return &Request{
		File: file, Depart: depart, SpeedMS: new(10.0), ClimbMS: new(2.0), GeoidM: new(-28.0), ReturnAltitudeM: new(70.0),
		MarginM: new(5.0), VerticalMarginM: new(1.0), TimeMarginS: new(1.0), SpeedTolerance: new(0.0),
	}
}

// rows writes a .waypoints file with the fixtures' home. A row is frame, command and seven parameters.
func rows(items ...string) string {
	file := "QGC WPL 110\n0 1 0 16 0 0 0 0 45 -93 250 1\n"
	for k, it := range items {
		file += fmt.Sprintf("%d 0 %s 1\n", k+1, it)
	}
	return file
}

const (
	takeOff = "3 22 0 0 0 0 0 0 40"         // 20 s
	north   = "3 16 0 0 0 0 45.009 -93 40"  // 1,000 m from home
	further = "3 16 0 0 0 0 45.018 -93 40"  // 2,000 m
	beyond  = "3 16 0 0 0 0 45.027 -93 40"  // 3,000 m
	terrain = "10 16 0 0 0 0 45.009 -93 40" // as north
)

// sighting is a longitude, latitude, altitude and seconds after departure.
type sighting [4]float64

func checkSightings(t *testing.T, r *Request, inside, outside []sighting) {
	t.Helper()
	plan, err := Plan(r)
	require.NoError(t, err)
	for k, s := range append(inside, outside...) {
		require.Equal(t, k < len(inside), plan.Contains(geo.LngLat{Lng: s[0], Lat: s[1]}, s[2], after(s[3])), "%v", s)
	}
}

func TestMissionPlannerFile(t *testing.T) {
	checkSightings(t, request(fixture(t, "delivery.waypoints")), []sighting{
		{-93, 45, 222, 0}, {-93, 45, 242, 10}, // the take-off at 0,0 is at home
		{-93, 45.0045, 262, 70},
		{-92.99, 45.009, 272, 159},  // at the new speed
		{-92.98, 45.0097, 282, 250}, // on the loiter's rim
		{-92.98, 45, 222, 350},
	}, []sighting{
		{-93, 45.0045, 290, 70}, {-93, 45.0045, 262, 115}, {-92.99, 45.009, 272, 205}, {-92.98, 45.0099, 282, 250}, {-92.98, 45, 222, 400},
	})
}

func TestPlanFile(t *testing.T) {
	r := request(fixture(t, "survey.plan"))
	r.SpeedMS = nil // a multirotor's is hoverSpeed
	checkSightings(t, r, []sighting{
		{-93, 45.009, 262, 120}, {-92.999, 45.009, 262, 128}, // outside the survey's polygon
		{-92.9995, 45.0005, 292, 238}, {-93, 45, 222, 280}, // returns at 70 m
	}, []sighting{{-93, 45.009, 262, 75}, {-92.998, 45.005, 262, 170}, {-92.999, 45.005, 292, 170}})
}

func TestLinesAgreeInEveryFormat(t *testing.T) {
	r := request("")
	r.Waypoints = [][]float64{{-93, 45, 262}, {-93, 45.009, 262}, {-92.98, 45.009, 282}}
	want, err := Plan(r)
	require.NoError(t, err)
	for _, file := range []string{
		fixture(t, "line.kml"), fixture(t, "line.geojson"),
		`{"type": "MultiPoint", "coordinates": [[-93, 45, 262], [-93, 45.009, 262], [-92.98, 45.009, 282]]}`,
		"QGC WPL 120\n0 0 0 16 0 0 0 0 45 -93 290 1\n1 0 0 16 0 0 0 0 45.009 -93 290 1", // no home row
	} {
		got, err := Plan(request(file))
		require.NoError(t, err)
		require.GreaterOrEqual(t, got.Len(), 4)
		require.Equal(t, want.Volumes()[:got.Len()], got.Volumes())
	}
}

func TestHowAFileWasSavedMakesNoDifference(t *testing.T) {
	for _, name := range fixtures {
		file := fixture(t, name)
		want, err := Plan(request(file))
		require.NoError(t, err)
		wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.Replace(file, "UTF-8", "UTF-16", 1))
		require.NoError(t, err)
		for _, saved := range []string{
			strings.ReplaceAll(file, "\n", "\r\n"), strings.ReplaceAll(file, "\n", "\r"), "\ufeff" + file, wide,
			"\n" + strings.ReplaceAll(file, "\n", " \n\t\t\n"), strings.TrimSpace(file),
		} {
			got, err := Plan(request(saved))
			require.NoError(t, err, name)
			require.Equal(t, want, got, name)
		}
	}
}

func TestLoops(t *testing.T) {
	twice := request(rows(takeOff, north, further, "3 177 2 2 0 0 0 0 0", beyond))
	checkSightings(t, twice, []sighting{{-93, 45.009, 262, 320}, {-93, 45.009, 262, 520}, {-93, 45.027, 262, 720}},
		[]sighting{{-93, 45.009, 262, 420}, {-93, 45.009, 262, 720}, {-93, 45.027, 262, 320}})

	forever := request(rows(takeOff, north, further, "3 177 2 -1 0 0 0 0 0", beyond))
	forever.DurationS = new(3000.0)
	checkSightings(t, forever, []sighting{{-93, 45.009, 262, 2999}, {-93, 45.013, 262, 1234}, {-93, 45.027, 262, 2999}},
		[]sighting{{-93, 45.009, 262, 3005}, {-93, 45.0045, 262, 1234}})
	forever.DurationS = new(100.0)
	_, err := Plan(forever)
	require.ErrorContains(t, err, "route.duration_s: is less than")
}

func TestTerrainAndWaits(t *testing.T) {
	r := request(rows("2 93 100 0 0 0 0 0 0", takeOff, terrain, "3 16 50 0 0 0 0 0 0"))
	r.GroundM = []float64{200, 260}
	checkSightings(t, r, []sighting{{-93, 45, 242, 110}, {-93, 45.009, 240, 220}, {-93, 45.009, 300, 269}},
		[]sighting{{-93, 45.009, 262, 120}, {-93, 45.009, 302, 220}})
}

// 400 m takes 200 s to climb, and the leg only 100 s.
func TestAnAeroplaneMayGoOnBeforeItHasClimbed(t *testing.T) {
	checkSightings(t, request(rows(takeOff, "3 16 0 0 0 0 45.009 -93 440", "3 16 0 0 0 0 45.036 -93 440")),
		[]sighting{{-93, 45.0135, 562, 170}, {-93, 45.0135, 662, 270}}, []sighting{{-93, 45.0135, 664, 270}})
}

func TestWhatIsUnknownIsAskedFor(t *testing.T) {
	kml := func(mode string) string {
		return strings.Replace(fixture(t, "line.kml"), "<altitudeMode>absolute</altitudeMode>", mode, 1)
	}
	for _, test := range []struct{ file, want string }{
		{fixture(t, "line.geojson"), "speed_m_s"},
		{`{"type": "LineString", "coordinates": [[1, 1], [1, 1.01]]}`, "altitude_m speed_m_s"},
		{`{"type": "LineString", "coordinates": [[1, 1, 0], [1, 1, 50]]}`, "climb_m_s"},
		{fixture(t, "line.kml"), "geoid_m speed_m_s"},
		{kml(""), "altitude_m speed_m_s"},
		{kml("<altitudeMode>relativeToGround</altitudeMode>"), "ground_m speed_m_s"},
		{fixture(t, "survey.plan"), "geoid_m climb_m_s return_altitude_m"},
		{rows(takeOff, "3 17 0 0 0 0 0 0 40"), "geoid_m climb_m_s loiter_radius_m speed_m_s duration_s"},
		{"QGC WPL 120\n0 0 " + takeOff + " 1", "home_altitude_m home climb_m_s"},
		{"QGC WPL 110\n0 1 0 16 0 0 0 0 0 0 0 1\n1 0 " + takeOff + " 1", "home_altitude_m home climb_m_s"},
	} {
		_, err := Plan(&Request{File: test.file})
		var missing *Missing
		require.ErrorAs(t, err, &missing)
		require.ErrorAs(t, err, new(*geo.FieldError))
		var options []string
		for _, need := range missing.Needs {
			require.NotEmpty(t, need.Why)
			require.ErrorContains(t, err, "set "+need.Option)
			options = append(options, need.Option)
		}
		require.ElementsMatch(t, strings.Fields("depart "+test.want), options, test.file)
	}
}

func TestRefusals(t *testing.T) {
	for want, file := range map[string]string{
		"give either waypoints or a file":      "",
		"is not a QGroundControl":              "lat,lng\n1,2",
		"is a zip archive":                     "PK\x03\x04",
		"is not valid JSON: line 9":            fixture(t, "survey.plan")[:300],
		"is not valid KML":                     fixture(t, "line.kml")[:300],
		"has no line to fly":                   `<kml><Polygon><coordinates>1,1 2,2 1,2</coordinates></Polygon></kml>`,
		"has 2 lines":                          `{"type": "MultiLineString", "coordinates": [[[1,1],[2,2]], [[3,3],[4,4]]]}`,
		"waypoint 2 has a null":                `{"type": "LineString", "coordinates": [[1,1,5],[1,1.1,null]]}`,
		"waypoint 1 has longitude 45":          `{"type": "LineString", "coordinates": [[45,-93],[45,-94]]}`,
		"has a leg over 500 km":                `{"type": "LineString", "coordinates": [[1,1,5],[-179,-1,5]]}`,
		`item 3 ("survey") is saved without`:   strings.Replace(fixture(t, "survey.plan"), "Items", "Other", 1),
		"has no waypoints":                     rows(),
		"line 3 has 5 columns":                 rows("3 16"),
		`line 3, column 9: "45,009" is not`:    rows("3 16 0 0 0 0 45,009 -93 40"),
		"line 4 has command 82":                rows(takeOff, "3 82 0 0 0 0 45.009 -93 40"),
		"line 3 leaves the ground but":         rows("3 22 0 0 0 0 0 0 nan"),
		"line 3 has a frame":                   rows("1 16 0 0 0 0 10 10 40"),
		"line 4 jumps to item 9":               rows(takeOff, "3 177 9 1 0 0 0 0 0"),
		"line 6 is a loop within a loop":       rows(takeOff, north, further, "3 177 2 1 0 0 0 0 0", "3 177 2 1 0 0 0 0 0"),
		"has over 20000 waypoints and command": rows(takeOff, north, further, "3 177 2 1e9 0 0 0 0 0"),
		"would take over a year":               rows(takeOff, "3 16 1e300 0 0 0 45.009 -93 40"),
	} {
		_, err := Plan(request(file))
		require.ErrorAs(t, err, new(*geo.FieldError), want)
		require.ErrorContains(t, err, want)
	}
	for want, change := range map[string]func(*Request){
		"route.speed_m_s: must be between": func(r *Request) { r.SpeedMS = new(0.0) },
		"route.margin_m: must be between":  func(r *Request) { r.MarginM = new(math.NaN()) },
		"route.ground_m: must be":          func(r *Request) { r.GroundM = []float64{2, 1} },
		"route.altitude_m: is for":         func(r *Request) { r.AltitudeM = new(50.0) },
		"route.duration_s: is for":         func(r *Request) { r.DurationS = new(50.0) },
		"route.home: is for":               func(r *Request) { r.Home = []float64{1, 1} },
	} {
		r := request(fixture(t, "line.geojson"))
		change(r)
		_, err := Plan(r)
		require.ErrorContains(t, err, want)
	}
}

func FuzzPlan(f *testing.F) {
	for _, name := range fixtures {
		f.Add(fixture(f, name))
	}
	f.Add(rows(takeOff, north, "3 18 2 0 50 0 0 0 40", "3 177 2 2 0 0 0 0 0", "3 20 0 0 0 0 0 0 0"))
	f.Fuzz(func(t *testing.T, file string) {
		plan, err := Plan(request(file))
		if err != nil {
			require.ErrorAs(t, err, new(*geo.FieldError))
			return
		}
		start, end := plan.Span()
		require.Less(t, start, after(0))
		require.Greater(t, end, after(0))
	})
}
