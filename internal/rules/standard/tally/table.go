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

// table is a list that events are played on. Its rows' counts lack what their crowds share, and what is in arrears (arrears.go).
type table struct {
	list
	memberships []membership // beside rows
	places      map[index.ID]int
	crowds      map[crowdKey]*crowd
	groups      map[string]*group // by provider
	round       uint64
	// touched counts the work so far, in crowds and rows.
	touched int
	// met is room for the crowds that a change meets.
	met []*crowd
	// scratch spares each audience from growing its list.
	scratch []Notice
}

// membership says that a row is crowd.members[at]. It joined after so many of its group's arrears.
type membership struct {
	crowd     *crowd
	at, after int
}

// group is one provider's subscriptions.
type group struct {
	areas boxes.Index[*crowd]
	// arrears are changes that have yet to be counted for them.
	arrears []event
}

func newTable(from list) *table {
	t := &table{list: from, memberships: make([]membership, len(from.rows)), places: make(map[index.ID]int, len(from.rows)), crowds: map[crowdKey]*crowd{}, groups: map[string]*group{}}
	for i, who := range t.who {
		t.places[who.ID] = i
		t.join(i)
	}
	return t
}

func (t *table) count(i int) uint32 {
	return (t.rows[i].count + t.memberships[i].crowd.shared + t.owed(i)) & math.MaxInt32 // The standard's type is a signed one.
}

func (t *table) freeze() *frozen {
	for _, g := range t.groups {
		t.payArrears(g)
	}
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
		if t.groups[key.provider] == nil {
			t.groups[key.provider] = new(group)
		}
		c = &crowd{crowdKey: key, group: t.groups[key.provider]}
		t.crowds[key] = c
		c.group.areas.Insert(key.box, c)
	}
	t.rows[i].count -= c.shared
	t.memberships[i], c.members, c.stale = membership{c, len(c.members), len(c.group.arrears)}, append(c.members, int32(i)), true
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
		c.group.areas.Remove(c.box, c)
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
	for provider, g := range t.groups {
		listed, most := audience != nil && (audience.Provider == "" || audience.Provider == provider), mostAtOnce
		if listed {
			most = math.MaxInt
			t.payArrears(g)
		}
		if !t.meet(g, e, most) {
			t.putInArrears(g, e)
			continue
		}
		for _, c := range t.met {
			t.tell(c, e, listed)
		}
	}
	if len(t.scratch) > 0 {
		audience.notices = slices.Clone(t.scratch)
	}
}

// meet lists the crowds of a group that a change meets. It returns false if they would take more than so much work.
func (t *table) meet(g *group, e *event, most int) bool {
	t.met = t.met[:0]
	work := 0
	visit := func(_ geo.Box, c *crowd) bool {
		if c.visited == t.round {
			return true
		}
		if c.visited, t.met = t.round, append(t.met, c); c.stale {
			c.measure(t.rows)
		}
		work, t.touched = work+1, t.touched+1
		if (c.disjoint || !e.concerns(&c.all)) && e.concerns(&c.any) {
			work += len(c.members)
		}
		return work <= most
	}
	return g.areas.While(e.scope.Box, visit) && (e.other == e.scope.Box || g.areas.While(e.other, visit))
}

// tell counts a change for the members that it concerns, and lists them in scratch if asked.
func (t *table) tell(c *crowd, e *event, listed bool) {
	everyone := !c.disjoint && e.concerns(&c.all)
	if everyone {
		c.shared++
	}
	if everyone && !listed || !e.concerns(&c.any) {
		return
	}
	t.touched += len(c.members)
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
