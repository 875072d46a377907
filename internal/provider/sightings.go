package provider

// This file tells the index roughly where each drone is.
//
// The index itself puts a hazard round a drone that is overdue or silent, at the drone's last
// sighting. So a report is answered only once such a hazard would hold the reported position.
// To keep most reports from waiting for a write, sightings are renewed early, in batches.

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// sightingInterval is how often a node sends the sightings that it has gathered.
	sightingInterval = 500 * time.Millisecond
	// A sighting is renewed at this age, or once the drone is this far from it.
	sightingAge, sightingM, sightingClimbM = index.LinkLife / 4, 200, 50
	// The cylinder round a sighting surely holds a drone that is no further from it than this.
	heldM = index.NonconformingRadiusM - 10
	// roundedM is more than a sighting can be from the position that it was made from.
	roundedM = 100
	// landingLead is how long before a plan's end a drone's arrival at its pad is written at once.
	landingLead = 5 * second
	// A drone that waits on its pad stays this near its first report.
	waitingM, waitingClimbM = 30, 15
)

// sight makes sure that the index knows where the drone of the flight e is.
func (p *Provider) sight(ctx context.Context, e *index.Entry, at Position, now int64) error {
	f := index.Sighter{ID: e.ID, Token: e.Token, Sighting: index.Sighted(e.Plan, at.Point, at.AltitudeM, now)}
	if was := e.Seen; was != nil {
		_, end := e.Plan.Span()
		awayM, climbM := metres(pointOf(was.Point()), pointOf(at.Point)), at.AltitudeM-float64(was.AltitudeM)
		hazard := was.Hazard(e.Plan, now, end)
		held := (was.Pad != 0 || awayM < heldM) && at.AltitudeM >= hazard.FloorM && at.AltitudeM < hazard.CeilingM
		if was.Pad != f.Pad {
			held = held && was.Pad == 0 && end > now+landingLead
		}
		if held {
			if was.Pad != f.Pad || now-was.Time >= sightingAge || awayM >= sightingM || math.Abs(climbM) >= sightingClimbM {
				p.positions.gather(f)
			}
			return nil
		}
	}
	_, err := p.orderUrgent(ctx, func(uint64) index.Command { return &index.Sight{Flights: []index.Sighter{f}} })
	return err
}

func (s *positions) gather(f index.Sighter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent[f.ID] = f
}

// sendSightings needs no answer: if a batch is lost, the next reports gather it again.
func (p *Provider) sendSightings() {
	p.positions.mu.Lock()
	unsent := slices.Collect(maps.Values(p.positions.unsent))
	clear(p.positions.unsent)
	p.positions.mu.Unlock()
	for batch := range slices.Chunk(unsent, index.MaxSightings) {
		p.announce(&index.Sight{Flights: batch})
	}
}

// waitsOnPad reports whether a drone has yet to take off: its plan has not begun, it
// is in or under the plan's first volume, and it is where it first reported from.
func waitsOnPad(e *index.Entry, at, first Position) bool {
	begins, _ := e.Plan.Span()
	if e.Seen != nil || e.State != index.Activated || at.Time >= begins ||
		at.AltitudeM > first.AltitudeM+waitingClimbM || metres(pointOf(first.Point), pointOf(at.Point)) > waitingM {
		return false
	}
	for i := range e.Plan.Len() {
		start, _ := e.Plan.Times(i)
		if _, ceilingM := e.Plan.Altitudes(i); start == begins && at.AltitudeM < ceilingM && e.Plan.OutlineHolds(i, at.Point) {
			return true
		}
	}
	return false
}

// markLeaving tells the index which of a commit's plans leave its drone.
func (p *Provider) markLeaving(c *index.Commit) {
	c.LeavesDrone = p.leavesDrone(c.ID, c.Plan)
	for i, a := range c.Alternatives {
		c.Alternatives[i].LeavesDrone = p.leavesDrone(c.ID, a.Plan)
	}
}

// leavesDrone reports whether a plan would leave out the place from which the
// flight's drone last reported. It allows for a client's clock that is a little ahead.
func (p *Provider) leavesDrone(id index.ID, plan *geo.Plan) bool {
	e := p.index.Get(id)
	if e == nil || e.Seen == nil {
		return false
	}
	at, err := p.positions.get(id)
	if err != nil || at.Time < e.Seen.Time-index.ClockLead && metres(pointOf(at.Point), pointOf(e.Seen.Point())) > roundedM {
		return true // This node has missed the last report, and does not guess.
	}
	now := p.now()
	return !plan.Contains(at.Point, at.AltitudeM, now) && !plan.Contains(at.Point, at.AltitudeM, now+index.ClockLead)
}
