package webhooks_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// whileBusy keeps the receiver from answering a message until something has been done.
func (w *world) whileBusy(meanwhile func()) {
	done := make(chan struct{})
	defer close(done)
	w.busy.Store(new(func() { <-done }))
	w.file(acme, "other", 20)
	w.wait(time.Second)
	meanwhile()
}

func TestWhatPassesJustBeforeItsTurnLeavesAGap(t *testing.T) {
	declare := func(state index.State) func(*world) {
		return func(w *world) { w.ok(w.other.Declare(w.ctx(), acme, "f", state, nil)) }
	}
	for what, c := range map[string]struct{ come, pass func(*world) }{
		"a state": {declare(index.Nonconforming), declare(index.Activated)},
		"a flag":  {func(w *world) { w.file(emergency, "e", 0) }, func(w *world) { w.cancel(emergency, "e") }},
	} {
		for _, passes := range []bool{false, true} {
			t.Run(fmt.Sprint(what, " passes: ", passes), func(t *testing.T) {
				inPool(t, func(w *world) {
					w.file(acme, "f", 0)
					w.ok(w.other.Activate(w.ctx(), acme, "f", ""))
					w.wait(time.Second)
					w.since()
					w.whileBusy(func() {
						c.come(w)
						w.wait(3*time.Second + 10*time.Millisecond)
						if passes {
							c.pass(w)
						}
					})
					w.wait(3 * time.Second)
					require.Equal(w, passes, w.heardOfAGap())
					w.knows(w.receiver, w.truth())
				})
			})
		}
	}
}

// outrankPads files so many emergencies over the first pads, one after another.
func (w *world) outrankPads(pads, emergencies int) {
	for i := range emergencies {
		v := w.request(0, 0).Plan.Volume(0)
		v.Start += int64(i+60) * 2e6
		v.End, v.RadiusM = v.Start+1e6, 111*float64(pads)-50
		plan, err := geo.NewPlan([]geo.Volume{v})
		require.NoError(w, err)
		_, _, err = w.other.File(w.ctx(), emergency, fmt.Sprint(i), &provider.Request{Plan: plan, Priority: 1})
		require.NoError(w, err)
	}
}

func TestAFlightWithVeryManyFlagsIsSentWithSomeAndACount(t *testing.T) {
	const flags = 501
	inPool(t, func(w *world) {
		w.file(acme, "survey", 0)
		w.outrankPads(1, flags)
		w.wait(3 * time.Second)
		_, taken := w.since()
		last := taken[len(taken)-1].Flights[0]
		require.Len(w, last.Flags, 100)
		require.Equal(w, flags-100, last.MoreFlags)
	})
}

func TestAFlagOvertakesFlightsThatHaveManyFlags(t *testing.T) {
	const crowd = 200
	inPool(t, func(w *world) {
		for i := range crowd {
			w.file(acme, fmt.Sprint(i), -i)
		}
		w.file(acme, "parcel", crowd+10)
		w.wait(time.Second)
		w.whileBusy(func() {
			w.since()
			w.outrankPads(crowd, 20)
			w.wait(time.Second)
			w.file(emergency, "e", crowd+10)
			w.wait(time.Second)
		})
		w.wait(5 * time.Second)
		_, taken := w.since()
		var sent []client.FlightNews
		for _, message := range taken[1:] {
			sent = append(sent, message.Flights...)
		}
		require.Equal(w, "parcel", sent[0].ID)
		w.knows(w.receiver, w.truth())
	})
}
