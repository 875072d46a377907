package core

// This file lets a node that is about to stop hand over its lead and its seat.
//
// It says in its statuses that it is leaving, and goes on voting. A sibling then claims
// the seat at once, and the leader treats the claim as it would for a seat that has died.

import (
	"slices"
	"time"
)

func (st *seating) leave() {
	st.leaving, st.reliefEnds = true, 0
	if len(st.view.Seats.Current) > 1 {
		st.election.resign("the node is stopping")
	}
	for _, p := range st.peers.list {
		p.owe(atOnce) // It may be gone by the next tick, and a book's leader would then wait for it.
	}
}

func (st *seating) hasLeft() bool {
	stays := func(p *peer) bool { return st.alive(p) && !p.status.GetLeaving() }
	if st.member == 0 || st.halted() || !slices.ContainsFunc(st.peers.list, stays) {
		return true
	}
	heir := slices.ContainsFunc(st.peers.list, func(p *peer) bool { return p.party == st.peers.party && stays(p) && p.status.GetServed() })
	return !st.seatsMoving() && (st.leading() || st.election.leaderAlive() && !heir || !st.election.othersCanLead())
}

// reliefLasts is longer than a retirement takes, and ends by itself in case that is refused.
const reliefLasts = 5 * time.Second

func (st *seating) askToLeave(node string) {
	if node == st.Notary.Node {
		st.relieved()
	} else if p := st.peers.byName[node]; p != nil && p.party == st.peers.party {
		st.envelope(p, 0).Relieve = true
	}
}

func (st *seating) relieved() {
	if !st.leaving {
		st.leave()
		st.reliefEnds = st.now + reliefLasts
	}
}

func (st *seating) beatRelief() {
	if st.reliefEnds != 0 && st.now >= st.reliefEnds {
		st.leaving, st.reliefEnds = false, 0
	}
}
