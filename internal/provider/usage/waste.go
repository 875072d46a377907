package usage

// This file keeps filings that clear nothing from filling the book.
//
// Each attempt at a filing saves a draft, with the details, before it has a verdict. If the filing is refused, fails
// or is a repeat, the draft is waste, and stays until the sweep half a minute later. An operator that sent 64 KiB into
// taken sky 1,000 times a second would keep 2 GB there. The daily limit is no cure: a hub that is often refused would
// lose a day's filings for bytes that have long gone. So each node keeps a count of its own, which drains in a minute.

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// wasteBytesPerSecond is how fast an operator's count drains.
	wasteBytesPerSecond = 1 << 20
	// wasteRoom is the largest count, as the time that it takes to drain.
	wasteRoom = 64 * time.Second
	// smallDetailsBytes is the size of details that an operator's rate of requests bounds well enough.
	smallDetailsBytes = 1 << 10
)

var errWasteful = fail.New(http.StatusTooManyRequests, "over_share",
	"too many of this operator's filings with large details have lately been refused or repeated; nothing was proposed, so try again shortly")

// Drafts is what one filing saves in the book.
type Drafts struct {
	Commit       *index.Commit
	DetailsBytes int
	// Saved counts those that have been sent to the book.
	Saved int
}

// waster is an operator's ordinary filings, or its urgent ones, so that the first cannot use up the room of the second.
type waster struct {
	operator string
	urgent   bool
}

// waste is safe for concurrent use.
type waste struct {
	mu sync.Mutex
	// drainedAt is when each count will be back at 0.
	drainedAt map[waster]time.Time
}

func (w *waste) left(of waster) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(0, time.Until(w.drainedAt[of]))
}

func (w *waste) add(of waster, bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	left := max(0, time.Until(w.drainedAt[of]))
	w.drainedAt[of] = time.Now().Add(left + time.Duration(bytes)*time.Second/wasteBytesPerSecond)
}

func (w *waste) forgetDrained() {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.drainedAt, func(_ waster, at time.Time) bool { return time.Until(at) <= 0 })
}

func (m *Meter) wasterOf(c access.Caller, commit *index.Commit) waster {
	return waster{c.Operator, commit.Priority > 0 || m.isInAir(commit.ID)}
}

// AdmitDrafts turns a filing away if its operator has left too much waste.
// Half of the room is kept for filings that seem clear, so that refusals keep none of those out.
func (m *Meter) AdmitDrafts(c access.Caller, d Drafts, seemsClear func() bool) error {
	if d.DetailsBytes <= smallDetailsBytes {
		return nil
	}
	left := m.tally.waste.left(m.wasterOf(c, d.Commit))
	if left < wasteRoom/2 || left < wasteRoom && seemsClear() {
		return nil
	}
	return errWasteful
}

// CountDrafts counts the drafts that CountFiled does not. The verdict may be nil. While the pool does not certify,
// those of a filing that was not cleared stay in the book, perhaps for days, and so count as filed too.
func (m *Meter) CountDrafts(ctx context.Context, c access.Caller, d Drafts, v *index.Verdict, certifies bool) {
	if clears(v) || attempts.MayStillLand(ctx) {
		d.Saved--
	}
	if d.Saved <= 0 || c.Limits.FiledMiBPerDay == 0 {
		return
	}
	bytes := d.Saved * (draftBytes + d.DetailsBytes)
	m.tally.waste.add(m.wasterOf(c, d.Commit), bytes)
	if granted := v != nil && v.Outcome.OK(); !granted && !certifies {
		m.tally.filed.add(c, bytes)
	}
}

// clears reports whether a verdict, which may be nil, has put a new plan in force.
func clears(v *index.Verdict) bool {
	return v != nil && (v.Outcome == index.Created || v.Outcome == index.Done)
}
