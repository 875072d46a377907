package crewed

// This file draws the sky ahead of an aircraft.

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// outlook says how much sky is drawn: for how long, with what margins, and by what share of its length it widens to each side.
type outlook struct{ seconds, marginM, verticalMarginM, spread float64 }

// An aircraft must always have the first of these. It is given the second, so that one write serves for many tracks.
var (
	needed = outlook{seconds: 30, marginM: 75, verticalMarginM: 60}
	given  = outlook{seconds: 45, marginM: 150, verticalMarginM: 100, spread: 0.1}
)

const (
	// Below hoverMS a heading says little, so the aircraft gets a circle. One whose speed is unknown is taken to have unknownMS.
	hoverMS, unknownMS = 5, 20
	// These keep an envelope within the index's limits, by giving a fast aircraft fewer seconds.
	longestM, widestRadiusM, mostClimbM = 7000, 2500, 600
	// Accuracies count for no more than these.
	worstAccuracyM, worstVerticalAccuracyM = 500, 300
	// lead is how long before its track an envelope starts. A track may be dated so far ahead.
	lead = index.ReportLead
)

// ahead returns the sky that the aircraft may be in.
func (t Track) ahead(o outlook) geo.Volume {
	speedMS, reachM := t.SpeedMS.Value, float64(longestM)
	if !t.SpeedMS.Known {
		speedMS = unknownMS
	}
	heads := t.SpeedMS.Known && t.TrackDeg.Known && speedMS >= hoverMS
	if !heads {
		reachM = widestRadiusM
	}
	seconds := o.seconds * min(1, reachM/(speedMS*given.seconds), mostClimbM/(math.Abs(t.ClimbMS)*given.seconds))
	marginM, lengthM := o.marginM+min(t.AccuracyM.Value, worstAccuracyM), speedMS*seconds
	aboveM, climbM := o.verticalMarginM+min(t.VerticalAccuracyM+t.SurfaceErrorM, worstVerticalAccuracyM), t.ClimbMS*seconds
	v := geo.Volume{
		FloorM: max(t.AltitudeM+min(0, climbM)-aboveM, geo.MinAltitudeM), CeilingM: min(t.AltitudeM+max(0, climbM)+aboveM, geo.MaxAltitudeM),
		Start: t.Time - lead, End: t.Time + int64(seconds*float64(second)),
	}
	if heads {
		v.Polygon = t.Point.Facing(math.Remainder(t.TrackDeg.Value, 360)).Wedge(marginM, lengthM+marginM, marginM, marginM+o.spread*lengthM)
	} else {
		v.Center, v.RadiusM = t.Point, marginM+lengthM
	}
	return v
}

// isIn reports whether an envelope holds all the sky that the aircraft needs.
func (t Track) isIn(envelope *geo.Plan) bool {
	want, err := geo.NewPlan([]geo.Volume{t.ahead(needed)})
	if err != nil {
		return false
	}
	mine, its := want.Extent(0), envelope.Extent(0)
	if mine.End > its.End || mine.FloorM < its.FloorM || mine.CeilingM > its.CeilingM {
		return false
	}
	return geo.NewMeter(math.MaxInt64).SharedLiesIn(want, 0, want, 0, envelope, []int{0}, new(1<<12))
}
