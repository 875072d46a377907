package api

import (
	"context"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Class says which lane a route's requests take. Each lane fills by itself, so
// a flood of one class leaves room for the others.
type Class uint8

// The classes of route.
const (
	// Read is for requests that propose nothing.
	Read Class = iota
	// Write is for plans. An emergency passes those that wait, and borrows the urgent lane if this one is full.
	Write
	// Urgent is for what frees the sky or shuts out a credential.
	Urgent
	// Report is for positions.
	Report
	// Unlimited is for what is cheap and must always answer, or has a limit of its own.
	Unlimited
)

const (
	// A body, a query's area or a query's answer over these also takes a large lane.
	smallBodyBytes                  = 64 << 10
	smallAreaKm2, smallAreaVertices = 25, 256
	smallAnswerVolumes              = 1000
	// largeBodiesBytes is how much of large bodies is being worked on at once.
	largeBodiesBytes = 4 * MaxBodyBytes
	largeWait        = 1500 * time.Millisecond
	maxLargeWaiting  = 256
)

func newLanes() [Unlimited]*lane {
	return [...]*lane{
		Read:   {name: "read", maxCount: 8192, maxBytes: 16 << 20, floor: 128, slack: 50 * time.Millisecond},
		Write:  {name: "write", maxCount: 4096, maxBytes: 32 << 20, floor: 64, slack: 50 * time.Millisecond},
		Urgent: {name: "urgent", maxCount: 4096, maxBytes: 8 << 20, floor: 1024, slack: time.Second},
		Report: {name: "report", maxCount: 2048, maxBytes: 4 << 20, floor: 128, slack: 50 * time.Millisecond},
	}
}

// largeLane serves costly requests first come, first served, a bounded amount at a time.
type largeLane struct {
	room    *semaphore.Weighted
	waiting atomic.Int32
}

func newLargeLane(room int64) *largeLane { return &largeLane{room: semaphore.NewWeighted(room)} }

// largeQueriesAtOnce leaves most processors to small requests.
func largeQueriesAtOnce() int64 { return int64(max(4, runtime.GOMAXPROCS(0)/2)) }

// admission is a call's place in its lane, which it holds until the answer is written.
type admission struct {
	lane      *lane
	laneBytes int
	enteredAt time.Time
	// startedAt is zero unless the lane counts the call as work.
	startedAt time.Time
	// An early call found no room, and goes on only while it may be an emergency.
	// A borrowed one found no place either, and has one in the urgent lane.
	early, borrowed bool
}

// enter takes a place in the lane of the class.
func (c *Call) enter(class Class, now time.Time) error {
	if class == Unlimited {
		return nil
	}
	c.laneBytes = smallBodyBytes
	if length := c.Request.ContentLength; length >= 0 && length < smallBodyBytes {
		c.laneBytes = int(length)
	}
	lane := c.server.lanes[class]
	entered, started := lane.enter(c.laneBytes)
	if !entered && class == Write {
		lane, c.borrowed = c.server.lanes[Urgent], true
		entered, started = lane.enter(c.laneBytes)
	}
	if !entered {
		return errOverloaded
	}
	if c.lane, c.enteredAt, c.early = lane, now, !started; started {
		c.startedAt = now
	}
	if class == Write {
		return nil
	}
	return c.yield(0)
}

// yield makes a call wait its turn, once its highest possible priority shows it to be no emergency.
func (c *Call) yield(priority int) error {
	switch {
	case priority > 0:
		return nil
	case c.borrowed:
		return errOverloaded
	case !c.early:
		return nil
	}
	c.early = false
	switch {
	case c.lane.sheds(time.Now()):
		return errOverloaded
	case c.large != nil || c.server.config.IndexLog.Available() != nil || c.server.config.BookLog.Available() != nil:
		return nil //nolint:nilerr // With no majority, the handler answers 503 at once.
	case !c.lane.await(c.enteredAt):
		return errOverloaded
	}
	c.startedAt = time.Now()
	return nil
}

// idle runs a wait that would be no shorter if the lane held fewer calls, and so does not count it as work.
func (c *Call) idle(wait func() error) error {
	began := time.Now()
	err := wait()
	if !c.startedAt.IsZero() {
		c.startedAt = c.startedAt.Add(time.Since(began))
	}
	return err
}

// stopWork makes room in the call's lane. Only a small request that was served, or slow, says how busy that is.
func (c *Call) stopWork(now time.Time) {
	if c.startedAt.IsZero() {
		return
	}
	trip := time.Duration(c.server.config.Index.Charter().RoundTripMS) * time.Millisecond
	speed := float64(c.lane.slack+3*trip) / float64(now.Sub(c.startedAt))
	if c.status == 0 || speed > 1 && c.status >= http.StatusBadRequest && c.status != http.StatusConflict {
		speed = 0
	}
	c.lane.finish(now, speed)
	c.startedAt = time.Time{}
}

// enterLarge waits briefly for room in a large lane. A call takes at most one.
func (c *Call) enterLarge(ctx context.Context, lane *largeLane, cost int64) error {
	if c.large != nil {
		return nil
	}
	c.endTurn()
	c.stopWork(time.Now())
	if !lane.room.TryAcquire(cost) {
		defer lane.waiting.Add(-1)
		ctx, cancel := context.WithTimeout(ctx, largeWait)
		defer cancel()
		if lane.waiting.Add(1) > maxLargeWaiting || lane.room.Acquire(ctx, cost) != nil {
			return errOverloaded
		}
	}
	c.large, c.largeCost = lane, cost
	return nil
}

// shrinkLarge gives back the room that a body of undeclared length turned out not to need.
func (c *Call) shrinkLarge(cost int64) {
	if spare := c.largeCost - cost; spare > 0 {
		c.large.room.Release(spare)
		c.largeCost = cost
	}
}

// leave gives back the call's places.
func (c *Call) leave(now time.Time) {
	c.endTurn()
	c.stopWork(now)
	if c.large != nil {
		c.large.room.Release(c.largeCost)
	}
	if c.lane != nil {
		c.lane.leave(c.laneBytes)
	}
}
