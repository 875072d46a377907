package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/index"
)

// plot is a healthy pool of five under load, in which one seat is about to lie.
// The judge goes on failing the test at any forged, doubled or lost command,
// split history or stale read.
type plot struct {
	*world
	liar   *node
	honest []*node // the other seats
}

func newPlot(t *testing.T, nodes int, asLeader bool) *plot {
	t.Helper()
	t.Parallel()
	p := &plot{world: newWorld(t, 11, shape{parties: 5, nodes: nodes, roundTrip: 30 * time.Millisecond})}
	for _, n := range p.all {
		n.start()
	}
	p.requireSeated(10 * time.Second)
	p.startLoad(40 * time.Millisecond)
	p.run(2 * time.Second)
	for _, n := range p.all {
		if s := n.status(); s.Voter && s.IsLeader == asLeader && p.liar == nil {
			p.liar = n
		} else if s.Voter {
			p.honest = append(p.honest, n)
		}
	}
	p.judge.dishonest, p.judge.liar = true, p.liar.party
	return p
}

func inBothRoles(t *testing.T, test func(*testing.T, *plot)) {
	t.Parallel()
	t.Run("as leader", func(t *testing.T) { test(t, newPlot(t, 1, true)) })
	t.Run("as follower", func(t *testing.T) { test(t, newPlot(t, 1, false)) })
}

func (p *plot) tell(to *node, env *wire.Envelope) {
	env.Version = wire.Version
	p.send(p.liar, to, env)
}

// propose gets any bytes into the log: a leader can just append them, and a
// follower can hand them to the leader.
func (p *plot) propose(data []byte) {
	p.send(p.honest[len(p.honest)-1], p.liar, &wire.Envelope{Version: wire.Version, Proposals: [][]byte{data}})
	if leader := p.leader(); leader != p.liar {
		p.tell(leader, &wire.Envelope{Proposals: [][]byte{data}})
	}
}

func (p *plot) alarms(kind string) []raised {
	return slices.DeleteFunc(slices.Clone(p.judge.alarms), func(a raised) bool { return a.Kind != kind || a.by == p.liar })
}

// overhear collects the honest batches that reach the liar.
func (p *plot) overhear() (batches [][]byte) {
	p.liar.hears = func(_ *node, env *wire.Envelope) bool {
		batches = append(batches, env.Proposals...)
		for _, m := range env.Raft {
			for _, e := range m.Entries {
				batches = append(batches, e.Data)
			}
		}
		return true
	}
	for _, n := range p.all { // The load alone may leave one out.
		n.write()
	}
	p.run(time.Second)
	p.liar.hears = nil
	batches = slices.DeleteFunc(batches, func(data []byte) bool { // a leader takes its own batches from no one
		b := batchOf(data)
		return b == nil || b.Node == p.liar.name || b.Node == p.leader().name
	})
	require.NotEmpty(p.t, batches)
	return batches
}

func batchOf(data []byte) *wire.Batch {
	var payload wire.Payload
	_ = payload.UnmarshalVT(data)
	return payload.Batch
}

func memberOf(n *node) uint64 { return n.host.Ledger.View().Seats.OfNode(n.name).Member }

var unproposed = append(binary.BigEndian.AppendUint64(nil, 1<<40), index.Encode(&index.Clock{Now: 1})...)

func TestForgedBatchesAreSkipped(t *testing.T) {
	inBothRoles(t, func(t *testing.T, p *plot) {
		victim := p.honest[slices.IndexFunc(p.honest, func(n *node) bool { return n != p.leader() })]
		forged := &wire.Batch{Node: victim.name, Seq: 1 << 30, Commands: [][]byte{unproposed}}
		forged.Signature = p.liar.notary().Sign(p.liar.notary().Batch(forged)).Signature
		p.propose(ledger.Encode(&wire.Payload{Batch: forged}))
		p.run(time.Second)
		require.Len(t, p.alarms(core.AlarmBadBatch), 4)
		p.requireProgress(5*time.Second, p.honest)
	})
}

func TestAlteredBatchesAreSkipped(t *testing.T) {
	inBothRoles(t, func(t *testing.T, p *plot) {
		for i, data := range p.overhear() {
			b := batchOf(data)
			if b.Seq += 1 << 30; i%2 == 0 {
				b.Commands[0] = unproposed
			}
			p.propose(ledger.Encode(&wire.Payload{Batch: b}))
		}
		p.run(time.Second)
		require.Len(t, p.alarms(core.AlarmBadBatch), 4)
		p.requireProgress(5*time.Second, p.honest)
	})
}

