package timeline

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// Such a node's estimate is no date that JSON can carry, so the whole timeline got 500.
func TestAStepAtANodeThatHasJustStartedHasALatestTimeThatCanBeShown(t *testing.T) {
	key := func(n byte) ed25519.PublicKey {
		return ed25519.NewKeyFromSeed(append(make([]byte, 31), n)).Public().(ed25519.PublicKey)
	}
	first, err := charter.New("test", time.Millisecond, []charter.Provider{{
		ID: "a", Key: key(1), Region: [][2]float64{{0, 0}, {1, 0}, {1, 1}},
		Nodes: []charter.Node{{Name: "a-1", PeerAddr: "127.0.0.1:1", Key: key(2)}},
	}})
	require.NoError(t, err)
	x, err := index.New(first)
	require.NoError(t, err)
	s := &Steps{index: x}
	s.latest.Store(new(func() int64 { return attempts.AnyTime }))

	began := time.Now().UnixMicro()
	h := &heldStep{at: began - 20*second}
	s.noteLateness(h)
	require.GreaterOrEqual(t, h.latest(), began)
	require.LessOrEqual(t, h.latest(), time.Now().UnixMicro())

	// The node's own clock may be slow, so the pool's word replaces it.
	s.Heard(1, began+3600*second)
	require.Equal(t, began+3600*second, h.latest())
}
