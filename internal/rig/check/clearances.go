package check

import (
	"cmp"
	"slices"
)

func (w *worker) judgeFlight(f *flight) {
	if !f.orphan && !slices.ContainsFunc(f.calls, func(c *call) bool { return !c.foreign }) {
		return
	}
	w.again = len(f.reports) > 0 && f.reports[0].Again
	for _, s := range f.states {
		if s.version() && s.plan != nil {
			w.judgeClearance(s)
		}
	}
	for _, c := range f.calls {
		if !c.foreign {
			w.judgeCall(f, c)
		}
	}
	w.judgeCustody(f)
	slices.SortStableFunc(f.reports, func(a, b *report) int { return cmp.Compare(a.Dated, b.Dated) })
	w.judgeDrone(f)
	w.judgeConformance(f)
	w.judgeReportOrder(f)
	w.judgeSilence(f)
	w.judgeOrder(f)
}

func (w *worker) judgeCall(f *flight, c *call) {
	if c.Obstacles != nil && !c.closes() {
		w.judgeObstacles(f, c)
	}
	if c.Got != nil {
		w.judgeUndone(f, c)
	}
	if c.Verb == verbActivate {
		w.judgeSecondActivation(f, c)
	}
	if c.Verb == verbGet && c.Got != nil && !f.raw {
		w.judgeDetails(f, c)
	}
	if c.Got == nil || c.Got.closed() {
		return
	}
	if s := w.byToken[c.Got.Token]; s.flight == f && s.plan != nil {
		w.judgeFresh(s, c.span(), c)
		w.judgeAnswer(s, c)
	}
}

// contacts finds the states of other flights, possible during a span, that a plan meets.
func (w *worker) contacts(in *tree, self *flight, p *solids, delay int64, during span) map[*state]contact {
	found := map[*state]contact{}
	for _, v := range p.all {
		moved := *v.volume
		moved.Start, moved.End = v.Start+delay, v.End+delay
		w.probe.aim(solid{&moved, v.points, v.outline, v.reach})
		around := w.box(v, span{moved.Start, moved.End}, during)
		in.search(&around, func(it *item) {
			s := w.states[it.state]
			if s.flight == self || !s.possible(during) || found[s] == overlapping {
				return
			}
			other := s.plan.all[it.volume]
			met := w.probe.meets(other, s.delay)
			if s.window > 0 {
				met = min(unsure, w.probe.meetsInSpace(other))
			}
			if met != apart {
				found[s] = met
			}
		})
	}
	return found
}

// inTheWay lists the flights that overlapped for all of a span, in versions that all satisfy holds.
func inTheWay(met map[*state]contact, during span, holds func(*state) bool) (flights []*flight) {
	listed := map[*flight]bool{}
	for s, how := range met {
		if how == overlapping && holds(s) && !listed[s.flight] &&
			s.flight.throughout(during, func(s *state) bool { return met[s] == overlapping && holds(s) }) {
			flights, listed[s.flight] = append(flights, s.flight), true
		}
	}
	return flights
}

// judgeClearance checks that nothing barred a version when it was made.
func (w *worker) judgeClearance(s *state) {
	met := w.contacts(w.all, s.flight, s.plan, s.delay, s.birth())
	equals := inTheWay(met, s.birth(), func(o *state) bool { return o.priority == s.priority })
	for o, how := range met {
		together := o.stays > s.firstSeen && s.stays > o.firstSeen && o.firstSeen <= s.firstSeen
		if how == overlapping && o.version() && o.priority == s.priority && together && !slices.Contains(equals, o.flight) {
			equals = append(equals, o.flight)
		}
	}
	for _, other := range equals {
		rule := Exclusive
		if within(w.options.Down, other.provider, s.birth()) {
			rule = Outlives
		}
		w.broke(rule, "token %s of %v\nwas cleared into %v", s.token, s.flight.later(s.firstSeen), other.later(s.firstSeen))
	}
	if s.phase == stateActivated {
		met = w.contactsAhead(s.flight, s.plan, s.delay, s.birth(), met)
	}
	for _, other := range inTheWay(met, s.birth(), func(o *state) bool { return o.priority > s.priority }) {
		if w.alreadyFlyingIn(s, other) {
			w.judgeKept(s, other)
		} else {
			w.broke(Yields, "token %s of %v\nwas cleared into the higher priority of %v", s.token, s.flight.later(s.firstSeen), other.later(s.firstSeen))
		}
	}
}

