// Package shifts moves or cancels many flights in one call.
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
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/lookup"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/provider/usage"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

// Desk takes shifts at one node. It is safe for concurrent use.
type Desk struct {
	writer   provider.Writer
	writes   *writes.Writer
	flights  *lookup.Finder
	undone   *undone.Keeper
	logs     *logs.Pair
	usage    *usage.Meter
	proposer *attempts.Proposer
	index    *index.Index
	records  records.Store
	pace     pace
}

// New returns the desk of a provider.
func New(p *provider.Provider) *Desk {
	w := provider.WriterOf(p)
	return &Desk{w, p.Writes, w.Flights(), p.Undone, p.Pair, p.Usage, p.Proposer(), p.Proposer().Index, w.Records(), newPace()}
}

// try is one try of a shift.
type try struct {
	*Desk
	Request
	call   writes.Call
	caller access.Caller
	// head is what all its commands share.
	head index.Shift
	// undos and lineage are the log's, from before its first command.
	undos   int
	lineage undone.Lineage
	// vouched is when its caller was last known to have its rights.
	vouched time.Time
	// mustered is what Index.Enacted was before the caller and the flights were checked against the bylaws.
	mustered uint64
}

func (d *Desk) begin(ctx context.Context, call writes.Call, c access.Caller, name string, r Request) (*try, error) {
	if err := access.CheckName("id", name); err != nil {
		return nil, err
	}
	if err := r.check(c); err != nil {
		return nil, err
	}
	if d.index.PoolVersion() < 6 {
		if err := d.logs.Fresh(ctx); err != nil {
			return nil, err
		} else if d.index.PoolVersion() < 6 {
			return nil, fail.BeforeGate("a shift", 6)
		}
	}
	id := d.writer.PrivateID(c.Operator, "\x00shift\x00"+name)
	mark := d.writer.PrivateID(c.Operator, "\x00shift\x00"+name+"\x00"+r.text())
	head := index.Shift{ID: id, Mark: binary.BigEndian.Uint64(mark[:]) | 1, By: r.ByUS}
	return &try{d, r, call, c, head, d.proposer.Log.Undos(), d.undone.Lineage(), time.Now(), 0}, nil
}

// Shift carries out the shift that a caller has given a name, or what is left of it.
func (d *Desk) Shift(ctx context.Context, call writes.Call, c access.Caller, name string, r Request) (*client.Shift, error) {
	t, err := d.begin(ctx, call, c, name, r)
	if err != nil {
		return nil, err
	}
	if t.head.Turn, err = d.writes.TakeTurn(ctx, call, t.head.ID); err != nil {
		return nil, err
	}
	t.mustered = call.Origin.Vetted
	saved, err := t.takeOver(ctx)
	if err != nil {
		return nil, err
	} else if saved.Answer != nil {
		return t.answerAgain(ctx, saved.Answer)
	}
	members, open, err := t.muster(ctx, saved.Chosen)
	if err == nil {
		err = t.carryOut(ctx, open)
	}
	if err == nil {
		saved.Answer, err = t.answer(ctx, name, members, saved.Unnamed)
	}
	if err != nil || t.finish(ctx, saved) != nil {
		return nil, fail.UnknownOutcome()
	}
	return saved.Answer, nil
}

// find returns a flight, live or closed, or nil, and whether it is flagged as undone. It takes no barrier.
func (t *try) find(ctx context.Context, id index.ID) (_ *index.Entry, isUndone bool, _ error) {
	telling, err := t.lineage.BeginTelling(ctx, t.call, id)
	if err != nil {
		return nil, false, err
	}
	e, err := t.flights.Find(ctx, id)
	return e, e != nil && telling.Flags(e), err
}

// refuse keeps a new shift within its operator's limits. Whoever has a flight to cancel may always do that.
func (t *try) refuse(ctx context.Context, set []chosen) error {
	if t.ByUS != 0 {
		if err := t.usage.RefuseSuspended(ctx, t.caller, t.head.ID); err != nil {
			return err
		}
	}
	for _, c := range set {
		if t.ByUS == 0 && t.flights.IsLive(c.ID) {
			return nil
		}
	}
	return t.usage.RefuseOverFiled(t.caller)
}
