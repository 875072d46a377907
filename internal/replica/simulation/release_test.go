package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestALastingCutEndsTheWritesThatWait(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	alone := w.followers()[0]
	for _, n := range w.all {
		w.cut[[2]*node{alone, n}], w.cut[[2]*node{n, alone}] = true, true
	}
	w.run(1500 * time.Millisecond)
	f := alone.submit(&index.Clock{Now: firstMicros})
	w.run(time.Second)
	require.NoError(t, f.err)
	w.run(time.Second)
	require.ErrorIs(t, f.err, core.ErrUnknown)
}
