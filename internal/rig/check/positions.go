package check

// This file reads position reports, and judges what their answers say of the drone and its flight.

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/tidwall/gjson"
)

const (
	// noHeightM, like the point 0, 0, says that a drone has no fix.
	noHeightM = -1000
	// Sea level and the ground lie between these heights everywhere.
	lowestSeaM, highestSeaM, lowestGroundM, highestGroundM = -110, 90, -600, 9000
	// punctual is the age up to which a report tells how its flight stands now.
	punctual = int64(5 * time.Second / time.Microsecond)
)

// report is one attempt to report a drone's position, which was answered or may have been logged.
type report struct {
	Caller
	Raw        bool // ID is a reservation's id
	ID         string
	At         volume // the drone, as a point at all times, or as a column if it is Unplaced
	Sent, Done int64
	Dated      int64 // by its sender
	Grounded   bool
	NoFix      bool
	// Parked implies Grounded.
	Parked    bool
	Source    uint16
	AccuracyM float64
	// Unplaced says that its height is above a surface that only the pool can place.
	Unplaced bool

	Answered, Conforming, Doubted bool
	// Nominal says that the answer called the flight activated.
	Nominal bool
	// Gone says that it got 410, and Held that the answer said it kept its drone's place.
	Gone, Held bool
	// Again says that another share has it too, and counts it.
	Again bool

	// setAside says that it got a verdict in a fork, and toldAlarm that this called the flight off nominal.
	setAside, toldAlarm bool
}

func parseReport(c *call, request []byte, answer gjson.Result) *report {
	const sizeM = 0.001
	r := &report{
		Caller: c.Caller, Raw: c.Raw, ID: c.ID, Sent: c.Sent, Done: c.Done, Dated: c.Sent,
		Answered: c.success(), Conforming: answer.Get("conforming").Bool(), Nominal: answer.Get("state").Str == stateActivated,
		Gone: c.Status == http.StatusGone, Held: answer.Get("error.place_held").Bool(), Doubted: answer.Get("doubt").Str != "",
	}
	var point []float64
	var altitudeM, surfaceM float64
	var aboveSea, seaGiven, aboveGround, groundGiven bool
	gjson.Parse(view(request)).ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "point":
			point = appendNumbers(make([]float64, 0, 2), value)
		case "altitude_m":
			altitudeM = value.Num
		case "time":
			r.Dated = parseTime(value)
		case "status":
			r.Grounded, r.Parked = value.Str == "ground" || value.Str == "parked", value.Str == "parked"
		case "source":
			r.Source = uint16(value.Uint())
		case "accuracy_m":
			r.AccuracyM = value.Num
		case "above":
			aboveSea, aboveGround = aboveSea || value.Str == "sea_level" || value.Str == "takeoff", value.Str == "ground"
		case "geoid_m", "takeoff_elevation_m":
			surfaceM, seaGiven = surfaceM+value.Num, seaGiven || key.Str == "geoid_m"
		case "ground_m", "ground_elevation_m":
			surfaceM, groundGiven = surfaceM+(value.Get("0").Num+value.Get("1").Num)/2, true
			aboveSea = aboveSea || key.Str == "ground_elevation_m"
		}
		return true
	})
	if len(point) != 2 {
		point = []float64{0, 0}
	}
	r.NoFix = altitudeM == noHeightM || point[0] == 0 && point[1] == 0
	needsTiles, needsGeoid := aboveGround && !groundGiven, aboveSea && !seaGiven
	r.Unplaced = needsTiles || needsGeoid
	lowM, highM := altitudeM+surfaceM, altitudeM+surfaceM
	if needsTiles {
		lowM, highM = lowM+lowestGroundM, highM+highestGroundM
	} else if needsGeoid {
		lowM, highM = lowM+lowestSeaM, highM+highestSeaM
	}
	r.At = volume{point, sizeM, lowM, math.Nextafter(highM, math.Inf(1)), always, forever}
	return r
}

func (r *report) span() span { return span{r.Sent, r.Done} }

func (r *report) String() string {
	return fmt.Sprintf("%v at %s, dated %s, from %v and %g m: conforming %t, activated %t",
		r.span(), r.Node, clock(r.Dated), r.At.Outline, r.At.FloorM, r.Conforming, r.Nominal)
}

