package index

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

// Reader makes the reads that search the sky, for one request. They hold up nothing
// else, and stop within a millisecond of the end of its context, with that context's
// error. A Reader serves one goroutine.
type Reader struct {
	s     *state
	ctx   context.Context
	meter *geo.Meter
}

// Reader returns a reader of the local copy.
func (x *Index) Reader(ctx context.Context) *Reader {
	return &Reader{x.state.Load(), ctx, geo.LocalMeter(ctx)}
}

// Glance returns a reader whose reads fail once they have cost so much.
func (x *Index) Glance(cost time.Duration) *Reader {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	return &Reader{x.state.Load(), ended, geo.LocalMeterAfter(ended, int64(cost))}
}

// Cost is about the processor time that the reads so far have taken.
func (r *Reader) Cost() time.Duration { return time.Duration(r.meter.Spent()) }

func result[T any](r *Reader, value T) (T, error) {
	if r.meter.Over() {
		return *new(T), r.ctx.Err()
	}
	return value, nil
}

// Check judges a reservation's plan as a Commit from party would be judged now,
// with a whole key, and changes nothing. The outcome is Done, Refused,
// Deferred, Invalid or Forbidden. Only Source, Priority, the plans, Window and AnswerBy are used, and ID
// if it is party's, so that a flight does not conflict with its own plan.
func (r *Reader) Check(party string, c *Commit) (*Verdict, error) {
	s, present := r.s, r.s.shownPresent.Load()
	id, old := s.own(party, c.ID)
	dry := &Commit{ID: id, Source: c.Source, Priority: c.Priority, Plan: c.Plan, Alternatives: c.Alternatives, Window: c.Window, AnswerBy: c.AnswerBy}
	dry.Drone, dry.TurnM = c.Drone, c.TurnM
	if v := dry.checkPlan(); v != nil {
		return v, nil
	}
	if v := cmp.Or(dry.checkRights(s, party, old), dry.checkTimes(s.shownNow.Load(), present, dry.waitsToTakeOff(s, old))); v != nil {
		return v, nil
	}
	return result(r, r.judge(&filing{Commit: dry, party: party}, old, present).about(old))
}

// judge is a dry run's search and verdict. It is Costly if the context ends first.
func (r *Reader) judge(f *filing, old *Entry, present int64) *Verdict {
	s := r.s
	f.consider(s, old, present)
	f.meetPlaces(s)
	if f.choice == nil {
		f.survey.read(s, r.meter)
	} else {
		f.choice.read(s, r.meter)
	}
	if r.meter.Over() {
		return costly()
	}
	if f.choice != nil {
		f.choose(s)
	}
	if len(f.survey.hits) > maxOverlaps {
		return tooManyOverlaps()
	}
	f.derive(s.rules.Load())
	v, _ := f.weighUp(s, false)
	return v
}

// EarliestDelay returns the least delay at which nothing would block one of c's plans,
// whatever its Window. It returns false if there is none within longestWindow,
// if the flight is under way, or if the context ends first.
func (r *Reader) EarliestDelay(party string, c *Commit) (int64, bool) {
	s := r.s
	id, old := s.own(party, c.ID)
	v := &survey{s: s, meter: r.meter, request: request{self: id, begun: s.begunBy(c.Plans()...)}}
	v.rivalry.set(s, c.Priority, false, old)
	if v.rivalry.underWay {
		return 0, false
	}
	s.sky.settle()
	v.lastMove = s.sky.lastMove.Load()
	q := s.searcher()
	defer q.release()
	least, places := geo.Forever, s.placeTest(id, v.rivalry.flying, c.AnswerBy)
	for _, v.asked = range c.Plans() {
		v.from, v.window, v.first = 0, min(least-1, longestWindow(v.asked)), nil
		if v.rivalry.booked != nil && s.version() >= 5 {
			v.from = delayToTakeOff(v.asked, 0, v.begun)
		}
		places.bar(v, c.delayFromClosedPad(s, v), v.closedDelays(s, party, v.window))
		v.s = s
		if delay, found := v.sweep(q); found && delay < least {
			least = delay
		}
	}
	return least, least != geo.Forever && !r.meter.Over()
}

// Key returns the tokens that c needs at any delay in its window: those of the
// entries that it overlaps and that may not block it. At the lowest priority, on
// the ground, there can be none, and it does not search.
func (r *Reader) Key(c *Commit) ([]Token, error) {
	s, own := r.s, request{purpose: forListing, self: c.ID}
	own.rivalry.set(s, c.Priority, false, s.get(c.ID))
	if c.Kind != Reservation || c.Priority == 0 && own.rivalry.flying == nil || c.checkPlan() != nil {
		return nil, nil
	}
	s.sky.settle()
	q, key := s.searcher(), map[Token]bool{}
	defer q.release()
	window := []delays{{c.From, c.Window + 1}}
	if c.OutOfLine {
		window[0].to = c.From + 1
	}
	for _, p := range c.Plans() {
		visit := func(o space.Candidate[*slot]) {
			e := o.Value.entry.Load()
			needed := own.concerns(e) && (!own.rivalry.blocks(e) || own.rivalry.mayKeep(e))
			if needed && len(key) < MaxKey && !key[e.Token] && r.meter.OutlinesOverlap(p, int(o.Sought), e.Plan, int(o.Leader)) {
				key[e.Token] = true
			}
		}
		if c.Window == 0 {
			q.Seek(&s.sky.index, p, r.meter, visit)
		}
		for i := 0; i < p.Len() && c.Window > 0; i++ {
			if p.Leads(i) {
				q.SeekOne(&s.sky.index, p, i, during(p.StackExtent(i), window), r.meter, visit)
			}
		}
	}
	return result(r, slices.Collect(maps.Keys(key)))
}

