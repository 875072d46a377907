package index

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A fix that is good only to 200 m may lie in a corridor 60 m wide while its drone is far outside. So the place of
// a rough report, and any hazard round it, holds every position that the report allows. If no one volume of the
// plan holds them all, the report spills, and its place is never booked.
//
// Whether the drone conforms is still judged by the position as given. A poor fix is no proof that it has strayed.

const (
	// MaxErrorM is the most by which a report may be wrong, across or in height.
	MaxErrorM = NonconformingRadiusM
	// blurStepM is what errors are rounded up to, so that a place stands for fixes that are about as good.
	blurStepM = 10
	// blurGrainM is the tolerance of geo's SharedLiesIn, and blurBudget bounds its work.
	blurGrainM, blurBudget = 2, 4096
)

// Blur is how far a drone may be from its reported position, across and in height.
// Each is zero up to nearErrorM, which is the error of any fix, and is for the plan's own margins to hold.
type Blur struct{ AcrossM, HeightM int }

// Spill says which way the blur of a report from inside the plan leaves its volume.
type Spill uint8

const (
	noSpill Spill = iota
	spillsInHeight
	spillsAcross // and perhaps in height too
)

func (r Report) blur() Blur {
	rounded := func(errorM float64) int {
		if errorM <= nearErrorM {
			return 0
		}
		return blurStepM * int(math.Ceil(errorM/blurStepM))
	}
	return Blur{rounded(r.ErrorM), rounded(r.HeightErrorM)}
}

func (b Blur) valid() bool {
	return min(b.AcrossM, b.HeightM) >= 0 && max(b.AcrossM, b.HeightM) <= MaxErrorM
}

// fields takes one byte for no blur, and reports whether there is any.
func (b *Blur) fields(k *codec) bool {
	rough := *b != Blur{}
	if k.flag(&rough); rough {
		number(k, &b.AcrossM)
		number(k, &b.HeightM)
	}
	return rough
}

// deepen adds the blur above and below a volume.
func (b Blur) deepen(v geo.Volume) geo.Volume {
	v.FloorM, v.CeilingM = max(v.FloorM-float64(b.HeightM), geo.MinAltitudeM), min(v.CeilingM+float64(b.HeightM), geo.MaxAltitudeM)
	return v
}

// grow adds the blur all round a cylinder.
func (b Blur) grow(v geo.Volume) geo.Volume {
	v.RadiusM += float64(b.AcrossM)
	return b.deepen(v)
}

// spillFrom judges a report by a volume that holds its position.
func (r Report) spillFrom(p *geo.Plan, i int) Spill {
	floorM, ceilingM := p.Altitudes(i)
	switch {
	case r.spillsAcross(p, i):
		return spillsAcross
	case r.HeightErrorM <= nearErrorM:
		return noSpill
	case r.AltitudeM-r.HeightErrorM < floorM, r.AltitudeM+r.HeightErrorM >= ceilingM:
		return spillsInHeight
	}
	return noSpill
}

func (r Report) spillsAcross(p *geo.Plan, i int) bool {
	if r.ErrorM <= nearErrorM {
		return false
	}
	var unmetered *geo.Meter
	disc, err := geo.NewPlan([]geo.Volume{{Center: r.Point, RadiusM: r.ErrorM + blurGrainM, CeilingM: 1, End: 1}})
	return err != nil || !unmetered.SharedLiesIn(disc, 0, disc, 0, p, []int{i}, new(blurBudget))
}

// liesIn reports whether a volume's space holds every position that the report allows.
func (r Report) liesIn(p *geo.Plan, i int) bool {
	return spaceHolds(p, i, r.Point, r.AltitudeM) && r.spillFrom(p, i) == noSpill
}

// volumeIn is VolumeAt, but prefers a volume from which the report does not spill.
func (r Report) volumeIn(p *geo.Plan, when int64) int {
	if r.blur() != (Blur{}) {
		whole := lastToEnd(p, func(i int) bool {
			start, end := p.Times(i)
			return start <= when && when < end && r.liesIn(p, i)
		})
		if whole != 0 {
			return whole
		}
	}
	return VolumeAt(p, r.Point, r.AltitudeM, when)
}
