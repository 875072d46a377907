package history

// This file keeps a provider's burst of changes in bounded room.
//
// No quota counts the plans that a provider has replaced, and every node holds them until the minute ends. So past
// briefBytes, all further brief versions of one flight become one coarse holding: a box round them, with no volumes.

import (
	"math"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// coarseFormat is that of a page with a coarse holding.
const coarseFormat = 3

// keepsCoarse reports whether such versions are kept at all. Delete it once the oldest live version is 6.
func keepsCoarse(x *index.Index) bool { return x.PoolVersion() >= 6 }

// noPlan is the plan of a coarse holding's entry, since an entry is stored with one. It is never shown.
var noPlan, _ = geo.NewPlan([]geo.Volume{{RadiusM: 1, CeilingM: 1, End: 1}})

// bounds holds some plans. Its numbers are whole, so every processor gets the same.
type bounds struct {
	Box      geo.Box `json:"box"`
	FloorM   int     `json:"floor_m"`
	CeilingM int     `json:"ceiling_m"`
}

func boundsOf(plan *geo.Plan) *bounds {
	floor, ceiling := plan.Altitudes(0)
	for i := range plan.Len() {
		low, high := plan.Altitudes(i)
		floor, ceiling = min(floor, low), max(ceiling, high)
	}
	return &bounds{plan.BoxAround(0, plan.Len()), int(math.Floor(floor)), int(math.Ceil(ceiling))}
}

func (b *bounds) meets(area *geo.Plan) bool {
	floor, ceiling := area.Altitudes(0)
	return b.Box.Meets(area.Box(0)) && float64(b.FloorM) <= ceiling && floor <= float64(b.CeilingM)
}

func (b *bounds) public() *client.Bounds {
	degrees := func(steps int32) float64 { return float64(int64(steps)*360) / (1 << 32) }
	shown := &client.Bounds{
		West: degrees(int32(b.Box.West)), South: degrees(b.Box.South), East: degrees(int32(b.Box.West + b.Box.Width)), North: degrees(b.Box.North),
		FloorM: float64(b.FloorM), CeilingM: float64(b.CeilingM),
	}
	if b.Box.Width == math.MaxUint32 {
		shown.West, shown.East = -180, 180
	}
	return shown
}

type flightKey struct {
	id    index.ID
	owner string
}

// leaveCoarsely adds a version to its flight's coarse holding, which is named for the last.
func (m *minute) leaveCoarsely(h holding) {
	e, box := h.entry, boundsOf(h.entry.Plan)
	h.entry = &index.Entry{
		ID: e.ID, Kind: e.Kind, State: e.State, Priority: e.Priority, Owner: e.Owner, Custodian: e.Custodian, Token: e.Token, Cursor: e.Cursor, Plan: noPlan,
	}
	h.doubt = doubt{UntilLatest: h.UntilLatest, Coarse: box}
	at, found := m.coarse[flightKey{e.ID, e.Owner}]
	if !found {
		m.coarse[flightKey{e.ID, e.Owner}], m.left = len(m.left), append(m.left, h)
		return
	}
	was := m.left[at]
	*box = bounds{was.Coarse.Box.Union(box.Box), min(was.Coarse.FloorM, box.FloorM), max(was.Coarse.CeilingM, box.CeilingM)}
	h.from, h.until, h.UntilLatest = min(was.from, h.from), max(was.until, h.until), max(was.UntilLatest, h.UntilLatest)
	m.left[at] = h
}

// findCoarse is for a minute that was carried. A holding from the minute before takes in no more.
func (m *minute) findCoarse() {
	for at, h := range m.left {
		if h.Coarse != nil && h.entry.Cursor > m.after {
			m.coarse[flightKey{h.entry.ID, h.entry.Owner}] = at
		}
	}
}

// box holds all of a holding's volumes.
func (h holding) box() geo.Box {
	if h.Coarse != nil {
		return h.Coarse.Box
	}
	return h.entry.Plan.BoxAround(0, h.entry.Plan.Len())
}

// isIn reports whether a holding may have had a volume in an area.
func (h holding) isIn(area *geo.Plan) bool {
	if h.Coarse != nil {
		return h.Coarse.meets(area)
	}
	return Overlaps(area, h.entry.Plan)
}
