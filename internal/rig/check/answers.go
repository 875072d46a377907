package check

import (
	"cmp"
	"net/http"
	"slices"
)

// judgeAnswer checks an answer that showed its owner the live version s.
func (w *worker) judgeAnswer(s *state, c *call) {
	if c.Shifted {
		return
	}
	f, got := s.flight, c.Got
	if c.Verb == verbPut {
		w.judgeOutranking(s, c)
		w.judgePads(s, c)
		_, delay, granted := c.Ask.granted(got)
		switch {
		case !granted || max(got.Delay-delay, delay-got.Delay) > 1:
			w.broke(Volumes, "the plan or delay granted is not the one asked for by %v of %v", c, f.later(c.Done))
		case f.raw:
			w.judgeKey(s, c)
		case c.Ask.Takes && w.judgeTaken(s, c):
		case s.phase == stateAccepted:
			w.judgeChoice(f, c, got.Alternative, delay, s.birth())
		}
	}
	if !f.raw {
		w.judgeLegs(s, c)
		w.judgeFlags(s, c)
	}
}

// judgeKey checks the key of the raw commit that made s.
func (w *worker) judgeKey(s *state, c *call) {
	if c.Status != http.StatusCreated && slices.ContainsFunc(s.flight.calls, func(o *call) bool {
		return o != c && o.Verb == verbPut && (o.unknown() || o.success()) && o.Ask.same(c.Ask)
	}) {
		return // It may be a repeat, whose key is not looked at.
	}
	met := w.contacts(w.all, s.flight, s.plan, s.delay, c.span())
	for _, other := range inTheWay(met, c.span(), func(o *state) bool { return !slices.Contains(c.Ask.Key, o.token) }) {
		w.broke(Proved, "%v of %v\nwas accepted without the token of %v", c, s.flight.later(c.Done), other.later(c.Done))
	}
}

func (w *worker) judgeLegs(s *state, c *call) {
	legs, start := c.Got.Legs, s.plan.start()+s.delay
	whole := len(legs) > 0 && legs[0].Start == start && legs[len(legs)-1].End == s.plan.end+s.delay
	for i, l := range legs {
		whole = whole && l.Start < l.End && (i == 0 || legs[i-1].End <= l.Start)
	}
	if !whole {
		w.broke(AllOrNone, "legs %v do not cover in order %v, in %v of %v", legs, span{start, s.plan.end + s.delay}, c, s.flight.later(c.Done))
	}
}

// judgeFlags checks the overlaps that an answer lists with higher and lower priorities. One that is over need be no flag.
func (w *worker) judgeFlags(s *state, c *call) {
	in := w.urgent
	if s.priority > 0 {
		in = w.all
	}
	met := w.contacts(in, s.flight, s.plan, s.delay, c.span())
	compare := func(name string, listed []string, needed map[*state]contact, holds func(*state) bool) {
		for _, id := range listed {
			other := w.byReservation[id]
			if other == nil && !w.mayBeUnanswered(met, holds) && !w.mayBeObstructed(s.plan) ||
				other != nil && !other.orphan && !slices.ContainsFunc(other.states, func(o *state) bool { return met[o] != apart && holds(o) }) {
				w.broke(Flags, "%s is wrongly in the %s of %v of %v", id, name, c, s.flight.later(c.Done))
			}
		}
		for _, other := range inTheWay(needed, c.span(), holds) {
			if !slices.Contains(listed, other.reservation) {
				w.broke(Flags, "the %s of %v of %v\nleave out %v", name, c, s.flight.later(c.Done), other.later(c.Done))
			}
		}
	}
	compare("flags", c.Got.Flags, w.contactsAhead(s.flight, s.plan, s.delay, c.span(), met), func(o *state) bool { return o.priority > s.priority })
	compare("outranks", c.Got.Outranks, met, func(o *state) bool { return o.priority < s.priority })
}

// mayBeUnanswered reports whether some flight whose reservation's id is unknown was met.
func (*judge) mayBeUnanswered(met map[*state]contact, holds func(*state) bool) bool {
	for s := range met {
		if s.flight.reservation == "" && holds(s) {
			return true
		}
	}
	return false
}

