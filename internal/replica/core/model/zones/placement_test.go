package zones

// Five providers have three nodes each, and node n truly stands in zone n. The search starts from all 243
// placements. At any moment one node, one provider or two providers may go down or come back.
//
// The rules for a move are taken as given. One seat moves at a time. Its first entry needs three other
// providers' seats, its second needs a majority of the old seats and of the new, and the log waits behind both.
// A sibling claims a dead seat or a slow one. The log's contents, elections, disks and timers are left out.

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/airpact/airpact/internal/base/effort"
)

const (
	providers, zones = 5, 3
	majority         = 3
	nobody           = -1
)

// A rule can be switched off.
type rule string

const (
	ruleOffer  rule = "a seat offers its place at all"
	ruleEvery  rule = "every seat answers"
	ruleGap    rule = "the heir's zone holds at least two fewer"
	ruleAnyone rule = "no provider waits for another's turn"
	ruleHeir   rule = "only the named heir claims"
	ruleSeats  rule = "an offer is void once any seat moves"
	ruleSlow   rule = "a node that gave the seat back is no heir"
)

type nodeSet uint16

func node(p, n int) nodeSet  { return 1 << (zones*p + n) }
func provider(p int) nodeSet { return 7 << (zones * p) }
func zone(n int) nodeSet     { return 0o11111 << n }

type pool struct {
	seat        [providers]int8
	offer       [providers]int8 // the heir plus one, or zero
	entry       int8            // which entry of a move is uncommitted: 1, 2, or zero for none
	mover, heir int8
	gaveBack    bool // the slow node has given the seat back
	down        nodeSet
}

type world struct {
	off  rule
	slow nodeSet
	// The liar never moves its seat for the pool's sake, and tells each provider where it is.
	liar int
	told [providers]int
	// names gives the zone that each node names, if that is not the true one.
	names map[nodeSet]int
}

func (w *world) name(viewer, p, n int) int {
	if p == w.liar && viewer != p {
		return w.told[viewer]
	}
	if name, ok := w.names[node(p, n)]; ok {
		return name
	}
	return n
}

func (s pool) up(p, n int) bool  { return s.down&node(p, n) == 0 }
func (s pool) seatUp(p int) bool { return s.up(p, int(s.seat[p])) }

func (s pool) seatsUp(except int) (count int) {
	for p := range providers {
		if p != except && s.seatUp(p) {
			count++
		}
	}
	return count
}

func (s pool) leads(p int) bool {
	for q := range p {
		if s.seatUp(q) {
			return false
		}
	}
	return true
}

func (s pool) clears() bool { return s.entry == 0 && s.seatsUp(nobody) >= majority }

// fullest returns the most seats of honest providers that one zone truly holds.
func (w *world) fullest(s pool) int {
	var held [zones]int
	for p, n := range s.seat {
		if p != w.liar {
			held[n]++
		}
	}
	return slices.Max(held[:])
}

func (w *world) whole(s pool) bool { return s.seatsUp(nobody) == providers || w.off == ruleEvery }

// heirs returns the siblings to which a seat may offer its place: those in the emptiest zone that qualifies.
func (w *world) heirs(s pool, p int) (heirs []int) {
	if w.off == ruleOffer || !s.seatUp(p) || s.leads(p) || !w.whole(s) {
		return nil
	}
	var held [2 * zones]int
	for q := range providers {
		held[w.name(p, q, int(s.seat[q]))]++
	}
	most := held[w.name(p, p, int(s.seat[p]))] - 2
	if w.off == ruleGap {
		most++
	}
	for n := range zones {
		there := held[w.name(p, p, n)]
		if !s.up(p, n) || there > most || w.slow == node(p, n) && s.gaveBack && w.off != ruleSlow {
			continue
		}
		if there < most {
			most, heirs = there, nil
		}
		heirs = append(heirs, n)
	}
	return heirs
}

type step struct {
	to      pool
	moves   int
	offered bool // it starts a move that was offered
}

// steps returns all that the nodes can do with no further fault.
func (w *world) steps(s pool) (steps []step) {
	if s.entry != 0 {
		return w.finish(s)
	}
	waits := false
	for p := range providers {
		heirs := w.heirs(s, p)
		if p != w.liar && !waits && !slices.Contains(heirs, int(s.offer[p])-1) {
			for _, n := range heirs {
				t := s
				t.offer[p] = int8(n + 1)
				steps = append(steps, step{to: t})
			}
		}
		waits = waits || w.off == ruleAnyone && len(heirs) > 0
		steps = append(steps, w.claims(s, p)...)
	}
	return steps
}

