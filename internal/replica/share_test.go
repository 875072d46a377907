package replica_test

import (
	"fmt"
	"slices"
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

// flood submits so many costly commands at once, and returns the last.
func (m *member) flood(commands int) (last replica.Pending) {
	for i := range commands {
		var err error
		last, err = m.Submit(fmt.Append(nil, "costly ", i), replica.Ordinary)
		require.NoError(m.g.t, err)
	}
	return last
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

func TestAFloodWaitsAtTheLeaderWhileOthersPassIt(t *testing.T) {
	t.Parallel()
	leader, others := newGroup(t, 5, 1, func(c *replica.Config) { c.Machine = weighing{c.Machine} }).settled()
	last := others[0].flood(600) // They were cheap until now, and take 3 s of their party's share.
	require.Eventually(t, func() bool { return slices.Contains(leader.list.all(), "costly 0") }, time.Minute, time.Millisecond)
	others[1].write([]byte("ordinary"))
	_, _ = last.Wait(t.Context()) // On a slow machine it may expire.
	applied := others[1].list.all()
	require.Less(t, slices.Index(applied, "ordinary"), 500)
	for _, m := range others {
		require.Empty(t, m.Status().Alarms, "holding a flood back is not censorship")
	}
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
