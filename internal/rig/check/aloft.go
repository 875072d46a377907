package check

// This file judges the promise that a drone keeps its sky.
//
// An acknowledged report says where a drone is. It is taken to stay there until a newer
// report gives another place, its operator ends the flight, or five minutes pass, wherever its plan
// has gone meanwhile. Cancelling the flight does not land the drone.

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/gjson"
)

const (
	keptFor = int64(5 * time.Minute / time.Microsecond)
	// hazardReachM is further than any hazard lies from where its drone reported, and a tenth of it is higher.
	hazardReachM = 10_000
	// olderPlaces is how many places of reports that came after a newer one are held.
	olderPlaces = 4
)

// report is one attempt to report a drone's position.
type report struct {
	Caller
	Raw        bool // ID is a reservation's id
	ID         string
	At         volume // a small column round the drone, at all times
	Sent, Done int64
	Dated      int64 // by its sender, or zero
	Answered   bool
	Conforming bool
}

func parseReport(c *call, request []byte, answer gjson.Result) *report {
	const sizeM = 0.1
	position := gjson.Parse(view(request))
	altitudeM := position.Get("altitude_m").Num
	at := volume{appendNumbers(nil, position.Get("point")), sizeM, altitudeM, altitudeM + sizeM, always, forever}
	r := &report{c.Caller, c.Raw, c.ID, at, c.Sent, c.Done, 0, c.success(), answer.Get("conforming").Bool()}
	if dated := position.Get("time"); dated.Exists() {
		r.Dated = dated.Time().UnixMicro()
	}
	return r
}

// yieldsTo reports whether the pool may go by another report in place of r. later says that it was sent after r.
// newest is r's newestBefore.
func (r *report) yieldsTo(other *report, later bool, newest int64) bool {
	moved := other.At.place() != r.At.place()
	if r.Dated == 0 || other.Dated == 0 || r.Dated == other.Dated {
		return later && other.Answered || other.Done > r.Sent && moved
	}
	// One with no verdict may be logged after r, but frees nothing unless it is then the newest.
	return other.Dated > max(r.Dated, newest) && (other.Answered || moved)
}

// newestBefore returns the latest date of the reports that r came after, or zero if it is no older report.
func (r *report) newestBefore(all []*report) (dated int64) {
	for _, other := range all {
		if r.cameAfter(other) {
			dated = max(dated, other.Dated)
		}
	}
	return dated
}

// repeats reports whether both are tries of one report.
func (r *report) repeats(other *report) bool {
	return r.Dated != 0 && r.Dated == other.Dated && r.At.place() == other.At.place()
}

// cameAfter reports whether r was sent once a report with a later date had been answered.
func (r *report) cameAfter(other *report) bool {
	return r.Dated != 0 && other.Dated > r.Dated && other.Answered && other.Done < r.Sent
}

// made is when the drone was where the report says.
func (r *report) made() int64 { return min(r.Sent, cmp.Or(r.Dated, r.Sent)) }

// judgeDrone checks every place at which a flight's drone was known to be in the air.
func (w *worker) judgeDrone(f *flight) {
	slices.SortFunc(f.reports, func(a, b *report) int { return cmp.Compare(a.Sent, b.Sent) })
	landed, aloft := forever, false
	for _, c := range f.calls {
		if c.Verb == verbEnd {
			landed = min(landed, c.Sent)
		}
	}
	for i, r := range f.reports {
		w.probe.aim(newSolid(&r.At, nil))
		// Only a report from inside a plan that has begun shows that the drone has left its pad.
		aloft = aloft || r.Answered && (!r.Conforming || slices.ContainsFunc(f.states, func(s *state) bool {
			return s.phase == stateActivated && s.version() && w.covers(s, span{r.Sent - expirySlack, r.Done}) == overlapping
		}))
		if !aloft || !r.Answered {
			continue
		}
		known := span{r.Done, min(landed, r.Sent+keptFor)}
		newest := r.newestBefore(f.reports)
		older := newest != 0
		var others []*report
		for k, other := range f.reports {
			// One from the same place frees nothing, however late it is logged, and the tries of one report take one place.
			if older && other.At.place() != r.At.place() && (other.Done >= r.Sent || !other.Answered) && !slices.ContainsFunc(others, other.repeats) {
				others = append(others, other)
			}
			if r.yieldsTo(other, k > i, newest) || len(others) >= olderPlaces && k != i && !r.cameAfter(other) {
				known.to = min(known.to, other.Sent)
			}
		}
		if known.from < known.to {
			w.tally(func(r *Report) { r.Positions++ })
			w.judgeIntruders(f, r, known)
			if !older {
				w.judgeReplans(f, r, known)
			}
		}
	}
}

