package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestKnownIssueAWriteThatWaitsOutAStallIsDatedAtItsStart(t *testing.T) {
	var early time.Duration
	inPool(t, options{}, func(w world) {
		a, nodes := w.Node("alpha-1"), []*node{w.Node("alpha-1"), w.Node("bravo-1"), w.Node("charlie-1")}
		w.file(a, operator, "f", w.request(inAlpha))
		for _, n := range nodes {
			n.IndexLog.Intercept(func([]byte) providertest.Fate { return providertest.Hold })
		}
		cancelled := make(chan error)
		go func() { cancelled <- errorOf(a.Cancel(w.ctx(), operator, "f", "")) }()
		w.wait(3 * time.Second)
		resumed := time.Now()
		for _, n := range nodes {
			n.IndexLog.Intercept(nil)
			n.IndexLog.Release()
		}
		require.NoError(w, <-cancelled)
		w.wait(3 * time.Second)
		steps, events := w.timeline(a)
		require.Equal(w, []string{"filed", "cancelled"}, events)
		early = min(resumed.Sub(steps[1].At), resumed.Sub(steps[1].AtLatest))
	})
	known.Issue(t, early < time.Second, "a cancellation is dated 3 s before it took effect")
}
