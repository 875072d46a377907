package simulation

// This file scripts the lies that break plain Raft, one for each rule against them.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// forger rewrites a lying leader's log for one seat, and signs the result.
type forger struct {
	liar  *node
	edit  func(e *wire.Entry)
	chain map[uint64]ledger.Point // of the log that the seat is shown
}

// forge has the liar, as leader, show each seat a log with its own edit from some entries on.
func (p *plot) forge(editFor func(to *node) func(*wire.Entry)) {
	p.judge.mayFork = true
	from, forgers := p.liar.status().Commit+10, map[*node]*forger{}
	p.liar.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		edit := editFor(to)
		if edit == nil {
			return env
		}
		if forgers[to] == nil {
			forgers[to] = &forger{liar: p.liar, edit: edit, chain: map[uint64]ledger.Point{}}
		}
		forgers[to].rewrite(env, from, p.judge.history)
		return env
	}
}

func (f *forger) rewrite(env *wire.Envelope, from uint64, history map[uint64]ledger.Point) {
	for _, m := range env.Raft {
		previous, known := f.chain[m.Index]
		if !known {
			previous = history[m.Index]
		}
		if previous.Index != m.Index { // It follows an entry that is still under way. A wrong chain would make every head invalid.
			continue
		}
		for _, e := range m.Entries {
			if e.Index >= from {
				f.edit(e)
			}
			previous = ledger.NewEntry(previous, e.Term, uint8(e.Kind), e.Data).Point
			f.chain[e.Index] = previous
		}
		if m.Head != nil && previous.Index == m.Head.Point.Index {
			m.Head = headBy(f.liar, previous)
		}
	}
	env.Feed, env.Certificates = nil, nil
	if s := env.Status; s != nil {
		held, known := f.chain[s.Held.Index]
		if s.Head = nil; known {
			s.Held = held.Wire()
		}
	}
}

func headBy(n *node, point ledger.Point) *wire.Head {
	return &wire.Head{Point: point.Wire(), Node: n.name, Signature: n.notary().Sign(n.notary().Head(point.Wire())).Signature}
}

// branches gives each honest seat one of several histories, in which checkpoints are padded differently.
func (p *plot) branches(of func(seat int) int) {
	p.forge(func(to *node) func(*wire.Entry) {
		branch := of(slices.Index(p.honest, to))
		if branch == 0 {
			return nil
		}
		return func(e *wire.Entry) {
			if ledger.OpeningIn(&ledger.Entry{Data: e.Data}) == nil {
				e.Data = append(slices.Clip(e.Data), 15<<3, byte(branch)) // a field that nobody reads
			}
		}
	})
}

// isolate cuts the links between honest seats on different sides.
func (p *plot) isolate(side func(seat int) int) {
	for i, a := range p.honest {
		for j, b := range p.honest {
			p.cut[[2]*node{a, b}] = side(i) != side(j)
		}
	}
}

func (p *plot) requireConvicted() {
	p.t.Helper()
	require.NotEmpty(p.t, p.alarms(core.AlarmFork))
	for _, a := range p.judge.alarms {
		require.Contains(p.t, []string{"", p.liar.party}, a.Party, a.Message)
	}
	for _, a := range p.alarms(core.AlarmFork) {
		var evidence wire.Evidence
		require.NoError(p.t, evidence.UnmarshalVT(a.Evidence))
		require.Equal(p.t, p.liar.party, ledger.Notary{Group: evidence.Group}.Convicts(p.roster, evidence.Fork))
	}
}

func TestAForkEndsByItselfAndNamesItsAuthor(t *testing.T) {
	t.Parallel()
	shapes := map[string]func(int) int{
		"one and three": func(seat int) int { return min(seat, 1) },
		"two and two":   func(seat int) int { return seat / 2 },
		"one for each":  func(seat int) int { return seat },
	}
	for name, side := range shapes {
		for _, hidden := range []time.Duration{0, 1200 * time.Millisecond} {
			t.Run(fmt.Sprint(name, ", hidden for ", hidden), func(t *testing.T) {
				p := newPlot(t, 1, true)
				p.branches(side)
				if hidden > 0 {
					p.isolate(side)
				}
				p.run(hidden)
				clear(p.cut)
				require.True(t, p.runUntil(2*time.Second, func() bool { return len(p.alarms(core.AlarmFork)) > 0 }))
				p.liar.crash(true)
				p.requireCertified(15*time.Second, p.honest)
				p.requireConvicted()
			})
		}
	}
}

