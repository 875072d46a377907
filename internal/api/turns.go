package api

import (
	"context"
	"runtime"
)

// turns lets only a few small queries for each processor be ready to run. Without it,
// all that their lane lets in would wait in the Go scheduler, where cancellations,
// refusals and the logs' own goroutines queue behind them. A query holds its turn while
// it waits there, so with one turn a processor any delay in scheduling would cap their rate.
type turns chan struct{}

func newTurns() turns { return make(turns, 4*runtime.GOMAXPROCS(0)) }

func (c *Call) takeTurn(ctx context.Context) error {
	select {
	case c.server.turns <- struct{}{}:
	default:
		select {
		case c.server.turns <- struct{}{}:
		case <-ctx.Done():
			return errOverloaded
		}
	}
	c.hasTurn = true
	return nil
}

// endTurn comes before anything that may block.
func (c *Call) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.server.turns
	}
}
