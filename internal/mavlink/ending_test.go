package mavlink

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/route"
)

// trip takes off, flies north and back for so many seconds, and stands for a while.
func (r *rig) trip(out, back int) {
	r.takeOff()
	r.move(out, 10, 0)
	r.move(back, -10, 0)
	r.land()
	r.stay(60)
}

func TestOnlyTheLastLandingEndsTheFlight(t *testing.T) {
	roundTrip := []client.Volume{over(0, 0, 900), over(200, 0, 910), over(0, 0, 920)}
	twoTrips := func(stopUntil int) []client.Volume {
		return []client.Volume{over(0, 0, 20), over(200, 0, 30), over(0, 0, stopUntil), over(200, 0, 910), over(0, 0, 920)}
	}
	for name, c := range map[string]struct {
		plan                      []client.Volume
		out, back, landings, ends int
	}{
		"home again":                   {plan: roundTrip, out: 20, back: 20, landings: 1, ends: 1},
		"not told which is the last":   {plan: roundTrip, out: 20, back: 20},
		"volumes that end together":    {plan: []client.Volume{over(0, 0, 900), over(200, 0, 900)}, out: 20},
		"an uncounted stop on the way": {plan: roundTrip, out: 20, landings: 1},
		"a hop before it leaves":       {plan: roundTrip, landings: 1},
		"home to reload":               {plan: twoTrips(900), out: 20, back: 20, landings: 2},
		"late for its reload":          {plan: twoTrips(40), out: 20, back: 20, landings: 2},
		"before its landing time":      {plan: []client.Volume{over(0, 0, 900), over(200, 800, 920)}, out: 20, landings: 1},
		"late in an area":              {plan: []client.Volume{over(0, 0, 80)}, out: 2},
		"done with an area":            {plan: roundTrip[:1], out: 2, landings: 1, ends: 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.flight.Volumes = c.plan
				r.run(Bridge{Landings: c.landings})
				r.trip(c.out, c.back)
				require.Equal(r, client.StatusGround, r.last().Status)
				require.Equal(r, c.ends, r.ends)
				require.Equal(r, c.ends == 0, slices.Contains(r.texts, "Airpact: landed, and the flight stays open"))
				if c.landings == 2 {
					r.booted = time.Now() // For a new battery.
					r.trip(c.out, c.back)
					require.Equal(r, 1, r.ends)
				}
			})
		})
	}
}

func TestARouteIsEndedAtItsLastStop(t *testing.T) {
	for _, stops := range [][]float64{{0, 900}, {0, 900, 0}, {0, 900, 2100}, {0, 900, 0, -900, 0}, {0, 900, 2100, 900}, {0, 450, 0, 180, 0}} {
		for _, marginS := range []float64{5, 30, 900} {
			request := route.Request{
				Depart: start, SpeedMS: new(15.0), ClimbMS: new(3.0), TimeMarginS: &marginS, TakesOff: true, Lands: true,
				Above: client.AboveSeaLevel, GroundElevationM: []float64{padM, padM},
			}
			for i, northM := range stops {
				request.Waypoints = append(request.Waypoints, []float64{north(northM)[0], north(northM)[1], padM + 30})
				if i > 0 && i < len(stops)-1 {
					request.Stops = append(request.Stops, client.Stop{Waypoint: i, HoverS: 44})
				}
			}
			flights, err := route.Fly(&request, nil)
			require.NoError(t, err)
			plan := make([]client.Volume, flights[0].Plan.Len())
			for i := range plan {
				require.NoError(t, json.Unmarshal(flights[0].Plan.AppendVolumeJSON(nil, i), &plan[i]))
			}
			simulate(t, func(r *rig) {
				r.flight.Volumes = plan
				r.run(Bridge{Landings: len(stops) - 1})
				for _, northM := range stops[1:] {
					require.Zero(r, r.ends, "%v with a margin of %v s", stops, marginS)
					r.takeOff()
					seconds := max(northM-r.northM, r.northM-northM) / 15
					r.move(int(seconds), (northM-r.northM)/seconds, 0)
					r.land()
					r.stay(20)
				}
				require.Equal(r, 1, r.ends, "%v with a margin of %v s", stops, marginS)
			})
		}
	}
}

