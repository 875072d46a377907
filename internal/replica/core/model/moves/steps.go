package moves

import "fmt"

const (
	honest   = 4 // Node p holds provider p's first seat, and node honest+p is its sibling.
	maxNodes = honest + 2
)

func party(n uint8) uint8   { return n % honest }
func sibling(n uint8) uint8 { return n ^ honest }
func name(n uint8) string   { return fmt.Sprintf("%c%d", 'a'+party(n), n/honest) }

// What a seat has heard from its sibling, in its present term.
const (
	followed = 1 + iota // The sibling has committed the seat's move.
	united              // Both have committed an entry of this term.
)

type node struct {
	term, head, commit uint8
	votes              bool
	seat               uint8 // the one that it votes for
	stranded           bool  // it claimed its id from its present term, in which it has since promised nothing
	heard              uint8
	doubts             set // the starts of moves that it has dropped
}

type state struct {
	nodes [maxNodes]node
	// written are the entries that exist, which an opening does once it has its promises.
	written, committed, certified set
	// A majority held these entries in their own term, or four did.
	heldByThree, heldByFour set
}

// run is the rules, for one tree.
type run struct {
	tree
	Bounds
	off Rule
}

func (r *run) entries() uint8 { return uint8(len(r.tree)) }

func (n *node) raise(term uint8) {
	if term > n.term {
		n.term, n.heard, n.stranded = term, 0, false
	}
}

// take has a node's log hold an entry.
func (r *run) take(n *node, e uint8) {
	if r.follows(n.head, e) {
		return
	}
	for ; !r.follows(e, n.head); n.head = r.tree[n.head].parent {
		if n.heard = 0; r.tree[n.head].kind < plain && r.off != Doubt {
			n.doubts |= 1 << n.head
		}
	}
	for n.head = e; !r.follows(e, n.commit); {
		n.commit = r.tree[n.commit].parent
	}
}

// acknowledge has a seat take an entry in that entry's term, and reports whether it may.
func (r *run) acknowledge(n *node, e uint8) bool {
	term := r.tree[e].term
	if !n.votes || term < n.term || r.conflict(e, n.head) && term <= r.tree[n.head].term {
		return false
	}
	n.raise(term)
	r.take(n, e)
	return true
}

// follow has a node commit an entry, and take or lose a seat by that.
func (r *run) follow(s *state, id, e uint8) bool {
	n, term := &s.nodes[id], r.tree[e].term
	if r.follows(n.commit, e) || !r.follows(n.head, e) && term < r.tree[n.head].term {
		return false
	}
	if r.conflict(e, n.head) && term == r.tree[n.head].term {
		term++
	}
	claim := r.tree[e].seats[party(id)]
	stranded := n.term > r.tree[e].term && n.votes && r.id(claim) > r.id(n.seat) && !r.follows(n.head, claim)
	n.raise(term)
	r.take(n, e)
	switch n.commit = e; {
	case claim != 0 && r.tree[claim].kind == id && claim != n.seat && r.id(claim) >= r.id(n.seat):
		n.votes, n.seat, n.heard, n.stranded = true, claim, 0, stranded
	case n.votes && !r.seated(s, id, e) && !r.seated(s, id, r.outgoing(e)) && r.id(n.seat) <= r.tree[e].depth:
		n.votes, n.seat, n.heard, n.stranded = false, 0, 0, false
	}
	return true
}

// speaksFor reports whether a node votes, and has its provider's seat at an entry, or a later id.
func (r *run) speaksFor(s *state, id, e uint8) bool {
	return s.nodes[id].votes && r.holder(e, party(id)) == id && r.id(s.nodes[id].seat) >= r.id(r.tree[e].seats[party(id)])
}

func (r *run) seated(s *state, id, e uint8) bool {
	return r.speaksFor(s, id, e) && r.id(s.nodes[id].seat) == r.id(r.tree[e].seats[party(id)])
}

