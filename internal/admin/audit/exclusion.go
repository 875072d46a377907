package audit

import (
	"fmt"

	"github.com/airpact/airpact/internal/rules/index"
)

// exclusion checks the no-overlap rule on each reservation that a log entry has
// placed or moved, with a search of its own and not the one that decided it.
type exclusion struct {
	index   *index.Index
	changed map[index.ID]*index.Entry // since the last check
}

func watchExclusion(x *index.Index) *exclusion {
	w := &exclusion{index: x, changed: map[index.ID]*index.Entry{}}
	x.Observe(w)
	return w
}

// Changed implements index.Observer.
func (w *exclusion) Changed(c index.Change) {
	if c.New == nil {
		delete(w.changed, c.Closed.ID)
	} else if c.New.Kind == index.Reservation {
		w.changed[c.New.ID] = c.New
	}
}

// Reset implements index.Observer.
func (w *exclusion) Reset(index.Position) { clear(w.changed) }

func (w *exclusion) check() error {
	defer clear(w.changed)
	for _, e := range w.changed {
		for _, other := range w.index.Overlapping(e) {
			if e.Excludes(other) {
				return fmt.Errorf("it lets reservation %s of %s overlap %s of %s at priority %d", e.ID, e.Owner, other.ID, other.Owner, e.Priority)
			}
		}
	}
	return nil
}
