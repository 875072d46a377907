package core

// This file keeps a handover from stopping the pool if other seats die in that moment.
//
// The entry that starts a move must be held by so many other providers' seats that a recovery is sure to hear of
// the heir (seat_absent.go). That is one seat more than a clearance needs while the old holder votes. If the leader
// simply logged the claim, and two other seats then died, the log would wait behind it although a majority ran.
//
// So the leader first logs an announcement, which names the heir and changes nothing. Only once enough other seats
// hold that does it log the claim, marked as announced. A bare majority may commit such a claim.
//
// Invariants:
//
//   - A node that holds an announcement tells every recovery that its heir may have a seat, until it applies the next checkpoint.
//   - No checkpoint comes between an announcement and its claim. So a node that has forgotten
//     the announcement, or has a snapshot in its place, has applied the claim if there is one.
//
// A lying leader can mark any claim, just as any one peer can call it committed. Old disks at two
// providers beside a liar are outside the budget. model/absent.pml and model/move.pml check the rule.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// announcement is, at the leader, a claim that waits until enough seats hold the entry that announces it.
type announcement struct {
	claim   *wire.Claim // nil if none waits
	entry   ledger.Point
	lapseAt time.Duration
}

// needsAnnouncing reports whether a claim would take a seat from a holder that still votes.
// A node of an earlier pool version would forget the announcement as it applied it.
func (st *seating) needsAnnouncing(holder, claimant *peer) bool {
	if st.view.PoolVersion < 6 || !st.witnessesMoves() {
		return false
	}
	return holder != nil && holder != claimant && st.alive(holder)
}

// announcementLasts is how long a claim waits, and how long it may hold up a checkpoint.
func (st *seating) announcementLasts() time.Duration { return max(checkpointEvery, st.timing.timeout) }

// announce logs the announcement of a claim, which then waits until a time.
func (st *seating) announce(claim *wire.Claim, lapseAt time.Duration) {
	st.announcement = announcement{}
	if st.proposeSeats(ledger.Announcement(claim.Node)); st.seatsMoving() {
		st.announcement = announcement{claim: claim, entry: st.log.at(st.log.lastSeatChange()).Point, lapseAt: lapseAt}
	}
}

// holdsUpCheckpoint reports whether one that fell due at a time should wait. Otherwise a slow pool might never fit a claim between two.
func (st *seating) holdsUpCheckpoint(dueAt time.Duration) bool {
	return st.announcement.claim != nil && st.now-dueAt < st.announcementLasts()
}

// advanceAnnouncement logs the claim that waits, or gives it up. Its node then claims again.
func (st *seating) advanceAnnouncement() {
	a := &st.announcement
	if a.claim == nil {
		return
	}
	heir := st.peers.byName[a.claim.Node]
	switch {
	case !st.leading() || st.term != a.entry.Term || st.now > a.lapseAt:
		a.claim = nil
	case heir == nil || !st.alive(heir) || st.view.Seats.At != a.claim.SeatsAt:
		a.claim = nil
	case st.seatsMoving() || !st.canSpare(heir, heir.party):
	case st.othersReach(heir.party, st.commits.acknowledgedAt) < a.entry.Index:
	case !st.stillAnnounced(heir.name):
		st.announce(a.claim, a.lapseAt)
	default:
		a.claim.Announced = true
		st.proposeSeats(ledger.Encode(a.claim))
		a.claim, heir.limits.seatMovedAt = nil, st.now
	}
}

// stillAnnounced reports whether no checkpoint has followed an heir's applied announcement.
func (st *seating) stillAnnounced(heir string) bool {
	isCheckpoint := func(e *ledger.Entry) bool {
		var payload wire.Payload
		return e.Kind == ledger.KindPayload && payload.UnmarshalVTUnsafe(e.Data) == nil && payload.Checkpoint != nil
	}
	return slices.Contains(st.view.Heirs, heir) && !slices.ContainsFunc(st.log.between(st.view.Applied.Index, st.log.last().Index), isCheckpoint)
}
