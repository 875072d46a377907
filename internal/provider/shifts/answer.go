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
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// answer describes what has become of the members, once that may be told.
func (t *try) answer(ctx context.Context, name string, members []*member, unnamed []string) (_ *client.Shift, err error) {
	var done []*index.Entry
	for _, m := range members {
		if m.verdict.Outcome.OK() && m.verdict.Entry.Priority > 0 { // Lower members have moved since its own verdict.
			if m.verdict.Standing, err = t.index.Reader(ctx).Standing(m.verdict.Entry); err != nil {
				return nil, err
			}
		}
		if m.verdict.Outcome.OK() {
			done = append(done, m.verdict.Entry)
		}
	}
	answer := t.describe(name, members, unnamed, false)
	if answer.Assurance, err = t.tell(ctx, done, answer); err == nil && answer.Assurance != client.Certified {
		err = t.noteKept(ctx, members)
	}
	return answer, err
}

// noteKept has the book record each flight that was kept. An earlier try may have moved it on the branch of a fork that will win.
func (t *try) noteKept(ctx context.Context, members []*member) error {
	var all errgroup.Group
	all.SetLimit(records.BatchRecords)
	shared := admission.Computing(ctx)
	for _, m := range members {
		if e := t.index.Get(m.ID); e != nil && !m.verdict.Outcome.OK() {
			all.Go(func() error { return t.lineage.RecordRefusal(shared, e, cmp.Or(m.judgedAt, t.head.Turn)) })
		}
	}
	return all.Wait()
}

// reviewKept corrects what a saved answer says of each flight that has turned out to be moved after all.
func (t *try) reviewKept(ctx context.Context, kept []client.KeptFlight) error {
	for i, said := range kept {
		admission.Of(ctx).Yield()
		id, err := t.flights.ID(ctx, access.Caller{Operator: cmp.Or(said.Operator, t.caller.Operator)}, said.ID)
		if err != nil {
			return err
		}
		if e := t.index.Get(id); e != nil && e.ShiftedIn == t.head.Mark {
			kept[i] = t.describeKept(&member{chosen: chosen{Operator: said.Operator, Flight: said.ID}, verdict: wasUndone})
		}
	}
	return nil
}

func (t *try) describe(name string, members []*member, unnamed []string, isDry bool) *client.Shift {
	answer := &client.Shift{ID: name, Unnamed: unnamed, DryRun: isDry}
	for _, m := range members {
		if m.verdict.Outcome.OK() {
			answer.Done = append(answer.Done, t.describeDone(m))
		} else {
			kept := t.describeKept(m)
			kept.MayMove = isDry && m.yields
			answer.Kept = append(answer.Kept, kept)
		}
	}
	return answer
}

// answerAgain gives a saved answer. If only a majority held that, the pool may since have certified it, or undone it.
func (t *try) answerAgain(ctx context.Context, answer *client.Shift) (_ *client.Shift, err error) {
	if answer.Repeated = true; answer.Assurance == client.Certified {
		return answer, nil
	}
	if err := t.reviewKept(ctx, answer.Kept); err != nil {
		return nil, err
	}
	var standing []*index.Entry
	said := answer.Done
	answer.Done = nil
	for _, done := range said {
		admission.Of(ctx).Yield()
		id, _ := index.ParseID(done.Reservation) // It was written from one.
		switch e, isUndone, err := t.find(ctx, id); {
		case err != nil:
			return nil, err
		case e == nil: // It closed long ago.
			answer.Done = append(answer.Done, done)
		case t.belies(e, isUndone, done):
			answer.Kept = append(answer.Kept, t.describeKept(&member{chosen: chosen{Operator: done.Operator, Flight: done.ID}, verdict: wasUndone}))
		default:
			answer.Done, standing = append(answer.Done, done), append(standing, e)
		}
	}
	slices.SortFunc(answer.Kept, func(a, b client.KeptFlight) int {
		return cmp.Or(cmp.Compare(a.Operator, b.Operator), cmp.Compare(a.ID, b.ID))
	})
	if answer.Assurance, err = t.tell(ctx, standing, answer); err != nil {
		return nil, err
	}
	return answer, nil
}

