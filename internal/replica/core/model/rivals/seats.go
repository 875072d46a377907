package main

// This file is counting, reboots, the moving of seats, and recovery.

// count counts the providers that have signed for an entry. While a seat moves, it takes the lesser of two counts.
func (s *State) count(e *Entry, ids Set[ID]) int {
	if e.Recovering {
		return s.counted(e.Seats, ids) + s.liarsHelp()
	}
	count := s.counted(e.OldSeats, ids)
	if s.on(BothSeats) {
		count = min(count, s.counted(e.Seats, ids))
	}
	return count + s.liarsHelp()
}

func (s *State) counted(seats, ids Set[ID]) int {
	if !s.on(MemberIDs) {
		return (providersOf(seats) & providersOf(ids)).size()
	}
	return providersOf(seats & ids).size()
}

func (s *State) liarsHelp() int {
	if s.Liar && !s.Healed {
		return 1
	}
	return 0
}

// A Fault gives a provider a new member id.
type Fault uint8

const (
	Reboot  Fault = iota // The disk is whole, but the node cannot know that.
	Wipe                 // The disk is empty.
	Restore              // The disk is old. It starts at log 0 here, and may then take any run.
	Move                 // A sibling that lags wants the seat, while the old seat may still run.
)

func (s *State) suffer(provider int, f Fault) bool {
	used := s.Made & idsOf(provider)
	if used == 0 || used.size() == idsEach || s.Made.size()-s.honest().size() >= s.NewIDs {
		return false
	}
	afford := func(harmed *Set[ID], budget int) bool {
		if (*harmed | providersOf(used)).size() > budget {
			return false
		}
		*harmed |= providersOf(used)
		return true
	}
	if f == Wipe && !afford(&s.WereWiped, s.Wiped) ||
		f == Restore && !afford(&s.WereRestored, s.Restored) ||
		f == Move && !afford(&s.WereMoved, s.Moved) {
		return false
	}
	old := used.last()
	n, fresh := s.Nodes[old], &s.Nodes[old+1]
	*fresh = Node{Term: 1, Machine: n.Machine}
	if f == Reboot {
		fresh.Term, fresh.Log, fresh.HasProof = n.Term, n.Log, n.HasProof
	}
	if f == Move {
		fresh.Machine++
	} else {
		s.Running &^= setOf(old)
	}
	s.Made |= setOf(old + 1)
	s.Running |= setOf(old + 1)
	return true
}

// claim has a leader log a change of one provider's seat, to a newer id or to nobody.
// A claim is signed by its id. An entry that vacates a seat is signed by the four other providers.
func (s *State) claim(parent Log, id ID, vacate bool, trick Trick) bool {
	if !s.Claims || !s.Made.has(id) {
		return false
	}
	e, ok := s.next(parent, trick)
	if !ok || e.unsettled() {
		return false
	}
	seat := e.Seats & idsOf(id.provider())
	switch {
	case vacate && seat == setOf(id):
		e.Seats &^= seat
	case !vacate && seat < setOf(id) && !founders.has(id):
		e.Seats = e.Seats&^seat | setOf(id)
	default:
		return false
	}
	e.Change = s.Logs
	s.add(e)
	return true
}

func (e *Entry) unsettled() bool { return e.Seats != e.OldSeats || e.Recovering }

// voters returns the ids whose acknowledgements of an entry count.
func (e *Entry) voters() Set[ID] {
	if e.Recovering {
		return e.Seats
	}
	return e.Seats | e.OldSeats
}

// after drafts an entry that follows a log. If a change of seats is certified within that log,
// the entry carries the signed acknowledgements that show it, and so settles the change.
func (s *State) after(parent Log, trick Trick) Entry {
	e := s.Tree[parent]
	e.Parent, e.Forged = parent, trick == Forge
	if !e.unsettled() || trick == Withhold || s.Healed {
		return e
	}
	need := certified
	if !e.Recovering && !s.on(CertifiedClaim) {
		need = majority
	}
	for l := range e.Chain.all() {
		if s.contains(l, e.Change) && s.acks(l) >= need {
			e.OldSeats, e.Recovering, e.Openers, e.Settled = e.Seats, false, 0, e.Change
			break
		}
	}
	return e
}

// recover checks the opening of a new epoch, in which ids that have no seat vote too. It seats its voters.
func (s *State) recover(e *Entry, voted, covered Set[ID]) bool {
	if !s.on(CoverFour) && providersOf(covered).size()+s.liarsHelp() >= majority {
		covered = voted
	}
	present := providersOf(covered)
	count := present.size() + s.liarsHelp()
	if count < majority || count < certified && s.on(RecoverFour) {
		return false
	}
	// Three seats that have not rebooted hold every answer between them. So do the nodes of all the seats.
	threeSeats := min(s.counted(e.Seats, covered), s.counted(e.OldSeats, covered))+s.liarsHelp() >= majority
	everySeat := (e.Seats|e.OldSeats)&^s.sameNodes(covered) == 0 && (!s.Liar || !s.Healed)
	if !s.on(EverySeat) {
		// Without the rule, four providers go on unless two of their disks are plainly empty.
		everySeat = count == 5 || (present&s.WereWiped).size() <= 1
	}
	if !everySeat && (!threeSeats || !s.on(ReturnByEpoch)) {
		return false
	}
	// An absent provider keeps its last settled seat.
	if s.on(LastSettled) {
		e.Seats = e.OldSeats
	}
	for first := range present.all() {
		ids := idsOf(first.provider())
		e.Seats = e.Seats&^ids | setOf((covered & ids).last())
	}
	if !s.on(LastSettled) {
		e.OldSeats = e.Seats
	}
	// Each vote signs the list of new seats, so the same votes cannot open the epoch with another list.
	for l := range s.Logs {
		if first := &s.Tree[l]; first.Term == e.Term && first.Leader == e.Leader && s.on(NameSeats) {
			if first.Seats != e.Seats {
				return false
			}
			break
		}
	}
	e.Recovering, e.Openers, e.Change, e.NeedsLiar = true, covered, s.Logs, present.size() < certified
	return true
}

// sameNodes returns every id that has run on the same node as one of these.
func (s *State) sameNodes(ids Set[ID]) (same Set[ID]) {
	for id := range ids.all() {
		for other := range (s.Made & idsOf(id.provider())).all() {
			if s.Nodes[other].Machine == s.Nodes[id].Machine || !s.on(OwnNode) {
				same |= setOf(other)
			}
		}
	}
	return same
}
