package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file finds the parts of a plan that matter to its drone: its pads, and its pauses.
//
// A plan's pads are its first and last volumes, if they are small, with any that are stacked on
// them. A drone that is out of its time there closes that pad alone, and not its neighbours.

// maxPadM is the widest that a pad may be.
const maxPadM = 2 * NonconformingRadiusM

func isSmall(p *geo.Plan, i int) bool { return i >= 0 && i < p.Len() && p.Box(i).Fits(maxPadM) }

// firstVolume is the one that starts first, and of several the first that is listed.
func firstVolume(p *geo.Plan) int {
	first, _ := p.Span()
	i := 0
	for p.Extent(i).Start != first {
		i++
	}
	return i
}

// lastVolume is the one that ends last, and of several the last that is listed.
func lastVolume(p *geo.Plan) int {
	_, last := p.Span()
	i := p.Len() - 1
	for p.Extent(i).End != last {
		i--
	}
	return i
}

// findPad returns one more than the number of the first pad that is wanted, or zero.
func findPad(p *geo.Plan, wanted func(i int, takeOff bool) bool) int {
	begins, ends := p.Span()
	first, last := firstVolume(p), lastVolume(p)
	for i := range p.Len() {
		start, end := p.Times(i)
		takeOff := start == begins && geo.SameOutline(p, i, p, first)
		if (takeOff || end == ends && geo.SameOutline(p, i, p, last)) && isSmall(p, i) && wanted(i, takeOff) {
			return i + 1
		}
	}
	return 0
}

func inOrUnder(p *geo.Plan, i int, at geo.LngLat, altitudeM float64) bool {
	floorM, ceilingM := p.Altitudes(i)
	return altitudeM < ceilingM && altitudeM >= floorM-HazardBelowM && p.OutlineHolds(i, at)
}

// PadAt returns one more than the number of the pad that a position is in or under, or zero.
func PadAt(p *geo.Plan, at geo.LngLat, altitudeM float64) int {
	return findPad(p, func(i int, _ bool) bool { return inOrUnder(p, i, at, altitudeM) })
}

// AtFirstPad reports whether a position is in or under the pad from which a plan begins.
func AtFirstPad(p *geo.Plan, at geo.LngLat, altitudeM float64) bool {
	return findPad(p, func(i int, takeOff bool) bool { return takeOff && inOrUnder(p, i, at, altitudeM) }) != 0
}

// mayBeParked reports whether a height is near enough to the floor of the pad from which a plan begins to be that of the ground.
func mayBeParked(p *geo.Plan, altitudeM float64) bool {
	return findPad(p, func(i int, takeOff bool) bool {
		floorM, _ := p.Altitudes(i)
		return takeOff && altitudeM > floorM+parkedM
	}) == 0
}

// keepsPad reports whether a new plan begins on the same outline as the old, and at a height if that did.
func keepsPad(old, next *geo.Plan, altitudeM float64) bool {
	beginsAtHeight := func(p *geo.Plan) bool {
		return findPad(p, func(i int, takeOff bool) bool {
			floorM, ceilingM := p.Altitudes(i)
			return takeOff && floorM <= altitudeM && altitudeM <= ceilingM
		}) != 0
	}
	return geo.SameOutline(old, firstVolume(old), next, firstVolume(next)) && (beginsAtHeight(next) || !beginsAtHeight(old))
}

// hasLeftPad reports whether a plan's first volume is over at a time, and none that is stacked on it has a height then.
func hasLeftPad(p *geo.Plan, altitudeM float64, when int64) bool {
	first := firstVolume(p)
	return p.Extent(first).End <= when && lastToEnd(p, func(i int) bool {
		floorM, ceilingM := p.Altitudes(i)
		return runsAt(p, i, when) && floorM <= altitudeM && altitudeM <= ceilingM && geo.SameOutline(p, i, p, first)
	}) == 0
}

// samePad returns the pad of next that is the same space as a pad of old, or zero.
func samePad(old *geo.Plan, pad int, next *geo.Plan) int {
	if pad == 0 {
		return 0
	}
	return findPad(next, func(i int, _ bool) bool { return sameSpace(old, pad-1, next, i) })
}

func sameSpace(a *geo.Plan, i int, b *geo.Plan, j int) bool {
	v, w := a.Extent(i), b.Extent(j)
	return v.FloorM == w.FloorM && v.CeilingM == w.CeilingM && geo.SameOutline(a, i, b, j)
}

// Unbroken returns the first stretch of a plan's time that ends after from, or else its last. A plan pauses between two stretches.
func Unbroken(p *geo.Plan, from int64) (start, end int64) {
	times := make([][2]int64, p.Len())
	for i := range times {
		times[i][0], times[i][1] = p.Times(i)
	}
	slices.SortFunc(times, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	start, end = times[0][0], times[0][1]
	for _, next := range times[1:] {
		if next[0] > end && end > from {
			break
		} else if next[0] > end {
			start = next[0]
		}
		end = max(end, next[1])
	}
	return start, end
}
