package index

import (
	"encoding/binary"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
)

// An operator who moves a day's flights one at a time has most of them refused by its own others. No order
// of changes cures that, since each of two round trips may need the sky that the other holds. But flights of one
// priority that do not overlap still do not once all have moved by the same time. So a Shift judges each of its
// flights as a change, with the others' old plans left out. A flight that is refused keeps its old plan, and so then
// does every flight that would have overlapped that plan, and so on. The rest are written in one step.

const (
	// MaxShifted is the most flights in a Shift. Every clearance waits for one, so it is small: see journal/shifts.md.
	MaxShifted = 192
	// MaxShiftWork is the most that their ShiftWork may come to.
	MaxShiftWork = 20_000_000
	// UsualShifted is how many flights leave the rare account alone. A batch of commits may cost as much.
	UsualShifted = 32
	// UsualShiftWork is how much work does.
	UsualShiftWork = 4_000_000
	// MaxShiftBy is the furthest that a Shift moves its flights, either way.
	MaxShiftBy = maxAhead
	// shiftedWork is the price of any flight in a Shift.
	shiftedWork = 20_000
)

// Shift moves some of the sender's flights by the same time, or cancels them. They are of one priority.
// Its verdict is Done if they were judged, and Shifted then has a verdict for each.
//
// A flight that moves keeps its Fingerprint and its Alternative, and its Delay changes by as much. So
// whatever its provider has kept of its request still belongs to it.
type Shift struct {
	// The command is Superseded if the sender has had a verdict on ID since Turn. A try of
	// a request may send many commands, and ends those of earlier tries by getting such a verdict.
	ID   ID
	Turn uint64
	// Mark, which is not 0, becomes the ShiftedIn of each flight that moves. One that has it already is Repeated.
	Mark uint64
	// By is in microseconds, and 0 cancels.
	By int64
	// Window lets a command's only flight move by up to so much more than By, and From is the least. Both are as in a Commit.
	Window, From int64
	// Basis, AnswerBy and Nonce are as in each flight's Commit.
	Basis    uint64
	AnswerBy int64
	Nonce    [16]byte
	Flights  []Shifted

	bill *Bill // see Bill.Cover
}

// Shifted is one flight in a Shift. Its other fields are as in a Commit.
type Shifted struct {
	ID      ID
	IfMatch Token
	// Work is the ShiftWork of its plan. The toll follows from it, since the plan is not sent.
	Work      int64
	Seal      uint64
	EndHash   [32]byte
	Key       []Token
	OutOfLine bool
}

// ShiftWork is the price of moving a plan.
func ShiftWork(p *geo.Plan) int64 {
	return shiftedWork + int64(readVolumeWork*p.Len()+readVertexWork*p.Vertices()) + p.RareWork()
}

func (c *Shift) fields(k *codec) {
	if k.gated < 6 {
		k.fail(errEncoding)
	}
	k.array(c.ID[:])
	number(k, &c.Turn)
	number(k, &c.Mark)
	number(k, &c.By)
	number(k, &c.Window)
	number(k, &c.From)
	number(k, &c.Basis)
	number(k, &c.AnswerBy)
	k.nonce(&c.Nonce)
	var work int64
	list(k, &c.Flights, MaxShifted, func(f *Shifted) {
		k.array(f.ID[:])
		k.array(f.IfMatch[:])
		number(k, &f.Work)
		number(k, &f.Seal)
		k.array(f.EndHash[:])
		k.key(&f.Key)
		k.flag(&f.OutOfLine)
		work += min(max(f.Work, shiftedWork), MaxShiftWork+1)
	})
	searches := baseWork * int64(len(c.Flights))
	switch {
	case k.reading && work > MaxShiftWork:
		k.fail(errEncoding)
	case k.bill == nil:
	case !k.rare().Spend(int(max(0, work-UsualShiftWork) + max(0, searches-UsualShifted*baseWork))):
		k.fail(geo.ErrOver)
	default:
		c.bill = k.bill
		k.bill.usual += work + searches
	}
}

// shifting is a Shift with the work done on it so far. Its lists have an element for each flight.
type shifting struct {
	*Shift
	party   string
	numbers map[ID]int
	filings []*filing
	// madeFrom is the version from which each filing was made.
	madeFrom []*Entry
}

