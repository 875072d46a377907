package registry

// A flight is cancelled while a subscriber is down, and the index forgets it seconds later. The state then cannot
// show that the subscriber has yet to be told. So whoever notifies keeps a Withdrawal for as long as that is owed.

import (
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/tally"
)

// Withdrawal is enough of a reference that has left the sky to tell of that later.
type Withdrawal struct {
	ID     string     `json:"id"`
	Owner  string     `json:"owner"`
	Kind   index.Kind `json:"kind"`
	Cursor uint64     `json:"cursor"`
	Box    geo.Box    `json:"box"`
	Start  int64      `json:"start"`
	End    int64      `json:"end"`
}

// Withdrawal sums up news that is Gone.
func (n *News) Withdrawal() Withdrawal {
	r := n.Reference()
	x := r.extent
	if r.isOnlyItsPlan() {
		x = reachOf(r.Plan)
	}
	return Withdrawal{ID: r.ID.String(), Owner: r.Owner, Kind: r.Kind, Cursor: n.Cursor, Box: x.box, Start: x.start, End: x.end}
}

// Recall tells of each withdrawal, and of all sky that this node has lately seen vacated, to the base URLs
// that have not heard as far as it. All the news is Gone, so only Standing shows a reference that has just moved.
func (m *Machine) Recall(gone []Withdrawal, heard func(url string) uint64, tell func(News, []tally.Notice)) {
	var saved []vacancy
	for _, w := range gone {
		id, _ := index.ParseID(w.ID) // News.Withdrawal wrote it.
		saved = append(saved, vacancy{id, w.Owner, w.Kind, w.Cursor, extent{box: w.Box, start: w.Start, end: w.End}})
	}
	m.trail.last.Load().applied.Wait() // The listener hears of any later change.
	readers, now := m.readers(heard), m.index.Now()
	for _, v := range append(saved, m.vacated.list()...) {
		if notices := concerned(readers, v.kind, v.held, v.cursor, now); len(notices) > 0 {
			r := &Reference{Entry: &index.Entry{ID: v.id, Owner: v.owner, Kind: v.kind}, extent: v.held}
			tell(News{Cursor: v.cursor, Gone: true, reference: r}, notices)
		}
	}
}
