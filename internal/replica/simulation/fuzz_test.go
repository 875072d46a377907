package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// FuzzPeerMessages has a seat send any bytes to the others, in the middle of a
// run. No honest node may panic, and the judge's promises must hold.
func FuzzPeerMessages(f *testing.F) {
	point := &wire.Point{Term: math.MaxUint64, Index: math.MaxUint64, Chain: []byte{1}}
	for _, env := range []*wire.Envelope{
		{Status: &wire.Status{Boot: 1, Listen: true, Member: 1, Held: point, Commit: point, Acked: true, FollowEpoch: 1, FollowFrom: math.MaxUint64, FollowBytes: math.MaxUint64, TargetTerm: math.MaxUint64, SeatNodes: []string{""}}},
		{Status: &wire.Status{Boot: 1, Listen: true, Delegate: true, Ask: 4, FollowEpoch: 2}},
		{Raft: []*wire.Raft{{Type: 3, Index: 5, LogTerm: 3, Entries: []*wire.Entry{{Index: 6, Term: 3, Kind: 2, Data: []byte{1}}}}, {Type: 4, Index: 9, Reject: true, RejectHint: 1 << 50}}},
		{Feed: &wire.Feed{Epoch: 1, Entries: []*wire.Entry{{}}, Gone: true}, Claim: []byte{10, 2, 'a', '0'}, Endorsement: &wire.Signature{}},
		{Proposals: [][]byte{{10, 4, 10, 2, 'a', '0'}, {}}, Relays: [][]byte{{10, 4, 10, 2, 'a', '0'}}},
		{Fork: &wire.Fork{Low: &wire.Head{}, High: &wire.Head{Point: point}, Entries: []*wire.Entry{{}}}, Status: &wire.Status{Boot: 1, Member: 1, Head: &wire.Head{}, Probe: point, ProbeEcho: point, FollowAll: true, FollowEpoch: 3, Certified: math.MaxUint64}},
		{Raft: []*wire.Raft{{Type: 6, Promise: &wire.Promise{}}, {Type: 3, Entries: []*wire.Entry{{Index: 1, Term: 1}}, Head: &wire.Head{}}}, Feed: &wire.Feed{Epoch: 1, First: point, Head: &wire.Head{Point: point}}},
		{Certificates: []*wire.Certificate{{}, {Point: point, Signatures: []*wire.Signature{{}}}}, Election: &wire.Election{Term: 99, Votes: []*wire.Signature{{}}}},
	} {
		f.Add(ledger.Encode(env), true)
		f.Add(ledger.Encode(env), false)
	}
	f.Fuzz(func(t *testing.T, data []byte, asLeader bool) {
		var env wire.Envelope
		if env.UnmarshalVT(data) != nil {
			return
		}
		w := newWorld(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
		for _, n := range w.all {
			n.start()
		}
		w.runUntil(5*time.Second, func() bool { return w.leader() != nil })
		w.startLoad(20 * time.Millisecond)
		w.run(100 * time.Millisecond)
		w.judge.dishonest, w.judge.mayFork = true, asLeader
		for _, liar := range w.all {
			if liar.status().IsLeader != asLeader {
				continue
			}
			for _, to := range w.all {
				env.Version = wire.Version
				for _, m := range env.Raft { // past the first checks, to reach the deeper ones
					m.From, m.To, m.Term = memberOf(liar), memberOf(to), liar.status().Term+m.Term%2
				}
				w.send(liar, to, &env)
			}
			break
		}
		w.run(200 * time.Millisecond)
	})
}
