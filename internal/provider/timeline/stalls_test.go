package timeline_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
)

// stall holds every command of three nodes, until the function that it returns is called.
func (w world) stall() (resume func()) {
	nodes := []*node{w.Node("alpha-1"), w.Node("bravo-1"), w.Node("charlie-1")}
	for _, n := range nodes {
		n.IndexLog.Intercept(func([]byte) providertest.Fate { return providertest.Hold })
	}
	return func() {
		for _, n := range nodes {
			n.IndexLog.Intercept(nil)
			n.IndexLog.Release()
		}
	}
}

func TestAStepThatWaitsOutAStallHasALatestTime(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		resume, cancelled := w.stall(), make(chan error)
		go func() { cancelled <- errorOf(a.Cancel(w.ctx(), operator, "f", "")) }()
		w.wait(3 * time.Second)
		resumed := time.Now()
		resume()
		require.NoError(w, <-cancelled)
		for range 2 { // while it is held, and from the book
			steps, events := w.timeline(a)
			require.Equal(w, []string{"filed", "cancelled"}, events)
			require.Zero(w, steps[0].AtLatest, "it was answered before the stall")
			require.WithinDuration(w, resumed, steps[1].AtLatest, 500*time.Millisecond)
			w.wait(10 * time.Second)
		}
	})
}

func TestANodeThatLagsDoubtsNoStep(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		leader, other := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(other, operator, "f", w.request(inAlpha))
		w.wait(time.Second)
		leader.IndexLog.Cut(true)
		require.NoError(w, errorOf(other.Cancel(w.ctx(), operator, "f", "")))
		w.wait(4 * time.Second)
		leader.IndexLog.Cut(false)
		w.wait(10 * time.Second)
		steps, events := w.timeline(leader)
		require.Equal(w, []string{"filed", "cancelled"}, events)
		require.Zero(w, steps[1].AtLatest)
	})
}
