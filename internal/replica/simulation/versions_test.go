package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestOneRivalsWordOfALaterVersionStopsNobody(t *testing.T) {
	p := newPlot(t, 1, false)
	victim := p.honest[0]
	later := map[*node]bool{p.liar: true}
	victim.hears = func(from *node, env *wire.Envelope) bool {
		if later[from] {
			env.Version = uint32(versions.Newest + 1)
		}
		return true
	}
	p.run(3 * time.Second)
	require.NotEmpty(t, p.alarms(core.AlarmRelease))
	require.True(t, victim.status().Ready)

	later[p.honest[1]] = true
	p.run(time.Second)
	require.False(t, victim.status().Ready)
	require.Contains(t, victim.status().Waiting, "a newer program")
}

func TestASiblingWhoseStateDiffersFromTheOthersRebuilds(t *testing.T) {
	w := newWorld(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true})
	w.judge.mayFork, w.judge.dishonest = true, true
	for _, n := range w.all {
		n.start()
	}
	faulty := w.all[2]
	faulty.machine.Index.Apply(faulty.party, faulty.machine.Index.Prepare(faulty.party, index.Encode(&index.Clock{Now: 1})))
	w.run(5 * time.Second)
	var diverged []*node
	for _, a := range w.judge.alarms {
		if a.Kind == core.AlarmDiverged {
			diverged = append(diverged, a.by)
			require.Same(t, faulty, a.by)
		}
	}
	require.NotEmpty(t, diverged)
	w.requireSeated(10 * time.Second)
	w.run(2 * time.Second)
	require.Equal(t, w.all[0].machine.Hash(), faulty.machine.Hash())
}