func (w *world) claims(s pool, p int) (steps []step) {
	if s.seatsUp(p) < majority {
		return nil
	}
	slow := w.slow == node(p, int(s.seat[p]))
	for n := range zones {
		offered := s.offer[p] != 0 && w.whole(s) && (int(s.offer[p]) == n+1 || w.off == ruleHeir)
		needed := !s.seatUp(p) || slow
		if n == int(s.seat[p]) || !s.up(p, n) || !offered && !needed {
			continue
		}
		t := s
		t.entry, t.mover, t.heir, t.gaveBack = 1, int8(p), int8(n), s.gaveBack || slow
		if t.offer[p] = 0; w.off != ruleSeats {
			t.offer = [providers]int8{}
		}
		steps = append(steps, step{to: t, moves: 1, offered: !needed})
	}
	return steps
}

func (w *world) finish(s pool) []step {
	moved := s
	moved.seat[s.mover], moved.entry, moved.mover, moved.heir = s.heir, 0, 0, 0
	switch {
	case s.entry == 1 && s.seatsUp(int(s.mover)) >= majority:
		s.entry = 2
		return []step{{to: s}}
	case s.entry == 2 && s.seatsUp(nobody) >= majority && moved.seatsUp(nobody) >= majority:
		return []step{{to: moved}}
	}
	return nil
}

// An outcome sums up every run from a state that meets no further fault.
type outcome struct {
	moves         int // in the longest
	clears, known bool
}

type search struct {
	*world
	outcomes map[pool]outcome
	broken   string
}

func (x *search) fail(s pool, what string) {
	if x.broken == "" {
		x.broken = fmt.Sprintf("%s (seats in zones %v, nodes down %05o)", what, s.seat, s.down)
	}
}

func (x *search) settle(s pool) outcome {
	if o, met := x.outcomes[s]; met {
		if !o.known {
			x.fail(s, "seats can move for ever")
		}
		return o
	}
	x.outcomes[s] = outcome{}
	steps := x.steps(s)
	o := outcome{clears: len(steps) > 0 || s.clears(), known: true}
	for _, st := range steps {
		next := x.settle(st.to)
		o.moves, o.clears = max(o.moves, next.moves+st.moves), o.clears && next.clears
	}
	x.outcomes[s] = o
	return o
}

// aZoneIsFatal reports whether the loss of some zone, at this moment, can stop the pool for good.
func (x *search) aZoneIsFatal(s pool) bool {
	for n := range zones {
		t := s
		if t.down |= zone(n); !x.settle(t).clears {
			return true
		}
	}
	return false
}

func (x *search) check(s pool, steps []step) {
	truthful := x.liar == nobody
	if s.entry == 0 && !x.settle(s).clears && s.clears() {
		x.fail(s, "the pool stops with no further fault")
	}
	for _, st := range steps {
		after := st.to
		after.seat[after.mover] = after.heir
		if st.offered && x.fullest(s) < majority && x.fullest(after) >= majority {
			x.fail(s, "an offer puts a third honest seat in a zone")
		}
		if truthful && st.to.entry == 0 && s.entry == 0 && x.fullest(s) < majority {
			x.fail(s, "a seat is offered although no zone is crowded")
		}
		for p := 0; p < providers && st.offered; p++ {
			t := st.to
			if t.down |= provider(p); t.seatsUp(nobody) >= majority && !x.settle(t).clears {
				x.fail(s, "one provider can stop the pool by falling silent during an offered move")
			}
		}
	}
	switch {
	case len(steps) > 0 || s.entry != 0:
	case !truthful && s.down == 0 && x.fullest(s) >= majority:
		x.fail(s, "three honest seats stay in one zone")
	case truthful && s.seatsUp(nobody) == providers && x.aZoneIsFatal(s):
		x.fail(s, "at rest, a zone's loss stops the pool")
	}
}

func placements() (all []pool) {
	for i := range 243 {
		var s pool
		for p := range providers {
			s.seat[p], i = int8(i%zones), i/zones
		}
		all = append(all, s)
	}
	return all
}

func faults() []nodeSet {
	all := []nodeSet{0}
	for p := range providers {
		for n := range zones {
			all = append(all, node(p, n))
		}
		for q := range p + 1 {
			all = append(all, provider(p)|provider(q))
		}
	}
	return all
}