func TestAnAdministratorEndsAForkWhoseProofIsLost(t *testing.T) {
	p := newPlot(t, 1, true)
	p.branches(func(seat int) int { return seat })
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
	require.Nil(t, p.leader())
	require.Contains(t, p.honest[0].status().Waiting, "--blame")
	for _, n := range p.honest {
		n.crash(false)
		n.blame = p.liar.party
		n.start()
	}
	p.requireCertified(15*time.Second, p.honest)
}

// Each side saves snapshots of its own branch, so the loser must give up its whole disk.
func TestOnlyMajorityAnswersAreUndoneAndTheirNodesAreTold(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, lasts := range []time.Duration{3 * time.Second, 10 * time.Second} {
		t.Run(lasts.String(), func(t *testing.T) {
			w := newWorld(t, 1, shape{parties: 5, nodes: 2, roundTrip: 30 * time.Millisecond})
			w.begin()
			x := newTwins(w, "e", 2)
			x.deal(func(party string) int { return int(party[0] % 2) }, true)
			for _, n := range w.all {
				n.start()
			}
			w.run(lasts)
			writes := map[*node]*fate{w.byName["a1"]: w.byName["a1"].write(), w.byName["b1"]: w.byName["b1"].write()}
			w.run(time.Second)
			x.requireOneHistory(2)
			undone := 0
			for n, f := range writes {
				require.Positive(t, f.took)
				require.False(t, f.certified)
				if w.judge.certified[f.seq] != f {
					undone++
					require.Positive(t, n.undos)
					require.Less(t, n.undoneAfter, f.seq)
				}
			}
			require.Equal(t, 1, undone)
		})
	}
}

// One seat certifies an entry, and is cut off before the others know. The liar
// then wins real votes by overstating its log, and leads from before that entry.
func TestALiarThatOverstatesItsLogCannotDropACertifiedEntry(t *testing.T) {
	p := newPlot(t, 1, true)
	witness, others := p.honest[0], p.honest[1:]
	for _, n := range p.all {
		n.quiet = n != witness
	}
	for _, from := range p.honest {
		for _, to := range others {
			p.cut[[2]*node{from, to}] = true
		}
	}
	p.run(150 * time.Millisecond)
	f := witness.write()
	require.True(t, p.runUntil(200*time.Millisecond, func() bool { return f.took > 0 }))
	require.True(t, f.certified)
	parent := p.judge.history[witness.status().Commit-1]
	require.LessOrEqual(t, others[0].status().Commit, parent.Index)

	// From here the liar speaks only by hand, and the others cannot elect one of themselves.
	liar, from, notary := p.liar.name, memberOf(p.liar), p.liar.notary()
	term := ledger.NextTerm(liar, p.liar.status().Term)
	proof := &wire.Election{Term: term, Node: liar, Votes: []*wire.Signature{notary.Sign(notary.Vote(term, liar))}}
	own := &wire.Promise{Term: term, Node: liar, Member: from, Head: parent.Wire()}
	own.Signature = notary.Sign(notary.Promise(own)).Signature
	opening := &wire.Opening{Promises: []*wire.Promise{own}}
	p.liar.says = func(*node, *wire.Envelope) *wire.Envelope { return &wire.Envelope{} }
	p.liar.hears = func(n *node, env *wire.Envelope) bool {
		for _, m := range env.Raft {
			if m.Promise.GetTerm() == term {
				proof.Votes = append(proof.Votes, &wire.Signature{Node: n.name, Signature: m.Signature})
				opening.Promises = append(opening.Promises, m.Promise)
			}
		}
		return false
	}
	for _, n := range others {
		p.tell(n, &wire.Envelope{Status: &wire.Status{Boot: 1}})
	}
	p.run(time.Second)
	for _, n := range others {
		vote := &wire.Raft{Type: int32(raftpb.MsgVote), From: from, To: memberOf(n), Term: term, LogTerm: parent.Term, Index: 1 << 40}
		p.tell(n, &wire.Envelope{Raft: []*wire.Raft{vote}})
	}
	p.run(100 * time.Millisecond)
	require.Len(t, proof.Votes, 4)

	first := ledger.NewEntry(parent, term, ledger.KindPayload, ledger.Encode(&wire.Payload{Opening: opening}))
	for _, n := range others {
		p.tell(n, &wire.Envelope{Election: proof, Raft: []*wire.Raft{{
			Type: int32(raftpb.MsgApp), From: from, To: memberOf(n), Term: term, Index: parent.Index, LogTerm: parent.Term,
			Commit: first.Index, Entries: []*wire.Entry{first.Wire()}, Head: headBy(p.liar, first.Point),
		}}})
	}
	p.run(100 * time.Millisecond)

	// The judge fails the test if any node commits another entry in its place.
	p.liar.crash(true)
	witness.crash(false)
	clear(p.cut)
	for _, n := range others {
		n.quiet = false
	}
	p.requireProgress(10*time.Second, others)
}

