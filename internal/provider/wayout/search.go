package wayout

// This file draws the ways that a drone might take, and finds the quickest that the index would grant.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/route"
)

const (
	// An exit is sought on so many bearings, in steps of stepM.
	bearings, stepM = 36, 10
	// It ends clearM beyond its own margin from what it leaves, or furtherM beyond that if another flight has that spot.
	clearM, furtherM = 20, 150
	// A drone of which nothing is known flies so fast, in metres a second.
	defaultSpeedMS, defaultClimbMS = 10.0, 3.0
	// A drone with others close by gets these margins, if no way is clear with its own.
	tightMarginM, tightVerticalMarginM = 10, 5
	// widestMarginM fits the room that the index gives. A plan's own margin may be for a whole survey.
	widestMarginM = 45
)

// climbsM are the changes of height that an exit may begin with. None is downward, since the ground may be unknown.
var climbsM = []float64{0, 25, 50}

// search is one look for a drone's ways out.
type search struct {
	*Guide
	flight *index.Entry
	// flags are what an exit must end outside of.
	flags []*index.Entry
	// from and altitudeM are where the drone is.
	from      geo.LngLat
	altitudeM float64
	now       int64
	meter     *geo.Meter
	// turn is the request's. A search that finds nothing tries hundreds of ways, and lets other operators go between them.
	turn *admission.Ticket
}

// ways returns the way that a flight has taken, if that still serves. Otherwise it returns from one to most new ones, the best first.
func (g *Guide) ways(ctx context.Context, e *index.Entry, flags []*index.Entry, wish client.ExitRequest, most int,
	turn *admission.Ticket,
) (ways []*way, taken bool, err error) {
	kept, err := g.Drones.Route(e)
	if err != nil {
		return nil, false, err
	}
	s := &search{Guide: g, flight: e, flags: flags, now: g.Drones.Now(), meter: geo.LocalMeter(ctx), turn: turn}
	h := handlingOf(cmp.Or(kept, &client.Route{}), wish)
	if w := wayOf(kept); w != nil && w.handling == h && s.stillServes(w, wish.Kind) {
		return []*way{w}, true, nil
	}
	catching, err := g.Index.Reader(ctx).Catching(e, flags)
	if err != nil {
		return nil, false, provider.ErrTooLong
	} else if len(catching) == 0 || !s.locate() {
		return nil, false, errNotCaught
	}
	if g.isAeroplane(kept) {
		return nil, false, errAeroplane
	}
	tight := handling{h.speedMS, h.climbMS, min(h.marginM, tightMarginM), min(h.verticalMarginM, tightVerticalMarginM)}
	for _, kind := range []string{client.WayExit, client.WayLanding} {
		for _, h := range slices.Compact([]handling{h, tight}) {
			if len(ways) == 0 && cmp.Or(wish.Kind, kind) == kind {
				ways = s.granted(ctx, s.draw(kind, h), most)
			}
		}
	}
	switch {
	case len(ways) > 0:
		return ways, false, nil
	case ctx.Err() != nil:
		return nil, false, provider.ErrTooLong
	}
	return nil, false, errNoWayOut
}

// isAeroplane reports whether a route, which may be nil, says that its aircraft cannot stop.
func (g *Guide) isAeroplane(r *client.Route) bool {
	if r == nil {
		return false
	} else if r.Aircraft != "" || r.Waypoints != nil {
		return r.Aircraft == "aeroplane"
	}
	flights, err := route.Fly((*route.Request)(r), g.Terrain)
	return err == nil && flights[0].CannotHover
}

func handlingOf(r *client.Route, wish client.ExitRequest) handling {
	return handling{
		speedMS: *cmp.Or(wish.SpeedMS, r.SpeedMS, new(defaultSpeedMS)), climbMS: *cmp.Or(wish.ClimbMS, r.DescentMS, r.ClimbMS, new(defaultClimbMS)),
		marginM:         min(*cmp.Or(r.MarginM, new(route.DefaultMarginM)), widestMarginM),
		verticalMarginM: *cmp.Or(r.VerticalMarginM, new(route.DefaultVerticalMarginM)),
	}
}

// stillServes reports whether a drone keeps to the way that it took, and nothing has come over that way's end.
func (s *search) stillServes(w *way, kind string) bool {
	last := s.flight.Places.Newest()
	hasStrayed := last != nil && last.Course.Astray() && last.Dated > w.depart.UnixMicro()
	if hasStrayed || cmp.Or(kind, w.kind()) != w.kind() {
		return false
	}
	end, altitudeM := w.end()
	return w.lands || s.isOutside(end, s.inTheWay(altitudeM, w.handling, w.depart.UnixMicro()), w.marginM)
}

