package admission

// This file narrows one operator's share of the log while the pool is behind.
//
// An operator's places are sized for a pool that keeps up. If it sends more than the pool can take, it fills
// them at every node, and thousands of its writes then wait inside the log. Every query, report and emergency
// waits behind those. So while even the quickest writes take longer than usual, each operator may hold fewer
// places, and the burst waits in its own line. An operator that holds few notices nothing.

import "time"

const (
	// The pool is behind if the quickest write of a crowdingWindow takes crowdingSlack longer than the quickest of late.
	crowdingWindow, crowdingSlack = 100 * time.Millisecond, 50 * time.Millisecond
	// "Of late" is between one and two of these, so a longer round trip soon counts as usual.
	usualFor = 15 * time.Second
	// A write may be slow for another reason than load, such as a far leader. So an operator always keeps
	// the places for leastWritesPerSecond, and leastPlaces. It gains regainedPlaces in each window that is
	// not slow. All three are for each processor.
	leastWritesPerSecond, leastPlaces, regainedPlaces = 100, 8, 2
)

// crowding follows how long writes take in the log.
type crowding struct {
	processors int
	// quickest is of the window that began at windowBegan.
	quickest    time.Duration
	windowBegan time.Time
	// usual has the quickest write since usualBegan, and that of the period before.
	usual      [2]time.Duration
	usualBegan time.Time
}

// note takes in a write's time in the log, and returns how many places an operator may now hold.
func (c *crowding) note(took time.Duration, places int) int {
	now := time.Now()
	if age := now.Sub(c.usualBegan); age > 2*usualFor {
		c.usual, c.usualBegan, c.quickest = [2]time.Duration{took, took}, now, took
	} else if age > usualFor {
		c.usual, c.usualBegan = [2]time.Duration{took, c.usual[0]}, now
	}
	c.usual[0], c.quickest = min(c.usual[0], took), min(c.quickest, took)
	windows := int(min(now.Sub(c.windowBegan)/crowdingWindow, logPlaces))
	if windows == 0 {
		return places
	}
	if c.quickest > min(c.usual[0], c.usual[1])+crowdingSlack {
		least := max(leastPlaces, int(c.quickest*leastWritesPerSecond/time.Second))
		places = max(places/2, least*c.processors)
	} else {
		places += windows * regainedPlaces * c.processors
	}
	c.quickest, c.windowBegan = time.Hour, now
	return min(places, logPlaces/2*c.processors)
}
