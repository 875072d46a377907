package api

import (
	"context"
	"runtime"
)

// turns lets small queries use only some of the processors. Without it, all that
// their lane lets in would wait in the Go scheduler, where cancellations, refusals
// and the logs' own goroutines queue behind them.
type turns chan struct{}

func newTurns() turns { return make(turns, max(1, runtime.GOMAXPROCS(0)*3/4)) }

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
