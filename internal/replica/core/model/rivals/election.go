package main

// This file is the change of leader, and the way out of a fork.

// upToDate is Raft's comparison of a candidate's log with a voter's.
func (s *State) upToDate(candidate, voter Log) bool {
	if s.term(candidate) != s.term(voter) {
		return s.term(candidate) > s.term(voter)
	}
	return s.length(candidate) >= s.length(voter)
}

// covers is the same comparison by chain hash. The two agree unless a term has forked.
// A log also covers a shorter branch of its term, if it is committed beyond that branch's end.
func (s *State) covers(l, head Log) bool {
	if s.term(head) != s.term(l) || s.contains(l, head) {
		return s.term(head) <= s.term(l)
	}
	for sure := range s.Tree[l].Chain.all() {
		if s.term(sure) == s.term(head) && s.length(sure) > s.length(head) && s.committed(sure) {
			return true
		}
	}
	return false
}

func (s *State) committed(l Log) bool { return s.withPrefixes(s.answers().Any).has(l) }

// giveWay replaces a node's log with a committed one that conflicts with it, on two rivals' word.
func (s *State) giveWay(id ID, winner Log) bool {
	n := &s.Nodes[id]
	if !s.Running.has(id) || !s.conflict(n.Log, winner) || s.term(winner) < s.term(n.Log) && s.on(LaterCommit) || !s.committed(winner) {
		return false
	}
	if s.term(winner) == s.term(n.Log) && s.on(LeaveTerm) {
		n.Term = max(n.Term, s.term(winner)+1)
	}
	n.Log, n.Term = winner, max(n.Term, s.term(winner))
	return true
}

// vote is Raft's vote. A node campaigns by voting for itself. The liar claims whatever log wins the vote.
func (s *State) vote(voter, candidate ID, t Term) bool {
	n := &s.Nodes[voter]
	if !s.Running.has(voter) || s.VoteCount == maxVotes || t < n.Term || t == n.Term && s.on(OneVote) {
		return false
	}
	if _, again := s.findVote(voter, candidate, t); again {
		return false
	}
	if candidate != voter && candidate != liar {
		if request, ok := s.findVote(candidate, candidate, t); !ok || !s.upToDate(request.Head, n.Log) {
			return false
		}
	}
	n.Term = t
	s.Votes[s.VoteCount] = Vote{voter, candidate, t, n.Log}
	s.VoteCount++
	return true
}

func (s *State) findVote(voter, candidate ID, t Term) (Vote, bool) {
	for _, v := range s.votes() {
		if v.Voter == voter && v.Candidate == candidate && v.Term == t {
			return v, true
		}
	}
	return Vote{}, false
}

// backers returns the ids that voted for a candidate, and those of them whose heads the parent covers.
func (s *State) backers(candidate ID, t Term, parent Log) (voted, covered Set[ID]) {
	for _, v := range s.votes() {
		if v.Candidate == candidate && v.Term == t {
			voted |= setOf(v.Voter)
			if s.covers(parent, v.Head) || !s.on(Cover) && s.upToDate(parent, v.Head) {
				covered |= setOf(v.Voter)
			}
		}
	}
	return voted, covered
}

// open makes a term's first entry, which carries the votes. An honest leader builds on its own log.
// The liar builds on any log, and may also forge an opening from the votes for another candidate.
// A recovery leaves out the votes of the ids in unheard.
func (s *State) open(leader ID, t Term, parent Log, trick Trick, unheard Set[ID]) bool {
	if s.full() || t <= s.term(parent) || !s.mayPlay(trick, leader, parent) {
		return false
	}
	if leader != liar && trick != Forge {
		_, stood := s.findVote(leader, leader, t)
		if n := &s.Nodes[leader]; !stood || !s.Running.has(leader) || n.Term != t || n.Log != parent {
			return false
		}
	}
	voted, covered := s.backers(leader, t, parent)
	if covered == 0 {
		return false
	}
	e := s.after(parent, trick)
	e.Term, e.Leader = t, leader
	if t.isRecovery() {
		if !s.recover(&e, voted&^unheard, covered&^unheard) {
			return false
		}
	} else {
		if s.count(&e, covered) < majority || s.on(Epoch) && t.epoch() != s.term(parent).epoch() {
			return false
		}
		e.NeedsLiar = s.count(&e, covered)-s.liarsHelp() < majority
	}
	s.add(e)
	return true
}

// A Fork says what two conflicting signed heads of one term prove.
type Fork struct {
	Proved     bool
	TwoLeaders bool // The liar voted twice, so two candidates won the term.
	Nameless   bool // No single liar signed both sides.
}

// forkAmong looks for forks among some heads. If one leader signed both, it is the liar.
// Otherwise the liar is the member whose vote is in both openings, and both leaders may be honest.
func (s *State) forkAmong(heads Set[Log]) (f Fork) {
	for a := range heads.all() {
		for b := range (heads & (setOf(a) - 1) &^ s.Tree[a].Chain).all() {
			x, y := &s.Tree[a], &s.Tree[b]
			if x.Term != y.Term || x.Forged || y.Forged {
				continue
			}
			f.Proved = true
			if x.Leader != y.Leader {
				f.TwoLeaders = true
				f.Nameless = f.Nameless || !x.NeedsLiar || !y.NeedsLiar
			} else if x.Leader != liar {
				f.Nameless = true
			}
		}
	}
	return f
}

// fork returns what a node could be shown. Once the liar is silent, that is only what running nodes hold.
func (s *State) fork() Fork {
	if !s.Healed {
		return s.forkAmong(setOf(s.Logs) - 1)
	}
	var heads Set[Log]
	for id := range s.Running.all() {
		if s.Nodes[id].HasProof {
			return Fork{Proved: true}
		}
		heads |= setOf(s.Nodes[id].Log)
	}
	return s.forkAmong(heads)
}

// release drops a node's last entry, if that entry can never be certified in its own term.
func (s *State) release(id ID) bool {
	n := &s.Nodes[id]
	if !s.on(Release) || !s.Running.has(id) || n.Log == 0 || n.Term <= s.term(n.Log) {
		return false
	}
	e := &s.Tree[n.Log]
	var lacking Set[ID]
	for _, v := range s.votes() {
		if v.Candidate != id && !s.on(ShareVotes) {
			continue
		}
		// The voter's log shows that a change of seats was certified on another branch.
		if s.on(DropRival) && s.conflict(s.Tree[v.Head].Settled, n.Log) {
			n.Log = e.Parent
			return true
		}
		// Only a seat at that entry can say that it lacks it. A newer id does not know what the old one acknowledged.
		seated := e.voters().has(v.Voter) || !s.on(LackBySeat)
		final := v.Term > e.Term || !s.on(LaterVotes)
		if seated && final && !s.contains(v.Head, n.Log) {
			lacking |= setOf(v.Voter)
		}
	}
	if lacking == 0 {
		return false
	}
	count, f := providersOf(lacking).size(), s.fork()
	if !f.Proved && s.on(NeedProof) {
		return false
	}
	if !f.Proved || f.TwoLeaders && !s.on(BlameVoter) {
		count += s.liarsHelp() // The node does not know the liar, and so believes it.
	}
	if count < 2 && s.on(TwoLack) {
		return false
	}
	n.Log, n.HasProof = e.Parent, true
	return true
}
