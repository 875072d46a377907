package tally

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/index"
)

// table holds the subscriptions in an order that depends only on the events.
// A change reads all of rows, which is quicker than a tree when many match.
type table struct {
	rows   []row
	who    []*Subscriber // beside rows
	places map[index.ID]int
	// scratch spares each audience from growing its list.
	scratch []Notice
}

type row struct {
	scope Scope
	count uint32
}

// frozen is a copy of a table, with its digest.
type frozen struct {
	table
	digest [32]byte
}

func (t *table) freeze() *frozen {
	f := &frozen{table: table{rows: slices.Clone(t.rows), who: slices.Clone(t.who)}}
	digest := sha256.New()
	_ = f.write(digest) // A hash takes every byte.
	digest.Sum(f.digest[:0])
	return f
}

func (t *table) reindex() {
	t.places = make(map[index.ID]int, len(t.who))
	for i, who := range t.who {
		t.places[who.ID] = i
	}
}

func (t *table) play(e *event) {
	if e.kind == changed {
		t.change(e)
		return
	}
	i, known := t.places[e.who.ID]
	switch last := len(t.rows) - 1; {
	case e.kind == watched && known:
		t.rows[i].scope, t.who[i] = e.scope, e.who
	case e.kind == watched:
		t.places[e.who.ID] = last + 1
		t.rows, t.who = append(t.rows, row{scope: e.scope}), append(t.who, e.who)
	case known:
		if e.audience != nil {
			e.audience.notices = []Notice{{t.who[i], t.rows[i].count}}
		}
		t.rows[i], t.who[i], t.places[t.who[last].ID] = t.rows[last], t.who[last], i
		t.who[last] = nil
		t.rows, t.who = t.rows[:last], t.who[:last]
		delete(t.places, e.who.ID)
	}
}

func (t *table) change(e *event) {
	scope, other, audience := e.scope, e.other, e.audience
	e.audience = nil // The event outlives the answer.
	moved, notices := other != scope.Box, t.scratch[:0]
	for i := range t.rows {
		r := &t.rows[i]
		if !r.scope.Box.Meets(scope.Box) && (!moved || !r.scope.Box.Meets(other)) ||
			r.scope.Start > scope.End || r.scope.End < scope.Start || r.scope.Topics&scope.Topics == 0 {
			continue
		}
		r.count = (r.count + 1) & math.MaxInt32 // The standard's type is a signed one.
		if audience != nil && (audience.Provider == "" || audience.Provider == t.who[i].Provider) {
			notices = append(notices, Notice{t.who[i], r.count})
		}
	}
	if t.scratch = notices; len(notices) > 0 {
		audience.notices = slices.Clone(notices)
	}
}
