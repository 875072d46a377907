package f3548

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestAStoppingNodeFinishesRelayedWritesAndTurnsAwayNewOnes(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	home := r.nodes["alpha"]
	home.unapplied = func() {
		home.stop()
		<-home.server.relay.closed
		time.Sleep(50 * time.Millisecond) // A node that did not wait would close the connection meanwhile.
	}
	one.at("bravo").create(r.intent(spot{}))
	one.at("bravo").refused(503, r.intent(spot{eastM: 5000}))
}

func TestANodeThatIsCutOffRelaysNothing(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	dials := 0
	r.nodes["bravo"].dialing = func() { dials++ }
	r.mu.Lock()
	r.nodes["bravo"].cut = true
	r.mu.Unlock()
	one.at("bravo").refused(503, r.intent(spot{}))
	require.Zero(t, dials)
}

func TestAWriteIsRelayedOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTripMS = 600
		r := newRig(t, func(c *charter.Charter) { c.RoundTripMS = roundTripMS })
		one, _ := twoRivals(r)
		r.slowDials(roundTripMS * time.Millisecond)
		one.at("bravo").create(r.intent(spot{}))
	})
}

func (r *rig) slowDials(roundTrip time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodes["bravo"].dialing = func() { time.Sleep(3 * roundTrip) } // TCP, TLS and the greeting
	r.Cleanup(func() { time.Sleep(3 * roundTrip) })                 // One may still be under way.
}

func TestTheFirstWriteOverAVerySlowLinkFindsItsConnectionOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTripMS = 1400
		r := newRig(t, func(c *charter.Charter) { c.RoundTripMS = roundTripMS })
		r.slowDials(roundTripMS * time.Millisecond)
		time.Sleep(10 * time.Minute)
		r.setClock(time.Now())
		one, _ := twoRivals(r)
		one.at("bravo").create(r.intent(spot{}))
	})
}

// No node is ready within one round trip of its start, since it must hear from its peers.
func TestAVerySlowRelayWorksOneRoundTripAfterAStart(t *testing.T) {
	const roundTrip = 1400 * time.Millisecond
	for _, homeStartsAfter := range []time.Duration{0, 2 * time.Second, 62 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, func(c *charter.Charter) { c.RoundTripMS = 1400 })
			r.slowDials(roundTrip)
			for _, down := range []bool{true, false} {
				r.mu.Lock()
				r.nodes["alpha"].cut = down
				r.mu.Unlock()
				time.Sleep(either(down, homeStartsAfter, roundTrip))
			}
			r.setClock(time.Now())
			one, _ := twoRivals(r)
			one.at("bravo").create(r.intent(spot{}))
		})
	}
}