// alreadyFlyingIn reports whether s may have replaced an activated version that overlapped other.
func (w *worker) alreadyFlyingIn(s *state, other *flight) bool {
	return s.phase == stateActivated && slices.ContainsFunc(s.flight.states, func(old *state) bool {
		switch {
		case old == s || old.absent || !old.possible(s.birth()):
			return false
		case old.ghost || old.plan == nil:
			return true
		case old.phase != stateActivated:
			// An activation with no outcome may have come between the two.
			if old.plan.Shape == s.plan.Shape || !slices.ContainsFunc(s.flight.doubts, func(d doubt) bool { return d.Verb == verbActivate }) {
				return false
			}
		}
		return meetsFlight(w.contacts(w.all, s.flight, old.plan, old.delay, s.birth()), other)
	})
}

func meetsFlight(met map[*state]contact, f *flight) bool {
	return slices.ContainsFunc(f.states, func(s *state) bool { return met[s] != apart })
}

// judgeObstacles checks a refusal, or a dry run, whose f is nil.
func (w *worker) judgeObstacles(f *flight, c *call) {
	o, during := c.Obstacles, c.span()
	what := lazy(func() string {
		if f == nil {
			return c.String()
		}
		return c.String() + " of " + f.story(c.Done)
	})
	if f != nil && o.Code == "leaves_drone" && len(f.reports) > 0 || o.Code == "undone" && f.mayBeUndone(c.Done) {
		return
	}
	w.judgeClosedPads(c, what)
	byTerms := o.ClosedRegions && (w.Obstructed || w.options.Shared)
	isBlocked := len(o.Conflicts) > 0 || byTerms || o.ClosedPads != nil
	if lacksKey := f != nil && f.raw && len(o.Missed) > 0; f != nil && !isBlocked && !lacksKey {
		w.broke(TrueRefusal, "nothing blocks %v", what)
		return
	}
	for _, n := range slices.Concat(o.Conflicts, o.Missed) {
		if s := w.sights[n].state; s != nil {
			w.judgeFresh(s, during, c)
		}
	}
	w.judgeHazardLives(c, what)
	w.judgeOffered(f, c)
	switch {
	case c.Ask == nil:
		w.judgeRefusedActivation(f, c, what)
	case c.Ask.Others != nil && f != nil && len(f.reports) > 0: // Which of its plans hold the drone is not judged.
	case c.Ask.Window == 0:
		w.judgeLists(f, c, what)
		if c.Ask.Others != nil && f != nil && !o.ClosedRegions {
			w.judgeChoice(f, c, len(c.Ask.plans()), 0, during)
		}
	case f.mayHaveLeft(c): // A flight that has left cannot be delayed, so its window does not count.
	case f != nil && !o.ClosedRegions:
		w.judgeChoice(f, c, len(c.Ask.plans()), c.Ask.Window, during)
	}
}

// judgeLists checks that the conflicts and the missed are all real, and that none is left out.
func (w *worker) judgeLists(f *flight, c *call, what lazy) {
	o, p := c.Obstacles, prepare(c.Ask.offered(c.Obstacles.Alternative))
	met := w.contacts(w.all, f, p, 0, c.span())
	for _, n := range o.Conflicts {
		if !w.blocks(n, p, 0, met, c.Ask.Priority) && !w.closesMissedPad(n, f, p, c) {
			w.broke(TrueRefusal, "%+v does not block %v", w.Entries[w.sights[n].entry], what)
		}
	}
	for _, n := range o.Missed {
		if e := w.Entries[w.sights[n].entry]; !w.blocks(n, p, 0, met, 0) || slices.Contains(c.Ask.Key, e.Token) {
			w.broke(Proved, "%+v was not missed by %v", e, what)
		}
	}
	if o.Partial {
		return
	}
	flying, met := f.mayBeFlying(c.Done), w.contactsAhead(f, p, 0, c.span(), met)
	for _, other := range inTheWay(met, c.span(), func(s *state) bool {
		return s.priority == c.Ask.Priority || s.priority > c.Ask.Priority && !flying
	}) {
		if !w.lists(o.Conflicts, other) {
			w.broke(w.ruleForMissing(other, c.span()), "the conflicts of %v\nleave out %v", what, other.later(c.Done))
		}
	}
	for _, other := range inTheWay(met, c.span(), func(s *state) bool { return c.Raw && !slices.Contains(c.Ask.Key, s.token) }) {
		if !w.lists(o.Missed, other) {
			w.broke(Proved, "the missed of %v\nleave out %v", what, other.later(c.Done))
		}
	}
}