// placesDrone reports whether the report says that its drone is in the air at r.At.
func (r *report) placesDrone() bool { return !r.Grounded && !r.NoFix }

// widened returns a circle round the drone, at all heights and times.
func (r *report) widened(radiusM float64) volume {
	return volume{r.At.Outline, radiusM, math.Inf(-1), math.Inf(1), always, forever}
}

// judgeConformance checks the answers to a flight's reports, which are in the order of their dates.
// A drone that has only ever reported from inside its plan is not called off nominal when it does so again,
// unless that plan has ended by the answer.
func (w *worker) judgeConformance(f *flight) {
	inside := make([]contact, len(f.reports))
	faultless, answered := forever, 0 // faultless is when the first report that may have been astray was sent
	for i, r := range f.reports {
		if inside[i] = w.liesInPlan(f, r); inside[i] != overlapping && !r.Grounded {
			faultless = min(faultless, r.Sent)
		}
	}
	for i, r := range f.reports {
		if !r.Answered {
			continue
		}
		answered++
		switch {
		case r.Grounded || inside[i] == unsure:
		case r.Conforming != (inside[i] == overlapping):
			w.broke(Conformance, "the plan does not bear out the report %v, of %v", r, f.later(r.Done))
		case r.Nominal || w.Declared:
		case r.Done < faultless && r.Done < r.Dated+punctual && f.fliesOn(r):
			w.broke(Conformance, "a drone that has kept to its plan is called off nominal by the answer to %v, of %v", r, f.later(r.Done))
		}
	}
	if answered > 0 {
		w.tally(func(r *Report) { r.Reports += answered })
	}
}

// judgeReportOrder checks that no answer calls a flight activated while its drone's last report is from outside the plan.
func (w *worker) judgeReportOrder(f *flight) {
	if w.Declared {
		return
	}
	w.judgeLateReports(f)
	w.judgeHeldUpReports(f)
	for _, own := range w.bySource(f) {
		w.judgeSourcesOrder(f, own)
	}
}

func (w *worker) judgeSourcesOrder(f *flight, own []*report) {
	for i, r := range own {
		if !r.Answered || !r.Nominal {
			continue
		}
		last := lastSentBy(own[i:], r.Done)
		if last == r && !r.Conforming {
			w.broke(Conformance, "no alarm was raised by the drone's latest report %v, of %v", r, f.later(r.Done))
		}
		if last != nil && last.Done < r.Sent && last.raisedAlarm() {
			w.broke(Conformance, "the answer to %v\nforgets the later report %v, of %v", r, last, f.later(r.Done))
		}
	}
}

// judgeLateReports checks that a flight stays activated while each of its reports from the air has come after a later landing.
// A landing counts only as far as pool time has reached it, so it must be that much later, and made in a sound pool.
func (w *worker) judgeLateReports(f *flight) {
	const nearM = 500
	isLate := func(r *report) bool {
		return r.Dated+soundTrail < r.Sent && slices.ContainsFunc(f.reports, func(landing *report) bool {
			switch {
			case !landing.Grounded, !landing.Answered, landing.Done >= r.Sent, landing.Source != r.Source:
				return false
			case landing.Dated <= r.Dated+soundTrail, !within(w.options.Certifying, "", span{landing.Sent, r.Done}):
				return false
			}
			return r.apartM(landing) < nearM
		})
	}
	tookOff := forever
	for _, r := range f.reports {
		if !r.Grounded && r.Sent < tookOff && !isLate(r) {
			tookOff = r.Sent
		}
	}
	for _, r := range f.reports {
		if isAlarm := r.Answered && !r.Nominal; isAlarm && !r.Grounded && r.Done < tookOff {
			w.broke(Conformance, "a landed drone is put back in the air by %v, of %v", r, f.later(r.Done))
		}
	}
}

