package check

import (
	"math"
	"sync"
)

// The axes of a box. Each is scaled so that a typical search spans about one unit.
const (
	axisX = iota
	axisY
	axisZ
	axisFlightTime
	axisAltitude
	axisRunTime // when, during the run, a volume may have been in the index
	axes
)

const (
	unitM          = 1000
	unitAltitudeM  = 300
	unitFlightTime = 600e6
	unitRunTime    = 30e6
	boxLimit       = 1e6 // stands for unbounded
)

// box holds the low ends of its ranges, then the negated high ends, so that a
// union is a minimum.
type box [2 * axes]float32

func (b *box) set(axis int, low, high float64) {
	b[axis] = math.Nextafter32(float32(max(-boxLimit, min(boxLimit, low))), -2*boxLimit)
	b[axes+axis] = math.Nextafter32(float32(max(-boxLimit, min(boxLimit, -high))), -2*boxLimit)
}

func (b *box) touches(o *box) bool {
	for i := range axes {
		if b[i] > -o[axes+i] || o[i] > -b[axes+i] {
			return false
		}
	}
	return true
}

// span is a closed range of times.
type span struct{ from, to int64 }

// boxAround bounds a solid flown at some time in flown, as known during run.
// epoch is any time near the run.
func boxAround(s solid, flown, run span, epoch int64) box {
	low, high := s.points[0], s.points[0]
	for _, p := range s.points[1:] {
		low.X, low.Y, low.Z = min(low.X, p.X), min(low.Y, p.Y), min(low.Z, p.Z)
		high.X, high.Y, high.Z = max(high.X, p.X), max(high.Y, p.Y), max(high.Z, p.Z)
	}
	pad := (s.RadiusM+gapM)/leastRadiusM + high.Sub(low).Norm2()/2 // the second term covers the sphere's bulge
	const scale = equatorM / unitM
	var b box
	b.set(axisX, (low.X-pad)*scale, (high.X+pad)*scale)
	b.set(axisY, (low.Y-pad)*scale, (high.Y+pad)*scale)
	b.set(axisZ, (low.Z-pad)*scale, (high.Z+pad)*scale)
	b.set(axisAltitude, s.FloorM/unitAltitudeM, s.CeilingM/unitAltitudeM)
	b.set(axisFlightTime, float64(flown.from-epoch)/unitFlightTime, float64(flown.to-epoch)/unitFlightTime)
	b.set(axisRunTime, float64(run.from-epoch)/unitRunTime, float64(run.to-epoch)/unitRunTime)
	return b
}

// item is one volume of one state.
type item struct {
	box    box
	state  int32
	volume int32
}

// tree is a static hierarchy of boxes.
type tree struct {
	box         box
	left, right *tree
	items       []item // only in a leaf
}

const (
	leafItems     = 12
	parallelItems = 20_000
	sampledItems  = 64
)

// newTree reorders items and keeps them.
func newTree(items []item) *tree {
	t := &tree{}
	for i := range t.box {
		t.box[i] = 2 * boxLimit
	}
	if len(items) <= leafItems {
		t.items = items
		for i := range items {
			t.include(&items[i].box)
		}
		return t
	}
	cut := split(items)
	if len(items) > parallelItems {
		var building sync.WaitGroup
		building.Go(func() { t.left = newTree(items[:cut]) })
		t.right = newTree(items[cut:])
		building.Wait()
	} else {
		t.left, t.right = newTree(items[:cut]), newTree(items[cut:])
	}
	t.include(&t.left.box)
	t.include(&t.right.box)
	return t
}

func (t *tree) include(b *box) {
	for i, end := range b {
		t.box[i] = min(t.box[i], end)
	}
}

// split partitions items about the mean of the end that varies most. Treating
// low and high ends apart sets long-lived and huge volumes aside early.
func split(items []item) int {
	var sum, squares [2 * axes]float64
	n := 0.0
	for i := 0; i < len(items); i += 1 + len(items)/sampledItems {
		for end, value := range items[i].box {
			sum[end] += float64(value)
			squares[end] += float64(value) * float64(value)
		}
		n++
	}
	best := 0
	spread := func(end int) float64 { return squares[end] - sum[end]*sum[end]/n }
	for end := range sum {
		if spread(end) > spread(best) {
			best = end
		}
	}
	mean, cut := float32(sum[best]/n), 0
	for i := range items {
		if items[i].box[best] < mean {
			items[i], items[cut] = items[cut], items[i]
			cut++
		}
	}
	if cut == 0 || cut == len(items) {
		return len(items) / 2
	}
	return cut
}

func (t *tree) search(b *box, found func(*item)) {
	if !t.box.touches(b) {
		return
	}
	if t.left != nil {
		t.left.search(b, found)
		t.right.search(b, found)
	}
	for i := range t.items {
		if t.items[i].box.touches(b) {
			found(&t.items[i])
		}
	}
}
