package core

// This file sees to it that a log is founded only once, so that empty disks never pass for an empty sky.
//
// Invariants:
//
//   - An empty disk founds nothing. A log with no entries gets its first leader only
//     if every first seat holds a genesis record, and no listed node holds an entry. A book
//     may lack one record, on the pool's word (holders_return.go).
//   - A genesis record is written once, from outside, and a node's first entry
//     replaces it in the same write. So a node that shows one has never held an entry.
//   - A node works only with the peers, and the disk, of its own founding.
//   - A node never serves a log that lacks a roster which it has seen certified.

import (
	"fmt"
	"strings"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Genesis returns the stored state of a node that may help to found a log.
func Genesis(origin uint64) *wire.State {
	return &wire.State{Version: wire.Version, Origin: origin, Genesis: true}
}

func (st *seating) holdsGenesis() bool { return st.genesis && st.log.last().Index == 0 }

// checkOrigin reports whether the disk belongs to this node's founding, and halts the
// node if not. A disk with no entries, or from before origins were stored, takes this one.
func (st *seating) checkOrigin(stored *wire.State) bool {
	if stored.Origin != 0 && stored.Origin != st.view.Origin && st.log.last().Index > 0 {
		st.stop("this disk belongs to a log that was founded by other nodes, or in another pool: " +
			"put back the node's founders and charters, or empty its data")
		return false
	}
	st.genesis = stored.Genesis && stored.Origin == st.view.Origin
	return true
}

// sameLog reports whether a message is from this founding.
func (st *seating) sameLog(p *peer, env *wire.Envelope) bool {
	if env.Origin == st.view.Origin {
		return true
	}
	st.alarm(Alarm{Kind: AlarmHistory, Party: p.party, Message: p.name +
		" belongs to a log that was founded by other nodes, so it is ignored: compare the two nodes' founders and charters"})
	return false
}

// lacksHistory says what a recovering seat still waits for when every node has
// answered, and floor is the most that any holds. It returns "" if it may vote.
func (st *seating) lacksHistory(floor ledger.Point) string {
	if floor.Index <= st.view.Applied.Index && st.view.Roster.Version < st.CertifiedRoster && floor.Term <= st.view.Applied.Term {
		return fmt.Sprintf("a node whose log has charter %d, which was in force; none that answers has it", st.CertifiedRoster)
	}
	if floor.Index > 0 {
		return ""
	}
	var empty []string
	for _, seat := range st.view.Seats.Current {
		holds := st.holdsGenesis()
		if seat.Node != st.Notary.Node {
			p := st.answered(seat.Node)
			holds = p != nil && p.status.Genesis
		}
		if !holds {
			empty = append(empty, seat.Node)
		}
	}
	if len(empty) == 0 || st.holders.mayFound(len(empty)) {
		return ""
	}
	return "a copy of the log: no node holds one, and " + strings.Join(empty, ", ") + " cannot found it, having no genesis record"
}

// checkRoster runs when the machine is proved fresh, and so has every roster that has
// been certified. If it lacks one, the log has gone back, and the node halts.
func (st *seating) checkRoster() bool {
	if st.view.Roster.Version >= st.CertifiedRoster {
		return true
	}
	st.stop(fmt.Sprintf("charter %d was in force, but the log that the other nodes serve ends at charter %d, so their disks have gone back",
		st.CertifiedRoster, st.view.Roster.Version))
	return false
}
