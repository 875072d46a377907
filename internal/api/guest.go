package api

import (
	"context"
	"time"

	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/provider"
)

// These are for routes of other packages, whose bodies, credentials and errors have other forms.

// Body lends the whole body to use, within the API's limits.
func (c *Call) Body(ctx context.Context, use func(body []byte) error) error {
	return c.readBody(ctx, use)
}

// Yield waits for the call's turn in its lane, unless it may be urgent. The
// handler of a Public route of class Write calls it as soon as it can tell.
func (c *Call) Yield(mayBeUrgent bool) error {
	if mayBeUrgent {
		return nil
	}
	return c.yield(0)
}

// StepAside makes room in the call's lane, before the call waits for another node's.
func (c *Call) StepAside() { c.stopWork(time.Now()) }

// Bearer returns the request's bearer token, or "".
func (c *Call) Bearer() string { return c.bearer() }

// Append answers with the JSON that write appends.
func (c *Call) Append(status int, write func(dst []byte) []byte) {
	c.begin(status)
	c.out = write(c.out)
}

// Wide waits for room to search an area, if it is a large one.
func (c *Call) Wide(ctx context.Context, areaKm2 float64) error {
	if areaKm2 <= smallAreaKm2 {
		return nil
	}
	return c.enterLarge(ctx, c.server.largeQueries, 1)
}

// AppendID appends an id as a JSON string.
func AppendID(dst []byte, id index.ID) []byte { return appendID(dst, id) }

// AppendString appends any text as a JSON string.
func AppendString(dst []byte, text string) []byte { return appendString(dst, text) }

// Problem returns the status and message with which the API would answer an error.
func Problem(err error) *provider.Error { return problemOf(err) }