// belies reports whether a flight, as it is now, contradicts what an answer said of it.
func (t *try) belies(e *index.Entry, isUndone bool, said client.ShiftedFlight) bool {
	switch {
	case said.Cancelled:
		return e.State != index.Cancelled
	case t.head.HasDone(e): // A flight whose filing was undone is kept as it last was, but cancelled.
		return isUndone && e.State.Closed()
	}
	return isUndone || e.Token.String() == said.Replaced || e.ActivatedWith.String() == said.Replaced
}

// tell returns the assurance of an answer, once the book knows of all the versions in it that could yet be undone.
func (t *try) tell(ctx context.Context, versions []*index.Entry, answer *client.Shift) (assurance string, err error) {
	var all errgroup.Group
	var uncertified atomic.Bool
	all.SetLimit(records.BatchRecords)
	shared := admission.Computing(ctx) // It has no ticket, which serves only one goroutine.
	admission.Of(ctx).StepAside()
	for _, e := range versions {
		all.Go(func() error {
			telling := t.lineage.TellingOfNews(t.call, e.ID)
			tell := telling.Tell
			if e.State.Closed() {
				tell = telling.TellClosed
			}
			told, err := tell(shared, e)
			uncertified.CompareAndSwap(false, !told.Certified)
			return err
		})
	}
	err = all.Wait()
	certified := !uncertified.Load()
	if err == nil && certified && (len(answer.Kept) > 0 || len(answer.Done) == 0) { // No version vouches for what stayed.
		certified, err = t.lineage.CertifiedSoFar(ctx, t.call)
	}
	return client.AssuranceOf(certified), err
}

func (t *try) describeDone(m *member) client.ShiftedFlight {
	e := m.verdict.Entry
	start, _ := e.Plan.Span()
	done := client.ShiftedFlight{
		Operator: m.Operator, ID: m.Flight, Reservation: e.ID.String(), Replaced: m.Token.String(), Token: e.Token.String(),
		Start: time.UnixMicro(start).UTC(), DelayS: float64(e.Delay) / 1e6, MovedS: float64(e.Delay-m.Delay) / 1e6,
		Cancelled: e.State == index.Cancelled,
	}
	if m.Again && !done.Cancelled { // It was chosen after it had moved.
		done.Replaced, done.MovedS = "", float64(t.ByUS)/1e6
	}
	if e.Token != m.Token { // It may have been activated since an earlier try moved it.
		done.Token = cmp.Or(e.ActivatedWith, e.Token).String()
	}
	for _, lower := range m.verdict.Outranks {
		done.Outranks = append(done.Outranks, lower.ID.String())
	}
	return done
}

func (t *try) describeKept(m *member) client.KeptFlight {
	v := m.verdict
	kept := client.KeptFlight{Operator: m.Operator, ID: m.Flight, Error: client.Problem{Code: v.Outcome.String(), Message: v.Reason}}
	switch {
	case v == wasUndone:
		kept.Error.Code = client.FlagUndone
	case v == recordLost:
		kept.Error.Code = "record_lost"
	case v == notPreviewed:
		kept.Error.Code = "not_previewed"
	case v.Outcome == index.WrongToken:
		kept.Error = client.Problem{Code: "changed", Message: "the flight has been changed or activated since this shift chose it, and was left as it then was; read it"}
	case len(v.Conflicts) > 0:
		kept.Error.Code, kept.BlockedBy = "conflict", v.Conflicts[0].ID.String()
		if record, _ := t.records.Any(v.Conflicts[0].ID); record != nil && record.Operator == cmp.Or(m.Operator, t.caller.Operator) { // The answer can do without it.
			kept.Behind = record.Flight
		}
	case len(v.ClosedPads) > 0:
		kept.Error.Code = client.CodePadClosed
	case len(v.ClosedRegions) > 0:
		kept.Error.Code = "region_closed"
	case v.WindowFull:
		kept.Error.Code = "conflict"
	case isPassing(v):
		kept.Error.Code = "too_fast"
	}
	return kept
}
