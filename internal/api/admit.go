package api

import (
	"context"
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
	// Write is for plans. An emergency that finds this lane full borrows the urgent one.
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
		Read:   {name: "read", maxCount: 8192, maxBytes: 16 << 20},
		Write:  {name: "write", maxCount: 4096, maxBytes: 32 << 20},
		Urgent: {name: "urgent", maxCount: 4096, maxBytes: 8 << 20},
		Report: {name: "report", maxCount: 2048, maxBytes: 4 << 20},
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

// enter takes a place in the lane of the class.
func (c *Call) enter(class Class, now time.Time) error {
	if class == Unlimited {
		return nil
	}
	c.laneBytes = smallBodyBytes
	if length := c.Request.ContentLength; length >= 0 && length < smallBodyBytes {
		c.laneBytes = int(length)
	}
	lanes := &c.server.lanes
	shed := class == Write && lanes[Write].inProgress() >= laneFloor && c.server.backlog.sheds(now)
	switch {
	case !shed && lanes[class].enter(now, c.laneBytes):
		c.lane = lanes[class]
	case class == Write && lanes[Urgent].enter(now, c.laneBytes):
		c.lane, c.borrowed = lanes[Urgent], true
	default:
		return errOverloaded
	}
	return nil
}

// mayBorrow refuses a request in the urgent lane that turns out to be no emergency.
func (c *Call) mayBorrow(priority int) error {
	if c.borrowed && priority == 0 {
		return errOverloaded
	}
	return nil
}

// enterLarge waits briefly for room in a large lane. A call takes at most one.
func (c *Call) enterLarge(ctx context.Context, lane *largeLane, cost int64) error {
	if c.large != nil {
		return nil
	}
	c.endTurn()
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

// leave gives back the call's places. Only a small request that was served says how long its lane's queue is.
func (c *Call) leave(now time.Time, held time.Duration) {
	c.endTurn()
	if c.large != nil {
		c.large.room.Release(c.largeCost)
	}
	if c.lane != nil {
		c.lane.leave(c.laneBytes)
		if c.large == nil && (c.status < 400 || c.status == 409 || held > laneTarget) {
			c.lane.observe(now, held)
		}
	}
}
