package index

// This file shares out the half core that a node gives to one provider's surveys. It decides no verdict.
//
// The highest priority goes first. But a survey may run for as long as its ticket lives, and nobody may be
// waiting for it, so it loses that right after turnUseful. Next, those that have had least time go first, and
// a long one gives way to them within a slice. Among those that have had about as much, the oldest runs,
// since equal shares would make them all late.

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// turnSlice is how long a survey runs before it looks for one that should go first.
	turnSlice = 10 * time.Millisecond
	// A survey moves back once it has had turnShare, and again each time that has doubled.
	turnShare = 250 * time.Millisecond
	// turnUseful is a little more than the longest survey that a request can wait for.
	turnUseful = 1500 * time.Millisecond
	// turnBurst is how long surveys may run with no rest, after one as long. A longer one would outlast its ticket anyway.
	turnBurst = time.Duration(ticketLife) * time.Microsecond / 2
)

// turn lets one provider's surveys run one at a time.
type turn struct {
	mu      sync.Mutex
	holder  *runner
	waiting []*runner
	// rested is when the surveys will have rested for as long as they have run.
	rested time.Time
}

// runner is one survey's place in a turn.
type runner struct {
	priority int
	number   uint64
	granted  chan struct{}
	// used is how long it has run, up to began. It does not change while the runner waits.
	used  time.Duration
	began time.Time
}

func byTurn(a, b *runner) int {
	rank := func(r *runner) int { return bits.Len64(uint64(r.used / turnShare)) }
	urgency := func(r *runner) int {
		if r.used >= turnUseful {
			return 0
		}
		return r.priority
	}
	return cmp.Or(cmp.Compare(urgency(b), urgency(a)), cmp.Compare(rank(a), rank(b)), cmp.Compare(a.number, b.number))
}

// run runs a job, which must often call pause while it holds no lock, and returns
// how long it worked. Once patience ends, the job waits for nothing.
func (t *turn) run(patience context.Context, priority int, number uint64, job func(pause func())) time.Duration {
	r := &runner{priority: priority, number: number, granted: make(chan struct{}, 1)}
	t.await(patience, r)
	job(func() {
		if time.Since(r.began) >= turnSlice {
			t.await(patience, r)
		}
	})
	t.pass(r, false)
	return r.used
}

// await ends r's slice, if it has one, and waits for its next.
func (t *turn) await(patience context.Context, r *runner) {
	t.pass(r, patience.Err() == nil)
	select {
	case <-r.granted:
		t.mu.Lock()
		rest := time.Until(t.rested.Add(-2 * turnBurst))
		t.mu.Unlock()
		if rest > 0 {
			sleep(patience, rest)
		}
	case <-patience.Done():
	}
	r.began = time.Now()
}

// pass counts r's slice, puts it in line again if it wants more, and gives a free turn to the first in line.
func (t *turn) pass(r *runner, more bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = slices.DeleteFunc(t.waiting, func(other *runner) bool { return other == r })
	if !r.began.IsZero() {
		ran := time.Since(r.began)
		if t.rested.Before(r.began) {
			t.rested = r.began
		}
		r.used += ran
		if t.holder == r {
			t.rested = t.rested.Add(2 * ran)
		}
	}
	if more {
		t.waiting = append(t.waiting, r)
	}
	if t.holder == r {
		t.holder = nil
	}
	if t.holder == nil && len(t.waiting) > 0 {
		slices.SortFunc(t.waiting, byTurn)
		t.holder, t.waiting = t.waiting[0], t.waiting[1:]
		t.holder.granted <- struct{}{}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
