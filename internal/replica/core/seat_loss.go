package core

// This file keeps a pool from resuming in silence once it may have lost answers.
//
// Three seats of five clear a flight that no mirror has yet, and all three lose their disks. Every node answers
// their recoveries, and the longest log lacks the flight. That is beyond the budget, but those seats know that
// their disks lack entries. So no recovery ends while a majority of the seats say so. A seat stops saying so on its
// administrator's word. A book has holders instead (holders_loss.go).
//
// A founder that was cut off from the start has an empty log too. So a founder counts only once the log has a batch of its own.

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// beatLoss ends this node's own word once it has caught up.
func (st *seating) beatLoss() { st.lacking = st.lacking && !st.CaughtUp() }

func (st *seating) describeLoss(s *wire.Status) {
	if !st.Notary.Trusted {
		s.Lacking, s.IdleFounders = st.lacking, st.idleFounders()
	}
}

func (st *seating) idleFounders() (nodes []string) {
	for _, seat := range st.view.Seats.All() {
		if ledger.MadeBy(seat.Member, 0) && st.view.SessionOf(seat.Node) == 0 {
			nodes = append(nodes, seat.Node)
		}
	}
	return nodes
}

// lacksAnswers says what a recovery waits for if a majority of the seats have lost entries, or returns "".
// floor is the most that any node holds.
func (st *seating) lacksAnswers(floor ledger.Point) string {
	if st.Witnessed && floor.Index > 0 {
		return st.holders.lacksWrites()
	}
	if st.Notary.Trusted || floor.Index == 0 {
		return ""
	}
	parties, lost := map[string]bool{}, map[string]string{}
	seats, idle := st.seatsAt(floor)
	for _, name := range seats[:min(len(seats), maxSeatNodes)] {
		party, lacking := "", false
		if p := st.answered(name); p != nil {
			party, lacking = p.party, p.status.Lacking
		} else if name == st.Notary.Node {
			party, lacking = st.peers.party, st.lacking
		}
		parties[cmp.Or(party, name)] = true
		if lacking && !slices.Contains(idle, name) {
			lost[party] = name
		}
	}
	// An only seat answers for nothing that a second disk lacks (commit_copies.go).
	if len(lost) < max(2, ledger.Majority(len(parties))) {
		return ""
	}
	return "an administrator, since the seats " + strings.Join(slices.Sorted(maps.Values(lost)), ", ") +
		" have all lost entries, and the last clearances may be gone: restart one of them with --accept-loss"
}

// seatsAt lists the seats, and the idle founders, by the log that ends at the floor. An emptied disk knows only the founders.
func (st *seating) seatsAt(floor ledger.Point) (seats, idle []string) {
	for _, name := range st.recovery.asking {
		if p := st.answered(name); p != nil && p.answersFor() == floor && p.commit.Index > st.commit {
			return p.status.SeatNodes, p.status.IdleFounders
		}
	}
	return st.seatNodes(), st.idleFounders()
}
