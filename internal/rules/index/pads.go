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

// mayBePad reports whether a volume of a flight's plan can be a pad. The first of a plan that was changed in the air is not.
func (e *Entry) mayBePad(i int) bool {
	if e.beginsAloft && geo.SameOutline(e.Plan, i, e.Plan, firstVolume(e.Plan)) {
		return false
	}
	return mayCopy(e.Plan, []int{i})
}

// hasPad reports whether a pad of the flight's has the outline of a space's first volume.
func (e *Entry) hasPad(space *geo.Plan) bool {
	return findPad(e.Plan, func(i int, _ bool) bool { return e.mayBePad(i) && geo.SameOutline(e.Plan, i, space, 0) }) != 0
}

// PadAt returns one more than the number of the flight's pad that a position is in or under, or zero.
func (e *Entry) PadAt(at geo.LngLat, altitudeM float64) int {
	return findPad(e.Plan, func(i int, _ bool) bool { return e.mayBePad(i) && inOrUnder(e.Plan, i, at, altitudeM) })
}

func inOrUnder(p *geo.Plan, i int, at geo.LngLat, altitudeM float64) bool {
	floorM, ceilingM := p.Altitudes(i)
	return altitudeM < ceilingM && altitudeM >= floorM-HazardBelowM && p.OutlineHolds(i, at)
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
