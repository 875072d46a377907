package replica

// This file takes events to the core: one at a time, in the order in which they came.
//
// If all who had an event queued at the core's lock, a busy node would form a convoy there. The lock would be handed
// to a goroutine that is still waiting for a processor, and the ordered step and the peers' messages would wait
// behind that. So whoever finds the core busy leaves the event in its inbox, for the goroutine that is at work
// there. Only a goroutine that is running ever takes the core: journal/the-cores-inbox.md.
//
// Invariant: while the inbox holds an event, a goroutine is serving it, or one has been started that will try to.

import (
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/replica/core"
)

const (
	// mostServed is how many later events a goroutine reports after its own. Its messages and its caller wait meanwhile.
	mostServed = 32
	// A peer's message is left in the inbox only if it is small, and few events are there. Otherwise
	// its connection waits, so no peer can fill the node's memory or put much ahead of the others.
	mostLeft, mostLeftBytes = 32, 64 << 10
)

type inbox struct {
	mu      sync.Mutex
	events  fifo[event]
	serving bool
}

type event struct {
	report func(*core.Core)
	// taken, unless it is nil, is told whether the run was still going.
	taken chan bool
}

// waiting says when an event's goroutine waits, if another is to report the event.
type waiting uint8

const (
	waitNever waiting = iota
	waitIfCrowded
	waitAlways
)

// with reports an event to the core and hands on the work that results. It
// returns false if the run has stopped.
func (u *run) with(report func(*core.Core)) bool { return u.enter(report, waitAlways) }

// tell is with, but may return before the event is reported.
func (u *run) tell(report func(*core.Core)) { u.enter(report, waitNever) }

// receive is tell for a peer's message.
func (u *run) receive(sizeBytes int, report func(*core.Core)) {
	if sizeBytes > mostLeftBytes {
		u.enter(report, waitAlways)
	} else {
		u.enter(report, waitIfCrowded)
	}
}

func (u *run) enter(report func(*core.Core), wait waiting) (taken bool) {
	in, e := &u.inbox, event{report: report}
	in.mu.Lock()
	ahead, served := len(in.events.items()), in.serving
	if served && (wait == waitAlways || wait == waitIfCrowded && ahead >= mostLeft) {
		e.taken = make(chan bool, 1)
	}
	in.events.push(e)
	in.serving = true
	in.mu.Unlock()
	if !served {
		return u.serve(ahead)
	}
	return e.taken != nil && <-e.taken
}

// serve reports the events that are ahead of this goroutine's, then its own, and then some that have come since.
func (u *run) serve(ahead int) (taken bool) {
	var sentTo [16]string
	peers, in := sentTo[:0], &u.inbox
	in.mu.Lock()
	for n := 0; n <= ahead+mostServed && len(in.events.items()) > 0; n++ {
		e := in.events.pop()
		in.mu.Unlock()
		u.mu.Lock()
		going := !u.stopped
		if going {
			t := now()
			e.report(u.core.At(t))
			out := u.core.Flush()
			peers = withReceivers(peers, out)
			u.dispatch(out, t)
		}
		u.mu.Unlock()
		if n == ahead {
			taken = going
		} else if e.taken != nil {
			e.taken <- going
		}
		in.mu.Lock()
	}
	in.serving = false
	left := len(in.events.items())
	in.mu.Unlock()
	if left > 0 {
		go u.tell(func(*core.Core) {})
	}
	// Messages are put in order under the lock, and leave outside it.
	for _, peer := range peers {
		u.r.cfg.Network.Push(peer)
	}
	return taken
}

// withReceivers adds to peers those for whom the core has made messages.
func withReceivers(peers []string, out *core.Output) []string {
	for _, s := range out.Sends {
		if !slices.Contains(peers, s.To) {
			peers = append(peers, s.To)
		}
	}
	return peers
}
