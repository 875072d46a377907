package core

// A node that has applied an entry has hints about it (see ledger.Hinter), which spare
// its siblings most of the work. So it feeds them an entry once it has applied it, and
// not as soon as that is committed.
//
// Hints only save time. A node that is slow to apply holds an entry back for at most
// twice hintPatience, and then feeds it with none.

import "time"

const hintPatience = 4 * time.Millisecond

// hintWait notes how far the log was committed at two times, at least hintPatience apart.
type hintWait struct {
	overdue, latest uint64
	until           time.Duration // when latest is overdue too
}

// feedable returns how much of the committed log p may have now.
func (c *Core) feedable(p *peer) uint64 {
	applied, w := c.view.Applied.Index, &c.hintWait
	if applied >= c.commit || c.Notary.Trusted || p.party != c.peers.party || c.copying() {
		return c.commit
	}
	if c.now >= w.until {
		*w = hintWait{overdue: w.latest, latest: c.commit, until: c.now + hintPatience}
	}
	c.out.wake(w.until)
	return max(applied, w.overdue)
}

// hurryAwaited sends to p at once if it may now have a batch of its own, or all that its readers wait for.
func (c *Core) hurryAwaited(p *peer) {
	f := &p.feed
	if len(p.batches) == 0 && !f.heldBack {
		return
	}
	ready := c.feedable(p)
	for len(p.batches) > 0 && p.batches[0] <= ready {
		p.batches = p.batches[1:]
		p.owe(atOnce)
	}
	if fresh := p.delegate.point.Index; f.heldBack && f.next <= fresh && fresh <= ready {
		f.heldBack = false
		p.owe(atOnce)
	}
}
