package main

// This file is the write path, the two tiers and the read path.

// extend has the leader of a log's term sign one more entry.
func (s *State) extend(parent Log, trick Trick) bool {
	e, ok := s.next(parent, trick)
	if ok {
		s.add(e)
	}
	return ok
}

// next drafts the entry after a log. An honest leader adds only to its own log. The liar adds to any.
func (s *State) next(parent Log, trick Trick) (Entry, bool) {
	p := &s.Tree[parent]
	switch {
	case s.full(), !s.mayPlay(trick, p.Leader, parent), p.Forged && trick != Forge:
		return Entry{}, false
	case p.Leader != liar && trick != Forge:
		if n := &s.Nodes[p.Leader]; !s.Running.has(p.Leader) || n.Log != parent || n.Term != p.Term {
			return Entry{}, false
		}
	}
	return s.after(parent, trick), true
}

// mayPlay reports whether a trick has any use in an entry of this leader's.
func (s *State) mayPlay(trick Trick, leader ID, parent Log) bool {
	return trick == Plain || trick == Forge && leader != liar || trick == Withhold && leader == liar && s.Tree[parent].unsettled()
}

// takeRun has a node replace or extend its log, in one atomic write, with a run that ends in a signed head.
// It then acknowledges the entries of the head's own term, unless it has left that term.
func (s *State) takeRun(id ID, head Log) bool {
	n, t := &s.Nodes[id], s.term(head)
	current := t >= n.Term || !s.on(KeepPromise)
	if !s.Running.has(id) || s.Tree[head].Forged || !current && !s.Late {
		return false
	}
	if s.on(OnlyForward) && !s.contains(head, n.Log) && t <= s.term(n.Log) {
		return false
	}
	before := *n
	n.Log, n.Term = head, max(n.Term, t)
	for l := range s.Tree[head].Chain.all() {
		e := &s.Tree[l]
		if current && (e.Term == t || !s.on(SameTerm)) && s.counted(e.voters()|e.Openers, setOf(id)) != 0 {
			n.Acked |= setOf(l)
		}
	}
	return *n != before
}

// Answers are the entries that some node may have answered, counting only acknowledgements in their own term.
// Excusal is a free choice, so any three acknowledgements may be signed and become a majority answer.
type Answers struct{ Any, Certified Set[Log] }

func (s *State) answers() (a Answers) {
	for l := range s.Logs {
		switch acks := s.acks(l); {
		case acks >= certified:
			a.Certified |= setOf(l)
			a.Any |= setOf(l)
		case acks >= majority && (!s.Tree[l].Recovering || !s.on(SettleEpoch)):
			a.Any |= setOf(l)
		}
	}
	return a
}

// acks counts the providers that have acknowledged an entry.
func (s *State) acks(l Log) int {
	var ids Set[ID]
	for id := range s.Made.all() {
		if s.Nodes[id].Acked.has(l) {
			ids |= setOf(id)
		}
	}
	e := &s.Tree[l]
	if e.Openers&^ids != 0 && s.on(AllOpeners) {
		return min(s.count(e, ids), majority) // A new epoch is certified only with every id that opened it.
	}
	return s.count(e, ids)
}

// objects reports whether a node can prove why it does not acknowledge a head. It is then never excused.
// The proof of a later term is the signed pre-votes on which the node entered it.
func (s *State) objects(id ID, head Log) bool {
	n := &s.Nodes[id]
	return s.on(ObjectTerm) && n.Term > s.term(head) ||
		s.on(ObjectFork) && s.term(n.Log) == s.term(head) && s.conflict(n.Log, head)
}

// beginRead has a reader ask every seat for its head, under a fresh number.
func (s *State) beginRead() bool {
	if !s.Read || s.ReadAt != 0 {
		return false
	}
	s.ReadAt, s.BeforeRead = s.Logs, s.answers()
	return true
}

func (s *State) reply(id ID) bool {
	if s.ReadAt == 0 || !s.Running.has(id) || s.Replied.has(id) {
		return false
	}
	s.Replied |= setOf(id)
	s.Nodes[id].Reply = s.Nodes[id].Log
	return true
}

// mayRead reports whether enough replies are covered by the log that the reader has applied.
func (s *State) mayRead(applied Log) bool {
	var ids Set[ID]
	for id := range s.Replied.all() {
		head := s.Nodes[id].Reply
		// Without the rule, any shorter head of another term counts, which is right only if no answer is undone.
		shorter := s.length(head) <= s.length(applied) && s.term(head) != s.term(applied)
		if s.covers(applied, head) || shorter && !s.on(ReadCover) {
			ids |= setOf(id)
		}
	}
	count := s.count(&s.Tree[applied], ids)
	return count >= certified || count >= majority && !s.on(ReadFour)
}
