package shifts

// This file sends a shift's commands, until each flight has a final verdict.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// flightsPerSecond is how fast a node sends the flights of all its shifts. Every node applies each of them and
	// tells its streams, so other requests would wait behind a whole set that came at once.
	flightsPerSecond = 2500
	// patience is how many rounds may pass with no flight done, while some have only passing verdicts.
	// It outlasts a higher priority's claim.
	patience = 30
	// sparingPasses is how often only the flights at the heads of queues yield. A flight may head one only once another has yielded.
	sparingPasses = 3
	// vouchEvery is how often a shift makes sure that its caller has not been revoked or suspended.
	vouchEvery = 250 * time.Millisecond
)

// pace is shared by a node's shifts. Each waits for one command at a time, so they take turns.
type pace struct{ *rate.Limiter }

func newPace() pace { return pace{rate.NewLimiter(flightsPerSecond, batchFlights)} }

func (p pace) await(ctx context.Context, flights int) (err error) {
	for ; flights > 0 && err == nil; flights -= batchFlights {
		err = p.WaitN(ctx, min(flights, batchFlights))
	}
	return err
}

// member is one flight of a shift.
type member struct {
	chosen
	// entry is the version that is to move, if a command is needed.
	entry *index.Entry
	// verdict is the latest, and judgedAt the Seq of its command, if it had one.
	verdict  *index.Verdict
	judgedAt uint64
	// yields says that it was blocked, and is now to be cancelled or to look for a later slot. from is the least delay that may be clear.
	yields bool
	from   int64
	// learnt is the key of a member that is choosy.
	learnt []index.Token
}

var wasUndone = &index.Verdict{Outcome: index.WrongState, Reason: "the pool has undone the last change to this flight; read it, and change it by itself"}

var recordLost = &index.Verdict{Outcome: index.WrongState, Reason: "this shift began earlier, and the provider no longer knows which flights it chose; " +
	"read the flight, and give any further shift a new id"}

// isPassing reports whether a verdict says only "not this time". Missed tokens are for this node to take again.
func isPassing(v *index.Verdict) bool {
	return writes.IsTemporaryOrMissed(v) || v.Outcome == index.Costly
}

func (m *member) isBlocked() bool { return m.verdict.Outcome == index.Refused && !isPassing(m.verdict) }

// muster returns the chosen flights. Those that are open need a command, and the others have their verdicts.
func (t *try) muster(ctx context.Context, set []chosen) (members, open []*member, _ error) {
	for _, c := range set {
		admission.Of(ctx).Yield()
		m := &member{chosen: c, verdict: &index.Verdict{Outcome: index.NotFound, Reason: "there is no such flight"}}
		if members = append(members, m); c.ID == (index.ID{}) {
			continue
		}
		e, isUndone, err := t.find(ctx, c.ID)
		if err != nil {
			return nil, nil, err
		} else if e == nil {
			continue
		}
		if m.verdict = t.foregone(c, e, isUndone); m.verdict == nil && c.Unshown {
			m.verdict = notPreviewed
		} else if m.verdict == nil {
			m.entry, open = e, append(open, m)
		}
	}
	return members, open, nil
}

// foregone returns the verdict on a flight, unless that needs a command.
func (t *try) foregone(c chosen, e *index.Entry, isUndone bool) *index.Verdict {
	isOthers := c.Operator != "" && c.Operator != t.caller.Operator
	switch {
	case c.Again && t.WindowUS > 0 && !e.State.Closed(): // Even if it has moved, nothing says how far.
		return recordLost
	case t.head.HasDone(e), t.CancelBlocked && !c.Firm && e.State == index.Cancelled && e.Token == c.Token && !c.WasClosed:
		return &index.Verdict{Outcome: index.Repeated, Entry: e}
	case e.State.Closed():
		return &index.Verdict{Outcome: index.Gone, Reason: "the flight is " + e.State.String()}
	case c.Again:
		return recordLost
	case e.Token != c.Token:
		return &index.Verdict{Outcome: index.WrongToken}
	case isOthers && e.State != index.Accepted:
		return &index.Verdict{Outcome: index.WrongState, Reason: "the flight is activated, so its pilot may take off without asking again; only its operator can shift it"}
	case isOthers && e.Priority > 0:
		return &index.Verdict{Outcome: index.Forbidden, Reason: "the flight has a priority, so only its operator can shift it"}
	case t.ByUS == 0:
	case t.caller.Suspended:
		return &index.Verdict{Outcome: index.Forbidden, Reason: "the provider has suspended this operator since the shift began"}
	case isUndone: // A new token would lift the flag, and its operator might never see it.
		return wasUndone
	case t.entersOthersPad(e):
		return &index.Verdict{Outcome: index.Forbidden, Reason: "the plan enters a pad that the provider keeps for other operators"}
	case e.Priority > t.caller.MaxPriority:
		return &index.Verdict{Outcome: index.Forbidden, Reason: "this credential may not use the flight's priority"}
	}
	return t.index.Refusal(&t.head, e)
}