// judgeHeldUpReports checks that a drone which has kept to its plan, and has fallen silent, is not brought back by an older report.
func (w *worker) judgeHeldUpReports(f *flight) {
	if w.options.beforeVersion6() || f.mayBeUndone(forever) {
		return
	}
	alarm := slices.IndexFunc(f.reports, func(r *report) bool { return r.Answered && !r.Nominal })
	if alarm < 0 {
		return
	}
	shown := f.reports[alarm]
	for _, r := range f.reports {
		if !r.Nominal || r.Sent <= shown.Done {
			continue
		}
		last := lastSentBy(f.reports, r.Done)
		isUnlike := func(other *report) bool {
			isPlain := other.Conforming && !other.Grounded && other.Source == r.Source
			return other.Sent <= r.Done && !isPlain
		}
		if last != nil && last.Done+longestStand+punctual < shown.Sent && !slices.ContainsFunc(f.reports, isUnlike) {
			w.broke(Conformance, "the older report %v\nends the silence that followed %v, of %v", r, last, f.later(r.Done))
		}
	}
}

func (r *report) raisedAlarm() bool { return r.Answered && !r.Conforming && !r.Nominal }

// lastSentBy returns the report with the latest date of those that were sent by a time, or nil if two have that date. They are in the order of their dates.
func lastSentBy(reports []*report, by int64) (last *report) {
	tied := false
	for _, r := range reports {
		if r.Dated > by+mostLead {
			break
		}
		if r.Sent <= by {
			last, tied = r, last != nil && last.Dated == r.Dated
		}
	}
	if tied {
		return nil
	}
	return last
}

// fliesOn reports whether each plan that the flight can have had holds some sky, with no pause, from a report's date until its answer.
func (f *flight) fliesOn(r *report) bool {
	return !slices.ContainsFunc(f.states, func(s *state) bool {
		return !s.absent && s.possible(r.span()) && s.unbrokenFrom(r.Dated) <= r.Done+expirySlack
	})
}

// unbrokenFrom returns when a state's plan first holds no sky, from a time on.
func (s *state) unbrokenFrom(t int64) int64 {
	for moved := s.plan != nil; moved; {
		moved = false
		for _, v := range s.plan.all {
			if v.Start+s.delay <= t && t < v.End+s.delay {
				t, moved = v.End+s.delay, true
			}
		}
	}
	return t
}

// liesInPlan says whether a report lies, at its date, inside every plan that its flight can have had
// then or while it was judged, or outside them all. One with no outcome can be judged at any later time.
func (w *worker) liesInPlan(f *flight, r *report) contact {
	if r.NoFix || r.Unplaced {
		return unsure
	}
	w.probe.aim(newSolid(&r.At, nil))
	if w.liesInPlanOfItsTime(f, r) {
		return overlapping
	}
	judged := r.span()
	if !r.Answered {
		judged.to = forever
	}
	var met [overlapping + 1]bool
	for _, s := range f.states {
		if !s.absent && s.possible(judged) {
			met[w.holdsProbe(s, span{r.Dated, r.Dated})] = true
			met[unsure] = met[unsure] || s.mayHaveLost(r.Dated)
		}
	}
	switch {
	case met[unsure] || met[apart] == met[overlapping]:
		return unsure
	case met[overlapping]:
		return overlapping
	case w.mayLieInReplacedPlan(f, r):
		return unsure
	}
	return apart
}

// liesInPlanOfItsTime reports whether the flight was activated at a report's date, and its plan held the probe, whatever has replaced it since.
func (w *worker) liesInPlanOfItsTime(f *flight, r *report) bool {
	return r.Answered && r.Dated <= r.Sent && f.throughout(span{r.Dated, r.Dated + expirySlack}, func(s *state) bool {
		return s.phase == stateActivated && w.holdsProbe(s, span{r.Dated, r.Dated}) == overlapping && !s.mayHaveLost(r.Dated)
	})
}

// mayLieInReplacedPlan reports whether a plan that the flight can have had since a report's date holds the probe at that date.
func (w *worker) mayLieInReplacedPlan(f *flight, r *report) bool {
	then := span{r.Dated, r.Dated}
	return slices.ContainsFunc(f.states, func(s *state) bool {
		return !s.absent && s.possible(span{r.Dated, max(r.Dated, r.Sent)}) && w.holdsProbe(s, then) != apart
	})
}

// mayHaveLost reports whether a moment had passed when a plan was made, so that the plan says nothing of it.
func (s *state) mayHaveLost(moment int64) bool {
	if s.ghost || s.plan == nil {
		return true
	}
	return moment < min(s.plan.start()+s.delay, s.firstSeen+expirySlack)
}
