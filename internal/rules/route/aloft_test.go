package route

// These tests give a new route to a drone that is under way.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

func changedTo(t *testing.T, was, r *Request) *geo.Plan {
	t.Helper()
	flights, err := FlyAloft(r, nil)
	require.NoError(t, err)
	changed, err := flights[0].UnderEveryReading(grant(t, was).Plan)
	require.NoError(t, err)
	return changed
}

var inTheValley = geo.LngLat{Lng: -93, Lat: 45.009}

func TestANewRoutesStartIsNotTheTakeOff(t *testing.T) {
	out := intoAValley(func(*Request) {})
	for name, change := range map[string]func(*Request){
		"it lands": func(r *Request) {
			r.Waypoints, r.AltitudeM, r.Lands = [][]float64{{-93, 45.009, 8}, {-93, 45.009, 8}}, nil, new(true)
		},
		"it leaves": func(r *Request) {
			r.Waypoints, r.TakesOff, r.Lands = [][]float64{{-93, 45.009}, {-93, 45}}, new(true), new(true)
		},
		"it leaves, and does not say so": func(r *Request) { r.Waypoints, r.Lands = [][]float64{{-93, 45.009}, {-93, 45}}, new(true) },
	} {
		for _, autopilot := range []string{"", "ardupilot"} {
			r := with(intoAValley(change), func(r *Request) { r.Autopilot = autopilot })
			require.True(t, changedTo(t, out, r).Contains(inTheValley, valleyFloorM+25, after(15)), "%s, %s", name, autopilot)
		}
	}
	require.Equal(t, grant(t, roundTrip()).Plan.Volumes(), changedTo(t, roundTrip(), roundTrip()).Volumes(), "its own take-off is still trusted")
}

func TestALineInDoubtIsStillFlownByItsAutopilot(t *testing.T) {
	for name, omit := range map[string]func(*Request){"takes_off": func(r *Request) { r.TakesOff = nil }, "the ground": withNoGround} {
		r := with(with(hop("takeoff", 60), func(r *Request) {
			r.Waypoints, r.TakesOff, r.Autopilot, r.SpeedMS = [][]float64{{-93, 45.004}, {-93, 45.05}}, new(false), "px4", new(20.0)
		}), omit)
		require.True(t, changedTo(t, hop("takeoff", 60), r).Contains(geo.LngLat{Lng: -93, Lat: 45.004 + 3600.0/111_130}, 282, after(300)), "it keeps to 12 m/s, without %s", name)
	}
}
