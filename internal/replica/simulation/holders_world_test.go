package simulation

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// witness stands in for the pool, in a world that is one book.
type witness struct {
	holding   *wire.Holding
	cutOff    map[*node]bool
	lateBy    time.Duration // added to the way there
	petitions int
	losses    int    // those that nodes have noted
	committed uint64 // the last entry that any node has committed
}

// petition takes about as long as a clearance. While links lose messages it may fail, and land seconds later or never.
func (n *node) petition(p *wire.Petition, carriers []string) {
	if p == nil {
		return
	}
	w, asker := n.w, n.process
	answer := func(after time.Duration, h *wire.Holding) {
		if n.process == asker {
			n.later(after, func() { n.do(func(c *core.Core) { c.Answered(h) }) })
		}
	}
	land := func() {
		w.witness.holding = ledger.Witness(w.witness.holding, p)
		w.witness.petitions++
		w.logf("%s petitions %v, and the pool holds %v", n.name, p, w.witness.holding)
		w.checkHolders(0)
	}
	carries := func(name string) bool {
		sibling := w.byName[name]
		return !sibling.silent() && !w.witness.cutOff[sibling] && !w.cut[[2]*node{n, sibling}] && !w.cut[[2]*node{sibling, n}]
	}
	switch {
	case w.witness.cutOff[n] && !slices.ContainsFunc(carriers, carries):
		answer(time.Millisecond, nil)
	case w.percent(3 * w.lossPercent):
		if answer(w.upTo(time.Second), nil); w.percent(70) {
			w.after(w.upTo(5*time.Second), land)
		}
	default:
		w.after(w.witness.lateBy+15*time.Millisecond+w.upTo(5*time.Millisecond), func() {
			land()
			answer(30*time.Millisecond, w.witness.holding)
		})
	}
}

func (n *node) noteLoss(asked bool) {
	if asked {
		n.w.witness.losses++
		n.later(time.Millisecond, func() { n.do((*core.Core).LossNoted) })
	}
}

// cutFromPool leaves only the other nodes in touch with the pool.
func (w *world) cutFromPool(nodes ...*node) {
	w.witness.cutOff = map[*node]bool{}
	for _, n := range nodes {
		w.logf("cut %s off from the pool", n.name)
		w.witness.cutOff[n] = true
	}
}

// watchPool stands in for package node, which tells the book each second whether the pool is in reach.
func (n *node) watchPool() {
	n.later(time.Second, n.watchPool)
	if cutOff := n.w.witness.cutOff; cutOff != nil {
		n.do(func(c *core.Core) { c.SetFit(!cutOff[n]) })
	}
}

func (n *node) noteStored(writes []core.Write) {
	for _, write := range writes {
		for _, e := range write.Entries {
			n.stored = max(n.stored, e.Index)
		}
	}
}

// checkHolders demands that every node which the pool names has stored every committed entry.
// A loss also takes an old disk and an absent node in that moment, which few schedules would draw.
func (w *world) checkHolders(committed uint64) {
	w.witness.committed = max(w.witness.committed, committed)
	if !w.trusted || w.judge.beyondBudget {
		return
	}
	for _, n := range w.all {
		number := fnv.New64a()
		number.Write([]byte(n.name))
		if n.stored < w.witness.committed && slices.Contains(w.witness.holding.GetHolders(), number.Sum64()|1<<63) {
			require.FailNow(w.t, "a holder lacks a committed entry", "%s has stored %d of %d", n.name, n.stored, w.witness.committed)
		}
	}
}
