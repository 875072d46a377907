package simulation

import (
	"slices"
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

// Seats that hear only the leader commit nothing, so their mirrors keep asking for batches that
// are in the log from the term before. A wary leader has applied those, and refuses them.
func TestSeatsThatLagDoNotAccuseAWaryLeader(t *testing.T) {
	p := newPlot(t, 2, true)
	p.stopParty(p.honest[0].party)
	p.stopParty(p.honest[1].party)
	p.run(6 * time.Second)
	for i := range uint64(100) {
		p.propose(ledger.Encode(&wire.Payload{Batch: &wire.Batch{Node: p.honest[3].name, Seq: i}}))
	}
	p.run(time.Second)
	p.startLoad(2 * time.Millisecond)
	p.cutBetween(p.liar.party, p.nodesOf(p.honest[2].party)...)
	p.run(3 * time.Second)
	require.Equal(t, p.honest[3].name, p.leader().name)
	require.Empty(t, slices.DeleteFunc(p.judge.alarms, func(a raised) bool { return a.Kind != core.AlarmCensorship }))
}
