package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

// shareThinLink has all that rivals send to some nodes queue for one link.
func (w *world) shareThinLink(nodes []*node, bytesPerSecond int) {
	const packetBytes = 200 // the headers of TLS, TCP and IP, and an acknowledgement's
	var freeAt time.Duration
	for _, n := range nodes {
		n.hears = func(from *node, env *wire.Envelope) bool {
			if from.party == n.party {
				return true
			}
			freeAt = max(freeAt, w.now) + time.Duration(env.SizeVT()+packetBytes)*time.Second/time.Duration(bytesPerSecond)
			n.later(freeAt-w.now, func() { n.do(func(c *core.Core) { c.Receive(from.name, env) }) })
			return false
		}
	}
}

// On a link with room to spare, the statuses alone would take all of this one.
func TestAProviderCatchesUpOverTwoMegabitsAndSlowsNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 5, nodes: 3, roundTrip: time.Millisecond})
	w.keepBytes = 4 << 20
	w.startAll()
	w.requireSeated(5 * time.Second)
	leader, party := w.leader(), w.followers()[0].party
	behind := slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return n.party != party })
	for _, n := range behind {
		n.crash(false)
	}
	for range 3 {
		for range 1000 {
			leader.write()
		}
		w.run(300 * time.Millisecond)
	}
	w.shareThinLink(behind, 250_000)
	start(behind)
	for began := w.now; slices.ContainsFunc(behind, func(n *node) bool { return !n.status().Ready }); {
		require.Less(t, w.now-began, 30*time.Second, w.describe())
		write := leader.write()
		w.run(50 * time.Millisecond)
		require.Positive(t, write.took)
	}
	w.requireProgress(5*time.Second, behind)
	w.run(3 * time.Second)
	for _, n := range behind {
		w.requireAnswer(n)
	}
}
