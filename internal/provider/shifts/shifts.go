// Package shifts moves or cancels many of an operator's flights in one call.
//
// A shift takes many commands, so its node can die half way. Its repeat must not choose the set again: a flight
// that had moved might be chosen and move twice, and one that was filed since would be swept along. So each try
// takes these steps.
//
//  1. It gets a verdict of the index on the shift's id. That turns away a late try, shows this node all that was
//     cleared before, and makes every command of an earlier try Superseded.
//  2. It takes over the shift's record in the book (record.go). The first try makes that, with the flights that it
//     chose and the token of each. If the record has an answer already, the try gives that (answer.go).
//  3. It sends commands that name those tokens, so that none can apply twice (move.go). Each is small, and
//     comes after those that make room for it (order.go).
//  4. It saves its answer, unless another try has taken the record over. No flight moves after that.
//
// A restore can lose the record. The index still knows that the shift began, so its repeat then moves nothing.
package shifts

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/usage"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Flights is what a Desk needs of its provider. provider.Writer says what each method does.
type Flights interface {
	Find(ctx context.Context, c provider.Caller, flight string) (*provider.Flight, error)
	MayBeLive(c provider.Caller, flight string) bool
	TakeTurn(ctx context.Context, id index.ID) (uint64, error)
	PrivateID(operator, name string) index.ID
	EndHash(e *index.Entry, basis uint64) [32]byte
	Lineage() provider.Lineage
	MayCertify(ctx context.Context, id index.ID, repeats func(*index.Entry) bool) error
}

// Desk takes shifts at one node. It is safe for concurrent use.
type Desk struct {
	flights  Flights
	logs     *logs.Pair
	usage    *usage.Meter
	proposer *attempts.Proposer
	index    *index.Index
	records  records.Store
	pace     pace
}

// New returns the desk of a provider, whose book b is.
func New(p *provider.Provider, b *book.Book) *Desk {
	return &Desk{provider.WriterOf(p), p.Pair, p.Usage, p.Proposer(), p.Proposer().Index, records.Store{Book: b}, newPace()}
}

// Request is a shift.
type Request struct {
	// Flights, unless it is nil, are the only ones that Filter may choose. Its Flags are not looked at.
	Flights []string
	Filter  provider.Filter
	// ByUS is how far they move, or 0 to cancel them.
	ByUS int64
}

// text is the same for two requests only if they ask for the same.
func (r *Request) text() string {
	var area []byte
	if r.Filter.Area != nil {
		area = r.Filter.Area.AppendBinary(nil)
	}
	return fmt.Sprintf("%v %v %v %v %v %v", r.ByUS, r.Flights == nil, r.Flights, r.Filter.States, r.Filter.During, area)
}

// try is one try of a shift.
type try struct {
	*Desk
	caller provider.Caller
	// head is what all its commands share.
	head index.Shift
	// undos and lineage are the log's, from before its first command.
	undos   int
	lineage provider.Lineage
}

// Shift carries out the shift that a caller has given a name, or what is left of it.
func (d *Desk) Shift(ctx context.Context, c provider.Caller, name string, r Request) (*client.Shift, error) {
	if err := access.CheckName("id", name); err != nil {
		return nil, err
	}
	for i, flight := range r.Flights {
		if err := access.CheckName(fmt.Sprintf("flights[%d]", i), flight); err != nil {
			return nil, err
		}
	}
	r.Flights = slices.Clone(r.Flights)
	slices.Sort(r.Flights)
	r.Flights = slices.Compact(r.Flights)

	id := d.flights.PrivateID(c.Operator, "\x00shift\x00"+name)
	mark := d.flights.PrivateID(c.Operator, "\x00shift\x00"+name+"\x00"+r.text())
	t := &try{d, c, index.Shift{ID: id, Mark: binary.BigEndian.Uint64(mark[:]) | 1, By: r.ByUS}, d.proposer.Log.Undos(), d.flights.Lineage()}
	var err error
	if t.head.Turn, err = d.flights.TakeTurn(ctx, id); err != nil {
		return nil, err
	}
	saved, err := t.takeOver(ctx, r)
	if err != nil {
		return nil, err
	} else if saved.Answer != nil {
		return t.answerAgain(ctx, saved.Answer)
	}
	members, err := t.carryOut(ctx, saved.Chosen)
	if err == nil {
		saved.Answer, err = t.answer(ctx, name, members, saved.Unnamed)
	}
	if err != nil || t.finish(ctx, saved) != nil {
		return nil, fail.UnknownOutcome()
	}
	return saved.Answer, nil
}

// choose returns the flights that a request is about, in order of id. It needs both logs to be fresh.
func (t *try) choose(ctx context.Context, r Request) (set []chosen, err error) {
	names := r.Flights
	if names == nil {
		err = t.records.Flights(t.caller.Operator, "", func(flight string, closed bool) bool {
			if !closed || t.flights.MayBeLive(t.caller, flight) {
				names = append(names, flight)
			}
			return ctx.Err() == nil
		})
	}
	if err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	meter := geo.LocalMeter(ctx)
	for _, name := range names {
		admission.Of(ctx).Yield()
		switch f, err := t.flights.Find(ctx, t.caller, name); {
		case err != nil:
			return nil, err
		case r.Flights == nil && (f == nil || f.Entry.State.Closed()):
		case f == nil:
			set = append(set, chosen{Flight: name})
		case r.Filter.HasEntry(f.Entry, meter):
			set = append(set, chosen{Flight: name, ID: f.Entry.ID, Token: f.Entry.Token})
		}
	}
	switch {
	case ctx.Err() != nil:
		return nil, provider.ErrTooLong
	case len(set) > client.MaxShifted:
		return nil, fail.Invalid("flights", "%d are chosen, and the limit is %d; shift them in parts, the latest first", len(set), client.MaxShifted)
	}
	return set, nil
}

// unnamed returns the reservations that choose would pass over, since the book has lost whose they are.
// It comes before choose, since it waits for names that are on their way.
func (t *try) unnamed(ctx context.Context, r Request) (reservations []string, _ error) {
	if r.Flights != nil {
		return nil, nil
	}
	ids, err := t.usage.Unnamed(ctx)
	meter := geo.LocalMeter(ctx)
	for _, id := range ids {
		admission.Of(ctx).Yield()
		if e := t.index.Get(id); e != nil && r.Filter.HasEntry(e, meter) {
			reservations = append(reservations, id.String())
		}
	}
	return reservations, err
}

// refuse keeps a new shift within its operator's limits. Whoever has a flight to cancel may always do that.
func (t *try) refuse(ctx context.Context, set []chosen) error {
	isLive := func(c chosen) bool {
		e := t.index.Get(c.ID)
		return e != nil && !e.State.Closed()
	}
	if t.head.By != 0 {
		if err := t.usage.RefuseSuspended(ctx, t.caller, t.head.ID); err != nil {
			return err
		}
	} else if slices.ContainsFunc(set, isLive) {
		return nil
	}
	return t.usage.RefuseOverFiled(ctx, t.caller, &index.Commit{ID: t.head.ID})
}