// Overlapping returns, by ID, the open entries that overlap e, other than e and
// its own hazards. Only e's ID, which may be zero, and Plan are used.
func (r *Reader) Overlapping(e *Entry) ([]*Entry, error) {
	v := &survey{request: request{purpose: forListing, self: e.ID, asked: e.Plan}}
	return result(r, v.read(r.s, r.meter).entries(geo.Always))
}

// FlightsUnder is Overlapping for the flights of the provider that the index serves. Its cost does not depend on rivals' entries.
func (r *Reader) FlightsUnder(e *Entry) ([]*Entry, error) {
	v := &survey{request: request{purpose: forFlights, self: e.ID, asked: e.Plan}}
	return result(r, v.read(r.s, r.meter).entries(geo.Always))
}

// Standing returns a reservation's flags and what it outranks. Others have none.
func (r *Reader) Standing(e *Entry) (Standing, error) {
	if e.Kind != Reservation || e.State.Closed() {
		return Standing{}, nil
	}
	return result(r, standingOf(e).read(r.s, r.meter).standing(r.s, geo.Always))
}

// standingOf returns the survey, not yet made, of a reservation in force.
func standingOf(e *Entry) *survey {
	return &survey{request: request{purpose: forStanding, self: e.ID, asked: e.Plan, rivalry: rivalry{priority: e.Priority}}}
}

// MayMeet is a quick test of two entries' times and boxes.
func MayMeet(a, b *Entry) bool {
	aStart, aEnd := a.Plan.Span()
	bStart, bEnd := b.Plan.Span()
	return aStart < bEnd && bStart < aEnd && a.Plan.BoxAround(0, a.Plan.Len()).Meets(b.Plan.BoxAround(0, b.Plan.Len()))
}

// Flags reports whether one entry would be among a reservation's flags at a pool time. Neither need be in force.
func (r *Reader) Flags(cause, e *Entry, now int64) (bool, error) {
	if !standingOf(e).concerns(cause) || cause.unlisted() || len(r.s.standing(e.Priority, []*Entry{cause}).Flags) == 0 {
		return false, nil
	}
	isOver := func(i, j int) bool { return min(e.Plan.Extent(i).End, cause.Plan.Extent(j).End) <= now }
	return result(r, !eachOverlap(newShape(e.Plan), cause.Plan, r.meter, isOver))
}

// StillOverlapping returns those of some entries whose overlap with a plan is not over. If time runs out, it returns them all.
func (r *Reader) StillOverlapping(p *geo.Plan, overlapped []*Entry) []*Entry {
	now := r.s.shownNow.Load()
	if start, _ := p.Span(); start >= now || len(overlapped) == 0 {
		return overlapped
	}
	v := &survey{request: request{purpose: forListing, asked: p}}
	still, err := result(r, v.read(r.s, r.meter).entries(now))
	if err != nil {
		return overlapped
	}
	return slices.DeleteFunc(slices.Clone(overlapped), func(e *Entry) bool {
		return r.s.get(e.ID) == e && !slices.Contains(still, e) // The survey knows only the present version.
	})
}

// Overlapping is Reader.Overlapping with no deadline.
func (x *Index) Overlapping(e *Entry) []*Entry {
	entries, _ := x.Reader(context.Background()).Overlapping(e)
	return entries
}

// Meeting is where one volume of a plan overlaps an entry.
type Meeting struct {
	Entry  *Entry
	Volume int
	// Start and End are when they first and last overlap.
	Start, End int64
}

// Meetings returns where p meets the entries, in their order and then by volume.
// For a Verdict's lists, shift the plan by its Delay first.
func Meetings(ctx context.Context, p *geo.Plan, entries []*Entry) ([]Meeting, error) {
	r := &Reader{ctx: ctx, meter: geo.LocalMeter(ctx)}
	var meetings []Meeting
	sh, at := newShape(p), make([]int, p.Len()) // where each volume's latest is, from 1
	for _, e := range entries {
		first := len(meetings)
		eachOverlap(sh, e.Plan, r.meter, func(i, j int) bool {
			mine, theirs := p.Extent(i), e.Plan.Extent(j)
			start, end := max(mine.Start, theirs.Start), min(mine.End, theirs.End)
			if at[i] <= first {
				meetings = append(meetings, Meeting{e, i, start, end})
				at[i] = len(meetings)
			}
			m := &meetings[at[i]-1]
			m.Start, m.End = min(m.Start, start), max(m.End, end)
			return true
		})
		slices.SortFunc(meetings[first:], func(a, b Meeting) int { return a.Volume - b.Volume })
	}
	return result(r, meetings)
}
