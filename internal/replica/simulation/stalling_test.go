package simulation

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

func (p *plot) requireDeposed(within time.Duration) {
	p.t.Helper()
	p.judge.mayFork = true // the liar's own log differs
	require.True(p.t, p.runUntil(within, func() bool {
		return slices.ContainsFunc(p.honest, func(n *node) bool { return n.status().IsLeader })
	}), p.describe())
	p.liar.crash(false)
	p.requireProgress(10*time.Second, p.honest)
}

// Two seats hold every batch, so they see no censorship, and the other two are too few to elect.
// They cannot pass the entries on either, since their links carry no feed.
func TestALeaderThatCommitsNothingIsReplaced(t *testing.T) {
	p := newPlot(t, 1, true)
	for _, n := range p.honest {
		n.says = withoutFeeds
	}
	at := p.judge.history[p.liar.status().Commit]
	p.liar.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if slices.Contains(p.honest[:2], to) {
			env.Raft = nil
		}
		for _, m := range env.Raft {
			m.Commit = min(m.Commit, at.Index)
		}
		if env.Feed = nil; env.Status != nil {
			env.Status.Acked, env.Status.Commit = false, at.Wire()
		}
		return env
	}
	p.requireDeposed(4 * time.Second)
}

func withoutFeeds(_ *node, env *wire.Envelope) *wire.Envelope {
	env.Feed = nil
	return env
}

func TestALeaderThatLogsTooManyCheckpointsToSignIsReplaced(t *testing.T) {
	p := newPlot(t, 1, true)
	// Its own log takes any batch, so it logs stand-ins and sends checkpoints in their place.
	standIn := func(i int) []byte {
		return ledger.Encode(&wire.Payload{Batch: &wire.Batch{Node: p.honest[0].name, Boot: 1, Seq: uint64(i)}})
	}
	count := 0
	p.liar.hears = func(_ *node, env *wire.Envelope) bool { env.Certificates = nil; return true }
	p.forge(func(*node) func(*wire.Entry) {
		return func(e *wire.Entry) {
			if b := batchOf(e.Data); b == nil || b.Boot == 1 {
				e.Data = ledger.Encode(&wire.Payload{Checkpoint: &wire.Checkpoint{}})
			}
		}
	})
	var flood func()
	flood = func() {
		env := &wire.Envelope{Version: wire.Version}
		for range 40 {
			count++
			env.Proposals = append(env.Proposals, standIn(count))
		}
		if p.liar.up() {
			p.send(p.honest[0], p.liar, env)
			p.after(300*time.Millisecond, flood)
		}
	}
	flood()
	p.requireDeposed(10 * time.Second)
}

// appendAt has the liar, as leader, send one seat an entry.
func (p *plot) appendAt(victim *node, kind uint8, data []byte) {
	s := victim.status()
	at := p.judge.history[s.Commit]
	entry := &wire.Entry{Index: at.Index + 1, Term: s.Term, Kind: uint32(kind), Data: data}
	p.tell(victim, &wire.Envelope{Raft: []*wire.Raft{
		{Type: int32(raftpb.MsgApp), From: memberOf(p.liar), To: memberOf(victim), Term: s.Term, Index: at.Index, LogTerm: at.Term, Entries: []*wire.Entry{entry}},
	}})
	p.run(100 * time.Millisecond)
}

// An entry near the network's limit would fit in the leader's message and in no one else's.
func TestAnEntryLargerThanAnyBatchIsRefused(t *testing.T) {
	p := newPlot(t, 1, true)
	p.appendAt(p.honest[0], ledger.KindPayload, make([]byte, core.MaxCommandBytes+1<<20))
	require.Len(t, p.alarms(core.AlarmBadMessage), 1)
}

func TestALeaderCannotFeedASeatAnEntryOfALaterTerm(t *testing.T) {
	p := newPlot(t, 1, true)
	victim, lies := p.honest[0], 0
	p.liar.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if to == victim {
			env.Raft = nil
		}
		if entries := env.GetFeed().GetEntries(); to == victim && len(entries) > 0 {
			other := ledger.NewEntry(p.judge.history[entries[0].Index-1], math.MaxInt64, ledger.KindPayload, nil)
			env.Feed.Entries, env.Feed.Committed = []*wire.Entry{other.Wire()}, other.Point.Wire()
			lies++
		}
		return env
	}
	for _, n := range p.honest {
		p.cut[[2]*node{n, victim}] = true
	}
	p.run(2 * time.Second)
	require.Positive(t, lies)
	require.Equal(t, p.liar.status().Term, victim.status().Term)
}

func TestALiarCannotSetTheTermOfAReturningSeat(t *testing.T) {
	p := newPlot(t, 1, false)
	targeted := map[*node]bool{}
	p.liar.hears = func(from *node, env *wire.Envelope) bool {
		targeted[from] = targeted[from] || env.Status.GetTargetTerm() != 0
		return true
	}
	p.liar.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if targeted[to] && env.Status != nil {
			env.Status.Term = math.MaxUint64
		}
		return env
	}
	for _, n := range p.honest {
		n.crash(true)
		n.start()
	}
	p.requireProgress(10*time.Second, p.honest)
}

