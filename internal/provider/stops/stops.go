// Package stops keeps a provider's ground stops, which refuse its operators' activations in an area for a while.
//
// A stop is the provider's own rule, so it is in the book and rivals never hear of it. An activation
// has waited for the book to check its credential, so it sees every stop that was answered before it was sent.
// One that was under way by then is sent back to be checked again: see index.Enact.
package stops

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// prefix and an id hold a Stop, as JSON.
	prefix = "h1"
	// MaxStops is the most that a provider has at once. Every activation looks at them all.
	MaxStops = 64
	// MaxVertices is the most in one's area.
	MaxVertices = 256
	// MaxReasonBytes limits a stop's reason.
	MaxReasonBytes = 500
)

// Stop is a ground stop. It holds each ordinary flight that has a volume in its area during its period.
type Stop struct {
	ID     string `json:"id"`
	Reason string `json:"reason,omitempty"`
	// Area is a geo area in its binary form, or nil for everywhere.
	Area []byte `json:"area,omitempty"`
	geo.Period
}

// Outline returns the stop's area, or nil if it holds everywhere.
func (s *Stop) Outline() (*geo.Plan, error) {
	if s.Area == nil {
		return nil, nil
	}
	return geo.DecodeArea(s.Area)
}

// List has a provider's stops. It is safe for concurrent use.
type List struct {
	Book  *book.Book
	Logs  *logs.Pair
	Index *index.Index
}

// Put makes or replaces a stop, and drops those that are over.
func (l List) Put(ctx context.Context, c access.Caller, s Stop) (created bool, _ error) {
	if err := cmp.Or(c.MustBeProvider(), access.CheckName("id", s.ID)); err != nil {
		return false, err
	}
	switch {
	case l.Index.PoolVersion() < 6: // A sibling of an earlier release would go on activating.
		return false, fail.BeforeGate("a ground stop", 6)
	case s.End <= l.Index.Now():
		return false, fail.Invalid("end", "is in the past")
	case len(s.Reason) > MaxReasonBytes:
		return false, fail.Invalid("reason", "has %d bytes; the limit is %d", len(s.Reason), MaxReasonBytes)
	}
	value, _ := json.Marshal(s) // It holds only text, bytes and whole numbers.
	existed, err := l.Logs.WriteRecord(ctx, prefix+s.ID, value, func(txn *book.Txn, adds bool) error {
		others := 0
		err := l.each(func(other Stop, stored []byte) {
			switch key := prefix + other.ID; {
			case other.ID == s.ID:
			case other.End <= l.Index.Now():
				txn.Conditions, txn.Deletes = append(txn.Conditions, book.Equals(key, stored)), append(txn.Deletes, key)
			default:
				others++
			}
		})
		if err != nil || !adds {
			return err
		}
		if others >= MaxStops {
			return fail.Invalid("id", "there are %d ground stops already, which is the limit; lift one, or replace it", others)
		}
		txn.Conditions = append(txn.Conditions, book.Fewer(prefix, uint32(MaxStops+len(txn.Deletes))))
		return nil
	})
	if err != nil {
		return false, err
	}
	return !existed, l.Logs.Enact(ctx)
}

// Lift deletes a stop.
func (l List) Lift(ctx context.Context, c access.Caller, id string) error {
	if err := cmp.Or(c.MustBeProvider(), access.CheckName("id", id)); err != nil {
		return err
	}
	existed, err := l.Logs.WriteRecord(ctx, prefix+id, nil, nil)
	if err == nil && !existed {
		return fail.NotFound("ground stop")
	}
	return err
}

// Local returns the stops of the local book that are not over, in order of id.
func (l List) Local() (stops []Stop, _ error) {
	err := l.each(func(s Stop, _ []byte) {
		if s.End > l.Index.Now() {
			stops = append(stops, s)
		}
	})
	return stops, err
}

func (l List) each(visit func(s Stop, stored []byte)) error {
	var damaged error
	err := l.Book.Scan(book.Prefix(prefix), func(_ string, value []byte) bool {
		var s Stop
		if damaged = json.Unmarshal(value, &s); damaged == nil {
			visit(s, append([]byte(nil), value...))
		}
		return damaged == nil
	})
	if err = cmp.Or(err, damaged); err != nil {
		return fail.Unavailable(fail.TheBook, err)
	}
	return nil
}

// RefuseTakeOff refuses the activation of a flight that a stop holds, unless it is a repeat.
func (l List) RefuseTakeOff(ctx context.Context, flight index.ID) error {
	stops, err := l.Local()
	if err != nil || len(stops) == 0 {
		return err
	}
	if err := l.Logs.Fresh(ctx); err != nil { // The flight may just have been filed or changed at a sibling.
		return err
	}
	e := l.Index.Get(flight)
	if e == nil || e.Priority > 0 || e.State != index.Accepted && !l.Index.AwaitsTakeOffCheck(e) {
		return nil
	}
	s, err := holding(ctx, stops, e.Plan, l.Index.LatePad(e))
	if s == nil {
		return err
	}
	until := time.UnixMicro(s.End).UTC().Format(time.RFC3339)
	return fail.New(http.StatusForbidden, client.CodeGroundStop, "the provider's ground stop %s holds flights here until %s: %s",
		s.ID, until, cmp.Or(s.Reason, "it gives no reason"))
}

// Holding returns a stop of the local book that would hold an ordinary flight with this plan, or nil.
func (l List) Holding(ctx context.Context, plan *geo.Plan) (*Stop, error) {
	stops, err := l.Local()
	if err != nil {
		return nil, err
	}
	return holding(ctx, stops, plan, nil)
}

// holding also looks at the pad of a drone that is late for its plan, unless that is nil.
func holding(ctx context.Context, stops []Stop, plan, pad *geo.Plan) (*Stop, error) {
	for _, s := range stops {
		area, err := s.Outline()
		if err != nil {
			return nil, fail.Unavailable(fail.TheBook, err)
		}
		// The pad is dated by the pool's time, which trails. A stop that has only just begun must hold it too.
		begun := geo.Period{Start: max(s.Start, geo.Always+index.ClockLead) - index.ClockLead, End: s.End}
		if meter := geo.LocalMeter(ctx); plan.Enters(area, s.Period, meter) || pad != nil && pad.Enters(area, begun, meter) {
			return &s, nil
		} else if meter.Over() {
			return nil, fail.ErrTooLong
		}
	}
	return nil, nil
}
