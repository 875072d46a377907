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
func (cu *catchUp) feedable(p *peer) uint64 {
	applied, w := cu.view.Applied.Index, &cu.hintWait
	if applied >= cu.commit || cu.Notary.Trusted || p.party != cu.peers.party || cu.commits.copying() {
		return cu.commit
	}
	if cu.now >= w.until {
		*w = hintWait{overdue: w.latest, latest: cu.commit, until: cu.now + hintPatience}
	}
	cu.out.wake(w.until)
	return max(applied, w.overdue)
}

// hurryAwaited sends to p at once if it may now have a batch of its own, or all that its readers wait for.
func (cu *catchUp) hurryAwaited(p *peer) {
	f := &p.feed
	if len(p.batches) == 0 && !f.heldBack {
		return
	}
	ready := cu.feedable(p)
	for len(p.batches) > 0 && p.batches[0] <= ready {
		p.batches = p.batches[1:]
		p.owe(atOnce)
	}
	if fresh := p.delegate.point.Index; f.heldBack && f.next <= fresh && fresh <= ready {
		f.heldBack = false
		p.owe(atOnce)
	}
}
