package core

// This file makes an election prove itself.
//
// Raft's voters check a candidate's log on its own word. Among rivals a vote is also a
// promise, signed together with the end of the voter's log. A term's first entry, its
// opening, holds a majority's promises. Every seat checks that the log before the
// opening covers each of them, and any majority includes an honest holder of every
// certified entry.
//
// A term also has one owner, so that a double vote cannot give it two honest leaders.
// Two histories in one term are then always their leader's doing (election_fork.go).
//
// Invariants:
//
//   - A promise names a point at or after every entry of the voter's that may be certified.
//   - A seat takes an uncommitted entry of a new term only behind an opening that it has checked.
//   - So the log before any term's opening holds all that was certified in earlier terms.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// candidacy is what this node has gathered to open its present term.
type candidacy struct {
	promises []*wire.Promise
	ballots  []*wire.Raft // granted, and kept from the library, which would win on any majority
	preVotes preVotes
}

// ownsTerm reports whether a node may lead in a term. A name can be picked to share
// another's terms, and they then belong to the older seat.
func (el *election) ownsTerm(node string, term uint64) bool {
	own := el.view.Seats.OfNode(node).Member
	older := el.view.Seats.Find(func(s ledger.Seat) bool { return s.Node != node && s.Member < own && ledger.Owns(s.Node, term) })
	return el.Notary.Trusted || (ledger.Owns(node, term) && older.Member == 0)
}

// promised returns the end of what this node stands for: its log, less what it has
// released after a fork, and never less than it may have forgotten.
func (el *election) promised() ledger.Point {
	if el.log.last().Before(el.seating.recovery.floor) {
		return el.seating.recovery.floor
	}
	head, _ := el.log.point(el.log.last().Index - el.released())
	return head
}

func (el *election) promise(term uint64) *wire.Promise {
	if el.Notary.Trusted {
		return nil
	}
	p := &wire.Promise{Term: term, Node: el.Notary.Node, Member: el.member, Head: el.promised().Wire()}
	p.Signature = el.Notary.Sign(el.Notary.Promise(p)).Signature
	return p
}

// idsOfANode allows for a node that also answers for an id that it has replaced.
const idsOfANode = 2

// preVotes are those granted in this node's present attempt.
type preVotes struct {
	from []string
	held []*wire.Raft // kept from the library
}

func (el *election) forgetPreVotes() { el.candidacy.preVotes = preVotes{} }

// onPreVote holds pre-votes back until they come from all the seats that an opening needs. The library
// may need fewer, and would then start elections that cannot open a term, each of which uses up
// some of this party's allowance of raises (election_admit.go).
func (el *election) onPreVote(p *peer, w *wire.Raft) {
	k, answers := &el.candidacy.preVotes, 0
	for _, name := range k.from {
		answers += int(one(name == p.name))
	}
	if answers == idsOfANode {
		return
	}
	k.from, k.held = append(k.from, p.name), append(k.held, w)
	granted := func(seat ledger.Seat) uint64 {
		return one(seat.Node == el.Notary.Node || slices.Contains(k.from, seat.Node))
	}
	if el.surelyElects(granted) {
		held := k.held
		k.held = nil
		for _, preVote := range held {
			el.order.stepWire(preVote)
		}
	}
}

// onBallot passes a peer's answer to the library, but a granted vote only once the term can be opened.
func (el *election) onBallot(p *peer, w *wire.Raft) {
	k := &el.candidacy
	if el.Notary.Trusted || w.Reject {
		el.order.stepWire(w)
		return
	}
	if raftpb.MessageType(w.Type) == raftpb.MsgPreVoteResp {
		el.onPreVote(p, w)
		return
	}
	answers := 0
	for _, ballot := range k.ballots {
		answers += int(one(ballot.Promise.Node == p.name))
	}
	if w.Promise.GetNode() != p.name || answers == idsOfANode {
		return
	}
	k.ballots = append(k.ballots, w)
	if !slices.ContainsFunc(k.promises, func(q *wire.Promise) bool { return q.Node == p.name }) && el.signedPromise(w.Promise) != "" {
		k.promises = append(k.promises, ledger.TrimPromise(w.Promise))
	}
	if el.mayOpen() {
		ballots := k.ballots
		k.ballots = nil
		for _, ballot := range ballots {
			el.order.stepWire(ballot)
		}
	}
}

func (el *election) opening() *wire.Opening {
	return &wire.Opening{Promises: el.candidacy.promises, Boot: el.boot}
}

// mayOpen reports whether this candidate has the promises to open its term. It takes only the
// start of its log in memory as surely committed, since other seats may not know of later commits.
func (el *election) mayOpen() bool {
	return el.surelyElects(el.promisedIn(el.opening(), el.term, el.log.base, el.log.last(), nil))
}

