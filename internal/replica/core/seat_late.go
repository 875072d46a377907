package core

// This file has a seat that hears its rivals late, or syncs slowly, offer its place to a sibling.
//
// Behind a congested link, every answer to a round comes seconds late. Rounds overlap, so the seat goes
// on proving them, and its mirrors go on waiting for it, although their own links may be sound. So it
// tells them for a while that it is leaving and serves nobody. A mirror that then gets its own answers claims the seat.
//
// A mirror seldom syncs, so one with a slow disk can take a seat before anyone knows. It then makes the same offer.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

const (
	// longestLateness is how long no majority may answer within maxRoundTrip.
	longestLateness = 2 * time.Second
	// offerEvery is long because the siblings may share the link, which their own rounds then load further.
	offerEvery = time.Minute
	// longestSync is far more than rivals wait for, so a seat with such a disk helps to certify nothing in time.
	longestSync = time.Second
)

type lateness struct {
	timelyAt  time.Duration // when this node was last not late
	offeredAt time.Duration
}

// isLate reports whether this seat proves its rounds, but each only after the longest round trip.
func (st *seating) isLate() bool {
	timely := func(p *peer) uint64 { return one(st.alive(p) && !p.probe.late) }
	return st.counts() && st.reads.served() && st.quorum(ledger.Majority, 1, timely) == 0
}

// syncsSlowly reports whether this seat's last sync was slow, while enough rivals to move the seat have quick disks.
func (st *seating) syncsSlowly() bool {
	quick := func(seat ledger.Seat) uint64 {
		return st.valueAt(seat, 0, func(p *peer) uint64 { return one(st.alive(p) && p.syncTook < longestSync/4) })
	}
	return st.counts() && st.writer.took > longestSync && st.othersReach(st.peers.party, quick) == 1
}

// noteSync keeps what a peer says of its disk, which a mirror says only just after a sync.
func (p *peer) noteSync() {
	if micros := p.status.WriteMicros; micros != 0 {
		p.syncTook = time.Duration(min(micros, uint64(time.Hour.Microseconds()))) * time.Microsecond
	}
}

func (st *seating) beatLateness() {
	l := &st.lateness
	if !st.isLate() && !st.syncsSlowly() {
		l.timelyAt = st.now
	}
	heir := func(p *peer) bool { return p.party == st.peers.party && st.alive(p) && p.syncTook <= longestSync }
	switch {
	case st.now-l.timelyAt < longestLateness:
	case st.leading(): // Its followers replace a slow leader first.
	case !st.witnessesMoves() || !slices.ContainsFunc(st.peers.list, heir):
	case st.every(&l.offeredAt, offerEvery):
		st.Logger.Warn("this seat hears its rivals late or syncs slowly, and offers its place to a sibling", "sync", st.writer.took)
		st.relieved()
	}
}

// serves reports whether peers may rely on this node's rounds.
func (st *seating) serves() bool {
	return st.reads.served() && st.now-st.lateness.offeredAt >= reliefLasts
}