func (c *Shift) prepare(s *state, party string) step {
	n := len(c.Flights)
	t := &shifting{c, party, make(map[ID]int, n), make([]*filing, n), make([]*Entry, n)}
	for i, f := range c.Flights {
		t.numbers[f.ID] = i
	}
	switch {
	case len(t.numbers) < n, c.Mark == 0:
		return answer(because(Invalid, "a shift has a mark, and names each flight once"))
	case c.By < -MaxShiftBy, c.By > MaxShiftBy:
		return answer(because(Invalid, "by_s: must be within %d days", MaxShiftBy/hour/24))
	case c.From < 0, c.From > c.Window, c.Window > 0 && (n != 1 || c.By == 0): // Flights that moved by different times could meet.
		return answer(because(Invalid, "only a flight that is moved by itself has a window"))
	}
	for i, f := range c.Flights {
		if e := s.get(f.ID); c.By != 0 && t.checkVersion(i, e) == nil {
			t.filingOf(s, i, e)
		}
	}
	return t.apply
}

// filingOf returns the change that would move flight i, whose entry e has passed checkVersion.
func (t *shifting) filingOf(s *state, i int, e *Entry) *filing {
	if was := t.madeFrom[i]; was == nil || was.weight != e.weight || was.Priority != e.Priority {
		f, nonce := &t.Flights[i], t.Nonce
		binary.LittleEndian.PutUint16(nonce[:], uint16(i)) // Each flight gets a token of its own.
		c := t.Change(e)
		c.Nonce, c.OutOfLine, c.Key, c.EndHash, c.Seal, c.bill = nonce, f.OutOfLine, f.Key, f.EndHash, f.Seal, t.bill
		t.madeFrom[i], t.filings[i] = e, newFiling(s, t.party, c)
	}
	return t.filings[i]
}

// Change returns the change of plan that the shift asks for a flight. Its window is no longer than that plan allows.
func (c *Shift) Change(e *Entry) *Commit {
	window := min(c.Window, longestWindow(e.Plan))
	return &Commit{
		ID: e.ID, Source: FromFlight, Basis: c.Basis, IfMatch: e.Token, Priority: e.Priority, Plan: e.Plan.Shift(c.By),
		AnswerBy: c.AnswerBy, Window: window, From: min(c.From, window), OutranksFreely: e.OutranksFreely,
	}
}

// Refusal returns the verdict on a flight that the shift may not touch whatever the sky holds, as this copy sees it, or else nil.
func (x *Index) Refusal(c *Shift, e *Entry) *Verdict {
	s := x.state.Load()
	return c.refusal(s.version(), e, s.shownNow.Load(), s.shownPresent.Load())
}

func (c *Shift) refusal(v versions.Pool, e *Entry, now, present int64) *Verdict {
	start, end := e.Plan.Span()
	mayLeaveUnwarned := v >= 7 && e.Footing(present) != Down // Its pilot has not asked for the shift, and may lift off before hearing of it.
	switch {
	case e.mayHaveLeft(v, present), e.hasFlown(), e.State > Activated, e.GivenBack, mayLeaveUnwarned:
		return because(WrongState, "the flight is activated, and its drone may have taken off")
	case c.By == 0:
		return nil
	// Its drone would fly the whole route at the new time, and the first part would not be reserved.
	// An earlier release did not say which plans are whole, but one that is yet to begin has lost nothing but its pad.
	case e.cutPad != nil, !e.whole && start <= present:
		return because(WrongState, "the plan may have been granted without the part that was over; send the whole plan again, at its new time")
	case start+c.By < now, v >= 7 && start+c.By < present: // Pool time trails after an outage.
		return because(Invalid, "by_s: the plan would begin in the past")
	case end+c.By > lastTime:
		return because(Invalid, "by_s: the times are out of range")
	}
	return nil
}