func TestALiarCannotSpoilEveryElection(t *testing.T) {
	p := newPlot(t, 1, false)
	p.liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope { env.Raft = nil; return env }
	// On a shorter path than its rivals', it answers each request for votes with a later term.
	p.liar.slowBy = -10 * time.Millisecond
	spoiled := 0
	p.liar.hears = func(_ *node, env *wire.Envelope) bool {
		for _, m := range env.Raft {
			if raftpb.MessageType(m.Type) != raftpb.MsgVote {
				continue
			}
			spoiled++
			for _, n := range p.honest {
				if spoiled%2 == 0 {
					p.tell(n, &wire.Envelope{Status: &wire.Status{Boot: m.Term, TargetTerm: m.Term + 1}})
				} else if n.up() {
					p.tell(n, &wire.Envelope{Raft: []*wire.Raft{{Type: m.Type, From: m.To, To: memberOf(n), Term: ledger.NextTerm(p.liar.name, m.Term)}}})
				}
			}
		}
		return true
	}
	p.leader().crash(false)
	p.requireProgress(8*time.Second, p.honest)
}

// While a seat fetches a snapshot it neither votes nor applies, and the sender sets the pace.
func TestALiarCannotSendSeatsThatAreNotBehindForASnapshot(t *testing.T) {
	p := newPlot(t, 1, false)
	asked := 0
	p.liar.serves = func(snapshot []byte) []byte { asked++; return snapshot }
	p.compacting()
	p.liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.Commit.Index = math.MaxUint64
		}
		return env
	}
	follows := 0
	p.liar.hears = func(from *node, env *wire.Envelope) bool {
		if epoch := env.Status.GetFollowEpoch(); epoch != 0 {
			follows++
			p.tell(from, &wire.Envelope{Feed: &wire.Feed{Epoch: epoch, Gone: true}})
		}
		return true
	}
	// A seat asks a peer for entries only after a timeout with none, so the election must take longer.
	electFrom := p.now + 300*time.Millisecond
	for _, n := range p.honest {
		n.hears = func(_ *node, env *wire.Envelope) bool { return p.now >= electFrom || len(env.Raft) == 0 }
	}
	p.leader().crash(true)
	p.requireProgress(5*time.Second, p.honest)
	require.Positive(t, follows)
	require.Zero(t, asked)
}

// countEntries counts the entries that the liar is sent in a tenth of a second.
func (p *plot) countEntries() (count int) {
	p.liar.hears = func(_ *node, env *wire.Envelope) bool {
		for _, m := range env.Raft {
			count += len(m.Entries)
		}
		count += len(env.GetFeed().GetEntries())
		return false
	}
	p.run(100 * time.Millisecond)
	return count
}

func TestSmallMessagesCannotDemandTheLogWithoutEnd(t *testing.T) {
	t.Parallel()
	const demands = 2000
	t.Run("of the leader", func(t *testing.T) {
		p := newPlot(t, 1, false)
		leader := p.leader()
		p.liar.says = func(*node, *wire.Envelope) *wire.Envelope { return &wire.Envelope{} }
		p.run(150 * time.Millisecond)
		s := leader.status()
		env := &wire.Envelope{}
		for i := range demands {
			m := &wire.Raft{Type: int32(raftpb.MsgHeartbeatResp), From: memberOf(p.liar), To: memberOf(leader), Term: s.Term}
			if i == 0 {
				m.Type, m.Reject, m.Index = int32(raftpb.MsgAppResp), true, s.Commit
			}
			env.Raft = append(env.Raft, m)
		}
		p.tell(leader, env)
		require.Less(t, p.countEntries(), demands/4)
	})
	t.Run("of a feed", func(t *testing.T) {
		p := newPlot(t, 1, false)
		p.run(2 * time.Second)
		from := p.honest[0].status().Commit - 70
		for i := range uint64(demands) {
			p.after(time.Duration(i)*20*time.Microsecond, func() {
				p.tell(p.honest[0], &wire.Envelope{Status: &wire.Status{Boot: i, Listen: true, FollowEpoch: i + 1, FollowFrom: from}})
			})
		}
		require.Less(t, p.countEntries(), demands/4)
	})
}

// A node with an empty disk knows only the first seats.
func TestAFounderCannotElectItselfAtANodeThatIsBehind(t *testing.T) {
	w := newPool(t, 1, shape{parties: 1, nodes: 1, roundTrip: time.Millisecond})
	founder := w.all[0]
	for _, id := range []string{"b", "c"} {
		w.admit(founder, id)
		w.requireWhole()
	}
	victim, notary := w.byName["c0"], founder.notary()
	victim.wipe()
	victim.start()
	proof := &wire.Election{Term: math.MaxUint64, Node: founder.name, Votes: []*wire.Signature{notary.Sign(notary.Vote(math.MaxUint64, founder.name))}}
	w.send(founder, victim, &wire.Envelope{Version: wire.Version, Election: proof})
	w.requireWhole()
}

