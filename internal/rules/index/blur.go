package index

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A fix that is good only to 200 m may lie in a corridor 60 m wide while its drone is far outside. So a rough report
// whose error leaves its volume gets one more in its place: a fringe, which holds every position that the report allows.
// No plan holds a fringe, so it blocks even while the rest of the place is booked (place_blocks.go).
//
// Whether the drone conforms is still judged by the position as given. A poor fix is no proof that it has strayed.

const (
	// fringeSlackM is what a fringe adds to the error all round: a Fix's rounding, and room for the next reports.
	fringeSlackM = 20
	// A cylinder round a Fix holds any error up to these, across and in height.
	heldAcrossM, heldHeightM = 100, 40
	// blurGrainM is the tolerance of geo's SharedLiesIn, and blurBudget bounds its work.
	blurGrainM, blurBudget = 2, 4096
)

// Blur is how far a drone may be from its reported position, across and in height.
// Each is zero up to nearErrorM, which is the error of any fix, and is for the plan's own margins to hold.
type Blur struct{ AcrossM, HeightM int }

func blurOf(r Report) Blur {
	counted := func(errorM float64) int {
		if errorM <= nearErrorM {
			return 0
		}
		return int(math.Ceil(errorM))
	}
	return Blur{counted(r.ErrorM), counted(r.HeightErrorM)}
}

func (b Blur) valid() bool {
	return min(b.AcrossM, b.HeightM) >= 0 && b.AcrossM <= NonconformingRadiusM && b.HeightM <= geo.MaxAltitudeM
}

func (b *Blur) fields(k *codec) {
	number(k, &b.AcrossM)
	number(k, &b.HeightM)
}

// spillFrom returns the part of a report's blur that leaves a volume which holds its position.
func (r Report) spillFrom(p *geo.Plan, i int) Blur {
	floorM, ceilingM := p.Altitudes(i)
	switch heightM := float64(r.blur.HeightM); {
	case r.spillsAcross(p, i):
		return r.blur
	case r.AltitudeM-heightM < floorM, r.AltitudeM+heightM >= ceilingM:
		return Blur{HeightM: r.blur.HeightM}
	}
	return Blur{}
}

func (r Report) spillsAcross(p *geo.Plan, i int) bool {
	if r.blur.AcrossM == 0 {
		return false
	}
	disc, err := geo.NewPlan([]geo.Volume{{Center: r.Point, RadiusM: float64(r.blur.AcrossM + blurGrainM), CeilingM: 1, End: 1}})
	return err != nil || !unmetered().SharedLiesIn(disc, 0, disc, 0, p, []int{i}, new(blurBudget))
}

// liesIn reports whether a volume's space holds every position that the report allows.
func (r Report) liesIn(p *geo.Plan, i int) bool {
	return spaceHolds(p, i, r.Point, r.AltitudeM) && r.spillFrom(p, i) == Blur{}
}

// judgeBlur gives a report from the air a fringe, unless the volume that it is in holds all its error.
func (c *Sight) judgeBlur(plan *geo.Plan, r Report) {
	copied := mayCopy(plan, c.Volumes)
	fitsCylinder := r.blur.AcrossM <= NonconformingRadiusM-heldAcrossM && r.blur.HeightM <= HazardAboveM-altitudeStepM
	isInVolume := c.Course == inPlan && !c.isInReplacedPlan()
	if c.Blur = r.blur; isInVolume && copied {
		c.Blur = r.spillFrom(plan, c.Volumes[0])
	} else if isInVolume && fitsCylinder && r.liesIn(plan, c.Volumes[0]) {
		c.Blur = Blur{}
	}
	if c.Blur != (Blur{}) && !c.fringeKeepsOutline(plan) {
		c.Fix = fixAt(r.Point, r.AltitudeM, 1)
	}
}

// fringeKeepsOutline reports whether only the height is in doubt. A drone over its pad then closes no neighbour's.
func (c *Sight) fringeKeepsOutline(plan *geo.Plan) bool {
	return c.Blur.AcrossM == 0 && mayCopy(plan, c.Volumes)
}

// fringe returns the report's, if it has one.
func (c *Sight) fringe(plan *geo.Plan) []geo.Volume {
	if c.Blur == (Blur{}) {
		return nil
	}
	v := c.around(c.Blur.AcrossM+fringeSlackM, c.Blur.HeightM+fringeSlackM)
	if c.fringeKeepsOutline(plan) {
		own := plan.Volume(c.Volumes[0])
		v.Center, v.RadiusM, v.Polygon = own.Center, own.RadiusM, own.Polygon
	}
	return []geo.Volume{v}
}

// isFringe reports whether a volume of the place's space is its fringe.
func (p *Place) isFringe(i int) bool { return p.fringed && i == p.Space.Len()-1 }

// mayFollow reports whether a volume can be the next to use the sky of a place whose fringe adds only height.
func (p *Place) mayFollow(next geo.Extent) bool {
	return next.Start >= p.due && level(next, p.Space.Extent(0)) && geo.SameOutline(p.Space, 0, p.Space, p.Space.Len()-1)
}

// wideFringe returns the place's fringe, if a hazard's cylinder may not hold it.
func (p *Place) wideFringe() []geo.Volume {
	if !p.fringed {
		return nil
	}
	v := p.Space.Volume(p.Space.Len() - 1)
	if v.RadiusM <= heldAcrossM+fringeSlackM && v.CeilingM-v.FloorM <= 2*(heldHeightM+fringeSlackM) {
		return nil
	}
	return []geo.Volume{v}
}
