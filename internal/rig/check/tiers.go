package check

// This file judges the two tiers of assurance.
//
// A certified answer is held to every rule, whatever a liar does. While a provider lies, an
// answer with only a majority behind it may be undone, and so may anything that was read then.
// So if any answer in such a time admits to the weaker tier, only its certified answers count as
// evidence, and its other writes are taken to have had no outcome. Every branch holds what was
// certified, though, so its queries and clearances are still judged by the flights that no such write touched.

import (
	"cmp"
	"net/http"
	"slices"
)

const (
	certified = "certified"
	majority  = "majority"
)

// judgeTiers checks the tiers themselves. It sees the history before anything is set aside.
func (j *judge) judgeTiers() {
	certifiedBy, filedBy := map[string]int64{}, map[[3]string]int64{}
	closed, successors := map[string]bool{}, map[string][]string{} // by id, and by token
	for _, c := range j.Calls {
		closed[c.ID] = closed[c.ID] || c.closes()
		if c.Got == nil {
			continue
		}
		if c.Verb == verbPut && c.IfMatch != "" && c.IfMatch != c.Got.Token {
			successors[c.IfMatch] = append(successors[c.IfMatch], c.Got.Token)
		}
		if by, ok := certifiedBy[c.Got.Token]; c.Got.Assurance == certified && !c.Got.closed() && (!ok || c.Done < by) {
			certifiedBy[c.Got.Token] = c.Done
		}
		if c.Got.Assurance == majority && c.Status == http.StatusCreated && !c.Raw {
			filedBy[[3]string{c.Provider, c.Operator, c.ID}] = c.Done
		}
	}
	for _, c := range j.Calls {
		if by, ok := filedBy[[3]string{c.Provider, c.Operator, c.ID}]; ok && by < c.Sent && c.Verb == verbGet && c.Status == http.StatusNotFound {
			j.broke(Assurance, "%q was cleared by a majority, and then its operator was not told what became of it: %v", c.ID, c)
		}
		wasCertified := func(token string) bool { by, ok := certifiedBy[token]; return ok && by < c.Sent }
		if got := c.Got; got != nil && (got.Undone && got.State == stateCancelled && !closed[c.ID] && wasCertified(got.Token) ||
			slices.ContainsFunc(successors[got.Token], wasCertified)) {
			j.broke(Assurance, "%v, for %q, undoes a version that an answer had called certified", c, c.ID)
		}
		if c.Got == nil || c.Got.Assurance == certified || c.Got.Assurance == "" {
			continue
		}
		j.report.Majority++
		if c.Got.Assurance != majority {
			j.broke(WellFormed, "%v, for %q, has the assurance %q", c, c.ID, c.Got.Assurance)
		} else if within(j.options.Certifying, "", c.span()) {
			j.broke(Assurance, "%v, for %q, has only a majority, though at most one provider had a fault", c, c.ID)
		} else if by, ok := certifiedBy[c.Got.Token]; ok && by < c.Sent && c.Got.State == stateAccepted && c.Node == j.certifier(c.Got.Token, by) {
			j.broke(Assurance, "%v, for %q, has only a majority, but its node had called that certified by %s", c, c.ID, clock(by))
		}
	}
}

// judgePasses lets a pass be refused only if a liar can have kept its flight's activation from a rival, which then cannot
// check it. That excuse ends once the pool has one history again, and an answer has shown that the activation is in it.
func (j *judge) judgePasses() {
	besideALiar := func(s span) bool {
		return slices.ContainsFunc(j.options.Lying, func(lie Outage) bool { return s.meets(span{micros(lie.From), micros(lie.To)}) })
	}
	for _, pass := range j.RefusedPasses {
		undoable := func(c *call) bool {
			return c.Verb == verbActivate && c.Got != nil && c.Got.Reservation == pass.Reservation && c.Got.Assurance == majority && besideALiar(c.span())
		}
		stands := func(sent, done int64) bool { return done < pass.Sent && !besideALiar(span{sent, pass.Done}) }
		shown := slices.ContainsFunc(j.Calls, func(c *call) bool {
			return c.Got != nil && c.Got.Reservation == pass.Reservation && c.Got.State == stateActivated && stands(c.Sent, c.Done)
		}) || slices.ContainsFunc(j.Reports, func(r *report) bool {
			return r.Raw && r.ID == pass.Reservation && r.Answered && stands(r.Sent, r.Done)
		})
		if shown || !slices.ContainsFunc(j.Calls, undoable) {
			j.broke(Admitted, "%s", pass.Message)
		}
	}
}

func (f *flight) mayBeUndone(by int64) bool {
	return f != nil && slices.ContainsFunc(f.calls, func(c *call) bool { return c.undoable && c.Sent <= by }) ||
		f != nil && slices.ContainsFunc(f.doubts, func(d doubt) bool { return d.forked && d.Sent <= by })
}

func (j *judge) markForked(f *flight) {
	for i, d := range f.doubts {
		f.doubts[i].forked = d.undoable || j.forked(span{d.Sent, d.deadline()})
	}
}

func (s span) meets(other span) bool { return s.from <= other.to && other.from <= s.to }

func (j *judge) forked(s span) bool { return slices.ContainsFunc(j.forks, s.meets) }

// certifier names the node whose answer at that time called a token certified. Another may learn of it later.
func (j *judge) certifier(token string, at int64) string {
	return j.Calls[slices.IndexFunc(j.Calls, func(c *call) bool { return c.Done == at && c.Got != nil && c.Got.Token == token })].Node
}

