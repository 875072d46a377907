package simulation

import "time"

type event struct {
	at  time.Duration
	seq int
	do  func()
}

func (e event) before(other event) bool {
	return e.at < other.at || e.at == other.at && e.seq < other.seq
}

// events is a binary heap, with the next event first. Package container/heap would allocate twice for each.
type events []event

func (h *events) push(e event) {
	all := append(*h, e)
	i := len(all) - 1
	for ; i > 0 && e.before(all[(i-1)/2]); i = (i - 1) / 2 {
		all[i] = all[(i-1)/2]
	}
	all[i], *h = e, all
}

func (h *events) pop() event {
	all, end := *h, len(*h)-1
	next, last, i := all[0], all[end], 0
	for child := 1; child < end; i, child = child, 2*child+1 {
		if child+1 < end && all[child+1].before(all[child]) {
			child++
		}
		if last.before(all[child]) {
			break
		}
		all[i] = all[child]
	}
	all[i], *h = last, all[:end]
	return next
}
