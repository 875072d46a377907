package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/wire"
)

// The altered entry stands for one that a new leader replaced, in a message that was lost. All that follows fits by its numbers.
func TestAMirrorThatMissedTheReplacementOfItsOffersAsksAgain(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond})
	seat, mirror := w.byName["a0"], w.byName["a1"]
	mirror.hears = func(_ *node, env *wire.Envelope) bool {
		if entries := env.Feed.GetEntries(); len(entries) > 0 {
			entries[len(entries)-1].Data, mirror.hears = nil, nil
		}
		return true
	}
	var halfWay uint64
	for i := range 1000 { // A source that delivers this much is never given up.
		for range 8 {
			seat.write()
		}
		if w.run(time.Millisecond); i == 500 {
			halfWay = seat.status().Commit
		}
	}
	require.Greater(t, mirror.status().Commit, halfWay)
}
