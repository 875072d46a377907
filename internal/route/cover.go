package route

import (
	"math"

	"github.com/golang/geo/r3"
	"github.com/golang/geo/s2"

	"github.com/airpact/airpact/internal/geo"
)

const (
	// sliceBudget is how many volumes a route is cut into before its slices lengthen.
	sliceBudget = 1000
	// radiusM is under the ellipsoid's least radius of curvature by 0.3%, which
	// makes up for the projection of the longest leg.
	radiusM = 6_316_000
	// roundingM covers the rounding of coordinates to seven decimals.
	roundingM = 0.02
)

// coverer turns moves into volumes.
type coverer struct {
	marginM, verticalM, marginS float64
	tolerance, sliceS           float64
	depart                      int64
	durationS                   float64
	endless                     bool // from endlessFromS on, any move may be made at any time
	endlessFromS                float64
	clock                       span // seconds after departure at which the next move starts
	volumes                     []geo.Volume
}

func cover(moves []move, r *Request) (*geo.Plan, error) {
	c := coverer{
		marginM: or(r.MarginM, DefaultMarginM) + roundingM, verticalM: or(r.VerticalMarginM, DefaultVerticalMarginM),
		marginS: or(r.TimeMarginS, DefaultTimeMarginS), tolerance: or(r.SpeedTolerance, DefaultSpeedTolerance),
		depart: r.Depart.UnixMicro(), durationS: or(r.DurationS, 0),
	}
	totalS := 0.0
	for _, m := range moves {
		if geo.DistanceM(m.from.at, m.to.at) > MaxLegM || m.to.radiusM > maxRadiusM {
			return nil, refuse(r.source(), "has a leg over %d km, or a loiter or take-off over %d km wide, near longitude %v, latitude %v; check that place and home",
				MaxLegM/1000, maxRadiusM/1000, m.to.at.Lng, m.to.at.Lat)
		}
		totalS += m.moving.high + m.waitS
	}
	if !(totalS <= maxSeconds) {
		return nil, refuse(r.source(), "would take over a year to fly")
	}
	c.sliceS = max(or(r.SliceS, DefaultSliceS), totalS/sliceBudget)
	for k := range moves {
		// The start is covered by what follows it, if anything does.
		if k > 0 || len(moves) == 1 {
			c.move(&moves[k])
		}
	}
	if c.endless && c.clock.low > c.durationS {
		return nil, refuse("duration_s", "is less than the %.0f s that the route takes at the least", math.Ceil(c.clock.low))
	}
	if len(c.volumes) > geo.MaxVolumes {
		return nil, refuse(r.source(), "needs %d volumes, and the limit is %d; use fewer waypoints, or split the flight", len(c.volumes), geo.MaxVolumes)
	}
	plan, err := geo.NewPlan(c.volumes)
	if err != nil {
		return nil, refuse(r.source(), "gives volumes that cannot be reserved: %v", err)
	}
	return plan, nil
}

func (r *Request) source() string {
	if r.File != "" {
		return "file"
	}
	return "waypoints"
}

func (c *coverer) move(m *move) {
	if m.endless && !c.endless {
		c.endless, c.endlessFromS = true, c.clock.low
	}
	seconds := span{m.moving.low/(1+c.tolerance) + m.waitS, m.moving.high/(1-c.tolerance) + m.waitS}
	clockAt := func(share float64) span { return c.clock.plus(span{share * seconds.low, share * seconds.high}) }
	reachM, lengthM := c.marginM+max(m.from.radiusM, m.to.radiusM), geo.DistanceM(m.from.at, m.to.at)
	if lengthM < 1 {
		c.add(geo.Volume{Center: m.to.at, RadiusM: math.Ceil((reachM+lengthM)*100) / 100}, m.altitude, c.clock.with(clockAt(1)))
		c.clock = clockAt(1)
		return
	}
	// A slice shorter than it is wide would be no tighter.
	slices := max(1, min(math.Ceil(m.moving.high/c.sliceS), math.Floor(lengthM/max(1, 2*reachM))))
	from, to := point(m.from.at), point(m.to.at)
	last, lastShare := from, 0.0
	for k := 1.0; k <= slices; k++ {
		next := s2.Interpolate(k/slices, from, to)
		share, altitude := geo.DistanceM(m.from.at, position(next.Vector))/lengthM, m.altitude
		if k == slices {
			share = 1
		}
		if m.straight {
			altitude = m.altitudeAt(lastShare).with(m.altitudeAt(share))
		}
		c.add(geo.Volume{Polygon: rectangle(last, next, reachM)}, altitude, clockAt(lastShare).with(clockAt(share)))
		last, lastShare = next, share
	}
	c.clock = clockAt(1)
}

func (m *move) altitudeAt(share float64) span {
	from, to := m.from.altitude, m.to.altitude
	return span{from.low + share*(to.low-from.low), from.high + share*(to.high-from.high)}
}

// add gives an outline its altitudes and times, with margins. They are rounded
// outward to 10 cm and to seconds, and past the top, since ranges are half-open.
func (c *coverer) add(v geo.Volume, altitude, seconds span) {
	if c.endless {
		seconds = span{c.endlessFromS, c.durationS}
	}
	v.FloorM, v.CeilingM = math.Floor((altitude.low-c.verticalM)*10)/10, math.Floor((altitude.high+c.verticalM)*10+1)/10
	v.Start = c.depart + int64(math.Floor(seconds.low-c.marginS))*1e6
	v.End = c.depart + int64(math.Floor(seconds.high+c.marginS)+1)*1e6
	c.volumes = append(c.volumes, v)
}

func point(at geo.LngLat) s2.Point { return s2.PointFromLatLng(s2.LatLngFromDegrees(at.Lat, at.Lng)) }

func position(v r3.Vector) geo.LngLat {
	at := s2.LatLngFromPoint(s2.Point{Vector: v})
	return geo.LngLat{Lng: math.Round(at.Lng.Degrees()*1e7) / 1e7, Lat: math.Round(at.Lat.Degrees()*1e7) / 1e7}
}

// rectangle holds everything within reachM of the arc from a to b.
func rectangle(a, b s2.Point, reachM float64) []geo.LngLat {
	along := b.Sub(a.Vector).Normalize().Mul(reachM / radiusM)
	left := a.PointCross(b).Normalize().Mul(reachM / radiusM)
	back, front := a.Sub(along), b.Add(along)
	return []geo.LngLat{position(back.Sub(left)), position(front.Sub(left)), position(front.Add(left)), position(back.Add(left))}
}
