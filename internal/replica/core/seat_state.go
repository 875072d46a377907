package core

// seatState says what a node is to its party's seat. It follows from the member id, the floor, the
// farewell note and the applied seats, so it is worked out in one place and never stored.
//
//	From        To         When
//	mirror      voting     its claim is applied
//	unproved    voting     its claim for a new id is applied, or it recovers with the longest log
//	unproved    behind     it recovers, and another node holds more
//	noted       voting     its siblings or its mark vouch for it; otherwise it does as an unproved seat does
//	behind      voting     its disk reaches the floor
//	voting      behind     it gives up a branch that lost
//	voting      stranded   it hears a leader of an earlier term, and back once there is a later one
//	stranded    rejoining  its claim for a new id is applied
//	rejoining   voting     that is certified, and it goes back to the leader's term
//	voting      stopped    it says farewell
//	any         unproved   it learns that its node has since run on another disk
//	any         mirror     the seat has moved to another node
//
// A node in any state may also be leaving (seat_leave.go).
type seatState string

const (
	seatMirror    seatState = "mirror"    // the log gives it no seat
	seatUnproved  seatState = "unproved"  // it has the seat, and its disk may have lost promises
	seatNoted     seatState = "noted"     // the same, but its disk holds the note of a clean stop
	seatStopped   seatState = "stopped"   // it has left such a note, and votes no more in this start
	seatBehind    seatState = "behind"    // it has an id, and counts for nothing until its log has caught up
	seatVoting    seatState = "voting"    // it counts
	seatStranded  seatState = "stranded"  // its term is above the live leader's; Raft would have it depose the leader
	seatRejoining seatState = "rejoining" // it has taken a new id instead, and is still in that term
)

func (st *seating) seatState() seatState {
	switch {
	case st.member != 0 && st.claim.astray != "":
		return st.claim.astray
	case st.counts():
		return seatVoting
	case st.member != 0:
		return seatBehind
	case st.view.Seats.OfNode(st.Notary.Node).Member == 0:
		return seatMirror
	case st.farewell.said:
		return seatStopped
	case st.farewell.note != nil:
		return seatNoted
	}
	return seatUnproved
}

// mayRecover reports whether a seat in this state asks every node what it may have forgotten.
func (s seatState) mayRecover() bool { return s == seatUnproved || s == seatNoted }

func (st *seating) logState() {
	if state := st.seatState(); state != st.logged {
		st.Logger.Info("the seat's state has changed", "state", state)
		st.logged = state
	}
}
