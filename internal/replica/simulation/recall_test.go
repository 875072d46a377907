package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node stores how far the log is certified with its next write, and the other three cannot tell that a fourth holds the entry.
func TestACertifiedAnswerStaysCertifiedAfterEveryNodeIsKilled(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	n := w.all[0]
	for range 5 {
		f := w.requireAnswer(n)
		require.True(t, f.certified)
		for _, m := range w.all {
			m.crash(false)
		}
		w.run(time.Second)
		start(w.all[:3])
		require.True(t, w.serves(n))
		require.GreaterOrEqual(t, n.core.CertifiedThrough(), f.seq)
		w.startAll()
		w.requireCertified(10*time.Second, w.all)
	}
}
