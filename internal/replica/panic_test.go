package replica_test

import (
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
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
	p := newPoisoned(t, inPrepare)
	p.feed(deaths)
	p.manage(func() bool { return done(p.group) })
	return p.group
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

// poisoned is three nodes that die of poison as often as their lives say.
type poisoned struct {
	*group
	machines map[string]fragile
}

func newPoisoned(t *testing.T, inPrepare bool) poisoned { return newPoisonedOf(t, 1, inPrepare) }

// newPoisonedOf has so many nodes in each of its three parties.
func newPoisonedOf(t *testing.T, nodes int, inPrepare bool) poisoned {
	machines := map[string]fragile{}
	g := newGroup(t, 3, nodes, func(cfg *replica.Config) {
		if _, made := machines[cfg.Node]; !made {
			machines[cfg.Node] = fragile{cfg.Machine.(*list), inPrepare, new(atomic.Int32), new(atomic.Bool)}
		}
		cfg.Machine = machines[cfg.Node]
	})
	g.fill(2)
	return poisoned{g, machines}
}

func (p poisoned) feed(deaths map[string]int32) {
	for name, lives := range deaths {
		p.machines[name].lives.Store(lives)
	}
	_, err := p.members["a0"].Submit([]byte(poison), replica.Ordinary)
	require.NoError(p.t, err)
}

// manage restarts the nodes that die, as a service manager would, until done is true.
func (p poisoned) manage(done func() bool) {
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		require.Less(p.t, time.Since(began), time.Minute)
		for name, m := range p.members {
			if p.machines[name].died.Swap(false) {
				require.NoError(p.t, m.Close())
				m.start()
			}
		}
	}
}

// requireStopped demands that some nodes stop before the poison, and stay there through several polls.
func (p poisoned) requireStopped(names ...string) {
	p.manage(func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return !alarmed("panics")(p.members[name].Status()) })
	})
	time.Sleep(2500 * time.Millisecond)
	for _, name := range names {
		notes, err := os.ReadFile(p.members[name].dir + ".panics")
		require.NoError(p.t, err)
		require.Contains(p.t, string(notes), `"Fate":2`, "it is still only in doubt at %s", name)
	}
}

func TestACommandIsNotVoidedWhileANodeThatMayApplyItIsAway(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPoisoned(t, false)
	require.NoError(t, p.members["c0"].Close())
	p.members["a0"].write([]byte("before"))
	p.feed(map[string]int32{"a0": 2, "b0": 2})
	p.requireStopped("a0", "b0")
	p.members["c0"].start()
	p.manage(func() bool {
		return slices.Contains(p.members["a0"].list.all(), poison) && ready(p.members["a0"].Status())
	})
	p.members["a0"].write([]byte("after"))
	for _, m := range p.members {
		m.await("it is ready", ready)
		m.requireSees(poison, "after")
	}
}

// As if a new release panicked on an entry that the old one had applied.
func TestOnlyAnAdministratorVoidsACommandThatPanicsInAReplay(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPoisoned(t, false)
	p.members["a0"].write([]byte(poison))
	for _, m := range p.members {
		m.write([]byte("later")) // It stores the commit.
	}
	p.voidInAReplay()
}

func TestAnAdministratorVoidsACommandWhoseResultWasCosigned(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPoisoned(t, false)
	p.members["a0"].write([]byte(poison))
	p.awaitCheckpoints(2) // The second carries the first's certificate into the log.
	for _, m := range p.members {
		m.write([]byte("later"))
	}
	p.voidInAReplay()
	p.awaitCheckpoints(2)
	for _, m := range p.members {
		require.False(t, alarmed("different state")(m.Status()))
	}
}

func TestAMirrorThatDivergesBesideAVoidedCommandRebuilds(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPoisonedOf(t, 3, false)
	deaths := map[string]int32{}
	for name := range p.members {
		deaths[name] = 99
	}
	p.feed(deaths)
	mirror := p.members["a2"]
	p.manage(func() bool { return alarmed("panics")(mirror.Status()) })
	mirror.list.set(append(mirror.list.all(), "corrupt"))
	p.manage(func() bool {
		return mirror.Barrier(t.Context()) == nil && !slices.Contains(mirror.list.all(), "corrupt")
	})
}

// awaitCheckpoints waits until every node has cosigned so many new checkpoints.
func (p poisoned) awaitCheckpoints(count int) {
	for range count {
		applied := p.members["a0"].Status().Commit
		for _, m := range p.members {
			p.manage(func() bool { return m.Status().Checkpoint.Index > applied })
		}
	}
}

// voidInAReplay restarts nodes that have applied the poison so that it panics, and then has an administrator void it.
func (p poisoned) voidInAReplay() {
	t := p.t
	for name, m := range p.members {
		require.NoError(t, m.Close())
		p.machines[name].lives.Store(99)
	}
	for _, m := range p.members {
		m.start()
	}
	p.requireStopped("a0", "b0", "c0")
	for _, m := range p.members {
		require.NoError(t, m.Close())
		tune := m.tune
		m.tune = func(cfg *replica.Config) { tune(cfg); cfg.AcceptLoss = true }
		m.start()
	}
	for _, m := range p.members {
		p.manage(func() bool { return m.Barrier(t.Context()) == nil })
		m.requireSees("later")
		require.NotContains(t, m.list.all(), poison)
	}
}