// checkVersion gives the verdict on flight i, unless e is the version that is to move.
func (t *shifting) checkVersion(i int, e *Entry) *Verdict {
	switch {
	case e == nil:
		return notFound()
	case e.Owner != t.party, e.Kind != Reservation, e.Source != FromFlight:
		return notYours()
	case t.HasDone(e):
		return &Verdict{Outcome: Repeated}
	case e.State.Closed():
		return gone(e)
	case e.Token != t.Flights[i].IfMatch:
		return wrongToken()
	case t.By != 0 && t.Flights[i].Work < ShiftWork(e.Plan):
		return because(Invalid, "the plan is more work than was paid for")
	}
	return nil
}

// HasDone reports whether a flight is as the command would leave it.
func (c *Shift) HasDone(e *Entry) bool {
	return e.ShiftedIn == c.Mark || c.By == 0 && e.State == Cancelled
}

// IsShifted reports whether a shift has moved a flight that has yet to pass the checks of its take-off.
// Its pilot may still go by the old times, so it is news, and its activation must name its token.
func (e *Entry) IsShifted() bool {
	return e.ShiftedIn != 0 && e.State <= Activated && e.ActivatedWith == Token{} && !e.hasFlown()
}

// trace is the id to which a shift takes the deed, so that it is known after its provider has lost its records.
func (c *Shift) trace() ID {
	return scoped(string(binary.LittleEndian.AppendUint64(nil, c.Mark)), c.ID)
}

// HasBegun reports whether a Shift with c's ID and Mark has been judged. It is forgotten as any deed is.
func (x *Index) HasBegun(c *Shift) bool {
	trace := c.trace()
	x.ordered.Lock()
	defer x.ordered.Unlock()
	return x.state.Load().deeds.has(trace)
}

func (t *shifting) apply(s *state) *Verdict {
	if !s.fence.clear(scoped(t.party, t.ID), t.Turn) {
		return because(Superseded, "a later try of this shift has begun")
	}
	if t.By != 0 && t.Basis < s.accounts[t.party].enacted {
		return unvetted()
	}
	s.deeds.keep(t.party, t.trace(), shiftDeeds)
	verdicts := t.admit(s)
	if t.By != 0 {
		t.judge(s, verdicts)
	}
	defer s.holdReads()() // A new plan may overlap an old one until both flights are written.
	for i, f := range t.Flights {
		r := s.row(f.ID)
		switch v := verdicts[i]; {
		case v == nil:
			verdicts[i] = &Verdict{Outcome: Done, Entry: s.cancel(r)}
		case v.Outcome == Done:
			v.about(t.move(s, r, t.filings[i]))
		default:
			v.about(r.entry)
		}
	}
	return &Verdict{Outcome: Done, Shifted: verdicts}
}

// admit returns the verdicts that need no search, and nil for each other flight.
func (t *shifting) admit(s *state) []*Verdict {
	verdicts, priority := make([]*Verdict, len(t.Flights)), -1
	for i, f := range t.Flights {
		e := s.row(f.ID).entry
		v := t.checkVersion(i, e)
		switch {
		case v != nil:
		case !s.fence.pass(scoped(t.party, f.ID), t.Basis, s.seq, s.clock.Run):
			v = because(Superseded, "the flight has had another verdict since this command was built")
		default:
			v = t.refusal(s.version(), e, s.clock.Now, s.clock.Present())
		}
		switch {
		case v != nil, t.By == 0:
		case priority >= 0 && e.Priority != priority: // Two priorities may overlap, so their new plans would too.
			v = because(Invalid, "the flights of one command are of one priority")
		default:
			priority = e.Priority
			filing := t.filingOf(s, i, e)
			if v = s.foresee(t.AnswerBy, filing.Window, e.ID, filing.Plan); v == nil {
				v = filing.admit(s, e)
			}
		}
		verdicts[i] = v
	}
	return verdicts
}

