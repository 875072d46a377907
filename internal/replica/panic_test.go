package replica_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
)

const poison = "poison"

// fragile is a list that dies of poison: in Prepare, or in Apply after it has taken it in.
// It ends its goroutine, which unwinds as a panic does and spares the test's process.
type fragile struct {
	*list
	inPrepare bool
	lives     *atomic.Int32 // how many more times it dies
	died      *atomic.Bool
}

func (f fragile) die() {
	if f.lives.Add(-1) >= 0 {
		f.died.Store(true)
		runtime.Goexit()
	}
}

func (f fragile) Prepare(party string, command []byte) any {
	if f.inPrepare && string(command) == poison {
		f.die()
	}
	return f.list.Prepare(party, command)
}

func (f fragile) Apply(party string, prepared any) any {
	result := f.list.Apply(party, prepared)
	if !f.inPrepare && prepared == poison {
		f.die()
	}
	return result
}

// poisonGroup feeds poison to three nodes, which die of it as often as deaths says,
// and restarts them as a service manager would until done is true.
func poisonGroup(t *testing.T, inPrepare bool, deaths map[string]int32, done func(g *group) bool) *group {
	machines := map[string]fragile{}
	g := newGroup(t, 3, 1, func(cfg *replica.Config) {
		if _, made := machines[cfg.Node]; !made {
			machines[cfg.Node] = fragile{cfg.Machine.(*list), inPrepare, new(atomic.Int32), new(atomic.Bool)}
			machines[cfg.Node].lives.Store(deaths[cfg.Node])
		}
		cfg.Machine = machines[cfg.Node]
	})
	g.fill(2)
	_, err := g.members["a0"].Submit([]byte(poison), replica.Ordinary)
	require.NoError(t, err)
	for began := time.Now(); !done(g); time.Sleep(20 * time.Millisecond) {
		require.Less(t, time.Since(began), time.Minute)
		for name, m := range g.members {
			if machines[name].died.Swap(false) {
				require.NoError(t, m.Close())
				m.start()
			}
		}
	}
	return g
}

func TestACommandThatPanicsEverywhereIsVoided(t *testing.T) {
	t.Parallel()
	for _, inPrepare := range []bool{false, true} {
		g := poisonGroup(t, inPrepare, map[string]int32{"a0": 99, "b0": 99, "c0": 99}, func(g *group) bool {
			for _, m := range g.members {
				if s := m.Status(); !s.Ready || !alarmed("panics")(s) || !m.has("snapshot") {
					return false
				}
			}
			return true
		})
		g.members["b0"].write([]byte("after"))
		g.losePower()
		g.startAll()
		for _, m := range g.members {
			m.requireSees("command-001-----", "after")
			require.NotContains(t, m.list.all(), poison)
		}
	}
}

func TestNoNodeSkipsACommandThatAnotherHasApplied(t *testing.T) {
	t.Parallel()
	poisonGroup(t, false, map[string]int32{"a0": 4, "b0": 4}, func(g *group) bool {
		for _, m := range g.members {
			if m.Barrier(t.Context()) != nil || len(m.list.all()) < 3 {
				return false
			}
		}
		_, err := propose(t.Context(), g.members["a0"].Replica, []byte("after"))
		return err == nil && g.members["b0"].Barrier(t.Context()) == nil
	}).members["b0"].requireSees(poison, "after")
}
