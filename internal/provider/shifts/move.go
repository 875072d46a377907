package shifts

// This file sends a shift's commands, until each flight has a final verdict.

import (
	"context"
	"slices"

	"golang.org/x/time/rate"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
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
	// verdict is the latest.
	verdict *index.Verdict
}

var undone = &index.Verdict{Outcome: index.WrongState, Reason: "the pool has undone the last change to this flight; read it, and change it by itself"}

var recordLost = &index.Verdict{Outcome: index.WrongState, Reason: "this shift began earlier, and the provider no longer knows which flights it chose; " +
	"read the flight, and give any further shift a new id"}

// isPassing reports whether a verdict says only "not this time". Missed tokens are for this node to take again.
func isPassing(v *index.Verdict) bool {
	onlyMissed := v.Outcome == index.Refused && len(v.Conflicts)+len(v.ClosedRegions) == 0
	return provider.IsTemporary(v) || v.Outcome == index.Costly || onlyMissed
}

// carryOut returns the chosen flights, each with its verdict.
func (t *try) carryOut(ctx context.Context, set []chosen) ([]*member, error) {
	members := make([]*member, len(set))
	var open []*member
	for i, c := range set {
		admission.Of(ctx).Yield()
		f, err := t.flights.Find(ctx, t.caller, c.Flight)
		if err != nil {
			return nil, err
		}
		members[i] = &member{chosen: c, verdict: t.foregone(c, f)}
		if members[i].verdict == nil {
			members[i].entry, open = f.Entry, append(open, members[i])
		}
	}
	for idle := 0; ; attempts.Pause(ctx, attempts.RetryPause) {
		if err := t.round(ctx, open); err != nil {
			return nil, err
		}
		if idle++; slices.ContainsFunc(open, func(m *member) bool { return m.verdict.Outcome.OK() }) {
			idle = 0
		}
		if open = unsettled(open, t.head.Mark); len(open) == 0 || idle > patience {
			return members, nil
		}
	}
}

// foregone returns the verdict on a flight, which is nil if it does not exist, unless that needs a command.
func (t *try) foregone(c chosen, f *provider.Flight) *index.Verdict {
	switch {
	case f == nil, c.ID == index.ID{}:
		return &index.Verdict{Outcome: index.NotFound, Reason: "there is no such flight"}
	case t.head.HasDone(f.Entry):
		return &index.Verdict{Outcome: index.Repeated, Entry: f.Entry}
	case f.Entry.State.Closed():
		return &index.Verdict{Outcome: index.Gone, Reason: "the flight is " + f.Entry.State.String()}
	case c.Again:
		return recordLost
	case f.Entry.Token != c.Token:
		return &index.Verdict{Outcome: index.WrongToken}
	case t.head.By == 0:
	case t.caller.Suspended:
		return &index.Verdict{Outcome: index.Forbidden, Reason: "the provider has suspended this operator since the shift began"}
	case f.Undone: // A new token would lift the flag, and its operator might never see it.
		return undone
	case f.Entry.Priority > t.caller.MaxPriority:
		return &index.Verdict{Outcome: index.Forbidden, Reason: "this credential may not use the flight's priority"}
	case t.usage.PadAgainst(t.caller, f.Entry.ID, f.Entry.Priority, f.Entry.Plan.Shift(t.head.By)) != nil:
		return &index.Verdict{Outcome: index.Forbidden, Reason: "the plan enters a pad that the provider keeps for other operators"}
	}
	return nil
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
		case v.Outcome == index.TooFast:
			v = &index.Verdict{Shifted: slices.Repeat([]*index.Verdict{v}, len(batch))}
		case v.Outcome != index.Done:
			return replica.ErrUnknown
		}
		for k, m := range batch {
			m.verdict = v.Shifted[k]
			if m.verdict.Outcome == index.Done && t.head.By != 0 { // Its timeline keeps the new plan.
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
	command, reader := t.head, t.index.Reader(admission.Computing(ctx))
	command.Basis, command.AnswerBy = max(t.index.Seq(), t.head.Turn), t.proposer.AnswerBy()
	for _, m := range batch {
		flight := index.Shifted{ID: m.ID, IfMatch: m.Token}
		if e := t.index.Get(m.ID); e != nil && command.By != 0 {
			var err error
			if flight.Key, err = reader.Key(&index.Commit{ID: e.ID, Priority: e.Priority, Plan: e.Plan.Shift(command.By)}); err != nil {
				return nil, err
			}
			flight.Work, flight.Seal, flight.EndHash = index.ShiftWork(m.entry.Plan), e.Seal, t.flights.EndHash(e, command.Basis)
			flight.OutOfLine = m.verdict != nil && m.verdict.Outcome == index.Costly
		}
		command.Flights = append(command.Flights, flight)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return t.proposer.Log.SubmitSince(t.undos, t.index.Encode(&command), replica.Ordinary)
}