// judge gives a verdict to each flight that has none.
func (t *shifting) judge(s *state, verdicts []*Verdict) {
	mayMove := make([]bool, len(verdicts))
	for i, v := range verdicts {
		mayMove[i] = v == nil
	}
	// behind lists, for each flight, those whose new plans overlap its old one.
	behind := make([][]int, len(verdicts))
	var staying []int
	lingering := t.lingeringOf(s, mayMove)
	for i, f := range t.filings {
		if !mayMove[i] {
			continue
		}
		f.fellows = lingering
		verdicts[i] = f.judgeWithout(s, func(h hit) bool {
			j, named := t.numbers[h.id]
			// A claim may have any ID, so the slot must be the flight's own.
			isFellow := named && mayMove[j] && h.slot == s.row(h.id).slot
			if isFellow {
				behind[j] = append(behind[j], i)
			}
			return isFellow
		})
		if verdicts[i].Outcome != Done {
			staying = append(staying, i)
		}
	}
	holdBack := func(staying []int) {
		for ; len(staying) > 0; staying = staying[1:] {
			for _, i := range behind[staying[0]] {
				if verdicts[i].Outcome == Done {
					verdicts[i], staying = Blocked(s.row(t.Flights[staying[0]].ID).entry), append(staying, i)
				}
			}
		}
	}
	holdBack(staying)
	holdBack(t.keepWaysOpen(s, lingering, verdicts))
	for i, f := range t.filings {
		if mayMove[i] && verdicts[i].Outcome != Costly {
			s.settleClaim(f, verdicts[i])
		}
	}
}

// lingeringOf returns the changes of the flights that may move, and that linger by a rival's pad.
func (t *shifting) lingeringOf(s *state, mayMove []bool) (lingering []*filing) {
	for i, f := range t.filings {
		if mayMove[i] && len(f.survey.padsNear(s.rules.Load(), t.party).lingersBy) > 0 {
			lingering = append(lingering, f)
		}
	}
	return lingering
}

// keepWaysOpen judges the ways to pads again if some lingering flights stay, since all were counted at their new times.
// If any of the rest would now hem in a pad, it refuses them all, so that no third look is needed, and returns their numbers.
func (t *shifting) keepWaysOpen(s *state, lingering []*filing, verdicts []*Verdict) (refused []int) {
	moving := slices.DeleteFunc(slices.Clone(lingering), func(f *filing) bool { return verdicts[t.numbers[f.ID]].Outcome != Done })
	hemsIn := func(f *filing) bool {
		f.fellows, f.waysWork = moving, 0
		hemmed := f.hemmedPads(s, s.row(f.ID).entry)
		s.chargeSpent(f.party, f.waysWork)
		return hemmed != nil
	}
	if len(moving) == len(lingering) || lingering[0].Priority > 0 || !slices.ContainsFunc(moving, hemsIn) {
		return nil
	}
	for _, f := range moving {
		i, v := t.numbers[f.ID], &Verdict{Outcome: Refused, PadsHemmed: true}
		v.closeBy(f.near.lingersBy[:min(len(f.near.lingersBy), maxNamedPads)])
		v.Reason = v.refusal()
		verdicts[i], refused = v, append(refused, i)
	}
	return refused
}

// Blocked returns the verdict on a plan that only some entries are in the way of.
func Blocked(by ...*Entry) *Verdict {
	v := &Verdict{Outcome: Refused, Conflicts: by}
	v.Reason = v.refusal()
	return v
}

// judgeWithout gives the verdict on an admitted change, in a sky that lacks some entries.
func (f *filing) judgeWithout(s *state, lacks func(hit) bool) *Verdict {
	deferred := false
	v := f.conclude(s, s.row(f.ID).entry)
	if v == nil {
		f.survey.hits = slices.DeleteFunc(slices.Clone(f.survey.hits), lacks)
		v, deferred = f.weighUp(s, true)
	}
	s.accounts[f.party].draw(s.clock.Run, f.places.work-baseWork)
	s.chargeSpent(f.party, f.waysWork)
	switch {
	case v.Outcome != Done:
		return v
	case deferred:
		return deferral()
	case s.mayMeetMisdated(f.ID, f.granted.Plan):
		return timeBehind()
	}
	return v
}

func (t *shifting) move(s *state, old row, f *filing) *Entry {
	e, was := new(f.entry(s, old.entry)), old.entry
	e.Fingerprint, e.Alternative, e.Delay = was.Fingerprint, was.Alternative, was.Delay+t.By+e.Delay
	e.ShiftedIn, e.Replaced = t.Mark, Token{} // No request for the old plan is a repeat any longer.
	f.noteRivalry(s)
	if e.State.Flying() {
		return s.followNewPlan(old, e, f)
	}
	s.write(old, e, f.granted)
	return e
}