// covers says how surely one volume of a version holds the probe for all of a span.
func (w *worker) covers(s *state, during span) (met contact) {
	if s.plan == nil {
		return unsure
	}
	for _, v := range s.plan.all {
		if v.Start+s.delay <= during.from && during.to < v.End+s.delay {
			met = max(met, w.probe.meetsInSpace(v))
		}
	}
	return met
}

// mayHaveMovedOn reports whether some plan had the drone away from the probe at some time in a span.
func (w *worker) mayHaveMovedOn(f *flight, during span) bool {
	return slices.ContainsFunc(f.states, func(s *state) bool {
		return !s.absent && s.possible(during) && (s.plan == nil || slices.ContainsFunc(s.plan.all, func(v solid) bool {
			return v.Start+s.delay < during.to+expirySlack && during.from < v.End+s.delay+s.window && w.probe.meetsInSpace(v) != overlapping
		}))
	})
}

// judgeIntruders checks that no plan was cleared into the drone's place, for that very moment.
func (w *worker) judgeIntruders(f *flight, r *report, known span) {
	priority := 0
	if i := slices.IndexFunc(f.states, func(s *state) bool { return s.version() && s.possible(known) }); i >= 0 {
		priority = f.states[i].priority
	}
	around := w.box(w.probe.solid, known, known)
	w.all.search(&around, func(it *item) {
		s := w.states[it.state]
		v := s.plan.all[it.volume]
		born := known.from < s.earliest && s.firstSeen < known.to
		atOnce := (v.Start+s.delay <= s.earliest || s.plan.cut() && v.Start == s.plan.start()) && s.firstSeen < v.End+s.delay
		if s.flight != f && s.version() && s.phase == stateAccepted && s.priority <= priority && born && atOnce &&
			w.probe.meetsInSpace(v) == overlapping {
			w.broke(KeepsSky, "token %s of %v\nwas cleared at the drone that had reported by %s, of %v",
				s.token, s.flight.later(s.firstSeen), clock(r.Done), f.later(s.firstSeen))
		}
	})
}

// judgeReplans checks that a plan made in the air holds the place of a drone that was inside the last one.
func (w *worker) judgeReplans(f *flight, r *report, known span) {
	for _, c := range f.calls {
		if c.Verb != verbPut || c.Got == nil || c.Got.closed() || !r.Conforming {
			continue
		}
		s := w.byToken[c.Got.Token]
		if s.plan == nil || s.earliest <= known.from || s.firstSeen >= known.to || w.mayHaveMovedOn(f, span{r.made(), s.earliest - 1}) {
			continue
		}
		if !slices.ContainsFunc(s.plan.all, func(v solid) bool {
			return v.Start+s.delay <= s.firstSeen+expirySlack && w.probe.meetsInSpace(v) != apart
		}) {
			w.broke(KeepsSky, "%v leaves the drone that had reported by %s, of %v", c, clock(r.Done), f.later(c.Done))
		}
	}
}

// mayBeObstructed reports whether a plan may have met something that the checker does not follow.
func (w *worker) mayBeObstructed(p *solids) bool {
	return w.Obstructed || w.options.Shared || slices.ContainsFunc(w.Reports, func(r *report) bool {
		around := volume{r.At.Outline, hazardReachM, r.At.FloorM - hazardReachM/10, r.At.FloorM + hazardReachM/10, always, r.Done + 3*keptFor}
		w.probe.aim(newSolid(&around, nil))
		return w.probe.meetsAny(&state{plan: p}) != apart
	})
}

// mayBeFlying reports whether a flight, which may be nil, can have been activated by a time.
func (f *flight) mayBeFlying(by int64) bool {
	return f != nil && slices.ContainsFunc(f.calls, func(c *call) bool { return c.Verb == verbActivate && c.Sent <= by })
}

// mayHaveLeft reports whether a flight can have been activated, with a plan that had begun, during a call.
func (f *flight) mayHaveLeft(c *call) bool {
	return f.mayBeFlying(c.Done) && slices.ContainsFunc(f.states, func(s *state) bool {
		return !s.absent && s.possible(c.span()) && (s.plan == nil || s.plan.start()+s.delay < c.Done+expirySlack)
	})
}
