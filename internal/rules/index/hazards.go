package index

import (
	"iter"
	"maps"
	"slices"

	"github.com/airpact/airpact/internal/rules/pooltime"
)

// hazards lists each flight's hazards, and answers what they say about its drone.
// It reads entries and never writes one. Outside the ordered step it needs the lock that guards entries.
type hazards struct {
	byFlight map[ID][]ID // sorted
	entries  rowFinder
}

// rowFinder is a table that can only be read.
type rowFinder interface{ Get(key row) (row, bool) }

// count lists e under its flight if it has one, or takes it off.
func (h *hazards) count(e *Entry, sign int64) {
	if e.Flight == (ID{}) {
		return
	}
	ids := slices.Clone(h.byFlight[e.Flight]) // The ordered step may be ranging over the old list.
	at, _ := slices.BinarySearchFunc(ids, e.ID, ID.Compare)
	switch {
	case sign > 0:
		h.byFlight[e.Flight] = slices.Insert(ids, at, e.ID)
	case len(ids) > 1:
		h.byFlight[e.Flight] = slices.Delete(ids, at, at+1)
	default:
		delete(h.byFlight, e.Flight)
	}
}

// of returns the ids of a flight's hazards, in a list that no later change alters.
func (h *hazards) of(flight ID) []ID { return h.byFlight[flight] }

// all yields each flight that has hazards, in no order.
func (h *hazards) all() iter.Seq2[ID, []ID] { return maps.All(h.byFlight) }

func (h *hazards) row(id ID) row {
	r, _ := h.entries.Get(row{id: id})
	return r
}

// drawn returns the hazard that the index has drawn for a flight.
func (h *hazards) drawn(flight ID) row {
	for _, id := range h.byFlight[flight] {
		if r := h.row(id); r.entry.Drawing == ByIndex {
			return r
		}
	}
	return row{}
}

// publishedBy returns the hazard that party has published for a flight.
func (h *hazards) publishedBy(flight ID, party string) row {
	for _, id := range h.byFlight[flight] {
		if r := h.row(id); r.entry.Owner == party && r.entry.Drawing != ByIndex {
			return r
		}
	}
	return row{}
}

// standIns returns those of a flight's hazards that a new plan or position replaces:
// the index's own, and a standard intent's off-nominal volumes.
func (h *hazards) standIns(flight ID) []ID {
	return slices.DeleteFunc(slices.Clone(h.byFlight[flight]), func(id ID) bool {
		hazard := h.row(id).entry
		return hazard.Drawing != ByIndex && hazard.Source != FromStandard
	})
}

func (h *hazards) hasDeclaredVolumes(flight ID) bool {
	return slices.ContainsFunc(h.byFlight[flight], func(id ID) bool { return isDeclared(h.row(id).entry) })
}

// needsDrawing reports whether the index draws a hazard for a flight that is off nominal. Declared volumes
// say where a drone with no place is, so it gets one only if it has one already, or once it is contingent.
func (h *hazards) needsDrawing(old, e *Entry, why cause) bool {
	switch {
	case e.Places.anyAloft(), why == byWord:
		return true
	case !e.declared:
		return false
	}
	return h.drawn(e.ID).entry != nil || why == byIndex && e.State != old.State
}

// placesLeft returns the run time until the last place of an entry, or of its hazards, lapses.
func (h *hazards) placesLeft(t *pooltime.Clock, e *Entry) int64 {
	lapses := e.Places.lapse()
	for _, id := range h.byFlight[e.ID] {
		lapses = max(lapses, h.row(id).entry.Places.lapse())
	}
	return lapses - t.Run
}

// expiryOf keeps a late drone's flight open for as long as it has a hazard.
func (h *hazards) expiryOf(e *Entry) int64 {
	_, end := e.Plan.Span()
	end = max(end, e.heldUntil())
	for _, id := range h.byFlight[e.ID] {
		_, ends := h.row(id).entry.Plan.Span()
		end = max(end, ends)
	}
	return end
}