func TestReplayedBatchesApplyOnce(t *testing.T) {
	inBothRoles(t, func(t *testing.T, p *plot) {
		batches := p.overhear()
		p.run(6 * time.Second) // until the leader no longer knows them for copies
		before := p.honest[0].status().Applied
		for _, data := range batches {
			p.propose(data)
		}
		p.run(200 * time.Millisecond)
		require.GreaterOrEqual(t, p.honest[0].status().Applied, before+uint64(len(batches)), "the replays reached the log")
		p.requireProgress(5*time.Second, p.honest)
	})
}

func TestALeaderThatDropsAPartysProposalsIsGoneRound(t *testing.T) {
	p := newPlot(t, 1, true)
	victim := p.honest[0]
	p.liar.hears = func(from *node, env *wire.Envelope) bool {
		if from == victim {
			env.Proposals = nil
		}
		return true
	}
	f := victim.write()
	require.True(t, p.runUntil(time.Second, func() bool { return f.took > 0 }), "the other seats relay it")
}

func withoutBatchesOf(victim *node) func(*node, *wire.Envelope) bool {
	return func(_ *node, env *wire.Envelope) bool {
		env.Proposals = slices.DeleteFunc(env.Proposals, func(data []byte) bool { return batchOf(data).Node == victim.name })
		return true
	}
}

func TestALeaderThatCensorsAPartyIsReplaced(t *testing.T) {
	p := newPlot(t, 1, true)
	victim := p.honest[0]
	p.liar.hears = withoutBatchesOf(victim)
	f := victim.write()
	require.True(t, p.runUntil(3*time.Second, func() bool { return f.took > 0 }))
	require.NotEqual(t, p.liar.name, victim.status().Leader)
	require.Equal(t, p.liar.party, p.alarms(core.AlarmCensorship)[0].Party)
}

func TestAnUnelectedLeaderIsIgnored(t *testing.T) {
	p := newPlot(t, 1, false)
	was := p.leader().status()
	term := ledger.NextTerm(p.liar.name, was.Term)
	vote := p.liar.notary().Sign(p.liar.notary().Vote(term, p.liar.name))
	for _, n := range p.honest {
		at := p.judge.history[was.Commit-1]
		p.tell(n, &wire.Envelope{
			Election: &wire.Election{Term: term, Node: p.liar.name, Votes: []*wire.Signature{vote, vote, vote, {Node: n.name, Signature: vote.Signature}}},
			Status:   &wire.Status{Leading: true, LeaderTerm: term},
			Raft: []*wire.Raft{
				{Type: int32(raftpb.MsgApp), From: memberOf(p.liar), To: memberOf(n), Term: term, Index: at.Index, LogTerm: at.Term, Entries: []*wire.Entry{{Index: at.Index + 1, Term: term}}},
				{Type: int32(raftpb.MsgHeartbeat), From: memberOf(p.liar), To: memberOf(n), Term: term, Commit: 1 << 40},
			},
		})
	}
	p.requireProgress(5*time.Second, p.honest)
	for _, n := range p.honest {
		require.Equal(t, was.Leader, n.status().Leader)
		require.Equal(t, was.Term, n.status().Term)
	}
}

func TestALeaderCannotCommitPastTheLogOrReplaceACommittedEntry(t *testing.T) {
	p := newPlot(t, 1, true)
	was := p.liar.status()
	for _, n := range p.honest {
		at := p.judge.history[was.Commit-5]
		p.tell(n, &wire.Envelope{Raft: []*wire.Raft{
			{Type: int32(raftpb.MsgHeartbeat), From: memberOf(p.liar), To: memberOf(n), Term: was.Term, Commit: 1 << 40},
			{Type: int32(raftpb.MsgApp), From: memberOf(p.liar), To: memberOf(n), Term: was.Term, Index: at.Index, LogTerm: at.Term, Entries: []*wire.Entry{{Index: at.Index + 1, Term: was.Term, Data: []byte("other")}}},
		}})
	}
	p.requireProgress(5*time.Second, p.honest) // The judge would see another entry committed.
}

