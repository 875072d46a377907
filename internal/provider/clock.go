package provider

// This file sends the pool readings of this node's clock, from which the index works out pool time.

import (
	"math/rand/v2"

	"github.com/airpact/airpact/internal/base/sysclock"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// stopwatch measures how long this process has run or slept. The index compares
// it with the node's clock, and so tells a jump from time that has passed.
type stopwatch struct {
	name uint64
	*sysclock.Stopwatch
}

func newStopwatch() stopwatch { return stopwatch{rand.Uint64(), sysclock.Start()} }

// sendReading tells the pool the time, if this node holds its provider's seat.
func (p *Provider) sendReading(w stopwatch) {
	seated := p.log.Status().Voter
	p.seated.Store(seated)
	if seated {
		heard := p.index.Earliest()             // It must have been heard by the time that the stopwatch is read.
		synced := p.synced != nil && p.synced() // If it were asked afterwards, a daemon might have set the clock in between.
		reading := &index.Clock{Now: p.clock().UnixMicro(), Stopwatch: w.name, Elapsed: w.Elapsed().Microseconds(), Heard: heard, Synced: synced}
		_, _ = p.log.Submit(p.index.Encode(reading), replica.Reading) // The next reading makes up for one that fails.
	}
}

// Seated reports whether this node held its provider's seat a moment ago.
func (p *Provider) Seated() bool { return p.seated.Load() }
