package geo

// Ref names one volume of a plan.
type Ref struct {
	Plan   *Plan
	Volume int
}

// Prefetch brings volumes into the processor's cache. Reaching one outline takes
// three misses in a row; here those of many volumes are waited for together. Go
// has no prefetch instruction, so it reads them, and the result means nothing.
//
//go:noinline
func Prefetch(refs []Ref) (sum float64) {
	for _, r := range refs {
		sum += r.Plan.volumes[r.Volume].floorM
	}
	for _, r := range refs {
		p, v := r.Plan, &r.Plan.volumes[r.Volume]
		last := v.first + v.sent - 1
		if p.isPlain() {
			sum += float64(p.shortPositions()[v.first].lng ^ p.shortPositions()[last].lat)
		} else {
			sum += p.positions[v.first].Lng + p.positions[last].Lat
		}
	}
	return sum
}
