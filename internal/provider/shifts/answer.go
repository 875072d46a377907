package shifts

// This file tells an operator what has become of its flights.

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// answer describes what has become of the members.
func (t *try) answer(ctx context.Context, name string, members []*member, unnamed []string) (_ *client.Shift, err error) {
	answer := &client.Shift{ID: name, Unnamed: unnamed}
	var done []*index.Entry
	for _, m := range members {
		if m.verdict.Outcome.OK() {
			answer.Done, done = append(answer.Done, m.describeDone()), append(done, m.verdict.Entry)
		} else {
			answer.Kept = append(answer.Kept, t.describeKept(m))
		}
	}
	answer.Assurance, err = t.tell(ctx, done)
	return answer, err
}

// answerAgain gives a saved answer. If only a majority held that, the pool may since have certified it, or undone it.
func (t *try) answerAgain(ctx context.Context, answer *client.Shift) (_ *client.Shift, err error) {
	if answer.Assurance == client.Certified {
		return answer, nil
	}
	var standing []*index.Entry
	said := answer.Done
	answer.Done = nil
	for _, done := range said {
		admission.Of(ctx).Yield()
		switch f, err := t.flights.Find(ctx, t.caller, done.ID); {
		case err != nil:
			return nil, err
		case f == nil: // It closed long ago.
			answer.Done = append(answer.Done, done)
		case t.isUndone(done, f):
			answer.Kept = append(answer.Kept, t.describeKept(&member{chosen: chosen{Flight: done.ID}, verdict: undone}))
		default:
			answer.Done, standing = append(answer.Done, done), append(standing, f.Entry)
		}
	}
	slices.SortFunc(answer.Kept, func(a, b client.KeptFlight) int { return cmp.Compare(a.ID, b.ID) })
	if answer.Assurance, err = t.tell(ctx, standing); err != nil {
		return nil, err
	}
	return answer, nil
}

// isUndone reports whether a flight, as it is now, belies what an answer said of it.
func (t *try) isUndone(said client.ShiftedFlight, f *provider.Flight) bool {
	switch e := f.Entry; {
	case t.head.By == 0:
		return !t.head.HasDone(e)
	case t.head.HasDone(e): // A flight whose filing was undone is kept as it last was, but cancelled.
		return f.Undone && e.State.Closed()
	}
	return f.Undone || f.Entry.Token.String() == said.Replaced || f.Entry.ActivatedWith.String() == said.Replaced
}

// tell returns the assurance of some versions of flights, once the book knows of all that could yet be undone.
func (t *try) tell(ctx context.Context, versions []*index.Entry) (assurance string, err error) {
	var telling errgroup.Group
	var uncertified atomic.Bool
	telling.SetLimit(records.BatchRecords)
	shared := admission.Computing(ctx) // It has no ticket, which serves only one goroutine.
	admission.Of(ctx).StepAside()
	for _, e := range versions {
		telling.Go(func() error {
			certified, err := t.lineage.Tell(shared, e)
			uncertified.CompareAndSwap(false, !certified)
			return err
		})
	}
	err = telling.Wait()
	return client.AssuranceOf(!uncertified.Load()), err
}

func (m *member) describeDone() client.ShiftedFlight {
	e := m.verdict.Entry
	start, _ := e.Plan.Span()
	token := e.Token
	if token != m.Token { // It may have been activated since an earlier try moved it.
		token = cmp.Or(e.ActivatedWith, token)
	}
	return client.ShiftedFlight{
		ID: m.Flight, Reservation: e.ID.String(), Replaced: m.Token.String(), Token: token.String(),
		Start: time.UnixMicro(start).UTC(), DelayS: float64(e.Delay) / 1e6,
	}
}

func (t *try) describeKept(m *member) client.KeptFlight {
	v := m.verdict
	kept := client.KeptFlight{ID: m.Flight, Error: client.Problem{Code: v.Outcome.String(), Message: v.Reason}}
	switch {
	case v == undone:
		kept.Error.Code = client.FlagUndone
	case v == recordLost:
		kept.Error.Code = "record_lost"
	case v.Outcome == index.WrongToken:
		kept.Error = client.Problem{Code: "changed", Message: "the flight has been changed or activated since this shift began, and was left as it then was; read it"}
	case len(v.Conflicts) > 0:
		kept.Error.Code, kept.BlockedBy = "conflict", v.Conflicts[0].ID.String()
		if record, _ := t.records.Any(v.Conflicts[0].ID); record != nil && record.Operator == t.caller.Operator { // The answer can do without it.
			kept.Behind = record.Flight
		}
	case len(v.ClosedRegions) > 0:
		kept.Error.Code = "region_closed"
	case isPassing(v):
		kept.Error.Code = "too_fast"
	}
	return kept
}