func (t *try) entersOthersPad(e *index.Entry) bool {
	return t.index.HasPads() && t.usage.PadAgainst(t.caller, e.ID, e.Priority, t.WindowUS, e.Plan.Shift(t.ByUS)) != nil
}

// carryOut gives each member its final verdict.
//
// One flight that is blocked keeps a whole queue behind it in place. So at first only those yield
// that something else blocks, and the rest try again. If that frees too few, they all yield.
func (t *try) carryOut(ctx context.Context, open []*member) error {
	for pass := 0; ; pass++ {
		if err := t.settle(ctx, open); err != nil {
			return err
		}
		open = slices.DeleteFunc(slices.Clone(open), func(m *member) bool { return m.yields || !m.isBlocked() })
		if !slices.ContainsFunc(open, t.mayYield) {
			return nil
		}
		blocked := map[index.ID]bool{}
		for _, m := range open {
			blocked[m.ID] = true
		}
		for _, m := range open {
			isFirstInLine := len(m.verdict.ClosedRegions) > 0 || slices.ContainsFunc(m.verdict.Conflicts, func(e *index.Entry) bool { return !blocked[e.ID] })
			m.yields = t.mayYield(m) && (isFirstInLine || pass >= sparingPasses)
		}
	}
}

func (t *try) mayYield(m *member) bool { return !m.Firm && (t.CancelBlocked || t.WindowUS > 0) }

// settle makes rounds until no member could fare better in another.
func (t *try) settle(ctx context.Context, open []*member) error {
	for idle := 0; ; attempts.Pause(ctx, attempts.RetryPause) {
		if err := t.round(ctx, open); err != nil {
			return err
		}
		if idle++; slices.ContainsFunc(open, func(m *member) bool { return m.verdict.Outcome.OK() }) {
			idle = 0
		}
		if open = unsettled(open, t.head.Mark); len(open) == 0 || idle > patience {
			return nil
		}
	}
}

// unsettled returns the members of a round that could fare better in another. Those are the ones with
// passing verdicts, and the ones that are blocked only by members which have gone, or may yet go.
func unsettled(round []*member, mark uint64) (again []*member) {
	waiting, behind := map[*member]int{}, map[index.ID][]*member{}
	var going []*member
	for _, m := range round {
		switch v := m.verdict; {
		case isPassing(v):
			again, going = append(again, m), append(going, m)
		case v.Outcome.OK():
			going = append(going, m)
		case len(v.ClosedRegions) == 0:
			waiting[m] = len(v.Conflicts)
			for _, blocker := range v.Conflicts {
				if blocker.ShiftedIn != mark { // A higher priority may block it from its new place.
					behind[blocker.ID] = append(behind[blocker.ID], m)
				}
			}
		}
	}
	for ; len(going) > 0; going = going[1:] {
		for _, m := range behind[going[0].ID] {
			if waiting[m]--; waiting[m] == 0 {
				again, going = append(again, m), append(going, m)
			}
		}
	}
	return again
}

