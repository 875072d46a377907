package history

// This file carries the present minute and the list of drafts across a restart. A node that starts
// from its own snapshot cannot replay what came before it, so it saves them beside each snapshot.

import (
	"maps"
	"path/filepath"
	"slices"

	"github.com/airpact/airpact/internal/provider/carry"
	"github.com/airpact/airpact/internal/rules/index"
)

// carried is a cutter at one place in the log.
type carried struct {
	Drafts []draft
	// From is zero if the node had not seen all of the present minute.
	From     int64
	Whole    bool
	SetBacks int
	After    uint64
	Came     map[uint64]int64
	Brief    map[string]int
	// Left is laid out as a page's body.
	Left []byte
}

func (c *cutter) box() carry.Box {
	return carry.Box{Dir: filepath.Join(c.config.Dir, "minutes"), Index: c.config.Index}
}

// Carry implements index.Carrier.
func (c *cutter) Carry() (save func()) {
	var out carried
	var left []holding
	if m := c.present; m != nil {
		out = carried{From: m.from, Whole: m.whole, SetBacks: m.setBacks, After: m.after, Came: maps.Clone(m.came), Brief: maps.Clone(m.brief)}
		left = slices.Clip(m.left)
	}
	list, put := c.drafts.all(), c.box().Here()
	return func() {
		c.saveDrafts(list)
		c.mu.RLock()
		for _, d := range list {
			if d.Name != "" {
				out.Drafts = append(out.Drafts, draft{Cursor: d.Cursor, Name: d.Name, Sum: d.Sum})
			}
		}
		c.mu.RUnlock()
		for _, h := range left {
			out.Left = appendHolding(out.Left, h)
		}
		c.warn(put(&out))
	}
}

// Reset implements index.Observer.
func (c *cutter) Reset(index.Position) {
	c.setBacks.Store(new(c.config.Index.SetBacks()))
	c.present = nil
	var in carried
	if err := c.box().Take(&in); err != nil {
		if !c.oneLineage { // A damaged file must not keep a successor from being founded.
			c.warn(err)
		}
		in = carried{}
	}
	c.drafts.edit(func(before []*draft) (list []*draft) {
		if c.oneLineage {
			list = before
		}
		for i := range in.Drafts {
			list = append(list, &in.Drafts[i])
		}
		return list
	})
	left, err := holdingsOf([]*page{{body: in.Left}})
	if in.From == 0 || err != nil {
		return
	}
	m := &minute{from: in.From, whole: in.Whole, setBacks: in.SetBacks, after: in.After, left: left, came: map[uint64]int64{}, brief: map[string]int{}}
	maps.Copy(m.came, in.Came)
	maps.Copy(m.brief, in.Brief)
	c.present = m
}
