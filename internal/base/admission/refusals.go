package admission

// This file keeps a node from spending its time on refusals.
//
// A refusal costs about a quarter of a filing, much of it in the kernel. At five times its capacity, a node that
// refused at once would do little else. It cannot make a caller send less, but a connection sends nothing while it
// awaits an answer. So a heedless caller's refusals leave at a pace, and the rest of its overload stays with it (journal/paced-refusals.md).
//
// Such a caller repeats each write that was refused. If all came back after a second, they would keep the node full long after
// the overload. So each is told a time of its own, at the same pace: journal/a-plain-floods-backlog.md.

import "time"

const (
	// refusalsPerSecond is for each processor. A node may save up savedRefusals of that pace.
	refusalsPerSecond, savedRefusals = 500, time.Second
	// An operator with under ownRefusalsPerSecond is not the cause of a flood, and hears of its refusals at once.
	ownRefusalsPerSecond = 50
	// longestRefusal leaves a caller time to try another node.
	longestRefusal = 2 * time.Second
	// longestAdvice is the furthest ahead that a repeat is booked.
	longestAdvice = 30 * time.Second
)

// refusals is when the refusals so far would have left, at their pace.
type refusals struct{ until time.Time }

// add counts a refusal, and returns how long it would have to wait, up to a limit.
func (r *refusals) add(perSecond int, most time.Duration) time.Duration {
	now := time.Now()
	owed := min(max(r.until.Sub(now), -savedRefusals)+time.Second/time.Duration(perSecond), most)
	r.until = now.Add(owed)
	return owed
}

// BookRepeat returns how much longer than usual the caller should wait, before it repeats a request that has been refused.
// The client packages state no basis with a read, and hold back their own repeats. So that is 0 for all but an ordinary write.
func (t *Ticket) BookRepeat() time.Duration {
	s := t.scheduler
	if s == nil || !t.caller.Heedless || t.class != Write {
		return 0
	}
	s.lock()
	defer s.unlock()
	all := s.repeats.add(refusalsPerSecond*s.crowding.processors, longestAdvice)
	own := s.operator(t.caller.Name).repeats.add(ownRefusalsPerSecond, longestAdvice)
	return max(0, min(all, own))
}

// RefusalWait returns how long to keep back the answer to a request that has been refused. It may follow Leave.
func (t *Ticket) RefusalWait() time.Duration {
	s := t.scheduler
	if s == nil || !t.caller.Heedless || t.class == Urgent {
		return 0
	}
	s.lock()
	defer s.unlock()
	all := s.refusals.add(refusalsPerSecond*s.crowding.processors, longestRefusal)
	own := s.operator(t.caller.Name).refusals.add(ownRefusalsPerSecond, longestRefusal)
	return max(0, min(all, own, longestRefusal-t.Waited(Turn)))
}