// judgeDetails checks the details that a read returned. Those of a request
// that was never acknowledged may be missing.
func (w *worker) judgeDetails(f *flight, read *call) {
	puts := slices.DeleteFunc(f.puts(), func(c *call) bool { return c.Sent > read.Done || !c.Ask.grants(read.Got) })
	made := slices.IndexFunc(puts, func(c *call) bool { return c.Got != nil && c.Got.Token == read.Got.Token })
	if made >= 0 {
		puts = slices.DeleteFunc(slices.Clone(puts), func(c *call) bool { return !c.Ask.same(puts[made].Ask) })
	}
	for _, c := range puts {
		acknowledged := slices.ContainsFunc(puts, func(o *call) bool {
			return o.success() && o.Done < read.Sent && o.Ask.same(c.Ask) &&
				(o.Got.Token == read.Got.Token || !f.replacedBetween(o, c))
		})
		if f.mayHaveSet(c, read.Got.Details) || read.Got.Details == 0 && !acknowledged {
			return
		}
	}
	w.broke(Details, "lost or wrong details came with %v of %v", read, f.later(read.Done))
}

// mayHaveSet reports whether a request can have left a flight with some details. A change that gives none keeps those
// of the version that it replaces. If no answer shows which request made that version, any earlier one may have.
func (f *flight) mayHaveSet(put *call, details uint64) bool {
	if put.Ask.Details != 0 || put.IfMatch == "" {
		return put.Ask.Details == details
	}
	others := slices.DeleteFunc(f.puts(), func(c *call) bool { return c.Sent >= put.Sent })
	if made := slices.IndexFunc(others, func(c *call) bool { return c.Got != nil && c.Got.Token == put.IfMatch }); made >= 0 {
		return f.mayHaveSet(others[made], details)
	}
	return slices.ContainsFunc(f.puts(), func(c *call) bool {
		return (c.Ask.Details != 0 || c.IfMatch == "") && c.Ask.Details == details
	})
}

// replacedBetween reports whether an answer showed another plan in force between
// two requests for the same one. The second can then make a new version, whose
// details the first one's acknowledgement does not cover, unless it only repeats the first.
func (f *flight) replacedBetween(first, second *call) bool {
	return second.IfMatch != "" && second.IfMatch != first.IfMatch && slices.ContainsFunc(f.calls, func(c *call) bool {
		return c.Got != nil && first.Done < c.Done && c.Done < second.Sent && (first.Done < c.Sent || c.IfMatch == first.Got.Token) &&
			(!first.Ask.grants(c.Got) || c.Ask != nil && !c.Ask.same(first.Ask))
	})
}

// judgeCustody checks that a flight starts in its provider's custody, which
// passes only once it is activated, when a leg falls due, and never backwards.
func (w *worker) judgeCustody(f *flight) {
	answers := slices.DeleteFunc(slices.Clone(f.calls), func(c *call) bool { return c.Raw || c.Got == nil || c.Got.closed() })
	slices.SortFunc(answers, func(a, b *call) int { return cmp.Compare(a.Done, b.Done) })
	steps := make([]int, len(answers)) // the least number of legs that each answer implies have begun
	for i, c := range answers {
		got := c.Got
		for k, earlier := range answers[:i] {
			if earlier.Done < c.Sent && earlier.Got.Token == got.Token {
				steps[i] = max(steps[i], steps[k])
			}
		}
		for steps[i] <= len(got.Legs) && !f.mayHold(c, steps[i]) {
			steps[i]++
		}
		if steps[i] > len(got.Legs) {
			w.broke(Custody, "%q cannot be custodian, with legs %v, in %v of %v", got.Custodian, got.Legs, c, f.later(c.Done))
			return
		}
	}
}

// mayHold reports whether an answer's custodian is right once step legs have begun.
func (f *flight) mayHold(c *call, step int) bool {
	got := c.Got
	if step > 0 {
		l := got.Legs[step-1]
		return got.State != stateAccepted && got.Custodian == cmp.Or(l.Region, f.provider) && l.Start <= c.Done+expirySlack
	}
	// A plan changed in the air keeps the custodian that the old plan had.
	return got.Custodian == f.provider || got.Custodian != "" && got.State != stateAccepted &&
		slices.ContainsFunc(f.calls, func(o *call) bool {
			return o.Verb == verbPut && o.IfMatch != "" && o.Sent <= c.Done && (o.unknown() || o.Got != nil && o.Got.State != stateAccepted)
		})
}
