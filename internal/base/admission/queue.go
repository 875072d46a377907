package admission

// queue is waiters, oldest first. They are linked to each other, so joining allocates nothing.
type queue struct{ first, last *waiter }

func (q *queue) push(w *waiter) {
	w.next = nil
	if q.first == nil {
		q.first = w
	} else {
		q.last.next = w
	}
	q.last = w
}

// pop returns the oldest, or nil.
func (q *queue) pop() *waiter {
	w := q.first
	if w != nil {
		q.first = w.next
	}
	if q.first == nil {
		q.last = nil
	}
	return w
}