// setAsideUncertified leaves the history's own lists as they were.
func (j *judge) setAsideUncertified() {
	for _, lie := range j.options.Lying {
		during := span{micros(lie.From), micros(lie.To)}
		if slices.ContainsFunc(j.Calls, func(c *call) bool { return c.Got != nil && c.Got.Assurance == majority && during.meets(c.span()) }) {
			j.forks = append(j.forks, during)
		}
	}
	if len(j.forks) == 0 {
		return
	}

	begun, changed := firstRequests(j.Calls), firstChanges(j.Calls)
	var calls []*call
	for _, c := range j.Calls {
		switch {
		case !j.forked(c.span()) || c.Got != nil && c.Got.Assurance == certified && c.Verb != verbGet:
			calls = append(calls, c)
		case c.Verb != verbGet && c.Verb != verbCheck:
			doubtful := *c
			doubtful.Status, doubtful.Got, doubtful.Obstacles, doubtful.undoable = 0, nil, nil, true
			calls = append(calls, &doubtful)
			if c.Verb == verbPut && c.Got != nil && !c.Got.closed() {
				j.forkedClearances = append(j.forkedClearances, c)
			}
		}
	}
	j.report.SetAside = len(j.Calls) - len(calls)
	j.Calls = calls
	j.Reports = slices.Clone(j.Reports)
	for i, r := range j.Reports {
		doubtful := *r
		if j.forked(r.span()) {
			doubtful.Answered, doubtful.Gone, doubtful.setAside = false, false, r.Answered || r.Gone
			doubtful.toldAlarm = r.Answered && !r.Nominal
		}
		j.Reports[i] = &doubtful
	}

	queries := make([][]byte, len(j.Queries))
	j.forkedQueries = make([][]byte, len(j.Queries))
	for i, chunk := range j.Queries {
		eachQuery(chunk, func(q *query) {
			if j.forked(span{q.sent, q.done}) {
				j.forkedQueries[i] = q.appendTo(j.forkedQueries[i])
			} else {
				queries[i] = q.appendTo(queries[i])
			}
		})
	}
	j.Queries = queries

	// A stream's events in a fork may be of either branch, so it is judged afresh after each.
	// An event can be read long after it was made. It is no older than its connection, nor than any flight or change told of up to it.
	var streams []*connection
	for _, c := range j.Streams {
		kept, earliest := *c, c.Opened
		kept.Events = slices.Clone(c.Events)
		for i, e := range kept.Events {
			if e.Kind == eventPut || e.Kind == eventRemoved {
				told := j.Entries[j.Sightings[e.Sighting].Entry]
				earliest = max(earliest, begun[told.ID], changed[told.Token])
			}
			if j.forked(span{min(earliest, e.At), e.At}) {
				kept.Events[i].Kind = eventResync
			}
		}
		streams = append(streams, &kept)
	}
	j.Streams = streams
}

// firstRequests returns when the first request for each reservation's id was sent.
func firstRequests(calls []*call) map[string]int64 {
	byID, byReservation := map[string]int64{}, map[string]int64{}
	for _, c := range calls {
		if first, ok := byID[c.ID]; !ok || c.Sent < first {
			byID[c.ID] = c.Sent
		}
	}
	for _, c := range calls {
		if c.Got == nil {
			continue
		}
		if first, ok := byReservation[c.Got.Reservation]; !ok || byID[c.ID] < first {
			byReservation[c.Got.Reservation] = byID[c.ID]
		}
	}
	return byReservation
}

// firstChanges returns, for each token that a change of plan was answered with, when the first request that can have made it was sent.
// A repeat may be answered with a later token than its first try's.
func firstChanges(calls []*call) map[string]int64 {
	byID, byToken := map[string][]*call{}, map[string]int64{}
	for _, c := range calls {
		byID[c.ID] = append(byID[c.ID], c)
	}
	for _, c := range calls {
		if c.Verb != verbPut || c.Got == nil || c.IfMatch == "" || c.IfMatch == c.Got.Token {
			continue
		}
		first := c.Sent
		for _, other := range byID[c.ID] {
			if other.unknown() || other.Verb == verbPut && other.IfMatch == c.IfMatch || other.Got != nil && other.Got.Token == c.Got.Token {
				first = min(first, other.Sent)
			}
		}
		byToken[c.Got.Token] = min(first, cmp.Or(byToken[c.Got.Token], first))
	}
	return byToken
}

// differs reports whether the branches of a fork may have held a flight differently during a span.
func (j *judge) differs(f *flight, during span) bool {
	return j.forked(during) && (f.orphan || f.mayBeUndone(during.to))
}

// judgeForkedClearance checks that a bare majority cleared no plan into one that every branch held.
func (w *worker) judgeForkedClearance(c *call) {
	granted, delay, ok := c.Ask.granted(c.Got)
	if !ok {
		return
	}
	met := w.contacts(w.all, w.byReservation[c.Got.Reservation], prepare(granted), delay, c.span())
	for _, other := range inTheWay(met, c.span(), func(s *state) bool { return s.priority == c.Got.Priority }) {
		if !w.differs(other, c.span()) {
			w.broke(Exclusive, "%v, for %q, was cleared beside a liar into the certified %v", c, c.ID, other.later(c.Done))
		}
	}
}
