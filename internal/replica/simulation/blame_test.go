package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/replica/wire"
)

// forkWithoutProof leaves the honest seats on branches, with no signatures to show and the liar gone.
func forkWithoutProof(t *testing.T, side func(int) int) *plot {
	p := newPlot(t, 1, true)
	p.branches(side)
	for _, n := range p.honest {
		n.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
			if env.Status != nil {
				env.Status.Head = nil
			}
			return env
		}
	}
	p.run(time.Second)
	p.liar.crash(true)
	p.run(5 * time.Second)
	return p
}

func restartBlaming(party string, nodes ...*node) {
	for _, n := range nodes {
		n.crash(false)
		n.blame = party
		n.start()
	}
}

func TestBlamingItsAuthorEndsAForkOfAnyShape(t *testing.T) {
	t.Parallel()
	for name, side := range map[string]func(int) int{
		"two and two":      func(seat int) int { return seat / 2 },
		"two, one and one": func(seat int) int { return min(seat, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			p := forkWithoutProof(t, side)
			restartBlaming(p.liar.party, p.honest...)
			p.requireCertified(15*time.Second, p.honest)
		})
	}
}

// The leader certifies a write with two honest seats and the liar, and dies before it can tell them so.
// The liar then denies the write, which the fifth seat truly lacks.
func TestBlamingAnHonestProviderReleasesNoCertifiedEntry(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, others := w.leader(), w.followers()
	liar, behind, holder, absent := others[0], others[1], others[2], others[3]
	w.cutOff(behind, w.all...)
	term, f := leader.status().Term, leader.write()
	for _, n := range others {
		n.hears = func(from *node, _ *wire.Envelope) bool { return from == leader && f.took == 0 }
	}
	require.True(t, w.runUntil(5*time.Second, func() bool { return f.took > 0 }))
	require.True(t, f.certified)
	leader.crash(false)
	absent.crash(false)
	w.run(time.Second)

	restartBlaming(leader.party, holder, behind)
	liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if s := env.Status; s != nil {
			s.Lacks, s.Term, s.TargetTerm = true, term+1, term+1 // That takes the others out of the leader's term.
		}
		env.Raft = nil
		return env
	}
	backed := false
	holder.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		for _, m := range env.Raft {
			if to == behind && raftpb.MessageType(m.Type) == raftpb.MsgPreVoteResp && !m.Reject {
				backed = true
			}
		}
		return env
	}
	for _, n := range others {
		n.hears = nil
	}
	clear(w.cut)
	w.run(15 * time.Second)
	require.Greater(t, holder.status().Term, term)
	require.False(t, backed, "a seat backed a candidate that lacks a certified entry")
}
