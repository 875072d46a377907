package index

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A commit may offer several plans. It is granted the one that
// clears with the least delay, and the earlier on a tie. If none clears, its refusal
// is that of the first.
//
// Each plan has a survey, and one meter pays for them all. They are first tried in order
// at the least delay, which mostly ends the matter. Only then are windows swept, each no
// further than would beat the best so far.

// MaxAlternatives is the most plans that a commit may offer after its first. Together they have the limits of one.
const MaxAlternatives = 16

// Alternative is a plan that a commit would also accept.
type Alternative struct {
	Plan *geo.Plan
	// leavesDrone is as in Commit.
	leavesDrone bool
}

// Offered returns plan n of a commit: its own for 0, and then its alternatives.
func (c *Commit) Offered(n int) Alternative {
	if n == 0 {
		return Alternative{c.Plan, c.leavesDrone}
	}
	return c.Alternatives[n-1]
}

// Plans returns all that a commit offers, in order.
func (c *Commit) Plans() []*geo.Plan { return c.appendPlans(nil) }

func (c *Commit) appendPlans(plans []*geo.Plan) []*geo.Plan {
	plans = append(plans, c.Plan)
	for _, a := range c.Alternatives {
		plans = append(plans, a.Plan)
	}
	return plans
}

// freeWork is the sum of the plans' free work, with baseWork counted once.
func (c *Commit) freeWork() int64 {
	free := freeWork(c.Plan)
	for _, a := range c.Alternatives {
		free += freeWork(a.Plan) - baseWork
	}
	return free
}

// TooMany says which limit a commit's plans pass together, or returns "".
func (c *Commit) TooMany() string {
	volumes, vertices := c.Plan.Len(), c.Plan.Vertices()
	for _, a := range c.Alternatives {
		if a.Plan != nil { // It may be still to be decoded.
			volumes, vertices = volumes+a.Plan.Len(), vertices+a.Plan.Vertices()
		}
	}
	switch {
	case len(c.Alternatives) > MaxAlternatives:
		return fmt.Sprintf("may be at most %d, and each further cruising height counts as one", MaxAlternatives)
	case volumes > geo.MaxVolumes || vertices > geo.MaxVertices:
		return fmt.Sprintf("the plans have %d volumes and %d vertices in all; the limits are %d and %d", volumes, vertices, geo.MaxVolumes, geo.MaxVertices)
	}
	return ""
}

// checkAlternatives finds what is wrong with a commit's alternatives in any state.
func (c *Commit) checkAlternatives() *Verdict {
	switch {
	case c.Only < 0 || c.Only > len(c.Alternatives):
		return because(Invalid, "the plan to judge out of line is not among those offered")
	case len(c.Alternatives) == 0:
		return nil
	case c.Kind != Reservation || c.Standard != nil:
		return because(Invalid, "alternatives: only a reservation can have them")
	case c.TooMany() != "":
		return because(Invalid, "alternatives: %s", c.TooMany())
	}
	return nil
}

func (c *Commit) alternativeFields(k *codec) {
	number(k, &c.Only)
	list(k, &c.Alternatives, MaxAlternatives, func(a *Alternative) {
		if k.before4 {
			k.flag(&a.leavesDrone)
		}
		k.plan(&a.Plan)
		if k.reading && k.err == nil && c.TooMany() != "" { // The rest is not worth decoding.
			k.fail(errEncoding)
		}
	})
}

// eligible returns a bit for each plan that may replace old, which may be nil.
func (c *Commit) eligible(old *Entry, present int64) (plans uint32) {
	for n := range 1 + len(c.Alternatives) {
		if (n == c.Only || !c.OutOfLine) && c.Offered(n).holdsDrone(old, present) {
			plans |= 1 << n
		}
	}
	return plans
}

// choice is the search among a commit's plans.
type choice struct {
	party    string
	eligible uint32
	options  []option
	// least is the least delay that any option may have, and window the greatest.
	least, window int64
	// tried is how many options the last search made, and rules are those that it went by.
	tried int
	rules *rules
}

// option is the survey of one plan, and that plan's number.
type option struct {
	*survey
	number int
}