func TestAChangedPlanIsNotEnded(t *testing.T) {
	for _, whileEnding := range []bool{false, true} {
		simulate(t, func(r *rig) {
			r.run(Bridge{Landings: 1})
			r.beforeEnd = func() {
				r.flight.Token = "second"
				r.flight.Volumes = []client.Volume{over(175, 0, 930), over(350, 0, 940)}
			}
			if !whileEnding {
				r.beforeEnd()
			}
			r.trip(35, 0)
			require.Zero(r, r.ends)
			require.Equal(r, "Airpact: landed, and the flight stays open", r.texts[len(r.texts)-1])
		})
	}
}

func TestACancelledFlightIsEscortedPastAStop(t *testing.T) {
	simulate(t, func(r *rig) {
		r.run(Bridge{})
		r.flight.State = client.StateCancelled
		r.trip(17, 0)
		r.texts = nil
		r.takeOff()
		require.Contains(r, r.texts, "Airpact: flight is cancelled, no clearance")
		require.Equal(r, client.StatusAirborne, r.last().Status)
		r.land()
		r.stay(800 + int(trailLife.Seconds()))
		require.Zero(r, r.ends)
		require.True(r, r.finished, "its plan and its trail are over")
	})
}

func TestADroneWithNoPositionIsNotTakenToHaveLanded(t *testing.T) {
	simulate(t, func(r *rig) {
		r.alter = losing[*common.MessageGlobalPositionInt]
		r.run(Bridge{})
		r.takeOff()
		r.flight.State = client.StateEnded
		r.stay(90)
		require.False(r, r.finished)
		require.Contains(r, r.texts, "Airpact: flight has ended, no clearance")
		r.sleep(2 * lostAfter)
		require.NotContains(r, r.news, "flight ended")
		require.ErrorContains(r, r.failure, "not seen to land")
		r.failure = nil
	})
}

func TestAReportThatTheEndOvertakesIsNoFailure(t *testing.T) {
	for wait := range 2 { // One of these has a report before the next read.
		simulate(t, func(r *rig) {
			r.run(Bridge{})
			r.trip(35, 0)
			r.stay(wait)
			r.flight.State = client.StateEnded
			r.stay(6)
			require.True(r, r.finished)
			require.NotContains(r, strings.Join(r.news, "\n"), "failed")
		})
	}
}

func TestALandingThatThePlanRulesOutIsNotCounted(t *testing.T) {
	for name, outS := range map[string]int{"a hop": 0, "between its areas": 10, "beyond the plan": 30} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.flight.Volumes = []client.Volume{over(200, 0, 910), over(0, 0, 920)}
				r.run(Bridge{Landings: 2})
				r.trip(outS, 0)
				r.trip(20, 20+outS) // It is home to reload.
				require.Zero(r, r.ends)
				r.trip(20, 20)
				require.Equal(r, 1, r.ends)
			})
		})
	}
}

func TestADroneThatTakesOffAfterItsFlightHasExpiredIsReported(t *testing.T) {
	for state, warning := range map[string]string{client.StateEnded: "has ended", client.StateCancelled: "is cancelled"} {
		simulate(t, func(r *rig) {
			r.flight.Volumes = []client.Volume{over(0, 0, 80), over(100, 0, 90)}
			r.run(Bridge{Landings: 2})
			r.trip(10, 0)
			r.flight.State = state
			r.sleep(2 * time.Minute)
			r.takeOff()
			require.Equal(r, client.StatusAirborne, r.last().Status)
			require.Contains(r, r.texts, "Airpact: flight "+warning+", no clearance")
			r.land()
			r.stay(480)
			require.True(r, r.finished)
		})
	}
}
