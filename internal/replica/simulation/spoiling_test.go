package simulation

// This file has a liar, on a shorter path than its rivals', break into their elections.

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Each seat gives the liar an allowance of its own, so it spends as few as will spoil each attempt.
func TestALiarCannotSpoilElectionsOneSeatAtATime(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, tactic := range []struct {
		name    string
		hearing raftpb.MessageType
		waits   time.Duration
		voters  bool
	}{
		{name: "the candidate", hearing: raftpb.MsgVote},
		{name: "voters that have voted", hearing: raftpb.MsgVote, voters: true},
		{name: "voters that are about to", hearing: raftpb.MsgPreVote, waits: 20 * time.Millisecond, voters: true},
	} {
		for seed := range uint64(8) {
			oneIsDown := seed%2 == 0
			t.Run(fmt.Sprint(tactic.name, ", ", seed), func(t *testing.T) {
				w := newPool(t, seed, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
				p := &plot{world: w, liar: w.leader(), honest: w.followers()}
				p.judge.dishonest, p.judge.liar, p.liar.slowBy = true, p.liar.party, -10*time.Millisecond
				p.liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
					if env.Raft = nil; env.Status != nil {
						env.Status.Leading = false
					}
					return env
				}
				spoil := func(candidate *node, term uint64) {
					spare := len(p.honest) - 3 // of the candidate's voters
					for _, i := range p.rand.Perm(len(p.honest)) {
						if n := p.honest[i]; tactic.voters == (n != candidate) && spare >= 0 {
							p.tell(n, &wire.Envelope{Status: &wire.Status{Boot: uint64(p.now), TargetTerm: term + 2*ledger.TermStep}})
							spare--
						}
					}
				}
				p.liar.hears = func(from *node, env *wire.Envelope) bool {
					for _, m := range env.Raft {
						if raftpb.MessageType(m.Type) == tactic.hearing {
							p.after(tactic.waits, func() { spoil(from, m.Term) })
							return false
						}
					}
					return true
				}
				if oneIsDown {
					p.honest[0].crash(false)
					p.honest = p.honest[1:]
				}
				p.run(time.Second)
				p.requireProgress(20*time.Second, p.honest)
			})
		}
	}
}
