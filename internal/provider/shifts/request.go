package shifts

// This file checks a request, and chooses the flights that it is about.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Request is a shift.
type Request struct {
	// Operator is whose flights a provider chooses, or client.AllOperators. It is "" for the caller's own.
	Operator string
	// Flights, unless it is nil, are the only ones that Filter may choose. Its Flags are not looked at.
	Flights []string
	Filter  provider.Filter
	// ByUS is how far they move, or 0 to cancel them.
	ByUS int64
	// A flight that cannot move by ByUS is cancelled if CancelBlocked is set, and otherwise may move up to WindowUS later still.
	CancelBlocked bool
	WindowUS      int64
	// Preview, unless it is empty, is that of a dry run of the same request, and chooses the flights: see previewed.go.
	Preview string
}

// check refuses what a caller may not ask, and puts the rest in one form.
func (r *Request) check(c access.Caller) error {
	switch {
	case r.Operator == "" && c.Provider && r.Flights == nil: // Its own flights are seldom what it means.
		return fail.Invalid("operator", "is missing; name the operator whose flights these are, or give %q for all", client.AllOperators)
	case r.Operator == client.AllOperators && r.Flights != nil:
		return fail.Invalid("flights", "are one operator's ids, so name that operator")
	case r.Operator == client.AllOperators:
		return c.MustBeProvider()
	case r.Operator != "":
		if _, err := c.As(r.Operator); err != nil {
			return err
		}
	}
	for i, flight := range r.Flights {
		if err := access.CheckName(fmt.Sprintf("flights[%d]", i), flight); err != nil {
			return err
		}
	}
	r.Flights = slices.Clone(r.Flights)
	slices.Sort(r.Flights)
	r.Flights = slices.Compact(r.Flights)
	return nil
}

// text is the same for two requests only if they ask for the same.
func (r *Request) text() string {
	var area []byte
	if r.Filter.Area != nil {
		area = r.Filter.Area.AppendBinary(nil)
	}
	return fmt.Sprintf("%q %v %v %v %v %q %v %v", r.Operator, r.ByUS, r.CancelBlocked, r.WindowUS, r.Flights == nil, r.Flights, r.Filter.During, area) + r.Preview
}

// whose is the operator whose flights are chosen, or client.AllOperators.
func (t *try) whose() string { return cmp.Or(t.Operator, t.caller.Operator) }

func (t *try) covers(operator string) bool {
	return operator == t.whose() || t.Operator == client.AllOperators
}

// choose returns the flights that the request is about, in order. It also returns the reservations
// that it has passed over, since the book has lost whose they are. It needs both logs to be fresh.
func (t *try) choose(ctx context.Context) (set []chosen, unnamed []string, err error) {
	if t.Flights == nil {
		set, unnamed, err = t.chooseAmongAll(ctx)
	} else {
		set, err = t.chooseByID(ctx)
	}
	if err == nil && t.Request.Preview != "" {
		set, err = t.choosePreviewed(ctx, set)
	}
	switch {
	case err != nil:
		return nil, nil, err
	case ctx.Err() != nil:
		return nil, nil, fail.ErrTooLong
	case len(set) > client.MaxShifted:
		return nil, nil, fail.Invalid("flights", "%d are chosen, and the limit is %d; shift them in parts, the latest first", len(set), client.MaxShifted)
	}
	return set, unnamed, nil
}

func (t *try) chooseByID(ctx context.Context) (set []chosen, _ error) {
	meter := geo.LocalMeter(ctx)
	for _, name := range t.Flights {
		admission.Of(ctx).Yield()
		id, err := t.flights.ID(ctx, access.Caller{Operator: t.whose()}, name)
		if err != nil {
			return nil, err
		}
		switch e, err := t.flights.Find(ctx, id); {
		case err != nil:
			return nil, err
		case e == nil:
			set = append(set, chosen{Operator: t.Operator, Flight: name})
		case t.Filter.HasEntry(e, meter):
			set = append(set, t.chosenAs(t.whose(), name, e))
		}
	}
	return set, nil
}

func (t *try) chooseAmongAll(ctx context.Context) (set []chosen, unnamed []string, _ error) {
	if _, err := t.usage.Unnamed(ctx); err != nil { // It waits for names that are on their way.
		return nil, nil, err
	}
	var ids []index.ID
	t.usage.Each(func(id index.ID, operator string) {
		if operator == "" || t.covers(operator) {
			ids = append(ids, id)
		}
	})
	meter := geo.LocalMeter(ctx)
	for _, id := range ids {
		admission.Of(ctx).Yield()
		e := t.index.Get(id)
		if e == nil || !t.flights.Owns(e) || e.State.Closed() || !t.Filter.HasEntry(e, meter) {
			continue
		}
		switch record, err := t.records.Any(id); {
		case err != nil:
			return nil, nil, fail.Unavailable(fail.TheBook, err)
		case record == nil:
			unnamed = append(unnamed, id.String())
		case t.covers(record.Operator):
			set = append(set, t.chosenAs(record.Operator, record.Flight, e))
		}
	}
	slices.SortFunc(set, func(a, b chosen) int {
		return cmp.Or(cmp.Compare(a.Operator, b.Operator), cmp.Compare(a.Flight, b.Flight))
	})
	slices.Sort(unnamed)
	return set, unnamed, nil
}

func (t *try) chosenAs(operator, name string, e *index.Entry) chosen {
	c := chosen{Flight: name, ID: e.ID, Token: e.Token, Delay: e.Delay, WasClosed: e.State.Closed()}
	if t.Operator != "" {
		c.Operator = operator
	}
	return c
}
