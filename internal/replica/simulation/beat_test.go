package simulation

// This file counts what a busy pool sends, and so tests the pacing of appends and ticks.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/wire"
)

func TestABusyPoolAnswersReadsWithItsAcknowledgements(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, speaker, listener := w.leader(), w.followers()[0], w.followers()[1]
	w.startLoad(600 * time.Microsecond)
	w.run(200 * time.Millisecond)
	var appends, messages int
	leader.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if to == speaker && slices.ContainsFunc(env.Raft, func(m *wire.Raft) bool { return len(m.Entries) > 0 }) {
			appends++
		}
		return env
	}
	speaker.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if to == listener {
			messages++
		}
		return env
	}
	w.run(time.Second)
	require.InDelta(t, 480, appends, 40, "one every 2 ms")
	require.Less(t, messages, appends*11/10, "ticks add hardly any")
}

func TestReadsStayQuickInAPoolOfFifteen(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 15, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.startAll()
	w.requireSeated(30 * time.Second)
	w.startLoad(time.Millisecond)
	w.run(200 * time.Millisecond)
	since := w.now
	w.run(300 * time.Millisecond)
	_, reads := w.waitsSince(since)
	require.Less(t, reads.p99, 46*time.Millisecond)
}
