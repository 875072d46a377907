package tally

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/boxes"
)

// list holds the subscriptions in an order that depends only on the events.
type list struct {
	rows []row
	who  []*Subscriber // beside rows
}

type row struct {
	scope Scope
	count uint32
}

// frozen is a copy of a table, with its digest.
type frozen struct {
	list
	digest [32]byte
}

// table is a list that events are played on. Its rows' counts lack what their crowds share.
type table struct {
	list
	memberships []membership // beside rows
	places      map[index.ID]int
	crowds      map[crowdKey]*crowd
	areas       boxes.Index[*crowd]
	round       uint64
	// scratch spares each audience from growing its list.
	scratch []Notice
}

// membership says that a row is crowd.members[at].
type membership struct {
	crowd *crowd
	at    int
}

func newTable(from list) *table {
	t := &table{list: from, memberships: make([]membership, len(from.rows)), places: make(map[index.ID]int, len(from.rows)), crowds: map[crowdKey]*crowd{}}
	for i, who := range t.who {
		t.places[who.ID] = i
		t.join(i)
	}
	return t
}

func (t *table) count(i int) uint32 {
	return (t.rows[i].count + t.memberships[i].crowd.shared) & math.MaxInt32 // The standard's type is a signed one.
}

func (t *table) freeze() *frozen {
	f := &frozen{list: list{slices.Clone(t.rows), slices.Clone(t.who)}}
	for i := range f.rows {
		f.rows[i].count = t.count(i)
	}
	digest := sha256.New()
	_ = f.write(digest) // A hash takes every byte.
	digest.Sum(f.digest[:0])
	return f
}

// join puts a row, which has its whole count, in its crowd.
func (t *table) join(i int) {
	key := crowdKey{boxes.Rounded(t.rows[i].scope.Box, crowdBits), t.who[i].Provider}
	c := t.crowds[key]
	if c == nil {
		c = &crowd{crowdKey: key}
		t.crowds[key] = c
		t.areas.Insert(key.box, c)
	}
	t.rows[i].count -= c.shared
	t.memberships[i], c.members, c.stale = membership{c, len(c.members)}, append(c.members, int32(i)), true
}

// leave undoes join.
func (t *table) leave(i int) {
	c, at := t.memberships[i].crowd, t.memberships[i].at
	last := len(c.members) - 1
	t.rows[i].count = t.count(i)
	t.memberships[c.members[last]].at, c.members[at] = at, c.members[last]
	c.members, c.stale = c.members[:last], true
	if last == 0 {
		delete(t.crowds, c.crowdKey)
		t.areas.Remove(c.box, c)
	}
}

func (t *table) play(e *event) {
	if e.kind == changed {
		t.change(e)
		return
	}
	switch i, known := t.places[e.who.ID]; {
	case e.kind == watched && known:
		t.leave(i)
		t.rows[i].scope, t.who[i] = e.scope, e.who
		t.join(i)
	case e.kind == watched:
		t.places[e.who.ID] = len(t.rows)
		t.rows, t.who, t.memberships = append(t.rows, row{scope: e.scope}), append(t.who, e.who), append(t.memberships, membership{})
		t.join(len(t.rows) - 1)
	case known:
		if e.audience != nil {
			e.audience.notices = []Notice{{t.who[i], t.count(i)}}
		}
		t.drop(i)
	}
}

// drop moves the last row into the place of row i.
func (t *table) drop(i int) {
	t.leave(i)
	delete(t.places, t.who[i].ID)
	last := len(t.rows) - 1
	if moved := t.memberships[last]; i != last {
		t.rows[i], t.who[i], t.memberships[i] = t.rows[last], t.who[last], moved
		t.places[t.who[i].ID], moved.crowd.members[moved.at] = i, int32(i)
	}
	t.who[last], t.memberships[last] = nil, membership{}
	t.rows, t.who, t.memberships = t.rows[:last], t.who[:last], t.memberships[:last]
}

func (t *table) change(e *event) {
	audience := e.audience
	e.audience = nil // The event outlives the answer.
	t.round++
	t.scratch = t.scratch[:0]
	visit := func(_ geo.Box, c *crowd) {
		if c.visited != t.round {
			c.visited = t.round
			t.tell(c, e, audience != nil && (audience.Provider == "" || audience.Provider == c.provider))
		}
	}
	t.areas.Search(e.scope.Box, visit)
	if e.other != e.scope.Box {
		t.areas.Search(e.other, visit)
	}
	if len(t.scratch) > 0 {
		audience.notices = slices.Clone(t.scratch)
	}
}

// tell counts a change for the members that it concerns, and lists them in scratch if asked.
func (t *table) tell(c *crowd, e *event, listed bool) {
	if c.stale {
		c.measure(t.rows)
	}
	everyone := !c.disjoint && e.concerns(&c.all)
	if everyone {
		c.shared++
	}
	if everyone && !listed || !e.concerns(&c.any) {
		return
	}
	for _, i := range c.members {
		if !everyone {
			if !e.concerns(&t.rows[i].scope) {
				continue
			}
			t.rows[i].count++
		}
		if listed {
			t.scratch = append(t.scratch, Notice{t.who[i], t.count(int(i))})
		}
	}
}