// explore checks every state, and returns how many there are and the most moves that a healthy pool makes before it rests.
func explore(w world) (states, moves int, broken string) {
	x := &search{world: &w, outcomes: map[pool]outcome{}}
	queue, seen, downs := placements(), map[pool]bool{}, faults()
	for _, s := range queue {
		seen[s] = true
		moves = max(moves, x.settle(s).moves)
	}
	for ; len(queue) > 0 && x.broken == ""; queue = queue[1:] {
		s := queue[0]
		steps := w.steps(s)
		x.check(s, steps)
		for _, down := range downs {
			t := s
			t.down = down
			steps = append(steps, step{to: t})
		}
		for _, st := range steps {
			if !seen[st.to] {
				seen[st.to] = true
				queue = append(queue, st.to)
			}
		}
	}
	return len(seen), moves, x.broken
}

// worlds has true names, then a slow disk, then each story that a liar can tell its four rivals, up to a renaming of zones.
func worlds(off rule) []world {
	all := []world{{off: off, liar: nobody}, {off: off, liar: nobody, slow: node(1, 2)}}
	for _, s := range placements() {
		if s.seat[0] == 0 && s.seat[1] == 0 {
			w := world{off: off, liar: 1}
			for p, n := range s.seat {
				w.told[p] = int(n)
			}
			all = append(all, w)
		}
	}
	return all
}

func TestSeatsSpreadAndThenSurviveAnyZone(t *testing.T) {
	total, all := 0, worlds("")
	all = all[:effort.Pick(1, 4, len(all))]
	for i, w := range all {
		states, moves, broken := explore(w)
		if broken != "" {
			t.Fatalf("%+v: %s", w, broken)
		}
		if total += states; i < 3 {
			t.Logf("%s: %d states, and at most %d moves", []string{"true names", "a slow disk", "the first liar"}[i], states, moves)
		}
	}
	t.Logf("%d states in %d searches", total, len(all))
}

func TestEachRuleOfPlacementIsNeeded(t *testing.T) {
	effort.NeedsFull(t)
	for _, off := range []rule{ruleOffer, ruleEvery, ruleGap, ruleAnyone, ruleHeir, ruleSeats, ruleSlow} {
		fails := slices.ContainsFunc(worlds(off), func(w world) bool {
			_, _, broken := explore(w)
			if broken != "" {
				t.Logf("without %q: %s", off, broken)
			}
			return broken != ""
		})
		if !fails {
			t.Errorf("nothing fails without %q", off)
		}
	}
}

// This is a limit of every move, and placement makes more of them. The zone holds only two seats.
func TestAZoneThatFailsDuringAMoveStopsThePool(t *testing.T) {
	x := &search{world: &world{liar: nobody}, outcomes: map[pool]outcome{}}
	s := pool{seat: [providers]int8{0, 0, 0, 1, 1}, down: zone(1)}
	if !x.settle(s).clears {
		t.Error("with no move under way, the pool should survive")
	}
	if s.entry, s.mover, s.heir = 1, 1, 2; x.settle(s).clears {
		t.Error("the move should block the log")
	}
}

// Each placement at rest, and each zone, is taken to be as likely as any other.
func TestWhatWrongNamesCost(t *testing.T) {
	orders := [][zones]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}
	naming := func(by ...[zones]int) map[nodeSet]int {
		names := map[nodeSet]int{}
		for i, order := range by {
			for n, name := range order {
				names[node(providers-1-i, n)] = name
			}
		}
		return names
	}
	var oneWrong, allShuffled []map[nodeSet]int
	for _, order := range orders[1:] {
		oneWrong = append(oneWrong, naming(order))
	}
	for i := range 6 * 6 * 6 * 6 {
		allShuffled = append(allShuffled, naming(orders[i%6], orders[i/6%6], orders[i/36%6], orders[i/216]))
	}
	for _, c := range []struct {
		what    string
		off     rule
		namings []map[nodeSet]int
		percent float64
	}{
		{"no placement", ruleOffer, []map[nodeSet]int{nil}, 21},
		{"true names", "", []map[nodeSet]int{nil}, 0},
		{"one provider has names of its own", "", []map[nodeSet]int{naming([zones]int{3, 4, 5})}, 11},
		{"one provider has mixed its names up", "", oneWrong, 16},
		{"every provider's names are shuffled", "", allShuffled, 21},
	} {
		var fatal, all int
		for _, names := range c.namings {
			w := &world{off: c.off, liar: nobody, names: names}
			for _, s := range placements() {
				if len(w.steps(s)) == 0 {
					if all += zones; w.fullest(s) >= majority {
						fatal++
					}
				}
			}
		}
		if got := math.Round(100 * float64(fatal) / float64(all)); got != c.percent {
			t.Errorf("%s: %.0f%% of zone failures stop the pool, not %.0f%%", c.what, got, c.percent)
		}
	}
}