// opens reports whether a term may start after parent, which is in this log or ends a run
// that follows from it. The entry sure is committed.
func (el *election) opens(o *wire.Opening, term uint64, sure, parent ledger.Point, run []*ledger.Entry) bool {
	return len(o.GetPromises()) <= maxSeatNodes && el.elects(parent, run, el.promisedIn(o, term, sure, parent, run))
}

// promisedIn returns a count of the seats whose promises in an opening are good.
func (el *election) promisedIn(o *wire.Opening, term uint64, sure, parent ledger.Point, run []*ledger.Entry) func(ledger.Seat) uint64 {
	covers := func(head ledger.Point) bool {
		if head.Term == parent.Term && len(run) > 0 && head.Index >= run[0].Index {
			return head.Index <= parent.Index && run[head.Index-run[0].Index].Point == head
		}
		return el.log.covers(parent, sure, head)
	}
	return func(seat ledger.Seat) uint64 {
		i := slices.IndexFunc(o.GetPromises(), func(p *wire.Promise) bool { return p.GetNode() == seat.Node })
		if i < 0 {
			return 0
		}
		p := o.Promises[i]
		return one(p.Term == term && p.Member >= seat.Member && covers(ledger.PointOf(p.Head)) && el.signedPromise(p) == seat.Party)
	}
}

// surelyElects is elects for this node's own log, which every seat must be able to accept,
// even one that knows a newer roster. If the log ends a move that a roster cannot explain,
// that roster is too old to say which seat has changed, so it takes one seat more.
func (el *election) surelyElects(backs func(ledger.Seat) uint64) bool {
	return slices.ContainsFunc(el.rosters(), func(r *ledger.Roster) bool {
		spare := int(one(!el.explainsMoves(r)))
		seats := el.electorate(r, el.log.last(), nil)
		return reached(seats, func(n int) int { return ledger.Majority(n) + spare }, backs) == 1 && el.commits.earlierSeatsElect(seats, backs)
	})
}

// explainsMoves reports whether, under a roster, each unapplied end of a move has a move to end.
func (el *election) explainsMoves(r *ledger.Roster) bool {
	seats := el.view.Seats
	for _, index := range el.log.seatChangesAfter(el.view.Applied.Index) {
		if len(el.log.at(index).Data) == 0 && len(seats.Outgoing) == 0 {
			return false
		}
		seats, _ = seats.After(el.log.at(index), r, el.Notary)
	}
	return true
}

// rosters returns those that may hold at an unapplied change of seats, whose effect depends on it.
func (el *election) rosters() []*ledger.Roster {
	return slices.Compact([]*ledger.Roster{el.view.Roster, el.known})
}

// elects reports whether the seats that back a log are a majority of its electorate.
func (el *election) elects(parent ledger.Point, run []*ledger.Entry, backs func(ledger.Seat) uint64) bool {
	return slices.ContainsFunc(el.rosters(), func(r *ledger.Roster) bool {
		seats := el.electorate(r, parent, run)
		return reached(seats, ledger.Majority, backs) == 1 && el.commits.earlierSeatsElect(seats, backs)
	})
}

// electorate returns the seats whose majority every candidate with a log needs. The
// last change in that log may or may not be committed, so the candidate counts by the
// seats before it or those after. One of the two is a move, which includes the other.
func (el *election) electorate(r *ledger.Roster, parent ledger.Point, run []*ledger.Entry) *ledger.Seats {
	seats, inLog := el.view.Seats, parent.Index-uint64(len(run))
	for _, index := range el.log.seatChangesAfter(el.view.Applied.Index) {
		if index <= inLog {
			seats, _ = seats.After(el.log.at(index), r, el.Notary)
		}
	}
	for _, e := range run {
		if e.Kind == ledger.KindSeats {
			seats, _ = seats.After(e, r, el.Notary)
		}
	}
	if len(seats.Outgoing) > 0 {
		return &ledger.Seats{Current: seats.Outgoing}
	}
	return seats
}

func (el *election) signedPromise(p *wire.Promise) (party string) {
	return el.signer(el.Notary.Promise(p), p.Node, p.Signature)
}

// signer returns the party of a node that signed, or "". It tries recent keys too,
// because a term may have opened before this node saw them replaced.
func (el *election) signer(s ledger.Statement, node string, signature []byte) string {
	if party := el.Notary.Signer(el.known, s, node, signature); party != "" {
		return party
	}
	_, tried := el.known.Find(node)
	for _, r := range slices.Backward(slices.Concat(el.view.Former, []*ledger.Roster{el.view.Roster})) {
		if _, key := r.Find(node); key != nil && !key.Equal(tried) {
			if party := el.Notary.Signer(r, s, node, signature); party != "" {
				return party
			}
			tried = key
		}
	}
	return ""
}
