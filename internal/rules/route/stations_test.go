package route

// These tests are of files that ground stations, or releases of an autopilot, do not all fly alike.

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func TestArduCopterMayForgetASpeedBeforeItsFirstWaypoint(t *testing.T) {
	const fast, overThePad = "2 178 1 20 -1 0 0 0 0", "3 16 0 0 0 0 45 -93 40"
	early, late := plan(arduCopter, "", takeOff, fast, further, landAtHome), plan(arduCopter, "", takeOff, overThePad, fast, further, landAtHome)
	atItsOwnSpeed := []sighting{offHome(0, 1900, 40, 210)}
	checkSightings(t, early, atItsOwnSpeed, nil)
	checkSightings(t, late, nil, atItsOwnSpeed)

	early.SpeedMS, late.SpeedMS = nil, nil
	_, err := Fly(early, nil)
	require.ErrorContains(t, err, "set speed_m_s")
	require.NoError(t, doubtOf(t, late))

	const shortStop = "2 93 5 -1 -1 -1 0 0 0"
	again := with(plan(arduCopter, "", takeOff, overThePad, fast, north, landHere, shortStop, takeOff, landAtHome), level)
	again.SpeedMS = nil
	_, err = Fly(again, nil)
	require.ErrorContains(t, err, "set speed_m_s", "a second take-off may reset it")
}

func TestALinesMissionSetsItsRatesOnlyForArduPilot(t *testing.T) {
	for autopilot, kinds := range map[string]string{"ardupilot": "[2,2,3,1]", "px4": "[1]"} {
		r := with(hop("takeoff", 60), func(r *Request) { r.Autopilot, r.DescentMS = autopilot, new(2.0) })
		back, err := grant(t, r).AsPlan(t.Context())
		require.NoError(t, err)
		require.JSONEq(t, kinds, gjson.Get(back.File, "mission.items.#(command==178)#.params.0").Raw)
	}
}

func TestAJumpForPX4IsOnlyInAPlan(t *testing.T) {
	items := []string{takeOff, north, facing, "2 177 2 1 0 0 0 0 0", landAtHome}
	table := with(request(rows(items...)), level)
	for _, table.Autopilot = range []string{"", "px4"} {
		require.ErrorContains(t, doubtOf(t, table), "for PX4 use a .plan")
	}
	table.Autopilot = "ardupilot"
	asPlan, err := grant(t, table).AsPlan(t.Context())
	require.NoError(t, err)

	asPlan.Autopilot = "px4"
	require.NoError(t, doubtOf(t, asPlan))
	_, err = grant(t, asPlan).AsWaypoints(t.Context())
	require.ErrorAs(t, err, new(Unfit))
	require.ErrorContains(t, err, "for PX4 use a .plan")
}

func TestCommandZeroIsRefusedByName(t *testing.T) {
	_, err := Fly(request(rows(takeOff, north, "2 0 0 0 0 0 0 0 0", landAtHome)), nil)
	require.ErrorContains(t, err, "line 5 has command 0")
}

func TestAirpactsFenceIsKnownByItsCornersAlone(t *testing.T) {
	back, err := grant(t, with(plan(arduCopter, "", takeOff, north, landHere), level)).AsPlan(t.Context())
	require.NoError(t, err)
	corners := gjson.Get(back.File, "geoFence.polygons.0.polygon")
	saved := func(polygon string) *Request { // QGroundControl writes only the members that it knows.
		var file map[string]any
		require.NoError(t, json.Unmarshal([]byte(back.File), &file))
		var fence any
		require.NoError(t, json.Unmarshal([]byte(`{"version":2,"circles":[],"polygons":[{"version":1,"inclusion":true,"polygon":`+polygon+`}]}`), &fence))
		file["geoFence"] = fence
		delete(file, "airpact")
		text, err := json.Marshal(file)
		require.NoError(t, err)
		return with(request(string(text)), level)
	}
	course, err := Open(saved(corners.Raw), nil)
	require.NoError(t, err)
	require.Empty(t, course.Fences)

	wider := with(saved(corners.Raw), func(r *Request) { r.MarginM = new(100.0) })
	again, err := grant(t, wider).AsPlan(t.Context())
	require.NoError(t, err)
	require.Len(t, gjson.Get(again.File, "geoFence.polygons").Array(), 1)
	require.NotEqual(t, corners.Get("0.0").Num, gjson.Get(again.File, "geoFence.polygons.0.polygon.0.0").Num, "it is replaced")

	course, err = Open(saved(strings.Replace(corners.Raw, corners.Get("0.0").Raw, "44.99", 1)), nil)
	require.NoError(t, err)
	require.Len(t, course.Fences, 1, "one that the operator has edited is the operator's")
}

func TestAMissionThatBeginsInTheAirHasItsHomeInsideItsFence(t *testing.T) {
	g := grant(t, with(hop("sea_level", 310), func(r *Request) { r.Autopilot, r.TakesOff = "px4", new(false) }))
	back, err := g.AsPlan(t.Context())
	require.NoError(t, err)
	require.JSONEq(t, "[45,-93,0]", gjson.Get(back.File, "mission.plannedHomePosition").Raw)
	requireInside(t, g, &Request{File: back.File})
}
