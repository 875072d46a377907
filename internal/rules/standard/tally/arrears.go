package tally

// This file counts many changes at once, for a provider with thousands of different subscriptions over one place.
//
// A change that would touch too many of them is put in arrears. Once there are enough, the arrears are sorted by each
// of their bounds. A subscription then needs seven look-ups to find all that concern it, as bits: journal/standard-counters.md.

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A change is put in arrears if it would touch more than mostAtOnce crowds and rows. mostArrears
// are counted together, and fewer if the counts are needed sooner. Under leastSorted are not worth sorting.
const mostAtOnce, mostArrears, leastSorted = 128, 512, 64

// bitset has a bit for the first box of each change in arrears, and in its second half one for the other box.
type bitset [2 * halfWords]uint64

const halfWords = mostArrears / 64

func (b *bitset) flip(n int) { b[n/64] ^= 1 << (n % 64) }

// ruler gives the bits that have been flipped an odd number of times, at or below any value.
type ruler struct {
	marks []mark
	// upTo[n] has the flips of the first n marks.
	upTo []bitset
}

type mark struct {
	at  int64
	bit int
}

func (r *ruler) add(at int64, bit int) { r.marks = append(r.marks, mark{at, bit}) }

func (r *ruler) finish() {
	slices.SortFunc(r.marks, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	r.upTo = make([]bitset, len(r.marks)+1)
	for n, m := range r.marks {
		r.upTo[n+1] = r.upTo[n]
		r.upTo[n+1].flip(m.bit)
	}
}

func (r *ruler) through(value int64) *bitset {
	n := 0
	for step := 1 << bits.Len(uint(len(r.marks))); step > 0; step /= 2 {
		if n+step <= len(r.marks) && r.marks[n+step-1].at <= value {
			n += step
		}
	}
	return &r.upTo[n]
}

// sortedArrears answers event.concerns for all of some changes together. An upper bound is
// kept as its complement, which turns its order round.
type sortedArrears struct {
	south, north, west, longitudes, start, end ruler
	// about has, for each set of topics, the changes that have any of them.
	about [(Intents | Constraints) + 1]bitset
}

func sortArrears(changes []event) *sortedArrears {
	a := new(sortedArrears)
	for n := range changes {
		e := &changes[n]
		a.addBox(e.scope.Box, n)
		a.addBox(e.other, mostArrears+n)
		a.start.add(e.scope.Start, n)
		a.end.add(^e.scope.End, n)
		for topics := range a.about {
			if e.scope.Topics&Topics(topics) != 0 {
				a.about[topics].flip(n)
			}
		}
	}
	for _, r := range []*ruler{&a.south, &a.north, &a.west, &a.longitudes, &a.start, &a.end} {
		r.finish()
	}
	return a
}

func (a *sortedArrears) addBox(b geo.Box, bit int) {
	a.south.add(int64(b.South), bit)
	a.north.add(^int64(b.North), bit)
	a.west.add(int64(b.West), bit)
	a.longitudes.add(int64(b.West), bit)
	a.longitudes.add(int64(b.West+b.Width)+1, bit)
	if wraps(b) {
		a.longitudes.add(0, bit)
	}
}

func wraps(b geo.Box) bool { return b.Width > math.MaxUint32-b.West }

// concerning counts the changes that concern a scope, but for some first ones.
func (a *sortedArrears) concerning(s *Scope, after int) (count uint32) {
	south, north := a.south.through(int64(s.Box.North)), a.north.through(^int64(s.Box.South))
	// Longitudes meet if the change's hold the scope's west, or the change's west lies between the scope's two.
	holds := a.longitudes.through(int64(s.Box.West))
	before, upToEast := a.west.through(int64(s.Box.West)-1), a.west.through(int64(s.Box.West+s.Box.Width))
	var turned uint64
	if wraps(s.Box) {
		turned = math.MaxUint64
	}
	meets := func(w int) uint64 { return south[w] & north[w] & (holds[w] | (before[w] ^ upToEast[w] ^ turned)) }
	start, end, about := a.start.through(s.End), a.end.through(^s.Start), &a.about[s.Topics&(Intents|Constraints)]
	for w := after / 64; w < halfWords; w++ {
		concern := (meets(w) | meets(halfWords+w)) & start[w] & end[w] & about[w]
		count += uint32(bits.OnesCount64(concern >> max(0, after-64*w)))
	}
	return count
}

// owed counts the changes in arrears that concern row i.
func (t *table) owed(i int) (count uint32) {
	m := &t.memberships[i]
	for n := m.after; n < len(m.crowd.group.arrears); n++ {
		if m.crowd.group.arrears[n].concerns(&t.rows[i].scope) {
			count++
		}
	}
	return count
}

func (t *table) putInArrears(g *group, e *event) {
	if g.arrears = append(g.arrears, *e); len(g.arrears) == mostArrears {
		t.payArrears(g)
	}
}

func (t *table) payArrears(g *group) {
	if len(g.arrears) == 0 {
		return
	}
	owed := t.owed
	if len(g.arrears) >= leastSorted {
		sorted := sortArrears(g.arrears)
		owed = func(i int) uint32 { return sorted.concerning(&t.rows[i].scope, t.memberships[i].after) }
	}
	g.areas.Search(geo.Box{Width: math.MaxUint32, South: math.MinInt32, North: math.MaxInt32}, func(_ geo.Box, c *crowd) {
		t.touched += len(c.members)
		for _, i := range c.members {
			t.rows[i].count += owed(int(i))
			t.memberships[i].after = 0
		}
	})
	g.arrears = g.arrears[:0]
}
