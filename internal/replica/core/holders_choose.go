package core

// This file says whom a leader wants for holders: every seat, but for one that keeps writes
// waiting or is losing its seat. Only the second bears on safety.
//
// A node is dropped only while a write waits for it. Machines that lose power together do not die
// in one instant, and a leader that dropped the first at once would leave one fewer to recover from.

import (
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

const (
	// toleratedLag is how much later than a majority a holder may acknowledge, however often.
	toleratedLag = 20 * time.Millisecond
	// mostLag is the most that its lags beyond that may add up to. A quick answer takes some off.
	mostLag = 80 * time.Millisecond
	// A node that is dropped again within lagRemembered stays out for firstBench, and then twice as long each time.
	firstBench, longestBench, lagRemembered = 250 * time.Millisecond, 8 * time.Second, 15 * time.Second
)

// lag is how far one seat trails the majority.
type lag struct {
	index uint64 // an entry that a majority has held since since, and this seat lacks; or zero
	since time.Duration
	debt  time.Duration
	// excused says that since has been moved once for this entry.
	excused bool

	out    bool
	lateAt time.Duration
	bench  time.Duration // how long after lateAt it stays out
}

// choose works out the wanted nodes, in the order of their seats.
func (hd *holders) choose() {
	n, all := &hd.naming, hd.view.Seats
	n.wanted = n.wanted[:0]
	if n.choseAt != 0 && hd.now-n.choseAt > hd.timing.heartbeat+toleratedLag {
		n.wokeAt = hd.now
	}
	n.choseAt = hd.now
	if len(all.Current) != ledger.BookSeats { // With fewer, every majority is all of them.
		return
	}
	if hd.inheritsMove() { // Any node may have lost its seat, and it is always safe to name none.
		return
	}
	majority := hd.commits.heldByMajority()
	var out int
	for _, seat := range all.Current {
		if n.lags[seat.Node] == nil {
			n.lags[seat.Node] = &lag{}
		}
		hd.watch(n.lags[seat.Node], seat, majority)
		out += int(one(n.lags[seat.Node].out))
	}
	_, next := hd.nextMove()
	for _, seat := range all.Current {
		l := n.lags[seat.Node]
		if out > 1 && l.index == 0 { // The majority needs it anyway.
			l.out = false
		}
		switch {
		case l.out:
		case next != nil && !seats(next.Current, seat.Node):
		case len(all.Outgoing) > 0 && !seats(all.Outgoing, seat.Node): // A follower may not yet know that it has a seat.
		default:
			n.wanted = append(n.wanted, seat.Node)
		}
	}
}

// watch brings a seat's lag up to date.
func (hd *holders) watch(l *lag, seat ledger.Seat, majority uint64) {
	// After the leader was itself stopped, a seat's answer may lie unread, or the seat may have been stopped
	// too. So the seat's time starts afresh. That happens once for each entry, or a leader that keeps
	// being stopped would never drop a dead seat.
	wokeAt := hd.naming.wokeAt
	if l.since < wokeAt && !l.out && !l.excused {
		l.since, l.excused = hd.now, true
	}
	acknowledged := hd.commits.acknowledgedAt(seat)
	if l.index != 0 && acknowledged >= l.index {
		l.index, l.debt = 0, min(max(l.debt+hd.now-l.since-toleratedLag, 0), mostLag)
	}
	if l.index == 0 && acknowledged < majority {
		l.index, l.since, l.excused = majority, hd.now, false
	}
	dueAt, stalling := l.since+toleratedLag, hd.keepsStalling(seat.Node)
	if !stalling {
		dueAt += mostLag - l.debt
	}
	switch {
	case l.index != 0 && (hd.now >= dueAt || hd.gone(seat.Node, wokeAt)):
		if l.drop(hd.now); stalling {
			l.bench = longestBench
		}
	case l.out:
		keepsUp := l.index == 0 || l.debt < mostLag && l.since > l.lateAt
		l.out = !keepsUp || hd.gone(seat.Node, 0) || hd.now-l.lateAt < l.bench
	case l.index != 0:
		hd.out.wake(dueAt)
	}
}

func (l *lag) drop(now time.Duration) {
	switch {
	case l.out:
	case now-l.lateAt > lagRemembered:
		l.bench = 0
	default:
		l.bench = min(max(2*l.bench, firstBench), longestBench)
	}
	l.out, l.lateAt = true, now
}

// gone reports whether a peer is not worth waiting for, since it is stopping or has long been silent.
// Silence before from does not count.
func (hd *holders) gone(node string, from time.Duration) bool {
	p := hd.peers.byName[node]
	return p != nil && (p.status.GetLeaving() || hd.now-max(p.spokeAt, from) >= hd.election.leaderSilence())
}
