package check

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// expirySlack is how far pool time may run ahead of the clients' clock.
const expirySlack = 2_000_000

// flight is all that is known of one flight or raw reservation.
type flight struct {
	number      int32
	provider    string
	name        string
	reservation string // "" until an answer tells
	raw         bool   // its id can be used again once it is deleted
	orphan      bool   // seen in the index, but which unanswered request filed it is not known
	calls       []*call
	reports     []*report
	doubts      []doubt
	landed      []*call // puts with no outcome whose version was seen
	// states holds every state that the flight can have had. At each instant
	// of the run it was in one that is possible then.
	states []*state
}

// state is a version of a flight, or its absence from the index. A version never recurs.
type state struct {
	flight   *flight
	number   int32
	absent   bool
	ghost    bool // what a request with no outcome would have made; nobody saw it
	sighted  bool // a query, refusal or event showed it
	token    string
	phase    string
	priority int

	plan   *solids // nil if absent, or if several requests could have made this version
	delay  int64
	window int64 // a ghost's delay may be up to this much more
	stamp  int32 // the number of its first volume among those of all states

	// It began in [earliest, firstSeen] and ended in [stays, gone].
	earliest, firstSeen, stays, gone int64
	// lastSeen is the latest sending of a request whose answer showed it.
	lastSeen int64
}

// solids is a plan made ready for overlap tests.
type solids struct {
	*plan
	all    []solid
	places []uint64
	end    int64
}

// doubt is a request with no outcome, and the time by which it can have taken effect.
type doubt struct {
	*call
	fence *call // the first later verdict that rules it out, or nil
	moot  int64 // when the flight had certainly left the state that it applies to
	// forked says that it can have landed beside a liar, however long before that it was sent.
	forked bool
}

// deadline is the latest time at which the request can have taken effect.
func (d doubt) deadline() int64 {
	if d.fence == nil {
		return d.moot
	}
	return min(d.fence.Done, d.moot)
}

func (f *flight) add(s *state) *state {
	s.flight = f
	f.states = append(f.states, s)
	return s
}

func (s *state) observe(during span) {
	s.firstSeen, s.lastSeen = min(s.firstSeen, during.to), max(s.lastSeen, during.from)
}

func (s *state) version() bool { return !s.absent && !s.ghost }

// possible reports whether the flight can have been in this state at some instant of w.
func (s *state) possible(w span) bool {
	return s.earliest <= w.to && s.gone >= w.from && s.earliest <= s.gone
}

func (s *state) birth() span { return span{s.earliest, s.firstSeen} }

// expiry is the earliest time at which the pool may drop the version by itself.
func (s *state) expiry() int64 {
	if s.plan == nil {
		return always
	}
	return s.plan.end + s.delay - expirySlack
}

// throughout reports whether the flight was certainly in the index for all of
// w, in versions that all satisfy holds.
func (f *flight) throughout(w span, holds func(*state) bool) bool {
	found := false
	for _, s := range f.states {
		if s.possible(w) {
			if s.absent || s.window > 0 || s.expiry() <= w.to || !holds(s) {
				return false
			}
			found = found || !s.ghost
		}
	}
	return found
}

// addAbsences adds a state for the time before filing, and one for each answer that found the flight gone.
func (f *flight) addAbsences() {
	f.add(&state{absent: true, earliest: always, firstSeen: always, lastSeen: always})
	for _, c := range f.calls {
		closed := c.success() && (c.closes() || c.Got != nil && c.Got.closed()) || c.Status == http.StatusGone
		if closed || c.Status == http.StatusNotFound {
			s := f.add(&state{absent: true, earliest: c.Sent, firstSeen: c.Done, lastSeen: c.Sent})
			if closed && !f.raw {
				s.lastSeen = forever + 1
			}
		}
	}
	if f.orphan {
		f.add(&state{absent: true, ghost: true, earliest: always, firstSeen: forever, lastSeen: always})
	}
}