// newChoice asks of each eligible plan what r asks.
func newChoice(s *state, c *Commit, party string, eligible uint32, r request) *choice {
	ch := &choice{party: party, eligible: eligible, least: geo.Forever, window: r.window}
	for n, p := range c.Plans() {
		r.asked = p
		if eligible&(1<<n) != 0 {
			r.from = c.leastDelay(s, &r)
			ch.options, ch.least = append(ch.options, option{&survey{request: r}, n}), min(ch.least, r.from)
		}
	}
	return ch
}

func (ch *choice) search(s *state, m *geo.Meter) {
	ch.tried, ch.rules = 0, s.rules.Load()
	for _, o := range ch.options {
		ch.tried, o.window = ch.tried+1, o.from
		o.search(s, m)
		if m.Over() || o.from == ch.least && ch.clears(o) {
			return
		}
	}
	window := ch.window
	for _, o := range ch.options {
		o.window = max(window, o.from)
		if o.postpone() && ch.clears(o) {
			window = o.delay - 1
		}
	}
}

// clears reports whether nothing at all is in the way of an option, at the delay that it has reached.
func (ch *choice) clears(o option) bool {
	if o.meter.Over() || o.blocked(o.hits) || len(ch.rules.barring(ch.party, o.rivalry.priority, o.shape.Plan)) > 0 {
		return false
	}
	return o.rivalry.priority > 0 || !o.padsNear(ch.rules, ch.party).matter()
}

// holds is catchUp for the whole search. Its course depends on which options were blocked, so none of that may change.
func (ch *choice) holds(s *state) bool {
	if ch.tried == 0 || ch.rules != s.rules.Load() {
		return false
	}
	for _, o := range ch.options[:ch.tried] {
		if was := o.blocked(o.hits); o.s != s || !o.catchUp() || o.blocked(o.hits) != was {
			return false
		}
	}
	return true
}

// conclude is survey.conclude for a choice that is judged in line.
func (ch *choice) conclude(s *state, free int64) *Verdict {
	if ch.holds(s) {
		return nil
	}
	s.sky.settle()
	if s.metered(ch.party, ch.options[0].rivalry.priority, free, func(m *geo.Meter) { ch.search(s, m) }) {
		return nil
	}
	return costly()
}

// read is survey.read for a choice.
func (ch *choice) read(s *state, m *geo.Meter) {
	ch.search(s, m)
	for tries := 1; !m.Over() && !ch.holds(s) && tries < 4; tries++ {
		s.sky.settle()
		ch.search(s, m)
	}
}

// choose makes the filing about the plan that is granted, or about the first if none can be.
// The search took every overlap for a conflict, but weighUp forgives those that are past or
// that a flying drone may keep. So each plan is weighed up, the least delayed first.
func (f *filing) choose(s *state) {
	options := slices.Clone(f.choice.options[:f.choice.tried])
	first := options[0]
	slices.SortStableFunc(options, func(a, b option) int { return cmp.Compare(a.delay, b.delay) })
	for _, o := range options {
		f.pick(s, o)
		if v, _ := f.weighUp(s, false); !v.blocked() {
			return
		}
	}
	f.pick(s, first)
}

func (f *filing) pick(s *state, o option) {
	f.survey, f.alternative = o.survey, o.number
	f.derive(s.rules.Load())
}

// concludeChoice is conclude for a commit with alternatives. Out of line it has one option,
// which its node has picked. If that no longer clears, the node must pick again.
func (f *filing) concludeChoice(s *state) *Verdict {
	if !f.OutOfLine {
		v := f.choice.conclude(s, f.freeWork())
		if v == nil {
			f.choose(s)
		}
		return v
	}
	only := f.choice.options[0]
	only.window = only.from
	if v := only.conclude(s, f.party, freeWork(only.asked), outOfLine); v != nil {
		return v
	}
	f.pick(s, only)
	if v, _ := f.weighUp(s, false); v.blocked() {
		s.tickets.drop(s.tickets.find(f.party, only.survey))
		return costly()
	}
	return nil
}
