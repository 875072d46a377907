package index

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// In a rush, hundreds of flights ask for one pad and moment, and each is delayed behind all the
// others. So the index remembers how far the last few such pads are booked solid, and the next
// sweep starts from there. That changes no delay. It does change what a sweep costs, which must be
// the same at every node, so this memory is a part of the state, and only the ordered step uses it.

const (
	maxSolids = 8
	// deepQueue is the delay, in stays on the pad, from which a sweep is worth remembering.
	deepQueue = 8
)

// solid says that entries block a plan's first volume at every start in [from, to).
// More plans cannot make that false. It is forgotten when one that is near leaves.
type solid struct {
	// name covers the volume's outline, altitudes and stay, and the priority.
	name           [32]byte
	box            geo.Box
	from, to, stay int64
}

// solids has the least lately used first.
type solids []solid

func (d *solid) fields(k *codec) {
	k.array(d.name[:])
	number(k, &d.box.West)
	number(k, &d.box.Width)
	number(k, &d.box.South)
	number(k, &d.box.North)
	number(k, &d.from)
	number(k, &d.to)
	number(k, &d.stay)
}

// pad returns the survey's first volume as a solid that is still empty. It returns false if the
// survey has no window, or is blocked by other rules than a native flight's.
func (v *survey) pad() (solid, bool) {
	if v.window <= v.from || v.rivalry.plain || len(v.asked.Stack(0)) > 1 {
		return solid{}, false
	}
	first := v.asked.Volume(0)
	stay, start := first.End-first.Start, first.Start+v.from
	text := binary.AppendVarint(binary.AppendVarint(make([]byte, 0, 256), stay), int64(v.rivalry.priority))
	numbers := []float64{first.FloorM, first.CeilingM, first.RadiusM, first.Center.Lng, first.Center.Lat}
	for _, at := range first.Polygon {
		numbers = append(numbers, at.Lng, at.Lat)
	}
	text, _ = binary.Append(text, binary.LittleEndian, numbers) // Numbers always encode.
	return solid{sha256.Sum256(text), v.asked.Box(0), start, start, stay}, true
}

// knownBlocked returns how far past its least delay a survey is known to be blocked. That is zero
// for a flight that has a plan or a hazard already, since those may be among what filled the pad.
func (s *state) knownBlocked(v *survey) int64 {
	if len(s.solids) == 0 {
		return 0
	}
	pad, ok := v.pad()
	if !ok || s.row(v.self).entry != nil || len(s.hazards.of(v.self)) > 0 {
		return 0
	}
	for _, known := range s.solids {
		if known.name == pad.name && known.from <= pad.from && pad.from < known.to {
			return known.to - pad.from
		}
	}
	return 0
}

// deep reports whether a survey that is up to date was delayed far enough to be remembered.
func (v *survey) deep() bool {
	start, end := v.asked.Times(0)
	blocked := v.delay - v.from
	if v.full {
		blocked = v.window - v.from
	}
	return blocked/deepQueue >= end-start
}

// note follows a search in the ordered step. A sweep is not remembered if it was
// cut by a restriction that admits some flights, or by a hold, since those may not block the next.
func (all *solids) note(v *survey) {
	admits := func(t *slot) bool {
		e := t.entry.Load()
		return e.Notice != nil && len(e.Notice.Admits) > 0 || e.isHold()
	}
	if !v.deep() || v.swept.solidTo <= v.from || slices.ContainsFunc(v.swept.witnesses, admits) {
		return
	}
	pad, ok := v.pad()
	if !ok {
		return
	}
	pad.to += v.swept.solidTo - v.from
	*all = slices.DeleteFunc(*all, func(known solid) bool {
		joins := known.name == pad.name && known.from <= pad.to && pad.from <= known.to
		if joins {
			pad.from, pad.to = min(pad.from, known.from), max(pad.to, known.to)
		}
		return joins
	})
	*all = append((*all)[max(0, len(*all)+1-maxSolids):], pad)
}

// forget drops those that a plan which leaves the sky may have been a part of.
func (all *solids) forget(p *geo.Plan) {
	*all = slices.DeleteFunc(*all, func(known solid) bool {
		for i := range p.Len() {
			if start, end := p.Times(i); start < known.to+known.stay && known.from < end && p.Box(i).Meets(known.box) {
				return true
			}
		}
		return false
	})
}
