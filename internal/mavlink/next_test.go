package mavlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// expire flies a plan to its far pad, and lets it run out there.
func (r *rig) expire() {
	r.flight.Volumes = []client.Volume{over(0, 0, 80), over(100, 0, 90)}
	r.run(Bridge{})
	r.trip(10, 0)
	r.stay(int(time.Until(endOf(r.flight.Volumes)).Seconds()))
	r.flight.State, r.texts = client.StateEnded, nil
	r.stay(10)
}

func TestThePilotIsToldThatAPlanHasRunOutBeforeTakingOff(t *testing.T) {
	simulate(t, func(r *rig) {
		r.expire()
		require.Equal(r, []string{"Airpact: flight ended"}, r.texts)
		r.armed = true
		r.stay(3)
		require.Contains(r, r.texts, "Airpact: flight has ended, no clearance")
	})
}

func TestADroneIsLeftToItsNextFlightOnlyIfThatReportsIt(t *testing.T) {
	for name, c := range map[string]struct {
		awayM  float64
		age    time.Duration
		isNext bool
	}{"its next flight": {0, time.Second, true}, "a neighbour": {10, time.Second, false}, "one that left earlier": {0, 10 * time.Second, false}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.expire()
				r.others = map[string]func() client.Position{"other": func() client.Position {
					return client.Position{Point: north(r.northM + c.awayM), Time: time.Now().Add(-c.age)}
				}}
				r.texts = nil
				r.takeOff()
				require.Equal(r, c.isNext, r.last().Status == client.StatusGround)
				require.Equal(r, c.isNext, len(r.texts) == 0, r.texts)
				require.Equal(r, c.isNext, r.finished)
			})
		})
	}
}
