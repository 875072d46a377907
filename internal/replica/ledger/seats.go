package ledger

// This file says who holds each party's seat, and what an entry that changes seats does.
//
// A seat moves in two entries. The first carries a node's signed claim, and makes the old seats
// Outgoing. The second is empty, and drops them. Every node works out the new seats from the
// claim, so a leader cannot seat a node that has not asked.

import (
	"encoding/binary"
	"hash/fnv"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/airpact/airpact/internal/replica/wire"
)

// Seat is one party's vote. Member is its Raft id, which is never reused.
// A vacant seat has no Node, and counts as one that is down.
type Seat struct {
	Party, Node string
	Member      uint64
	Nonce       uint64 // from the claim, so that the claimant knows its own
}

// Seats is the Raft configuration. It is immutable. While a seat moves,
// decisions need a majority of Current and one of Outgoing, and each has one
// seat for each party, so no party ever has two votes.
type Seats struct {
	Current, Outgoing []Seat
	At                uint64 // the index of the entry that made these seats
}

// nodeBits is how many low bits of a member id, or of a term, are a hash of its node's name.
const nodeBits = 20

// memberID ties an id to its node, so that no node can vote or ask for votes
// under another's id, even one that the listener has not heard of yet.
func memberID(serial uint64, node string) uint64 {
	h := fnv.New32a()
	h.Write([]byte(node))
	return serial<<nodeBits | uint64(h.Sum32())%(1<<nodeBits)
}

// Owns reports whether a member id can be this node's.
func Owns(node string, member uint64) bool {
	return member>>nodeBits != 0 && member>>62 == 0 && memberID(member>>nodeBits, node) == member
}

// maxFirstSeats keeps the first ids apart from those made from log indexes.
const maxFirstSeats = 1024

// MadeBy reports whether a member id dates from this entry or an earlier one.
func MadeBy(member, index uint64) bool { return member>>nodeBits <= maxFirstSeats+index }

func firstSeats(r *Roster) *Seats {
	s := &Seats{}
	for i, p := range r.Parties {
		if len(p.Nodes) > 0 {
			node := p.Nodes[0].Name
			s.Current = append(s.Current, Seat{Party: p.ID, Node: node, Member: memberID(uint64(i)+1, node)})
		}
	}
	return s
}

// Origin names a founding: one log, with its first seats. Nodes that differ on it
// would replay the same entries to different seats, so they must not work together.
func Origin(group string, first *Roster) uint64 {
	var fields [][]byte
	for _, seat := range firstSeats(first).Current {
		fields = append(fields, []byte(seat.Party), []byte(seat.Node))
	}
	digest := Notary{Group: group}.statement("origin", nil, fields...)
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// All returns the current seats, then the outgoing ones that differ.
func (s *Seats) All() []Seat {
	all := slices.Clip(s.Current)
	for _, seat := range s.Outgoing {
		if !slices.Contains(s.Current, seat) {
			all = append(all, seat)
		}
	}
	return all
}

// holders gives each seat's node by its party, for each set of seats that must have a majority.
func (s *Seats) holders() (sets []map[string]string) {
	for _, set := range [2][]Seat{s.Current, s.Outgoing} {
		holders := map[string]string{}
		for _, seat := range set {
			holders[seat.Party] = seat.Node
		}
		if len(set) > 0 {
			sets = append(sets, holders)
		}
	}
	return sets
}

// Find returns the first seat of All that matches, or the zero Seat.
func (s *Seats) Find(match func(Seat) bool) Seat {
	for _, set := range [2][]Seat{s.Current, s.Outgoing} {
		if i := slices.IndexFunc(set, match); i >= 0 {
			return set[i]
		}
	}
	return Seat{}
}

// OfNode returns the seat that a node holds, or the zero Seat.
func (s *Seats) OfNode(node string) Seat {
	return s.Find(func(seat Seat) bool { return seat.Node == node })
}

// OfParty returns a party's seat, or the zero Seat.
func (s *Seats) OfParty(party string) Seat {
	return s.Find(func(seat Seat) bool { return seat.Party == party })
}

// Has reports whether a member id is in force.
func (s *Seats) Has(member uint64) bool {
	return s.Find(func(seat Seat) bool { return seat.Member == member }).Member != 0
}

// Incoming reports whether a seat is the new one of a move that has not ended.
func (s *Seats) Incoming(seat Seat) bool {
	return len(s.Outgoing) > 0 && !slices.Contains(s.Outgoing, seat)
}

// ConfState is the same configuration for the Raft library.
func (s *Seats) ConfState() *raftpb.ConfState {
	members := func(set []Seat) (ids []uint64) {
		for _, seat := range set {
			ids = append(ids, seat.Member)
		}
		return ids
	}
	return &raftpb.ConfState{Voters: members(s.Current), VotersOutgoing: members(s.Outgoing), AutoLeave: new(len(s.Outgoing) > 0)}
}

// Change is the step that led to s, for the Raft library.
func (s *Seats) Change() *raftpb.ConfChangeV2 {
	cc := &raftpb.ConfChangeV2{}
	if len(s.Outgoing) == 0 {
		return cc
	}
	cc.Transition = raftpb.ConfChangeTransitionJointImplicit.Enum()
	add := func(kind raftpb.ConfChangeType, set, other []Seat) {
		for _, seat := range set {
			if !slices.Contains(other, seat) {
				cc.Changes = append(cc.Changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(seat.Member)})
			}
		}
	}
	add(raftpb.ConfChangeAddNode, s.Current, s.Outgoing)
	add(raftpb.ConfChangeRemoveNode, s.Outgoing, s.Current)
	return cc
}

