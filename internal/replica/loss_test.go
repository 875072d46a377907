package replica_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica"
)

func TestALossIsNotAcceptedWhileTheLogRunsElsewhere(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	g := newGroup(t, 3, 1, func(cfg *replica.Config) { cfg.Trusted = true })
	a, b, c := g.members["a0"], g.members["b0"], g.members["c0"]
	a.write([]byte("first"))
	for _, m := range g.members {
		m.await("votes", votes)
	}
	var noted atomic.Bool
	a.tune = func(cfg *replica.Config) {
		cfg.Trusted, cfg.TrustDisk, cfg.AcceptLoss = true, true, true
		cfg.BeforeLoss = func() error { noted.Store(true); return nil }
	}
	require.NoError(t, a.Close())
	require.NoError(t, os.RemoveAll(a.dir))
	b.write([]byte("second"))
	a.start()
	a.requireSees("first", "second")
	require.False(t, noted.Load())

	require.NoError(t, a.Close())
	require.NoError(t, c.Close())
	require.NoError(t, os.RemoveAll(a.dir))
	a.start()
	require.Eventually(t, noted.Load, time.Minute, 10*time.Millisecond, "a peer with no majority proves nothing")
}

func TestALossIsNotAcceptedByANodeThatStartsBeforeItsWholeSiblings(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 1, func(cfg *replica.Config) { cfg.Trusted = true })
	a, b, c := g.members["a0"], g.members["b0"], g.members["c0"]
	a.write([]byte("first"))
	for _, m := range g.members {
		m.await("votes", votes)
		m.requireSees("first")
	}
	for _, m := range g.members {
		require.NoError(t, m.Close())
	}
	var noted atomic.Bool
	a.tune = func(cfg *replica.Config) {
		cfg.Trusted, cfg.TrustDisk, cfg.AcceptLoss = true, true, true
		cfg.BeforeLoss = func() error { noted.Store(true); return nil }
	}
	require.NoError(t, os.RemoveAll(a.dir))
	a.start()
	b.start()
	c.start()
	a.requireSees("first")
	require.False(t, noted.Load())
}