// A snapshot cannot be checked until its end.
func TestALiarCannotHoldANodeWithASnapshotThatNeverEnds(t *testing.T) {
	effort.NeedsFull(t)
	p := newPlot(t, 1, false)
	p.compacting()
	victim := p.followers()[slices.IndexFunc(p.followers(), func(n *node) bool { return n != p.liar })]
	p.liar.drips = true
	for _, n := range p.honest {
		p.cut[[2]*node{n, victim}] = true
	}
	victim.wipe()
	victim.start()
	p.run(time.Minute) // with no one else to try, the liar must not earn more time
	require.True(t, p.runUntil(time.Minute, func() bool { return victim.status().Waiting == "a snapshot from "+p.liar.name }))
	clear(p.cut)
	p.requireSeated(13 * time.Second)
}

func TestASnapshotThatIsSlowFromEveryPeerStillArrives(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.compacting()
	n := w.followers()[0]
	n.wipe()
	n.fetchTakes = 25 * time.Second
	n.start()
	require.True(t, w.runUntil(90*time.Second, func() bool { return w.judge.installs > 0 }))
}

func TestASnapshotIsCutOffAtItsAllowance(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
	w.compacting()
	var stream bytes.Buffer
	source, taker := w.all[0], w.all[1].host
	require.NoError(t, source.host.SendSnapshot(&stream, "", host.Question{}))
	turn := core.Turn(source.name, source.party)
	turn.MaxBytes = 100
	for range 3 { // Alone, a party earns no more.
		_, err := taker.Install(bytes.NewReader(source.sendSnapshot(turn, taker.Question(turn), w.all[1])), turn)
		require.ErrorIs(t, err, core.ErrUnfinished)
	}
	other := core.Turn(w.all[2].name, w.all[2].party)
	other.MaxBytes = 100
	_, err := taker.Install(&stream, other)
	require.NoError(t, err, "another party may send as much, and its allowance more")
}

func TestAnEntryThatWouldSwellInMemoryIsNotLogged(t *testing.T) {
	swollen := func(node string) []byte {
		return ledger.Encode(&wire.Payload{Batch: &wire.Batch{Node: node, Commands: make([][]byte, 1<<20)}})
	}
	t.Parallel()
	t.Run("from a follower", func(t *testing.T) {
		p := newPlot(t, 1, false)
		p.run(6 * time.Second) // until seats watch the leader
		for _, n := range p.honest {
			p.tell(n, &wire.Envelope{Proposals: [][]byte{swollen(p.liar.name)}, Relays: [][]byte{swollen(p.liar.name)}})
		}
		p.run(3 * time.Second)
		require.Empty(t, p.judge.alarms)
	})
	for kind, data := range map[uint8][]byte{ledger.KindPayload: swollen("a0"), ledger.KindSeats: bytes.Repeat([]byte{0x12, 0}, 1<<20)} {
		t.Run(fmt.Sprint("from the leader, of kind ", kind), func(t *testing.T) {
			p := newPlot(t, 1, true)
			p.appendAt(p.honest[0], kind, data)
			require.Len(t, p.alarms(core.AlarmBadMessage), 1)
		})
	}
}

func TestALiarCannotSpoilANameThatARivalLaterPicks(t *testing.T) {
	p := newPlot(t, 1, false)
	p.add(p.liar, p.liar.party, "spare")
	p.requireWhole()
	spoiler, notary := p.byName["spare"], p.byName["spare"].notary()
	last := &wire.Batch{Node: spoiler.name, Seq: math.MaxUint64}
	last.Signature = notary.Sign(notary.Batch(last)).Signature
	p.propose(ledger.Encode(&wire.Payload{Batch: last}))
	p.run(time.Second)
	p.retire(p.liar, spoiler)
	p.run(time.Second)
	spoiler.crash(false)
	p.all = slices.DeleteFunc(p.all, func(n *node) bool { return n == spoiler })
	require.Len(t, p.liar.host.Ledger.State().Sessions, len(p.all))

	p.add(p.honest[0], p.honest[0].party, "spare")
	p.requireWhole()
}

func TestABatchCannotBeReplayedOnceItsNodeIsListedAgain(t *testing.T) {
	p := newPlot(t, 2, true)
	mirror := p.byName[p.honest[0].party+"1"]
	batches := slices.DeleteFunc(p.overhear(), func(data []byte) bool { return batchOf(data).Node != mirror.name })
	require.NotEmpty(t, batches)
	listed, _ := p.newest.Node(mirror.name)
	mirror.crash(false)
	p.retire(p.honest[0], mirror)
	p.run(6 * time.Second) // until the leader has forgotten them
	p.update(p.honest[0], mirror.party, func(nodes []charter.Node) []charter.Node { return append(nodes, *listed) })
	p.run(500 * time.Millisecond)
	for _, data := range batches {
		p.propose(data)
	}
	mirror.start()
	p.requireWhole()
}