// SeatProposal asks to drop the seats of removed parties and to honour a claim,
// which may be nil. Its one change only shows it to be the start of a move:
// replicas work out the real changes themselves and never take the leader's.
func SeatProposal(claim []byte) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{}}, Context: claim}
}

// ClaimIn returns the unchecked claim of a KindSeats entry, or nil.
func ClaimIn(e *Entry) *wire.Claim {
	var cc raftpb.ConfChangeV2
	claim := &wire.Claim{}
	if proto.Unmarshal(e.Data, &cc) != nil || len(cc.Context) == 0 || claim.UnmarshalVT(cc.Context) != nil {
		return nil
	}
	return claim
}

// noSeats is the Seats.At of no seats, so a claim that follows it is void.
const noSeats = math.MaxUint64

// Announcement returns a void claim, which only says that a node's true one may follow.
func Announcement(node string) []byte { return Encode(&wire.Claim{Node: node, SeatsAt: noSeats}) }

// AnnouncedIn returns the node that a KindSeats entry announces, or "".
func AnnouncedIn(e *Entry) string {
	if claim := ClaimIn(e); claim.GetSeatsAt() == noSeats {
		return claim.Node
	}
	return ""
}

// MayVacate reports whether a seat may be vacated: one at a time, and only where a
// majority would be left if another failed, or were retired in the same moment.
func (s *Seats) MayVacate() bool {
	const fewest = 5
	return len(s.Current) >= fewest && len(s.Outgoing) == 0 && s.OfNode("").Member == 0
}

// Vacates reports whether enough parties have signed that the one which a claim names is silent.
func (s *Seats) Vacates(c *wire.Claim, r *Roster, n Notary) bool {
	need := Certifying(len(s.Current))
	return !n.Trusted && s.MayVacate() && s.OfParty(c.Vacates).Member != 0 && r.Has(c.Vacates) &&
		len(c.Witnesses) >= need && len(n.Signers(r, n.Vacancy(c), c.Witnesses)) >= need
}

// Witnesses returns how many other parties' seats must hold the entry that gives a seat to another
// node: one more than may lose their disks. It is zero where a move needs its old holder anyway.
func (s *Seats) Witnesses(n Notary) int {
	const fewest = 3
	if n.Trusted || len(s.Current) < fewest || (len(s.Outgoing) > 0 && len(s.Outgoing) < fewest) {
		return 0
	}
	return (len(s.Current)-1)/2 + 1
}

// canWitness reports whether enough other seats are held by listed nodes for a party's seat to
// move to a node. If not, the claim is void, and the seats of those that have left go first.
func (s *Seats) canWitness(party, node string, r *Roster, n Notary) bool {
	listed := 0
	for _, seat := range s.Current {
		if holder, _ := r.Find(seat.Node); holder != nil && holder.ID == seat.Party && seat.Party != party {
			listed++
		}
	}
	old := s.OfParty(party)
	return old.Member == 0 || old.Node == node || listed >= s.Witnesses(n)
}

// After returns the seats after a KindSeats entry, and whether its claim was forged.
func (s *Seats) After(e *Entry, r *Roster, n Notary) (_ *Seats, forged bool) {
	moving, ends := len(s.Outgoing) > 0, len(e.Data) == 0
	if moving && ends {
		return &Seats{Current: s.Current, At: e.Index}, false
	}
	if moving || ends {
		return s, false
	}
	next := slices.DeleteFunc(slices.Clone(s.Current), func(seat Seat) bool { return !r.Has(seat.Party) })
	if c := ClaimIn(e); c != nil && c.SeatsAt == s.At {
		party := n.Signer(r, n.Claim(c), c.Node, c.Signature)
		if c.Node == "" && s.Vacates(c, r, n) {
			party = c.Vacates
		}
		forged = party == "" && c.Vacates == "" // A vacancy fails honestly if a signer's key has just changed.
		// Earlier releases, whose terms are all lower, asked for no witnesses.
		if party != "" && (e.Term < TermStep || s.canWitness(party, c.Node, r, n)) {
			next = slices.DeleteFunc(next, func(seat Seat) bool { return seat.Party == party })
			next = append(next, Seat{Party: party, Node: c.Node, Member: memberID(maxFirstSeats+e.Index, c.Node), Nonce: c.Nonce})
		}
	}
	if len(next) == 0 || slices.Equal(next, s.Current) {
		return s, forged
	}
	return &Seats{Current: next, Outgoing: s.Current, At: e.Index}, forged
}
