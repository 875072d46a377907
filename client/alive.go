package client

import (
	"context"
	"fmt"
	"time"
)

// whileAlive bounds an attempt that may rightly outlast AttemptTimeout. It asks the node for a sign of life
// again and again, and ends the context once the node gives none, as when it is frozen. That takes no
// longer than AttemptTimeout, so the call has as much time for other nodes as any.
func (c *Client) whileAlive(ctx context.Context, at *node) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	pause, wait := c.config.AttemptTimeout/8, c.config.AttemptTimeout*5/6
	go func() {
		for sleep(ctx, pause) {
			if !c.answers(ctx, at, wait) {
				cancel(fmt.Errorf("the node has given no sign of life for %v", wait))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// answers is false only for silence. A node that is stopping refuses connections, and still finishes its work.
func (c *Client) answers(ctx context.Context, at *node, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	c.probe(ctx, at)
	return ctx.Err() == nil
}