func TestALeaderCannotCommitByItsWord(t *testing.T) {
	p := newPlot(t, 1, true)
	victim := p.honest[0]
	for _, n := range p.all {
		p.cut[[2]*node{n, victim}] = n != p.liar
	}
	p.run(time.Second)
	require.Less(t, victim.status().Commit+10, p.liar.status().Commit, "it holds the entries, and has only the leader's word")
}

func TestALiarAloneCannotForceTheWeakerTier(t *testing.T) {
	t.Parallel()
	tricks := map[string]func(p *plot, victim *node){
		"starving a seat": func(*plot, *node) {},
		"stranding a seat in a later term": func(p *plot, victim *node) {
			p.cut[[2]*node{p.liar, victim}] = true
			p.run(300 * time.Millisecond)
			clear(p.cut)
			p.tell(victim, &wire.Envelope{Status: &wire.Status{Boot: 1, TargetTerm: p.liar.status().Term + 1}})
			p.liar.hears = func(_ *node, env *wire.Envelope) bool { env.Claim = nil; return true }
			p.run(20 * time.Millisecond)
			require.Greater(p.t, victim.status().Term, p.liar.status().Term)
		},
	}
	for name, trick := range tricks {
		t.Run(name, func(t *testing.T) {
			p := newPlot(t, 1, true)
			victim := p.honest[0]
			trick(p, victim)
			p.liar.says = func(to *node, env *wire.Envelope) *wire.Envelope {
				if to == victim {
					env.Raft, env.Feed = nil, nil
				}
				if env.Status != nil { // It withholds its own acknowledgements too.
					env.Status.Acked = false
				}
				return env
			}
			p.requireCertified(10*time.Second, p.honest)
			require.Zero(t, p.judge.majorityAnswers)
		})
	}
}

// Too much was lost for the budget: both sides certify, on disks that were copied.
func TestANodeThatMeetsAnotherCertifiedHistoryStops(t *testing.T) {
	t.Parallel()
	for _, trusted := range []bool{false, true} {
		t.Run(fmt.Sprint("one owner: ", trusted), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond, trusted: trusted})
			w.judge.dishonest, w.judge.mayFork, w.judge.beyondBudget = true, true, true
			odd, others := w.all[0], w.all[1:]
			for _, n := range others {
				n.twin = &node{fs: n.copyDisk(true), mark: n.mark}
			}
			w.run(time.Second)
			for _, n := range w.all {
				n.crash(false)
			}
			for _, n := range others {
				n.fs, n.mark, n.twin = n.twin.fs, n.twin.mark, nil
				n.quiet = true // so that their logs stay long enough to compare
				n.start()
			}
			w.run(1500 * time.Millisecond)
			odd.start()
			w.run(3 * time.Second)
			require.Contains(t, odd.status().Waiting, "another certified history")
			for _, n := range others {
				n.quiet = false
			}
			w.requireProgress(5*time.Second, others)
		})
	}
}

func TestALiarThatUnderstatesItsCommitCannotKeepSeatsFromASnapshot(t *testing.T) {
	p := newPlot(t, 1, false)
	away := slices.DeleteFunc(slices.Clone(p.honest), func(n *node) bool { return n == p.leader() })[:2]
	level := func() bool {
		return away[0].status().Commit == away[1].status().Commit && p.leader().status().Commit == away[0].status().Commit
	}
	require.True(t, p.runUntil(time.Second, level))
	for _, n := range away {
		n.crash(false)
	}
	p.run(6 * time.Second) // until the others have compacted their logs
	p.liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.Commit = ledger.Point{}.Wire()
		}
		return env
	}
	p.startAll()
	p.requireProgress(10*time.Second, p.honest)
	require.Equal(t, 2, p.judge.installs)
}
