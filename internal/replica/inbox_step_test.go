package replica_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
)

// stuckNetwork keeps whoever posts to it, and so the core, while its lock is held.
type stuckNetwork struct {
	replica.Network
	held  sync.Mutex
	stuck atomic.Bool
}

func (n *stuckNetwork) Post(to string, message []byte) {
	if !n.held.TryLock() {
		n.stuck.Store(true)
		n.held.Lock()
	}
	n.held.Unlock()
	n.Network.Post(to, message)
}

func TestCommittedEntriesAreAppliedWhileTheCoreIsBusy(t *testing.T) {
	var applying sync.Mutex
	var network stuckNetwork
	g := newGroup(t, 3, 2, func(cfg *replica.Config) {
		if cfg.Node == "b1" {
			network.Network = cfg.Network
			cfg.Machine, cfg.Network = holding{cfg.Machine, &applying}, &network
		}
	})
	slow, writer := g.members["b1"], g.members["a0"]
	slow.await("is ready", ready)
	applying.Lock()
	letApply := sync.OnceFunc(applying.Unlock)
	defer letApply()
	for range 20 { // The step reports after at most 16.
		writer.write([]byte("x"))
	}
	writer.write([]byte("last"))
	through := writer.Status().Commit
	slow.await("has them all", func(s replica.Status) bool { return s.Commit >= through })

	network.held.Lock()
	defer network.held.Unlock()
	require.Eventually(t, network.stuck.Load, time.Minute, time.Millisecond)
	letApply()
	require.Eventually(t, func() bool { return slices.Contains(slow.list.all(), "last") }, time.Minute, time.Millisecond)
}
