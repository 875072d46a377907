package feed

import "runtime"

// turns shares a node's processors among readers. Only one of an operator's
// readers works at a time, and readers in all use at most half of the processors.
// Both queues are first come, first served, so operators take turns whatever
// the number of their streams.
type turns chan struct{}

func newTurns() turns { return make(turns, max(2, runtime.GOMAXPROCS(0)/2)) }

func (t turns) take(o *operator) {
	o.turn <- struct{}{}
	t <- struct{}{}
}

func (t turns) give(o *operator) {
	<-t
	<-o.turn
}