// judgeRefusedActivation accepts conflicts with any plan that the flight can have had.
func (w *worker) judgeRefusedActivation(f *flight, c *call, what lazy) {
	for _, n := range c.Obstacles.Conflicts {
		if !w.closesAskedPad(n, f, c) && !slices.ContainsFunc(f.states, func(s *state) bool {
			return !s.absent && s.possible(c.span()) && (s.plan == nil || s.window > 0 ||
				w.blocks(n, s.plan, s.delay, w.contacts(w.all, f, s.plan, s.delay, c.span()), s.priority+1))
		}) {
			w.broke(TrueRefusal, "%+v does not block %v", w.Entries[w.sights[n].entry], what)
		}
	}
}

// blocks reports whether a listed reservation may overlap a plan, at a priority or above.
func (w *worker) blocks(n uint32, p *solids, delay int64, met map[*state]contact, priority int) bool {
	if s := w.sights[n].state; s != nil {
		return s.priority >= priority && (s.plan == nil || met[s] != apart)
	}
	obstacle := w.Sightings[n].Plan
	return obstacle == nil || slices.ContainsFunc(prepare(obstacle).all, func(v solid) bool {
		w.probe.aim(v)
		return w.probe.meetsAny(&state{plan: p, delay: delay}) != apart
	})
}

func (j *judge) lists(sightings []uint32, f *flight) bool {
	return slices.ContainsFunc(sightings, func(n uint32) bool { return j.Entries[j.sights[n].entry].ID == f.reservation })
}

// judgeWindow checks that one of c's plans was blocked at every delay under granted.
func (w *worker) judgeWindow(f *flight, c *call, asked *plan, granted int64, during span) {
	p := prepare(asked)
	least := leastDelay(f, c, p, granted, during)
	clearAt := w.firstClear(f, p, c.Ask.Priority, least, granted, during)
	switch {
	case clearAt >= granted:
	case w.mayBeObstructed(p), c.Ask.Priority == 0 && w.padsInTheWay(p, c) != nil:
		w.tally(func(r *Report) { r.UnjudgedWindows++ })
	case w.firstClear(f, p, c.Ask.Priority, least, granted, span{during.from, forever}) >= granted:
		w.broke(FirstCome, "a later request got the slot at %d µs that was clear for %v of %v", clearAt, c, f.later(c.Done))
	case c.success():
		w.broke(EarliestSlot, "plan %d was clear at a delay of %d µs, but plan %d was granted at %d µs to %v of %v",
			slices.Index(c.Ask.plans(), asked), clearAt, c.Got.Alternative, c.Got.Delay, c, f.later(c.Done))
	default:
		w.broke(TrueRefusal, "a delay of %d µs was clear for %v of %v", clearAt, c, f.later(c.Done))
	}
}

// takeOffStep is what the delay of a missed take-off is rounded up to.
const takeOffStep = 10_000_000

// leastDelay is the greatest delay, up to granted, from which c's window can have been searched for p. It is 0 unless
// the flight is being changed, and p's first volume may be over. Such a plan is moved to the present.
func leastDelay(f *flight, c *call, p *solids, granted int64, during span) (least int64) {
	changes := func(other *call) bool { return other.Verb == verbPut && other.IfMatch != "" && other.Ask.same(c.Ask) }
	if !slices.ContainsFunc(f.calls, changes) { // c may be a change's repeat, with no token.
		return 0
	}
	now := during.to + expirySlack
	if slices.ContainsFunc(p.all, func(v solid) bool { return v.End <= now && v.Start == p.start() }) {
		least = (now - p.start() + takeOffStep - 1) / takeOffStep * takeOffStep
	}
	if min(least, granted) >= c.Ask.Window {
		return c.Ask.Window
	}
	return min(least, granted/takeOffStep*takeOffStep)
}

// firstClear is the first delay from least on that nothing can have blocked, or at least limit.
func (w *worker) firstClear(f *flight, p *solids, priority int, least, limit int64, during span) int64 {
	var blocked []span // open ranges of delays
	for _, v := range p.all {
		w.probe.aim(v)
		around := w.box(v, span{v.Start, v.End + limit}, during)
		w.all.search(&around, func(it *item) {
			s := w.states[it.state]
			other := s.plan.all[it.volume]
			if s.flight != f && s.priority >= priority && s.possible(during) && w.probe.meetsInSpace(other) != apart {
				blocked = append(blocked, span{other.Start + s.delay - v.End, other.End + s.delay + s.window - v.Start})
			}
		})
	}
	slices.SortFunc(blocked, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	delay := least
	for _, b := range blocked {
		if b.from >= delay {
			break
		}
		delay = max(delay, b.to)
	}
	return delay
}
