package moves

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// An entry's kind is the node whose claim it carries, which starts a move, or one of these.
const (
	plain = maxNodes + iota // A plain entry opens a term if its parent is of an earlier one.
	end                     // It ends the move that is under way.
)

// set holds up to eight entries, or nodes, as bits.
type set uint8

func (s set) has(i uint8) bool { return s>>i&1 == 1 }

func (s set) first() uint8 { return uint8(bits.TrailingZeros8(uint8(s))) }

func (s set) all(yield func(uint8) bool) {
	for s != 0 && yield(s.first()) {
		s &= s - 1
	}
}

// atLeast reports whether so many nodes count at an entry. It asks no more of them than it must.
func (s set) atLeast(need int, e uint8, counts func(id, e uint8) bool) bool {
	for ; need > 0 && bits.OnesCount8(uint8(s)) >= need; s &= s - 1 {
		if counts(s.first(), e) {
			need--
		}
	}
	return need == 0
}

type entry struct {
	term, kind, parent, depth uint8
	chain                     set   // the entry and all before it
	moving                    uint8 // the start of a move that has not ended, or zero
	// seats names each honest provider's seat by the entry that claimed it. A first seat is zero.
	seats [honest]uint8
}

// tree is all that the liar may write in one run. Entry 0 is the certified start of every log.
type tree []entry

func (t tree) with(parent, term, kind uint8) tree {
	e, id := t[parent], uint8(len(t))
	e.term, e.kind, e.parent, e.depth, e.chain = term, kind, parent, e.depth+1, e.chain|1<<id
	switch {
	case kind < plain:
		e.moving, e.seats[party(kind)] = id, id
	case kind == end:
		e.moving = 0
	}
	return append(slices.Clip(t), e)
}

func (t tree) follows(e, f uint8) bool { return t[e].chain.has(f) }

func (t tree) conflict(e, f uint8) bool { return !t.follows(e, f) && !t.follows(f, e) }

func (t tree) opens(e uint8) bool { return t[e].term > t[t[e].parent].term }

// outgoing returns an entry whose seats are those that are outgoing at e, or e if no seat is moving.
func (t tree) outgoing(e uint8) uint8 {
	if start := t[e].moving; start != 0 {
		return t[start].parent
	}
	return e
}

// id returns the member id that a claim gives its node. Two branches may give it the same.
func (t tree) id(claim uint8) uint8 { return t[claim].depth }

// holder returns the node that has a provider's seat at an entry.
func (t tree) holder(e, provider uint8) uint8 {
	if claim := t[e].seats[provider]; claim != 0 {
		return t[claim].kind
	}
	return provider
}

// shape is the same for trees that differ only in the order of their entries.
func (t tree) shape(e uint8) string {
	var children []string
	for i := e + 1; int(i) < len(t); i++ {
		if t[i].parent == e {
			children = append(children, t.shape(i))
		}
	}
	slices.Sort(children)
	return fmt.Sprint(t[e].term, t[e].kind, children)
}

func (t tree) String() string {
	var text strings.Builder
	for i, e := range t[1:] {
		what := map[uint8]string{plain: "plain", end: "ends the move"}[e.kind]
		if e.kind < plain {
			what = "seats " + name(e.kind)
		}
		fmt.Fprintf(&text, "entry %d follows %d in term %d: %s\n", i+1, e.parent, e.term, what)
	}
	return text.String()
}

// trees returns one tree of each shape that has just so many entries, on two branches, and in which
// each mover's seat moves. The runs of a smaller tree are among those of a larger.
func trees(b Bounds) []tree {
	level := []tree{{{term: 1, kind: plain, chain: 1}}}
	for range b.Entries {
		var next []tree
		seen := map[string]bool{}
		for _, t := range level {
			for _, grown := range t.grown(b) {
				if shape := grown.shape(0); !seen[shape] {
					seen[shape], next = true, append(next, grown)
				}
			}
		}
		level = next
	}
	return slices.DeleteFunc(level, func(t tree) bool { return !t.fills(b) })
}

func (t tree) grown(b Bounds) (all []tree) {
	for i, e := range t {
		parent := uint8(i)
		if i != 0 && e.kind == plain && !t.opens(parent) {
			continue // In the middle of a branch, such an entry would change nothing.
		}
		for term := e.term; int(term) <= b.Terms; term++ {
			all = append(all, t.with(parent, term, plain))
		}
		if e.moving != 0 {
			all = append(all, t.with(parent, e.term, end))
			continue
		}
		for provider := range uint8(b.Movers) {
			all = append(all, t.with(parent, e.term, provider), t.with(parent, e.term, sibling(provider)))
		}
	}
	return all
}

func (t tree) fills(b Bounds) bool {
	var terms, parents, movers set
	for _, e := range t {
		terms |= 1 << (e.term - 1)
		parents |= 1 << e.parent
		if e.kind < plain {
			movers |= 1 << party(e.kind)
		}
	}
	leaves := len(t) - bits.OnesCount8(uint8(parents))
	return leaves == 2 && terms&(terms+1) == 0 && movers == 1<<b.Movers-1
}
