package index

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A drone that has reported from the air keeps its sky until it is ended, and the
// index sees to that by itself, so that it holds while the drone's provider is down.
//
// The index knows a rough, recent place of each such drone: its Sighting. Nodes
// renew those in batches, far less often than drones report. From the sighting and
// the plan follows one alarm for each activated flight. When it rings, because the
// plan is about to end or the sighting has grown old, the index publishes a hazard
// round that place.
//
// Alarms go by the present, which is the pool's best guess at the true time (see clock.go).
// It runs on while pool time stands still, which is safe because an early alarm only
// reserves more. Hazards lapse by pool time, like all else.

const (
	// LinkLife is how long after its last sighting an activated flight becomes nonconforming.
	LinkLife = 60 * second
	// OverdueLead is how long before a plan ends its drone's hazard is published, so that
	// those who have booked its place hear in time. A new clearance does not rely on it: see foresight.go.
	OverdueLead = second
	// overstayLife is how long a standard intent in the air keeps its last volumes past its end.
	overstayLife = 300 * second
	// MaxSightings is the most flights in one Sight.
	MaxSightings = 256

	// HazardAboveM is how far above a drone the hazard that is drawn round it reaches.
	HazardAboveM = 100
	// HazardBelowM is more, because a drone in trouble comes down.
	HazardBelowM = 500
	// NonconformingRadiusM is the radius of such a hazard.
	NonconformingRadiusM = 500
	// ContingentRadiusM is its radius once the flight is contingent.
	ContingentRadiusM = 1500
	// maxPadM is the widest that a plan's first or last volume may be and count as a pad.
	maxPadM = 2 * NonconformingRadiusM
	// underPadM is how far below a drone that is under its pad's volume the hazard reaches.
	underPadM = 40

	// A sighting is rounded to about 100 m across, and 10 m in height.
	stepsPerDegree, altitudeStepM = 1000, 10
	// hazardWork is what publishing a hazard costs, in the units of expiryBudget.
	hazardWork = 16
)

// present is the best guess at the true time. It belongs to the ordered step.
func (s *state) present() int64 { return max(s.clock.now, s.clock.present) }

// Present is pool time, or a later time while that stands still. Nothing is freed by it.
func (x *Index) Present() int64 { return x.state.Load().shownPresent.Load() }

// Sighting is roughly where a drone was in the air. It is immutable.
type Sighting struct {
	Time int64
	// Lng and Lat are in thousandths of a degree.
	Lng, Lat, AltitudeM int
	// Pad is what PadAt gave for the exact position.
	Pad int
}

// Sighted rounds a valid position of a drone that flies a plan.
func Sighted(p *geo.Plan, at geo.LngLat, altitudeM float64, time int64) Sighting {
	return Sighting{
		Time: time, Lng: int(math.Round(at.Lng * stepsPerDegree)), Lat: int(math.Round(at.Lat * stepsPerDegree)),
		AltitudeM: altitudeStepM * int(math.Round(altitudeM/altitudeStepM)), Pad: PadAt(p, at, altitudeM),
	}
}

// Point returns the sighting's place.
func (g *Sighting) Point() geo.LngLat {
	return geo.LngLat{Lng: float64(g.Lng) / stepsPerDegree, Lat: float64(g.Lat) / stepsPerDegree}
}

// offPad returns the sighting, which may be nil, as it stands under another plan.
func (g *Sighting) offPad() *Sighting {
	if g == nil {
		return nil
	}
	next := *g
	next.Pad = 0
	return &next
}

func (g *Sighting) fields(k *codec) {
	number(k, &g.Time)
	number(k, &g.Lng)
	number(k, &g.Lat)
	number(k, &g.AltitudeM)
	number(k, &g.Pad)
}

// PadAt returns one more than the number of the pad that a position is in or
// under, or zero. A plan's pads are its first and last volumes, if they are small.
// A drone that is out of its time there closes that pad alone, and not its neighbours.
func PadAt(p *geo.Plan, at geo.LngLat, altitudeM float64) int {
	first, last := p.Span()
	for i := range p.Len() {
		if start, end := p.Times(i); start != first && end != last {
			continue
		}
		floorM, ceilingM := p.Altitudes(i)
		if altitudeM < ceilingM && altitudeM >= floorM-HazardBelowM && isPad(p, i) && p.OutlineHolds(i, at) {
			return i + 1
		}
	}
	return 0
}

func isPad(p *geo.Plan, i int) bool { return i >= 0 && i < p.Len() && p.Box(i).Fits(maxPadM) }

// OverPad returns the hazard of a drone at a pad that PadAt named. It is the pad's
// own volume, and reaches lower only for a drone that is at its floor or under it.
func OverPad(p *geo.Plan, pad int, altitudeM float64, start, end int64) geo.Volume {
	v := p.Volume(pad - 1)
	if altitudeM < v.FloorM+altitudeStepM {
		v.FloorM = max(min(altitudeM, v.FloorM)-underPadM, geo.MinAltitudeM)
	}
	v.Start, v.End = start, end
	return v
}

