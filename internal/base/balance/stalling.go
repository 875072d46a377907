package balance

// This file keeps calls away from a node that keeps stalling.
//
// Most callers have a call every few seconds. Each would need many slow calls to find such a node by itself, and one
// more whenever it tried the node again. So the node says that it stalls, in its quick answers too, and a caller asks
// beside its calls whether that is still so. See journal/away-from-a-stalling-node.md.

import "time"

// StallingSpare is the Spare of a node that stalls far more than its siblings.
const StallingSpare = 100

// reviewEvery is the least gap between one caller's questions to such a node.
const reviewEvery = 5 * time.Second

// stalling reports whether the node's latest answer said that it keeps stalling.
func (n *Node) stalling() bool { return n.reviewAt.Load() != 0 }

func (n *Node) noteStalling(stalls bool, now time.Time) {
	if stalls {
		n.reviewAt.Store(now.Add(reviewEvery).UnixNano())
	} else {
		n.reviewAt.Store(0)
	}
}

// DueForReview returns a node that last said a while ago that it stalls, if there is one. The caller
// then asks that node a question which no call waits for, and passes the answer to Heard.
func DueForReview[M Member](nodes []M, now time.Time) (_ M, found bool) {
	for _, m := range nodes {
		at := &m.known().reviewAt
		if due := at.Load(); due != 0 && due <= now.UnixNano() && at.CompareAndSwap(due, now.Add(reviewEvery).UnixNano()) {
			return m, true
		}
	}
	var none M
	return none, false
}