func TestOnePartyCannotForceElections(t *testing.T) {
	p := newPlot(t, 1, false)
	was := p.leader().status()
	for round := range uint64(200) {
		term := ledger.NextTerm(p.liar.name, was.Term+round*ledger.TermStep)
		for _, n := range p.honest {
			env := &wire.Envelope{Status: &wire.Status{Boot: round, Term: term, Recovering: true, TargetTerm: term}}
			for _, kind := range []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgAppResp, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow} {
				env.Raft = append(env.Raft, &wire.Raft{Type: int32(kind), From: memberOf(p.liar), To: memberOf(n), Term: term, LogTerm: term, Index: 1 << 40, Reject: true})
			}
			p.tell(n, env)
		}
		p.run(25 * time.Millisecond)
	}
	require.Equal(t, was.Term, p.leader().status().Term)
}

func TestASeatCannotBeClaimedForARival(t *testing.T) {
	p := newPlot(t, 2, false)
	before := p.honest[0].host.Ledger.View().Seats
	claim := &wire.Claim{Node: p.honest[1].party + "1", Nonce: 1, SeatsAt: before.At}
	claim.Signature = p.liar.notary().Sign(p.liar.notary().Claim(claim)).Signature
	p.tell(p.leader(), &wire.Envelope{Claim: ledger.Encode(claim)})
	p.run(time.Second)
	require.Same(t, before, p.honest[0].host.Ledger.View().Seats)
}

func TestADoctoredSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	for name, doctor := range map[string]func(w *world, snapshot []byte) []byte{
		"other state": func(_ *world, s []byte) []byte { s[len(s)-20] ^= 1; return s },
		"other seats": func(w *world, s []byte) []byte {
			i := bytes.LastIndex(s[:1000], []byte(w.all[4].name))
			s[i+1]++
			return s
		},
		"other signatures": func(w *world, s []byte) []byte {
			for _, n := range w.all[:4] { // one is left, and the sender is a second
				s = bytes.Replace(s, []byte(n.name+"\x12\x40"), []byte("z9\x12\x40"), 1)
			}
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlot(t, 1, true)
			p.run(20 * time.Second)
			victim := p.honest[0]
			for _, n := range p.all { // whoever is asked first lies
				n.serves = func(s []byte) []byte { return doctor(p.world, s) }
			}
			victim.wipe()
			victim.start()
			require.True(t, p.runUntil(5*time.Second, func() bool { return len(p.alarms(core.AlarmBadSnapshot)) > 0 }))
			require.Zero(t, p.judge.installs)
			for _, n := range p.honest {
				n.serves = nil
			}
			p.requireSeated(10 * time.Second)
			require.Equal(t, 1, p.judge.installs)
		})
	}
}

func TestAMirrorDoesNotTakeOneRivalsWord(t *testing.T) {
	p := newPlot(t, 2, false)
	mirror := p.byName[p.honest[0].party+"1"]
	lies := 0
	p.liar.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if entries := env.GetFeed().GetEntries(); to == mirror && len(entries) > 0 {
			previous := p.judge.history[entries[0].Index-1]
			other := ledger.NewEntry(previous, previous.Term, ledger.KindPayload, []byte("other"))
			env.Feed.Entries, env.Feed.Committed = []*wire.Entry{other.Wire()}, other.Point.Wire()
			lies++
		}
		return env
	}
	for _, n := range p.all {
		p.cut[[2]*node{n, mirror}] = n != p.liar
	}
	p.run(5 * time.Second)
	require.Positive(t, lies)
	clear(p.cut)
	p.requireProgress(10*time.Second, []*node{mirror})
}

func TestOneLiarCannotServeAStaleRead(t *testing.T) {
	p := newPlot(t, 1, true)
	// The reader and one other seat get no entries, and the leader tells them
	// that it has none either, so those three would make a stale majority.
	behind, at := p.honest[:2], p.judge.history[p.liar.status().Commit]
	p.liar.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if slices.Contains(behind, to) && env.Status != nil {
			env.Raft, env.Feed, env.Status.Held, env.Status.Commit = nil, nil, at.Wire(), at.Wire()
		}
		return env
	}
	before := p.judge.reads
	for range 100 {
		behind[0].read()
		p.run(50 * time.Millisecond)
	}
	require.Empty(t, behind[0].barriers[:max(0, len(behind[0].barriers)-40)], "its reads complete")
	require.Greater(t, p.judge.reads, before)
}