// round gets a verdict on each member. It sends its commands without waiting for the earlier ones'
// verdicts. The log keeps one node's commands in order as a rule, and if it does not, there is another round.
func (t *try) round(ctx context.Context, members []*member) error {
	batches, err := t.order(ctx, members)
	if err != nil {
		return err
	}
	// A later try may have passed the fence, and then lost the record to this one. It may be moving flights,
	// so this try must not answer. Even a command with no flights finds that out.
	if len(batches) == 0 {
		batches = append(batches, nil)
	}
	admission.Of(ctx).StepAside()
	sent := make([]replica.Pending, len(batches))
	for i, batch := range batches {
		if sent[i], err = t.send(ctx, batch); err != nil {
			return err
		}
	}
	for i, batch := range batches {
		result, err := sent[i].Wait(ctx)
		v, _ := result.(*index.Verdict)
		switch {
		case err != nil, v == nil:
			return replica.ErrUnknown
		case v.Outcome == index.TooFast, v.Outcome == index.Unvetted:
			v = &index.Verdict{Shifted: slices.Repeat([]*index.Verdict{v}, len(batch))}
		case v.Outcome != index.Done:
			return replica.ErrUnknown
		}
		for k, m := range batch {
			m.verdict, m.judgedAt = v.Shifted[k], v.Seq
			if err := m.learn(t.index.Reader(admission.Computing(ctx))); err != nil {
				return err
			}
			if m.verdict.Outcome == index.Done && !m.verdict.Entry.State.Closed() { // Its timeline keeps the new plan.
				t.usage.CountFiled(ctx, t.caller, m.verdict, nil, nil, 0)
			}
		}
	}
	return nil
}

func (t *try) send(ctx context.Context, batch []*member) (replica.Pending, error) {
	if err := t.pace.await(ctx, len(batch)); err != nil {
		return nil, err
	}
	if err := t.proposer.AwaitPresent(ctx); err != nil {
		return nil, err
	}
	if vouch := t.call.Origin.AfterHold; vouch != nil && time.Since(t.vouched) >= vouchEvery {
		if t.vouched = time.Now(); vouch(ctx) != nil {
			return nil, replica.ErrUnknown
		}
	}
	basis := max(t.index.Seq(), t.head.Turn)
	if !t.mayStillMove(ctx, batch) {
		return nil, replica.ErrUnknown
	}
	command, err := t.command(t.index.Reader(admission.Computing(ctx)), basis, batch)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	return t.proposer.Log.SubmitSince(t.undos, t.index.Encode(command), replica.Ordinary)
}

// mayStillMove must follow the taking of a command's basis. It is false if a bylaw that has changed
// since the muster bars the batch. The try then ends, and the shift's repeat musters the flights again.
func (t *try) mayStillMove(ctx context.Context, batch []*member) bool {
	if t.ByUS == 0 || t.index.Enacted(t.proposer.Provider) == t.mustered {
		return true
	}
	return t.writes.Vet(ctx, t.call) == nil && !slices.ContainsFunc(batch, func(m *member) bool { return t.entersOthersPad(m.entry) })
}

func (t *try) command(reader *index.Reader, basis uint64, batch []*member) (_ *index.Shift, err error) {
	command := t.head
	command.Basis, command.AnswerBy = basis, t.proposer.AnswerBy()
	for _, m := range batch {
		flight := index.Shifted{ID: m.ID, IfMatch: m.Token, OutOfLine: m.verdict != nil && m.verdict.Outcome == index.Costly}
		switch {
		case m.yields && t.CancelBlocked:
			command.By = 0
		case m.yields:
			command.Window = t.WindowUS
			if flight.OutOfLine { // Every node is spared the search for a slot, and a ticket is the last resort.
				least, found := reader.EarliestDelay(t.proposer.Provider, command.Change(m.entry))
				if !found || least > t.WindowUS {
					least = t.WindowUS
				}
				flight.OutOfLine, m.from = least == m.from, least
			}
			command.From = m.from
		}
		if command.By != 0 {
			change := command.Change(m.entry)
			change.OutOfLine = flight.OutOfLine
			if flight.Key, err = m.keyFor(reader, change); err != nil {
				return nil, err
			}
			flight.Work, flight.Seal, flight.EndHash = index.ShiftWork(m.entry.Plan), m.entry.Seal, t.writes.EndHash(m.entry, command.Basis)
		}
		command.Flights = append(command.Flights, flight)
	}
	return &command, nil
}
