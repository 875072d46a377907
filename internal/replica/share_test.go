package replica_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
)

// weighing says that a command which begins with "costly" took 5 ms.
type weighing struct{ replica.Machine }

func (weighing) Work(prepared any) time.Duration {
	if command := prepared.(string); len(command) >= 6 && command[:6] == "costly" {
		return 5 * time.Millisecond
	}
	return time.Microsecond
}

// settled returns the leader and the others, once each has applied a command.
func (g *group) settled() (leader *member, others []*member) {
	for name, m := range g.members {
		m.await("votes", votes)
		m.write([]byte(name))
	}
	leader = g.members[g.members["a0"].Status().Leader]
	for _, m := range g.members {
		m.requireSees(leader.name)
		if m != leader {
			others = append(others, m)
		}
	}
	return leader, others
}

func TestALeaderThatDoesNotPaceItselfLosesTheLead(t *testing.T) {
	t.Parallel()
	var honest sync.Map // A machine that counts no work makes its node hold nothing back.
	g := newGroup(t, 5, 1, func(c *replica.Config) { c.Machine = countsIf{weighing{c.Machine}, c.Node, &honest} })
	leader, others := g.settled()
	for _, m := range others {
		honest.Store(m.name, true)
	}
	require.Eventually(t, func() bool {
		_, _ = propose(t.Context(), leader.Replica, []byte("costly"))
		for range 100 {
			_, _ = leader.Submit([]byte("costly"), replica.Ordinary)
		}
		now := others[0].Status().Leader
		return now != "" && now != leader.name
	}, 20*time.Second, 100*time.Millisecond)
}

type countsIf struct {
	weighing
	node   string
	honest *sync.Map
}

func (c countsIf) Work(prepared any) time.Duration {
	if _, ok := c.honest.Load(c.node); !ok {
		return 0
	}
	return c.weighing.Work(prepared)
}