func TestANodeWhoseStateDiffersFromTheMajoritysRebuilds(t *testing.T) {
	p := newPlot(t, 1, false)
	faulty := p.liar
	p.judge.mayFork = true
	faulty.machine.Index.Apply(faulty.party, faulty.machine.Index.Prepare(faulty.party, index.Encode(&index.Clock{Now: 1})))
	require.True(t, p.runUntil(3*time.Second, func() bool { return !faulty.status().Ready }))
	a := p.judge.alarms[slices.IndexFunc(p.judge.alarms, func(a raised) bool { return a.Kind == core.AlarmDiverged })]
	require.Same(t, faulty, a.by)
	var evidence wire.Evidence
	require.NoError(t, evidence.UnmarshalVT(a.Evidence))
	theirs, mine, notary := evidence.Certificates[0], evidence.Certificates[1], faulty.notary()
	require.True(t, notary.Cosigned(p.roster, theirs))
	require.Equal(t, []string{faulty.party}, notary.Cosigners(p.roster, mine))
	require.NotEqual(t, theirs.MachineHash, mine.MachineHash)

	p.run(2 * time.Second)
	p.requireSeated(10 * time.Second)
	p.run(2 * time.Second)
	for _, seat := range p.honest[1].status().Peers {
		require.True(t, seat.Agrees, seat.Node)
	}
}

func TestOnePartyCannotMovePoolTime(t *testing.T) {
	inBothRoles(t, func(t *testing.T, p *plot) {
		for _, offset := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
			p.liar.skew = offset
			for range 8 { // as often as real nodes log their clocks
				for _, n := range p.all {
					n.submit(&index.Clock{Now: firstMicros + (p.now + n.skew).Microseconds()})
				}
				p.run(500 * time.Millisecond)
			}
			require.InDelta(t, firstMicros+p.now.Microseconds(), p.honest[0].machine.Now(), 3e6)
		}
	})
}

func TestAPartyCannotClaimAPriorityItLacks(t *testing.T) {
	inBothRoles(t, func(t *testing.T, p *plot) {
		commit := p.liar.commit(index.NewID([]byte("sixteen byte id!")))
		commit.Priority = p.charter.Provider(p.liar.party).MaxPriority + 1
		f := p.liar.submit(commit)
		require.True(t, p.runUntil(time.Second, func() bool { return f.took > 0 }))
		require.Equal(t, index.Forbidden, f.outcome)
	})
}

// split leaves two honest seats in touch with the liar alone.
func (p *plot) split() {
	for _, a := range p.honest[:2] {
		for _, b := range p.honest[2:] {
			p.cut[[2]*node{a, b}], p.cut[[2]*node{b, a}] = true, true
		}
	}
}

func TestALiarInABareMajorityCannotServeAStaleRead(t *testing.T) {
	p := newPlot(t, 1, true)
	p.split()
	behind, at := p.honest[:2], p.judge.history[p.liar.status().Commit]
	p.liar.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if slices.Contains(behind, to) && env.Status != nil {
			env.Raft, env.Feed, env.Status.Held, env.Status.Commit = nil, nil, at.Wire(), at.Wire()
		}
		return env
	}
	acknowledged := p.judge.acknowledged
	p.run(4 * time.Second)
	require.Greater(t, p.judge.acknowledged, acknowledged, "the other side goes on")
	require.False(t, behind[0].status().Ready)
}

func TestASideOfAForkThatTheLiarWillNotSignStops(t *testing.T) {
	p := newPlot(t, 1, true)
	p.branches(func(seat int) int { return 1 - seat/2 })
	p.split()
	p.run(9 * time.Second)
	for _, n := range p.honest[:2] {
		require.False(t, n.status().Ready, "%s still answers", n.name)
	}
}

func TestALeaderThatLogsNoCheckpointsIsReplaced(t *testing.T) {
	p := newPlot(t, 1, true)
	p.forge(func(*node) func(*wire.Entry) {
		return func(e *wire.Entry) {
			if batchOf(e.Data) == nil {
				e.Data = nil
			}
		}
	})
	p.liar.hears = func(_ *node, env *wire.Envelope) bool { env.Certificates = nil; return true }
	p.run(2 * time.Second)
	require.Same(t, p.liar, p.leader())
	p.requireDeposed(6 * time.Second)
}
