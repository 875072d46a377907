package mavlink

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// trip takes off, flies north and back for so many seconds, and stands for a while.
func (r *rig) trip(out, back int) {
	r.takeOff()
	r.move(out, 10, 0)
	r.move(back, -10, 0)
	r.land()
	r.stay(60)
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
		require.Zero(r, r.landings())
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

func TestADroneThatTakesOffAfterItsFlightHasExpiredIsReported(t *testing.T) {
	for state, warning := range map[string]string{client.StateEnded: "has ended", client.StateCancelled: "is cancelled"} {
		simulate(t, func(r *rig) {
			r.flight.Volumes = []client.Volume{over(0, 0, 80), over(100, 0, 90)}
			r.run(Bridge{})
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

func TestAnUnplannedLandingEndsNoFlight(t *testing.T) {
	simulate(t, func(r *rig) {
		r.flight.Volumes = []client.Volume{over(0, 0, 20), over(200, 0, 300), over(0, 0, 900), over(200, 0, 910), over(0, 0, 920)}
		r.run(Bridge{})
		r.trip(20, 20) // It has forgotten its parcel.
		r.trip(20, 20) // It is home to reload.
		r.takeOff()
		require.Equal(r, client.StateActivated, r.flight.State)
		require.Equal(r, client.StatusAirborne, r.last().Status)
	})
}

func TestACommandThatStartsAgainReportsTheDroneOfAClosedFlight(t *testing.T) {
	for state, planS := range map[string]int{client.StateCancelled: 900, client.StateEnded: 5} {
		simulate(t, func(r *rig) {
			r.takeOff()
			r.flight.State, r.flight.Volumes = state, []client.Volume{over(0, 0, planS)}
			r.run(Bridge{})
			r.move(5, 10, 0)
			require.Equal(r, client.StatusAirborne, r.last().Status)
		})
	}
}

func TestACommandFailsAtOnceOnlyIfNoFlightTakesReports(t *testing.T) {
	simulate(t, func(r *rig) {
		r.flight.State = client.StateEnded
		r.run(Bridge{})
		require.ErrorContains(r, r.failure, "flight parcel is ended")

		r.failure, r.finished, r.flight.State = nil, false, client.StateActivated
		fleet := withAnEndedFlight{r}
		b := Bridge{Provider: fleet, Link: fleet, Flights: map[byte]string{system: "parcel", system + 1: "old"}, Say: func(_, _ string) {}}
		go func() { _ = b.Run(r.Context()) }()
		r.sleep(step / 2)
		r.takeOff()
		require.Equal(r, client.StatusAirborne, r.last().Status)
	})
}

// withAnEndedFlight is a rig whose provider also has the flight "old", whose drone is switched off.
type withAnEndedFlight struct{ *rig }

func (w withAnEndedFlight) Flight(ctx context.Context, id string) (*client.Flight, error) {
	if id == "old" {
		return &client.Flight{State: client.StateEnded}, nil
	}
	return w.rig.Flight(ctx, id)
}

func (w withAnEndedFlight) Send(byte, message.Message) {}