// Hazard returns what the index would keep for a drone that was sighted here.
func (g *Sighting) Hazard(p *geo.Plan, start, end int64) geo.Volume {
	if g.Pad != 0 {
		return OverPad(p, g.Pad, float64(g.AltitudeM), start, end)
	}
	return Cylinder(g.Point(), float64(g.AltitudeM), NonconformingRadiusM, start, end)
}

// Cylinder returns the hazard of a drone anywhere else.
func Cylinder(at geo.LngLat, altitudeM, radiusM float64, start, end int64) geo.Volume {
	ceilingM := min(max(altitudeM+HazardAboveM, geo.MinAltitudeM+HazardAboveM+HazardBelowM), geo.MaxAltitudeM)
	return geo.Volume{Center: at, RadiusM: radiusM, FloorM: ceilingM - HazardAboveM - HazardBelowM, CeilingM: ceilingM, Start: start, End: end}
}

// Sight records where drones are. Flights that the sender does not watch are passed
// over. If there is just one, the verdict is about it. It makes no Change.
type Sight struct{ Flights []Sighter }

// Sighter is one flight in a Sight.
type Sighter struct {
	ID ID
	// Token names the plan that Pad refers to.
	Token Token
	Sighting
}

func (c *Sight) fields(k *codec) {
	list(k, &c.Flights, MaxSightings, func(f *Sighter) {
		k.array(f.ID[:])
		k.array(f.Token[:])
		f.fields(k)
	})
}

func (c *Sight) prepare(_ *state, party string) step {
	return func(s *state) *Verdict {
		v := &Verdict{Outcome: Done}
		for _, f := range c.Flights {
			if one := s.sight(party, f); len(c.Flights) == 1 {
				v = one
			}
		}
		return v
	}
}

func (s *state) sight(party string, f Sighter) *Verdict {
	r, latest := s.row(f.ID), s.present()+ClockLead
	if r.entry == nil {
		return notFound()
	} else if v := r.entry.checkWatcher(party); v != nil {
		return v.about(r.entry)
	} else if !f.Point().Valid() || s.legacy.Load() {
		return because(Invalid, "point: is not a position")
	}
	seen, was := f.Sighting, r.entry.Seen
	seen.Time = min(seen.Time, latest)
	if was != nil && was.Time > seen.Time && was.Time <= latest {
		return &Verdict{Outcome: Repeated, Entry: r.entry}
	}
	if f.Token != r.entry.Token || !isPad(r.entry.Plan, seen.Pad-1) {
		seen.Pad = 0
	}
	e := *r.entry
	e.Seen = &seen
	s.swap(s.entries, r, &e, nil, s.cursor)
	if e.Overdue && e.State == Activated && (was.Pad != seen.Pad || seen.Pad == 0 || was.AltitudeM != seen.AltitudeM) {
		_, end := e.Plan.Span()
		s.keepSky(&e, end) // It has moved in its last second.
	}
	return &Verdict{Outcome: Done, Entry: &e}
}

// underWay reports whether e, which may be nil, is a flight that cannot wait for a later slot.
func (e *Entry) underWay(present int64) bool {
	if e == nil || !e.State.Flying() {
		return false
	}
	start, _ := e.Plan.Span()
	return e.Seen != nil || e.State != Activated || start <= present+ClockLead
}

// holdsDrone reports whether a new plan holds the place where old's drone is, if that is in the air.
// The proposer knows that place exactly, and says so in LeavesDrone; the index checks it roughly.
// This applies to a flight that is off nominal too, since a hazard can follow its drone only near the plan.
func (a Alternative) holdsDrone(old *Entry, present int64) bool {
	if old == nil || old.Seen == nil {
		return true
	}
	around := old.Seen.box().Grown(NonconformingRadiusM)
	for i := 0; i < a.Plan.Len() && !a.LeavesDrone; i++ {
		if start, end := a.Plan.Times(i); start <= present+2*ClockLead && present < end && around.Meets(a.Plan.Box(i)) {
			return true
		}
	}
	return false
}

// checkHoldsDrone refuses a commit that has no plan which holds its drone.
func (c *Commit) checkHoldsDrone(old *Entry, present int64) *Verdict {
	if c.eligible(old, present) == 0 {
		return leavesDrone()
	}
	return nil
}

func leavesDrone() *Verdict {
	return because(WrongState, "volumes: the drone is in the air, so the new plan must hold its last reported position "+
		"from now on; if it does, report the position again first")
}

func (g *Sighting) box() geo.Box {
	const turn = 360 * stepsPerDegree
	lat := int32(int64(g.Lat) << 32 / turn)
	return geo.Box{West: uint32(int64(g.Lng) << 32 / turn), South: lat, North: lat}
}