// locate finds the drone, and returns false if that is on the ground. A node that has restarted has only the index's rough position.
func (s *search) locate() bool {
	logged := s.flight.Places.Believed()
	exact, known := s.Drones.Latest(s.flight.ID)
	switch {
	case known && exact.OnGround:
		return false
	case logged == nil:
		s.from, s.altitudeM = index.Expected(s.flight.Plan, s.now)
	case known && exact.Time >= logged.Dated && logged.Reaches(exact.Point, exact.AltitudeM, exact.Time):
		s.from, s.altitudeM = exact.Point, exact.AltitudeM
	default:
		s.from, s.altitudeM = logged.Point(), float64(logged.AltitudeM)
	}
	return true
}

// draw returns the ways of one kind, the quickest first.
func (s *search) draw(kind string, h handling) (ways []*way) {
	start := []float64{s.from.Lng, s.from.Lat, s.altitudeM}
	add := func(waypoints ...[]float64) {
		ways = append(ways, &way{waypoints: slices.CompactFunc(waypoints, slices.Equal), lands: kind == client.WayLanding, handling: h, depart: time.UnixMicro(s.now).UTC()})
	}
	if kind == client.WayLanding {
		add(start, []float64{s.from.Lng, s.from.Lat, s.altitudeM - 1})
		return ways
	}
	for _, climbM := range climbsM {
		altitudeM := s.altitudeM + climbM
		for _, end := range s.edges(altitudeM, h) {
			add(start, []float64{s.from.Lng, s.from.Lat, altitudeM}, []float64{end.Lng, end.Lat, altitudeM})
		}
	}
	slices.SortStableFunc(ways, func(a, b *way) int { return cmp.Compare(a.seconds(), b.seconds()) })
	return ways
}

// edges walks along every bearing at one height, and returns spots to wait at on those that come out soon enough for the index.
func (s *search) edges(altitudeM float64, h handling) (spots []geo.LngLat) {
	obstacles, walking := s.inTheWay(altitudeM, h, s.now), make([]geo.Heading, bearings)
	for n := range walking {
		walking[n] = s.from.Facing(float64(n*360/bearings - 180))
	}
	for lengthM, limitM := float64(stepM), float64(index.LongestExitM); lengthM <= limitM && !s.meter.Over(); lengthM += max(stepM, lengthM/50) {
		s.turn.Yield()
		walking = slices.DeleteFunc(walking, func(to geo.Heading) bool {
			if !s.isOutside(to.At(lengthM, 0), obstacles, h.marginM+clearM) {
				return false
			}
			spots, limitM = append(spots, to.At(lengthM, 0)), min(limitM, 1.5*lengthM+2*furtherM)
			if further := to.At(lengthM+furtherM, 0); s.isOutside(further, obstacles, h.marginM+clearM) {
				spots = append(spots, further)
			}
			return true
		})
	}
	return spots
}

// inTheWay returns the flags' volumes at a height that are not over, and begin within some minutes of a departure.
func (s *search) inTheWay(altitudeM float64, h handling, depart int64) (volumes []geo.Ref) {
	soon := geo.Extent{Start: s.now, End: max(depart+3*hoverS*second, s.now+1), FloorM: altitudeM - h.verticalMarginM, CeilingM: altitudeM + h.verticalMarginM}
	for _, flag := range s.flags {
		for i := range flag.Plan.Len() {
			if flag.Plan.Extent(i).Meets(soon) {
				volumes = append(volumes, geo.Ref{Plan: flag.Plan, Volume: i})
			}
		}
	}
	return volumes
}

func (s *search) isOutside(at geo.LngLat, obstacles []geo.Ref, byM float64) bool {
	return !slices.ContainsFunc(obstacles, func(o geo.Ref) bool { return s.meter.OutlineNear(o.Plan, o.Volume, at, byM) })
}

// granted returns up to most of some ways that the index would grant, in order. Each ends well apart from those before it.
// An urgent flight is given a way that outranks one more flight only if there is no other.
func (s *search) granted(ctx context.Context, ways []*way, most int) (found []*way) {
	standing, _ := s.Index.Reader(ctx).Standing(s.flight) // If ctx has ended, nothing is found.
	isNew := func(e *index.Entry) bool {
		return !slices.ContainsFunc(standing.Outranks, func(old *index.Entry) bool { return old.ID == e.ID })
	}
	var outranking []*way
	for _, w := range ways {
		s.turn.Yield()
		if len(found) == most || ctx.Err() != nil {
			break
		}
		if slices.ContainsFunc(found, w.endsBeside) || w.fly(s.flight.Plan, s.Terrain) != nil {
			continue
		}
		v, err := s.Index.Reader(ctx).Check(s.Flights.ID(), &index.Commit{ID: s.flight.ID, Priority: s.flight.Priority, Plan: w.plan})
		switch {
		case err != nil, v.Outcome != index.Done:
		case slices.ContainsFunc(v.Outranks, isNew):
			outranking = append(outranking, w)
		default:
			found = append(found, w)
		}
	}
	if len(found) == 0 && len(outranking) > 0 {
		return outranking[:1]
	}
	return found
}

func (w *way) endsBeside(other *way) bool {
	mine, myAltitudeM := w.end()
	theirs, theirAltitudeM := other.end()
	return myAltitudeM == theirAltitudeM && geo.DistanceM(mine, theirs) < 4*w.marginM
}