// movedBy reports whether a log up to e has ended the move that made a node's seat.
func (r *run) movedBy(n *node, e uint8) bool {
	return n.seat == 0 || r.follows(e, n.seat) && (r.tree[e].moving != n.seat || r.off == EndOfMove)
}

func (r *run) forgets(id uint8) bool { return r.Forgetful && party(id) == 0 }

// hear gives a seat its sibling's word, in a term.
func (r *run) hear(s *state, id, term uint8) bool {
	n, other := &s.nodes[id], &s.nodes[sibling(id)]
	if r.forgets(id) && n.votes && term >= n.term {
		n.raise(term)
		n.heard = united
		return true
	}
	if !n.votes || term < n.term || !r.follows(n.head, other.commit) || !r.movedBy(n, other.commit) {
		return false
	}
	if other.term > term && r.off != SiblingsTerm {
		return false
	}
	n.raise(term)
	other.raise(term)
	if n.heard = followed; r.tree[n.commit].term == term && r.tree[other.commit].term == term || r.off == PresentCommit {
		n.heard = united
	}
	if r.off != SiblingsDoubts {
		n.doubts |= other.doubts
	}
	return n.heard == united || n.seat != 0 // or it settles nothing
}

// settled reports whether a seat counts toward certifying, for a node that has applied an entry.
func (r *run) settled(s *state, n *node, applied uint8, doubted, onWord bool) bool {
	if doubted {
		return onWord && n.heard == united
	}
	if n.seat == r.tree[applied].moving { // The outgoing seats are counted too.
		return true
	}
	return onWord && n.heard != 0 || r.certifiedMove(s, n)
}

// handedOver reports whether a node has made every move of its provider's seat in a log, from its own first one.
func (r *run) handedOver(n *node, id, applied uint8) bool {
	for e := range r.tree[applied].chain.all {
		if r.holder(e, party(id)) != id {
			return false
		}
	}
	return r.movedBy(n, applied)
}

func (r *run) certifiedMove(s *state, n *node) bool {
	for e := range s.certified.all {
		if r.movedBy(n, e) {
			return true
		}
	}
	return false
}

// goBack returns a stranded seat to the term of its log.
func (r *run) goBack(s *state, n *node) bool {
	if !n.stranded || !r.certifiedMove(s, n) && r.off != GoBackCertified {
		return false
	}
	n.term, n.heard, n.stranded = r.tree[n.head].term, 0, false
	return true
}

// decides returns how much of a log up to e the seats that were applied at an entry may decide.
func (r *run) decides(applied, e uint8) (last uint8) {
	changes := 0
	for next := applied + 1; next <= e; next++ {
		if !r.follows(e, next) {
			continue
		}
		if r.tree[next].kind != plain {
			changes++
		}
		if changes == 2 {
			break
		}
		if last = next; r.tree[next].kind < plain && r.off != StopAtStart {
			break
		}
	}
	return last
}

// count has some nodes acknowledge an entry, and the liar too, to a node that has applied an earlier one.
func (r *run) count(s *state, applied, e uint8, nodes set) bool {
	both := func(need int, counts func(id, e uint8) bool) bool {
		outgoing := r.outgoing(applied)
		return nodes.atLeast(need, applied, counts) && (outgoing == applied || nodes.atLeast(need, outgoing, counts))
	}
	if !both(2, func(id, e uint8) bool { return r.speaksFor(s, id, e) }) {
		return false
	}
	var doubts, doubted set
	for id := range nodes.all {
		if !r.acknowledge(&s.nodes[id], e) {
			return false
		}
		doubts |= s.nodes[id].doubts
	}
	for move := range doubts.all {
		doubted |= 1 << party(r.tree[move].kind)
	}
	last := r.decides(applied, e)
	s.committed |= r.tree[last].chain
	if last == e {
		s.heldByThree |= 1 << e
	}
	if settled := s.certified.has(last) && (last != e || s.heldByFour.has(e)); settled {
		return true // A count would change nothing.
	}
	certifies := func(spare int) bool {
		return both(3+spare, func(id, e uint8) bool {
			onWord := spare > 0 || !r.forgets(id) || r.off == OneMore
			alone := spare > 0 && !doubted.has(party(id)) && r.handedOver(&s.nodes[id], id, applied)
			return r.seated(s, id, e) && (alone || r.settled(s, &s.nodes[id], applied, doubted.has(party(id)), onWord))
		})
	}
	if certifies(0) || certifies(1) {
		s.certified |= r.tree[last].chain
		if last == e {
			s.heldByFour |= 1 << e
		}
	}
	return true
}

