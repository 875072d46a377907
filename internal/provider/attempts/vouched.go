package attempts

// A node's clock is 3 s ahead of the present. Either the clock is fast, or the readings are held up in the log. The
// index cannot tell, but the node can: a clock that lately agreed with the present, and has not been set since, is right.

const (
	// usualTrail is the most that the present trails by while the log moves freely, in microseconds.
	usualTrail = 1_000_000
	// leastStep is how far a clock must part from the stopwatch to count as set.
	leastStep = 100_000
	// agreementLife is short enough that no clock drifts by leastStep in it.
	agreementLife = 300_000_000
)

// agreement is a reading of the clock and of the stopwatch, at a moment when the present bore the clock out.
type agreement struct{ clock, elapsed int64 }

// followClock takes one sample, given the present at the last and now.
func (p *Proposer) followClock(was, present int64) {
	own := p.Now().UnixMicro()
	switch {
	case present < was: // Whatever agreed with it was fast.
		p.pace.agreed.Store(nil)
	case present <= own && own <= present+usualTrail:
		p.pace.agreed.Store(&agreement{own, stopwatch()})
	}
}

// Vouched is the node's clock if that is known to be right. Otherwise it is what the present should be, which trails a little.
func (p *Proposer) Vouched() int64 {
	own, elapsed := p.Now().UnixMicro(), stopwatch()
	counted := p.counted(elapsed)
	last := p.pace.agreed.Load()
	if last == nil || elapsed > last.elapsed+agreementLife {
		return counted
	}
	if stepped := own - last.clock - (elapsed - last.elapsed); stepped >= leastStep {
		return counted
	}
	return max(own, counted)
}
