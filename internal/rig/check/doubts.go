package check

// This file lets requests with no outcome take effect between the answered ones.
//
// They are not Porcupine's operations: most of them did nothing, and it would try every subset
// of those at every step. Instead, before each answered operation, any that time allows may
// take effect, in any order. Of two ways to one state, the one that leaves more of them unused
// explains all that the other does, so the other is dropped. No order is lost or added by that.

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/anishathalye/porcupine"
)

// chance is a doubt, and the time in which it can have taken effect.
type chance struct {
	doubt  doubt
	during span
}

// branch is one way in which the operations so far can have gone.
type branch struct {
	life life
	now  int64  // the earliest time by which all of it can have happened
	used string // a byte for each chance: 'x' if it has taken effect, and '-' if not
}

func (m model) chances() (list []chance) {
	for _, d := range m.doubts {
		if m.unfenced {
			d.fence = nil
		}
		until := max(d.Sent, d.deadline())
		// Of a run of repeats only one can take effect, so one chance stands for all.
		same := slices.IndexFunc(list, func(earlier chance) bool {
			c := earlier.doubt
			return !m.raw && !m.twice && earlier.during.to >= d.Sent && c.Verb == d.Verb && c.IfMatch == d.IfMatch && (c.Ask == nil || c.Ask.Body == d.Ask.Body)
		})
		if same < 0 {
			list = append(list, chance{d, span{d.Sent, until}})
		} else if until > list[same].during.to {
			list[same].doubt, list[same].during.to = d, until
		}
	}
	return list
}

// widestSearch bounds the work of one step.
const widestSearch = 256

// search is one try at a flight's order. It follows at most width branches to any one state.
// An order that it finds is real. If it finds none, that proves something only if it was not narrowed.
type search struct {
	model
	chances  []chance
	width    int
	narrowed atomic.Bool
}

// rules takes each operation's output for its span, and a list of branches for the state.
func (s *search) rules() porcupine.Model {
	return porcupine.Model{
		Init: func() any { return []branch{{now: always, used: strings.Repeat("-", len(s.chances))}} },
		Step: func(before, input, output any) (bool, any) {
			during, after := output.(span), s.newFrontier()
			for _, b := range s.reach(before.([]branch), during.to) {
				for _, next := range s.step(b.life, input) {
					after.add(branch{next, max(b.now, during.from), b.used})
				}
			}
			return len(after.all) > 0, after.all
		},
		Equal: func(a, b any) bool { return slices.Equal(a.([]branch), b.([]branch)) },
	}
}

// reach lists the branches to which any number of doubts can lead by a time.
func (s *search) reach(start []branch, by int64) []branch {
	found := s.newFrontier()
	for _, b := range start {
		if b.now <= by {
			found.add(b)
		}
	}
	for at := 0; at < len(found.all); at++ {
		from := found.all[at]
		for i, c := range s.chances {
			now := max(from.now, c.during.from)
			if from.used[i] == 'x' || now > min(by, c.during.to) {
				continue
			}
			for _, next := range s.step(from.life, c.doubt) {
				found.add(branch{next, now, from.used[:i] + "x" + from.used[i+1:]})
			}
		}
	}
	return found.all
}

// frontier gathers the branches that no earlier one explains.
type frontier struct {
	*search
	all    []branch
	byLife map[life][]branch
}

func (s *search) newFrontier() *frontier { return &frontier{search: s, byLife: map[life][]branch{}} }

func (f *frontier) add(b branch) {
	switch alike := f.byLife[b.life]; {
	case slices.ContainsFunc(alike, b.explainedBy):
	case len(alike) == f.width:
		f.narrowed.Store(true)
	default:
		f.all, f.byLife[b.life] = append(f.all, b), append(alike, b)
	}
}

// explainedBy reports whether other, in the same state, can go on in every way that b can.
func (b branch) explainedBy(other branch) bool {
	if other.now > b.now {
		return false
	}
	for i := range len(b.used) {
		if other.used[i] == 'x' && b.used[i] != 'x' {
			return false
		}
	}
	return true
}