// endDoubts forgets the dropped moves that the certified log has reached or passed.
func (r *run) endDoubts(s *state) {
	var deepest uint8
	for e := range s.certified.all {
		deepest = max(deepest, r.tree[e].depth)
	}
	for id := range s.nodes {
		for move := range s.nodes[id].doubts.all {
			if r.tree[move].depth <= deepest {
				s.nodes[id].doubts &^= 1 << move
			}
		}
	}
}

// covers reports whether a log that ends in an entry covers a promise of head.
func (r *run) covers(s *state, last, head uint8) bool {
	term := r.tree[head].term
	for e := range r.entries() { // A committed entry outweighs a shorter branch of its term.
		if r.follows(last, e) && s.committed.has(e) && r.tree[e].term == term && r.tree[e].depth > r.tree[head].depth {
			return true
		}
	}
	return term < r.tree[last].term || r.follows(last, head)
}

// releases reports whether a seat can find that two rivals lack an entry of its log, and have left its term.
func (r *run) releases(s *state, id, e uint8) bool {
	n := &s.nodes[id]
	for applied := range r.entries() {
		if !s.committed.has(applied) || !r.follows(n.head, applied) || !r.follows(applied, n.commit) {
			continue
		}
		lacking := 0
		for other := range uint8(maxNodes) {
			rival, p := &s.nodes[other], party(other)
			moved := !r.follows(applied, r.tree[e].parent) && r.holder(r.tree[e].parent, p) != other
			if p != party(id) && r.speaksFor(s, other, applied) && r.speaksFor(s, other, r.outgoing(applied)) && (!moved || r.off == MovedRival) &&
				rival.term > r.tree[n.head].term && !r.follows(rival.head, e) && r.id(rival.seat) < r.tree[e].depth {
				lacking++
			}
		}
		if lacking >= 2 {
			return true
		}
	}
	return false
}

// promises reports whether a node can give a promise that counts in an opening.
func (r *run) promises(s *state, id, opening uint8) bool {
	n, parent, term := &s.nodes[id], r.tree[opening].parent, r.tree[opening].term
	if !r.speaksFor(s, id, r.outgoing(parent)) || n.term > term || r.tree[n.head].term >= term {
		return false
	}
	for e := n.head; e != 0 && r.Releases; e = r.tree[e].parent {
		if r.covers(s, parent, r.tree[e].parent) && r.releases(s, id, e) {
			return true
		}
	}
	return r.covers(s, parent, n.head)
}

// write has an entry exist, with all that follow it in its term.
func (r *run) write(s *state, first uint8) {
	for e := range r.entries() {
		if r.follows(e, first) && r.tree[e].term == r.tree[first].term {
			s.written |= 1 << e
		}
	}
}

// broken reports whether a certified entry has been contradicted.
func (r *run) broken(s *state) bool {
	for e := range r.entries() {
		for other := range r.entries() {
			if !s.certified.has(e) || !s.written.has(other) || !r.conflict(e, other) {
				continue
			}
			term, others := r.tree[e].term, r.tree[other].term
			if s.certified.has(other) || s.heldByFour.has(e) && (others > term || others == term && s.heldByThree.has(other)) {
				return true
			}
		}
	}
	return false
}