// bound works out when each state can have been current, once all are observed.
func (f *flight) bound() {
	for _, s := range f.states {
		s.gone = f.goneAfter(s)
	}
	for _, c := range f.calls {
		if c.unknown() && c.Verb != verbGet {
			f.addDoubt(c)
		}
	}
	for _, s := range f.states {
		if s.version() {
			s.stays = max(s.lastSeen, min(s.expiry(), f.nextBirth(s)))
		}
	}
}

// goneAfter finds when s had certainly ended: a state that was current after s
// began is a later one, and s ended no later than that one was first seen.
func (f *flight) goneAfter(s *state) int64 {
	gone := forever
	for _, later := range f.states {
		if later != s && later.lastSeen > s.firstSeen && (!later.absent || !s.absent) {
			gone = min(gone, later.firstSeen)
		}
	}
	return gone
}

// nextBirth is the earliest start of any state that is not known to precede s.
func (f *flight) nextBirth(s *state) int64 {
	next := forever
	for _, other := range f.states {
		if other != s && other.firstSeen >= s.lastSeen && other.firstSeen != always {
			next = min(next, other.earliest)
		}
	}
	return next
}

func (f *flight) addDoubt(c *call) {
	d := doubt{call: c, moot: forever}
	settled := slices.Contains(f.landed, c) // whether an answer has shown all that it can have done
	for _, other := range f.calls {
		repeat := other.Verb == c.Verb && other.IfMatch == c.IfMatch && (c.Ask == nil || c.Ask.same(other.Ask))
		if other.Sent >= c.Done && (repeat && (other.success() || other.Status == http.StatusConflict) ||
			other.Verb == verbCancel && (other.success() || other.Status == http.StatusNotFound)) {
			if d.fence == nil || other.Done < d.fence.Done {
				d.fence = other
			}
		}
		replaced := other.Verb == verbPut && other.Got != nil && other.IfMatch == c.IfMatch && other.Got.Token != c.IfMatch
		settled = settled || c.Verb == verbPut && replaced && (!f.raw || c.IfMatch != "") && other.Got.State == stateAccepted
	}
	for _, s := range f.states {
		switch {
		case s.ghost:
		case s.lastSeen > forever, !f.raw && s.version() &&
			(c.Verb == verbPut && c.IfMatch == "" || c.Verb == verbActivate && s.phase == stateActivated):
			d.moot = min(d.moot, s.firstSeen)
		case c.IfMatch != "" && s.token == c.IfMatch:
			d.moot = min(d.moot, s.gone)
		}
	}
	if d.moot < c.Sent {
		return
	}
	f.doubts = append(f.doubts, d)
	if settled || c.Verb == verbActivate { // An activation moves no volume.
		return
	}
	ghost := f.add(&state{ghost: true, absent: c.closes(), earliest: c.Sent, firstSeen: d.deadline(), lastSeen: always})
	ghost.gone = f.goneAfter(ghost)
	if c.Ask != nil {
		ghost.plan, ghost.priority, ghost.window = prepare(c.Ask.Plan), c.Ask.Priority, c.Ask.Window
		for _, p := range c.Ask.Others {
			other := *ghost
			f.add(&other).plan = prepare(p)
		}
	}
}

func (f *flight) puts() []*call {
	return slices.DeleteFunc(slices.Clone(f.calls), func(c *call) bool { return c.Verb != verbPut || !c.success() && !c.unknown() })
}

const storyCalls = 60

// story lists the flight's calls up to a little after a time, for a report.
func (f *flight) story(until int64) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s of %s, reservation %s:", f.name, f.provider, f.reservation)
	end := len(f.calls)
	for end > storyCalls && f.calls[end-storyCalls/4].Sent > until {
		end--
	}
	for _, c := range f.calls[max(0, end-storyCalls):end] {
		fmt.Fprintf(&b, "\n  %v", c)
	}
	for _, s := range f.states {
		if s.sighted && len(f.states) < storyCalls {
			fmt.Fprintf(&b, "\n  token %s (%s) was first seen by %s, last asked for at %s", s.token, s.phase, clock(s.firstSeen), clock(s.lastSeen))
		}
	}
	return b.String()
}
