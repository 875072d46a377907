package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

const wastePerSecond = 500

// wastes makes entries that apply nothing.
func wastes(sender *node) map[string]func(i uint64) []byte {
	batch := func(seq, i uint64) *wire.Batch {
		return &wire.Batch{Node: sender.name, Seq: seq, Boot: i, Commands: [][]byte{make([]byte, 100)}}
	}
	return map[string]func(uint64) []byte{
		"unsigned": func(i uint64) []byte { return ledger.Encode(&wire.Payload{Batch: batch(1<<40+i, i)}) },
		"repeated": func(i uint64) []byte {
			b := batch(1, i)
			b.Signature = sender.notary().Sign(sender.notary().Batch(b)).Signature
			return ledger.Encode(&wire.Payload{Batch: b})
		},
	}
}

func forEachWaste(t *testing.T, asLeader bool, test func(*testing.T, *plot, func(uint64) []byte)) {
	t.Parallel()
	for kind := range wastes(nil) {
		t.Run(kind, func(t *testing.T) {
			p := newPlot(t, 1, asLeader)
			sender := p.liar
			if asLeader { // The test hands the leader its waste as a peer's.
				sender = p.honest[0]
			}
			p.requireAnswer(sender) // so that its first batch number is spent
			test(t, p, wastes(sender)[kind])
		})
	}
}

func TestALeaderThatFillsTheLogWithWasteLosesTheLead(t *testing.T) {
	forEachWaste(t, true, func(t *testing.T, p *plot, waste func(uint64) []byte) {
		p.liar.applies = func(o *ledger.Outcome) { o.Cost.Applied = true } // so that it never checks a batch
		for i := uint64(0); p.liar.status().IsLeader; i++ {
			require.Less(t, i, uint64(5*wastePerSecond), "it still leads")
			p.propose(waste(i))
			p.run(time.Second / wastePerSecond)
		}
		p.requireProgress(5*time.Second, p.honest)
		require.NotEqual(t, p.liar, p.leader())
	})
}

func TestAnHonestLeaderEndsAFollowersWasteAndIsNotBlamed(t *testing.T) {
	forEachWaste(t, false, func(t *testing.T, p *plot, waste func(uint64) []byte) {
		const seconds = 8
		leader, before := p.leader(), p.leader().status()
		for i := range uint64(seconds * wastePerSecond) {
			p.tell(leader, &wire.Envelope{Proposals: [][]byte{waste(2 * i)}})
			p.tell(p.honest[i%4], &wire.Envelope{Relays: [][]byte{waste(2*i + 1)}})
			p.run(time.Second / wastePerSecond)
		}
		require.Equal(t, before.Term, leader.status().Term)
		require.Empty(t, p.alarms(core.AlarmCensorship))
		require.Less(t, leader.status().Commit-before.Commit, uint64(2*wastePerSecond))
		p.requireProgress(5*time.Second, p.all)
	})
}
