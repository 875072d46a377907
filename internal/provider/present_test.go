package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A subscription's lifetime counts from it.
func TestThePresentIsNotThatOfAFastClock(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		n := w.Node("alpha-2")
		n.SetClock(24 * time.Hour)
		w.wait(time.Second)
		now, err := n.Present(w.ctx())
		require.NoError(w, err)
		require.WithinDuration(w, time.Now(), time.UnixMicro(now), 2*time.Second)
	})
}

// To the pool, that looks like an outage in which the other two clocks stood still.
func TestALifetimeCountsFromTheLatestTimeThatTheClocksAllow(t *testing.T) {
	inPool(t, options{Providers: 5}, func(w world) {
		w.wait(time.Second)
		for _, id := range []string{"alpha", "bravo", "charlie"} {
			w.Node(id + "-1").Kill()
			w.Node(id + "-1").SetClock(time.Hour)
			w.Node(id + "-1").Restart(w)
		}
		w.wait(10 * time.Second)
		now, err := w.Node("delta-1").Present(w.ctx())
		require.NoError(w, err)
		require.WithinDuration(w, time.Now().Add(time.Hour), time.UnixMicro(now), 2*time.Second)
	})
}
