package detour

import (
	"fmt"
	"strings"
	"testing"

	"github.com/golang/geo/r2"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// withCommand is outAndHome at 15 m/s, with a command at its far end or at its start.
func withCommand(command int, params string, isAtStart bool) *client.Route {
	r := outAndHome("", 400, 410)
	before := `{"type": "SimpleItem", "autoContinue": true, "command": 20,`
	if isAtStart {
		before = `{"type": "SimpleItem", "autoContinue": true, "command": 16,`
	}
	item := fmt.Sprintf(`{"type": "SimpleItem", "autoContinue": true, "command": %d, "frame": 2, "params": [%s, 0, 0, 0]},`, command, params)
	r.File, r.SpeedMS = strings.NewReplacer("[1, 4, -1,", "[1, 15, -1,", before, item+before).Replace(r.File), new(15.0)
	return r
}

func eastward(autopilot string, speedMS float64) *client.Route {
	return &client.Route{
		Waypoints: [][]float64{{0.49, 0.5, 40}, {0.55, 0.5, 40}}, Above: client.AboveTakeoff, HomeAltitudeM: new(400.0), GroundM: []float64{330, 410},
		Autopilot: autopilot, TakesOff: new(true), Lands: new(true), SpeedMS: &speedMS, ClimbMS: new(3.0),
	}
}

func requireHeld(t *testing.T, way *WayOut, at r2.Point, altitudeM, seconds float64) {
	t.Helper()
	require.True(t, way.Plan.Contains(caughtChart.Position(at), altitudeM, caughtTime.UnixMicro()+int64(1e6*seconds)), "%v at %v m after %v s", at, altitudeM, seconds)
}

func TestAnExitHasTheSpeedOfItsLegAndTimeForTheWayBack(t *testing.T) {
	way, _ := firstWayOut(t, withCommand(178, "1, 3, -1, 0", false), 460)
	require.Equal(t, []any{client.WayExit, 15.0}, []any{way.Kind, way.SpeedMS})

	// It flies on at 10 m/s for 15 s, brakes for 4 s and 20 m, and comes back at 4 m/s.
	way, end := firstWayOut(t, outAndHome("", 400, 410), 460)
	for flownM := 0.0; flownM < end.Norm(); flownM += 5 {
		requireHeld(t, way, end.Normalize().Mul(flownM), 460, 19+(170+flownM)/way.SpeedMS)
	}
}

func TestAnExitIsNoFasterThanItsAutopilotFlies(t *testing.T) {
	for autopilot, want := range map[string]float64{"px4": 12, "ardupilot": 20, "": 20} {
		way := waysOut(t, eastward(autopilot, 20), 440, r2.Point{X: 500}, 3000)[0]
		require.Equal(t, []any{client.WayExit, want}, []any{way.Kind, way.SpeedMS})
		end := endOf(way)
		for flownM := 0.0; flownM < end.Norm(); flownM += 20 {
			requireHeld(t, way, end.Normalize().Mul(flownM), 440, flownM/want)
		}
	}
}

func TestALandingLastsUntilItsAutopilotIsDownOrSaysThatItDoesNot(t *testing.T) {
	ways := waysOut(t, eastward("ardupilot", 15), 440, r2.Point{X: 500}, 800)
	whole, hurried := ways[len(ways)-2], ways[len(ways)-1]
	require.Equal(t, []any{client.WayLanding, 0, []string{client.BreaksDescent}}, []any{whole.Kind, len(whole.Breaks), hurried.Breaks})
	for s := range 180 { // It slows from 1.5 to 0.5 m/s when it is 10 m above home.
		requireHeld(t, whole, r2.Point{}, max(440-1.5*float64(s), 420-0.5*float64(s)), float64(s))
	}
}

func TestAnExitHoldsALoadThatHangsWhereTheDroneIs(t *testing.T) {
	lowering := eastward("", 10)
	lowering.Waypoints = [][]float64{{0.49, 0.5, 60}, {0.5, 0.5, 60}, {0.55, 0.5, 60}}
	lowering.Stops = []client.Stop{{Waypoint: 1, HoverS: 60, LowerToM: new(20.0)}}
	for _, r := range []*client.Route{withCommand(42600, "1, 1, 40, 2", true), lowering} {
		way, end := firstWayOut(t, r, 460)
		require.Equal(t, client.WayExit, way.Kind)
		requireHeld(t, way, end, 415, 90)
	}
	lowering.Waypoints[1][0] = 0.51
	way, end := firstWayOut(t, lowering, 460)
	require.False(t, way.Plan.Contains(caughtChart.Position(end), 415, caughtTime.UnixMicro()+90e6), "the stop is far away")
}
