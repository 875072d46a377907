package provider

// A flag goes once its overlap is over, which is no change of the index. An overlap ends with one
// of its two volumes, so the tracker looks at a flagged flight again whenever any such volume does.

import (
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// lapses holds the pool time at which each flagged flight may next lose a flag. first is no later than any.
type lapses struct {
	at    map[index.ID]int64
	first int64
}

// expect notes the flags of a flight that were found by a search which began at a pool time.
func (l *lapses) expect(e *index.Entry, flags []*index.Entry, searched int64) {
	next := geo.Forever
	look := func(plan, other *geo.Plan) {
		start, _ := other.Span()
		for i := range plan.Len() {
			if _, end := plan.Times(i); end > max(searched, start) {
				next = min(next, end)
			}
		}
	}
	for _, flag := range flags {
		look(e.Plan, flag.Plan)
		look(flag.Plan, e.Plan)
	}
	if next != geo.Forever {
		l.at[e.ID], l.first = next, min(l.first, next)
	}
}

// due calls stale with the flights whose time has come.
func (l *lapses) due(now int64, stale func(index.ID)) {
	if now < l.first {
		return
	}
	l.first = geo.Forever
	for id, at := range l.at {
		if at <= now {
			delete(l.at, id)
			stale(id)
		} else {
			l.first = min(l.first, at)
		}
	}
}
