package core

// This file lets a pool under certified_only replace a dead seat while another is vacant.
//
// A count takes four holders, and three are left. The claimant cannot be the fourth, since a mirror gets only committed
// entries. But a certified vacancy can help no election, so no one liar can undo what the other three hold. They
// commit the log up to the start of the move. They do not certify it, and nobody is answered until a fourth holds it.

import "slices"

// unblockingMove returns the start of a move that may be committed with a holder too few, or zero.
func (cm *commitRule) unblockingMove() uint64 {
	changes := cm.log.seatChangesAfter(cm.commit)
	if len(changes) == 0 || cm.heldByMajority() < changes[0] {
		return 0
	}
	return min(cm.heldBySettled(), cm.witnessed(cm.beforeUnknownRoster(changes[0])))
}

func (st *seating) mayNeedUnblocking() bool {
	return st.view.Roster.CertifiedOnly && st.view.Seats.OfNode("").Member != 0
}

// unblocksPool reports whether this node may claim with no proved read, since a pool that commits
// nothing proves none until its claim is committed. It has all that the leader has committed.
func (st *seating) unblocksPool() bool {
	leader := st.election.leader
	if !st.mayNeedUnblocking() || leader == nil || !st.alive(leader) {
		return false
	}
	return leader.commit.Index <= st.view.Applied.Index && leader.commit.Index < leader.held.Index
}

// awaitsFourthHolder reports whether a read would show entries that the charter lets nobody be told of yet.
func (rd *reads) awaitsFourthHolder() bool {
	return rd.view.Roster.CertifiedOnly && rd.certified < rd.commit
}

// unanswered is a command's result, which waits for its entry to be certified.
type unanswered struct {
	command
	entry uint64
	value any
}

// answer gives a command its result, at once unless the charter forbids the answer of a bare majority.
func (od *ordering) answer(cmd command, entry uint64, value any) {
	if od.view.Roster.CertifiedOnly && entry > od.certified {
		od.proposer.unanswered = append(od.proposer.unanswered, unanswered{cmd, entry, value})
		return
	}
	od.finish(cmd, value, nil)
}

// releaseAnswers ends each wait whose entry is certified, or whose caller has gone.
func (od *ordering) releaseAnswers() {
	od.proposer.unanswered = slices.DeleteFunc(od.proposer.unanswered, func(u unanswered) bool {
		switch {
		case od.now >= u.expires:
			od.finish(u.command, nil, ErrUnknown)
		case u.entry <= od.certified:
			od.finish(u.command, u.value, nil)
		default:
			return false
		}
		return true
	})
}
