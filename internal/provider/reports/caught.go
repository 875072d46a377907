package reports

// This file lets any node tell whether it has the last report of a drone that a closure may have caught.
//
// Exact positions pass between nodes by messages that may be late or lost. A node that had missed one would start a way out
// from where the drone no longer is. So every report from in or beside a closure is logged, and the log shows its date.

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// besideM is how far a drone can fly out of a closure between two reports.
	besideM = 300
	// A position is sent once its report has been logged, so a read waits lateFor for it.
	lateFor, lateEvery = 300 * time.Millisecond, 10 * time.Millisecond
)

var errNoPosition = fail.New(http.StatusServiceUnavailable, "no_position", "this node has missed the drone's last report: try another node, or report again")

// isAtClosure reports whether a position may be in or beside one of a flight's flags that it has yet to be let out of.
func isAtClosure(e *index.Entry, flags []*index.Entry, at geo.LngLat) bool {
	around, err := geo.NewPlan([]geo.Volume{{Center: at, RadiusM: besideM, CeilingM: 1, End: 1}})
	return err == nil && slices.ContainsFunc(flags, func(flag *index.Entry) bool {
		if flag.Kind == index.Reservation || e.IsLeaving(flag) {
			return false
		}
		for i := range flag.Plan.Len() {
			if flag.Plan.Box(i).Meets(around.Box(0)) {
				return true
			}
		}
		return false
	})
}

// mayBeCaught reports whether a report must be logged for the sake of a way out.
func (r *Report) mayBeCaught(e *index.Entry) bool {
	d := r.desk
	if r.OnGround || e.IsFlightOf(d.id) && !d.isFlagged(e.ID) {
		return false
	}
	if last := e.Places.Believed(); last == nil || last.Dated >= r.Time {
		return false
	}
	reader := d.index.Reader(context.Background())
	if !e.IsFlightOf(d.id) && reader.Trapped(e.ID, r.exact(), 0) == nil { // Only its own provider keeps track of its flags.
		return false
	}
	standing, err := reader.Standing(e)
	return err == nil && isAtClosure(e, standing.Flags, r.Point)
}

// Caught returns a drone's last report, and the Drone of a change that leaves some closures from there.
// That is nil if the drone is not caught, or with an error, if this node cannot tell.
func (d *Desk) Caught(ctx context.Context, e *index.Entry, closures []*index.Entry) (Position, *index.Fix, error) {
	logged := e.Places.Believed()
	if logged == nil {
		return Position{}, nil, nil
	}
	last := d.lastHeard(e.ID)
	for waited := time.Duration(0); last.Time < logged.Dated; last, waited = d.lastHeard(e.ID), waited+lateEvery {
		if logged.Through < d.index.Present()-index.MaxReportAge || !isAtClosure(e, closures, logged.Point()) {
			return Position{}, nil, nil
		} else if waited >= lateFor || ctx.Err() != nil {
			return Position{}, nil, errNoPosition
		}
		time.Sleep(lateEvery)
	}
	return last.Position, d.index.Reader(ctx).Trapped(e.ID, last.exact(), time.Since(last.came).Microseconds()), nil
}
