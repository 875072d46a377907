package geo

import (
	"unsafe"

	"github.com/airpact/airpact/internal/base/prefetch"
)

// Address is where a plan lies. It keeps nothing alive, so the garbage collector passes over it, and it serves only
// to ask for the plan's memory ahead. That is a guess, which is right for a plain plan and harmless for another.
type Address uintptr

// Address returns the plan's.
func (p *Plan) Address() Address { return Address(unsafe.Pointer(p)) }

// Prefetch asks for the whole of a usual plan.
func (a Address) Prefetch() {
	const usualVolumes = 12
	prefetch.At(uintptr(a), unsafe.Sizeof(Plan{})+usualVolumes*unsafe.Sizeof(volume{}))
}

// PrefetchVolume asks for the plan itself, and for volume i.
func (a Address) PrefetchVolume(i int) {
	prefetch.At(uintptr(a), unsafe.Sizeof(Plan{}))
	prefetch.At(uintptr(a)+unsafe.Sizeof(Plan{})+uintptr(i)*unsafe.Sizeof(volume{}), unsafe.Sizeof(volume{}))
}

// PrefetchOutline reads volume i, and asks for its first few positions.
func (p *Plan) PrefetchOutline(i int) {
	v := &p.volumes[i]
	if few := min(v.sent, treeCorners); p.isPlain() {
		prefetch.All(p.shortPositions()[v.first:][:few])
	} else {
		prefetch.All(p.positions[v.first:][:few])
	}
}

// Ref names one volume of a plan.
type Ref struct {
	Plan   *Plan
	Volume int
}

// Prefetch asks for volumes and their outlines. Reaching one takes misses in a row, and here those of many overlap.
func Prefetch(refs []Ref) {
	for _, r := range refs {
		r.Plan.Address().PrefetchVolume(r.Volume)
	}
	for _, r := range refs {
		r.Plan.PrefetchOutline(r.Volume)
	}
}
