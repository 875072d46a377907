package api

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// A query is refused while at least minTurnsWaiting wait for a turn, and the last to get one waited over turnWait.
const (
	minTurnsWaiting = 64
	turnWait        = 100 * time.Millisecond
)

// turns lets small queries use only some of the processors. Without it, an excess
// of them would wait in the Go scheduler, where no lane sees them, and where
// cancellations, refusals and the logs' own goroutines queue behind them.
type turns struct {
	taken    chan struct{}
	waiting  atomic.Int32
	lastWait atomic.Int64
}

func newTurns() *turns {
	return &turns{taken: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))}
}

func (t *turns) take(ctx context.Context) bool {
	select {
	case t.taken <- struct{}{}:
		return true
	default:
	}
	defer t.waiting.Add(-1)
	switch waiting := t.waiting.Add(1); {
	case waiting == 1:
		t.lastWait.Store(0) // That was an earlier queue's.
	case waiting > minTurnsWaiting && time.Duration(t.lastWait.Load()) > turnWait:
		return false
	}
	began := time.Now()
	select {
	case t.taken <- struct{}{}:
		t.lastWait.Store(int64(time.Since(began)))
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *Call) takeTurn(ctx context.Context) error {
	if c.hasTurn = c.server.turns.take(ctx); !c.hasTurn {
		return errOverloaded
	}
	return nil
}

// endTurn comes before anything that may block.
func (c *Call) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.server.turns.taken
	}
}
