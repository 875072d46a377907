package route

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

func TestACopterThatWouldLookPastAJumpIsRefused(t *testing.T) {
	const tag, camera, toTag, held = "2 600 7 0 0 0 0 0 0", "2 206 10 0 0 0 0 0 0", "2 601 7 2 0 0 0 0 0", "3 16 1 0 0 0 45.009 -93 40"
	for name, c := range map[string]struct {
		flyer   string
		items   []string
		refused bool
	}{
		"to a tag":                    {arduCopter, []string{tag, further, north, toTag, further, landHere}, true},
		"to another command":          {arduCopter, []string{camera, further, north, "2 177 2 2 0 0 0 0 0", camera, further, landHere}, true},
		"to a waypoint":               {arduCopter, []string{further, north, "2 177 2 2 0 0 0 0 0", further, landHere}, false},
		"after a hold":                {arduCopter, []string{tag, further, held, toTag, further, landHere}, false},
		"before a delay":              {arduCopter, []string{tag, further, north, toTag, "2 93 1 -1 -1 -1 0 0 0", further, landHere}, false},
		"before a landing":            {arduCopter, []string{tag, further, north, toTag, landHere}, false},
		"never taken":                 {arduCopter, []string{tag, further, north, "2 601 7 0 0 0 0 0 0", further, landHere}, false},
		"to where it would go anyway": {arduCopter, []string{north, toTag, camera, tag, further, landHere}, false},
		"by an aeroplane":             {arduPlane, []string{tag, further, north, toTag, further, landHere}, false},
	} {
		_, err := planOf(plan(c.flyer, "", append([]string{takeOff}, c.items...)...))
		if c.refused {
			require.ErrorContains(t, err, "hold time of 1 s", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}

func TestAHomeThatHasAFlyingHeightIsNotTrusted(t *testing.T) {
	r := plan(arduCopter, "", takeOff, north, landHere)
	r.File = "QGC WPL 110\n0 1 0 16 0 0 0 0 45 -93 40 1\n1 0 " + takeOff + " 1\n2 0 " + north + " 1\n3 0 " + landHere + " 1\n"
	r.Aircraft, r.GroundM, r.GroundElevationM, r.TakeoffElevationM, r.HomeAltitudeM = "copter", nil, nil, nil, nil
	_, err := planOf(r)
	require.ErrorContains(t, err, "set takeoff_elevation_m (the file's home has the height of")

	// Its take-off may be anywhere in a range of ground that has that height too.
	for _, known := range []func(*Request){
		func(r *Request) { r.TakeoffElevationM, r.GroundElevationM = new(250.0), nil },
		func(r *Request) { r.TakeoffElevationM, r.GroundElevationM = nil, []float64{30, 250} },
	} {
		volumes, err := planOf(with(r, known))
		require.NoError(t, err)
		require.True(t, volumes.Contains(geo.LngLat{Lng: -93, Lat: latitudeAt(500)}, 222+40, after(75)))
	}
}

func TestAHomeMayBeInFeet(t *testing.T) {
	inMetres, inFeet, between := northAt(500, 75), northAt(500, 75), northAt(500, 75)
	inMetres[2], inFeet[2], between[2] = 250-28+40, 250*0.3048-28+40, 170
	r := with(request(rows(takeOff, north, landHere)), func(r *Request) { r.Aircraft = "copter" })
	checkSightings(t, r, []sighting{inMetres, inFeet}, []sighting{between})
	r.GroundElevationM = []float64{60, 260}
	checkSightings(t, r, []sighting{inMetres, inFeet}, []sighting{between})
	r.GroundElevationM = []float64{240, 260}
	checkSightings(t, r, []sighting{inMetres}, []sighting{inFeet})
	r.GroundElevationM, r.TakeoffElevationM = nil, new(250*0.3048)
	checkSightings(t, r, []sighting{inFeet}, []sighting{inMetres})
}

func TestAMissionTooLongForBothUnitsAsksForItsTakeOff(t *testing.T) {
	items := []string{takeOff}
	for k := 1.0; k <= geo.MaxVolumes/2; k++ {
		items = append(items, waypointAt(20*k, 40))
	}
	r := with(request(rows(append(items, landHere)...)), func(r *Request) { r.Aircraft, r.LandingElevationM = "copter", []float64{70, 110} })
	_, err := planOf(r)
	require.ErrorContains(t, err, "set takeoff_elevation_m (the file's home, at 250, may be in metres or feet")
	r.TakeoffElevationM = new(250.0)
	volumes, err := planOf(r)
	require.NoError(t, err)
	require.Greater(t, volumes.Len(), geo.MaxVolumes/2)
}

func TestARowZeroThatMayBeFlownIsRefused(t *testing.T) {
	for row, want := range map[string]string{
		"3 22 0 0 0 0 45 -93 100": "line 2 is row 0 and has command 22",
		"3 16 0 0 0 0 45 -93 100": "line 2 is row 0 and its frame puts it 100 m in the air",
		"3 16 0 0 0 0 45 -93 0":   "",
		"0 0 0 0 0 0 0 0 0":       "",
	} {
		r := with(request(strings.Replace(rows(takeOff, north, landHere), "0 16 0 0 0 0 45 -93 250", row, 1)), fromHome)
		r.Aircraft = "copter"
		if want != "" {
			requireRefusal(t, r, want)
			r.Autopilot = "ardupilot"
		}
		checkSightings(t, r, []sighting{northAt(500, 75)}, nil)
	}
}
