package zones

// This search adds machines that keep stalling, as in core/seat_stalling.go. Every node is up, and names its true zone.
// It starts from each safe placement, with each leader, and with every set of stalling machines.

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/airpact/airpact/internal/base/effort"
)

const (
	ruleFilled rule = "a stalling seat crowds a zone only if a rival there will leave"
	ruleSafe   rule = "while a zone is crowded, it moves only to even the spread"
	ruleSteady rule = "a node that keeps stalling is no heir"
)

type seats [providers]int8

func (s seats) held() (held [zones]int) {
	for _, n := range s {
		held[n]++
	}
	return held
}

func (s seats) safe() bool {
	held := s.held()
	return slices.Max(held[:]) < majority
}

func (s seats) with(p, n int) seats {
	s[p] = int8(n)
	return s
}

type stallingWorld struct {
	off      rule
	stalling nodeSet
	leader   int
	// rests is false for the placements on the present path, and true for those whose every path has ended well.
	rests map[seats]bool
}

func (w *stallingWorld) stalls(p, n int) bool { return w.stalling&node(p, n) != 0 }

// worse reports whether a seat's sibling stalls and the seat does not.
func (w *stallingWorld) worse(s seats, p, n int) bool {
	return w.stalls(p, n) && !w.stalls(p, int(s[p])) && w.off != ruleSteady
}

// refills reports whether a seat in one zone would go to another.
func (w *stallingWorld) refills(s seats, from, to int) bool {
	for q, n := range s {
		if int(n) == from && q != w.leader && !w.stalls(q, to) {
			return true
		}
	}
	return w.off == ruleFilled
}

func (w *stallingWorld) mayMove(s seats, p, to int) bool {
	from, held := int(s[p]), s.held()
	switch {
	case p == w.leader || to == from || w.worse(s, p, to):
		return false
	case held[to] <= held[from]-2:
		return true
	case !w.stalls(p, from) || w.stalls(p, to):
		return false
	case !s.safe() && w.off != ruleSafe:
		return false
	}
	return held[to]+1 < majority || w.refills(s, to, from)
}

// follow returns what goes wrong on some path from a placement, or "".
func (w *stallingWorld) follow(s seats) string {
	if rests, met := w.rests[s]; met {
		if !rests {
			return "seats can move for ever"
		}
		return ""
	}
	w.rests[s] = false
	held, moves, mends := s.held(), false, false
	for p := range providers {
		for n := range zones {
			if !w.mayMove(s, p, n) {
				continue
			}
			moves, mends = true, mends || s.with(p, n).safe()
			if broken := w.follow(s.with(p, n)); broken != "" {
				return broken
			}
		}
	}
	switch {
	case slices.Max(held[:]) > majority:
		return "four seats are in one zone"
	case !s.safe() && !mends:
		return "no one move makes the spread safe again"
	case !moves && bits.OnesCount16(uint16(w.stalling)) == 1 && w.hasStallingFollower(s):
		return "the only machine that stalls keeps its seat"
	}
	w.rests[s] = true
	return ""
}

func (w *stallingWorld) hasStallingFollower(s seats) bool {
	for p, n := range s {
		if p != w.leader && w.stalls(p, int(n)) {
			return true
		}
	}
	return false
}

// exploreStalls lets the first provider lead, since they are all alike.
func exploreStalls(off rule, mostStalling int) (states int, broken string) {
	all := placements()
	for stalling := range nodeSet(1 << (providers * zones)) {
		if bits.OnesCount16(uint16(stalling)) > mostStalling {
			continue
		}
		w := &stallingWorld{off: off, stalling: stalling, rests: map[seats]bool{}}
		for _, s := range all {
			if !seats(s.seat).safe() {
				continue
			}
			if broken := w.follow(s.seat); broken != "" {
				return states, fmt.Sprintf("%s (from zones %v, with %05o stalling)", broken, s.seat, stalling)
			}
		}
		states += len(w.rests)
	}
	return states, ""
}

func TestSeatsLeaveStallingMachinesAndKeepTheSpread(t *testing.T) {
	states, broken := exploreStalls("", effort.Pick(3, providers*zones, providers*zones))
	if broken != "" {
		t.Fatal(broken)
	}
	t.Logf("%d states", states)
}

func TestEachRuleForStallingMachinesIsNeeded(t *testing.T) {
	for _, off := range []rule{ruleFilled, ruleSafe, ruleSteady} {
		_, broken := exploreStalls(off, providers*zones)
		if t.Logf("without %q: %s", off, broken); broken == "" {
			t.Errorf("nothing fails without %q", off)
		}
	}
}
