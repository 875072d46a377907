package usage

// This file keeps one operator from filling its provider's disks.
//
// Every plan that is cleared stays in its flight's timeline, and the details with the closed flight,
// for the whole retention period. No limit on live flights counts those. So each node adds what it
// has cleared for an operator to a count in the book, which drains at the operator's limit a day.
//
// Until then a filing counts by its hold (holds.go). That part of a hold has a life of its own: it is settled
// only after the count has been saved, so no node can see a moment in which the filing is in neither.

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// recordBytes stands for the records that any flight has, beside its plan and details.
const recordBytes = 1 << 10

// draftBytes stands for a draft, beside its details.
const draftBytes = 256

// filedPrefix and an operator's name hold its draining, as JSON.
const filedPrefix = "u1"

// settledKey holds the keys of the holds that the latest count has replaced, for the book's watchers.
const settledKey = holdsPrefix + "s"

// filedInterval is how often a node adds its own counts to the book's, if no hold waits for that.
const filedInterval = time.Second

// filed is what this node has cleared for each operator, and not yet added to the book. It is safe for concurrent use.
type filed struct {
	mu      sync.Mutex
	unsaved map[string]draining
	// finished has the keys of holds whose filings have all been counted, which the book has yet to be told.
	finished []string
	triedAt  time.Time
	// saving has room for the one call of saveFiled that may run.
	saving chan struct{}
}

type draining struct {
	Bytes float64 `json:"bytes"`
	At    int64   `json:"at"`
	Limit int     `json:"limit"` // the operator's, in MiB a day, at that time
	// highest, for what is unsaved, is the highest limit under which any of it was counted.
	highest int
}

// plus returns the count at a later time, with more bytes and their limit.
func (d draining) plus(more draining, now int64) draining {
	left := more.Bytes + max(0, d.Bytes-float64(more.Limit)*(1<<20)*float64(max(0, now-d.At))/float64((24*time.Hour).Microseconds()))
	if more.Limit < max(d.Limit, more.highest) { // A lower limit leaves a drone in the air half of its room beyond it.
		limit := int64(more.Limit) << 20
		left = min(left, float64(limit+index.Allowance(limit, 1))/2)
	}
	return draining{Bytes: left, At: now, Limit: more.Limit}
}

// add counts more bytes against a caller, and returns those that are unsaved.
func (f *filed) add(c access.Caller, bytes int) draining {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unsaved == nil {
		f.unsaved = map[string]draining{}
	}
	was, limit := f.unsaved[c.Operator], c.Limits.FiledMiBPerDay
	f.unsaved[c.Operator] = draining{Bytes: was.Bytes + float64(bytes), Limit: limit, highest: max(was.highest, limit)}
	return f.unsaved[c.Operator]
}

// finish notes that no more filings will be counted for some holds.
func (f *filed) finish(keys ...string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.finished = append(f.finished, keys...)
}

func (f *filed) isDue() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.finished) > 0 || len(f.unsaved) > 0 && time.Since(f.triedAt) >= filedInterval
}

// saveFiled adds this node's counts to the book's, and settles the holds that stood for them.
// A count whose write gets no answer may be added twice, and its holds are left to lapse. It returns the last word that it sent, or nil.
func (m *Meter) saveFiled(ctx context.Context) (sent *book.Pending) {
	ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
	defer cancel()
	f := &m.tally.filed
	select {
	case f.saving <- struct{}{}:
		defer func() { <-f.saving }()
	case <-ctx.Done():
		return nil
	}
	f.mu.Lock()
	unsaved, finished := maps.Clone(f.unsaved), f.finished
	f.finished, f.triedAt = nil, time.Now()
	f.mu.Unlock()
	for operators := range slices.Chunk(slices.Collect(maps.Keys(unsaved)), records.BatchRecords) {
		err := m.logs.RetryBook(ctx, func() (txn book.Txn, _ error) {
			for _, operator := range operators {
				key := filedPrefix + operator
				record, _, err := m.book.Get(key)
				if err != nil {
					return txn, err
				}
				var saved draining
				_ = json.Unmarshal(record, &saved)                                         // If there is none, nothing was filed.
				value, _ := json.Marshal(saved.plus(unsaved[operator], m.proposer.Time())) // Its numbers are finite.
				txn.Conditions, txn.Puts = append(txn.Conditions, book.Unchanged(key, record)), append(txn.Puts, book.Put{Key: key, Value: value})
			}
			return txn, nil
		})
		if err != nil {
			return nil
		}
		f.mu.Lock()
		for _, operator := range operators {
			left := f.unsaved[operator]
			left.Bytes, left.highest = left.Bytes-unsaved[operator].Bytes, left.Limit
			if f.unsaved[operator] = left; left.Bytes <= 0 {
				delete(f.unsaved, operator)
			}
		}
		f.mu.Unlock()
	}
	for keys := range slices.Chunk(finished, releaseBatch) {
		value, _ := json.Marshal(keys)
		sent, _ = m.book.Submit(book.Txn{Puts: []book.Put{{Key: settledKey, Value: value}}, Urgent: true})
	}
	return sent
}

// filedBy returns a caller's count, without its holds.
func (m *Meter) filedBy(c access.Caller) (int64, error) {
	// The unsaved bytes are read first, so that none passes unseen from there to the book.
	unsaved, saved := m.tally.filed.add(c, 0), draining{}
	err := m.logs.ReadJSON(filedPrefix+c.Operator, &saved)
	return int64(saved.plus(unsaved, m.proposer.Time()).Bytes), err
}

// checkFiled refuses a filing whose operator is past its limit already, counting some bytes that are under way.
// A drone in the air has the same room beyond the limit as an emergency.
func (m *Meter) checkFiled(c access.Caller, id index.ID, priority int, underWay int64) error {
	count, err := m.filedBy(c)
	if err != nil {
		return err
	}
	if m.isInAir(id) {
		priority = 1
	}
	if count+underWay > index.Allowance(int64(c.Limits.FiledMiBPerDay)<<20, priority) {
		return OverLimit("filed_mib_per_day", c.Limits.FiledMiBPerDay)
	}
	return nil
}

// CountFiled counts the verdict on a filing, which may be nil. One that may still land counts as its largest plan.
func (m *Meter) CountFiled(ctx context.Context, c access.Caller, v *index.Verdict, plan *geo.Plan, alternatives []*geo.Plan, detailsBytes int) {
	var stored int64
	switch {
	case c.Limits.FiledMiBPerDay == 0:
		return
	case clears(v):
		stored = v.Entry.StoredBytes()
	case attempts.MayStillLand(ctx):
		stored = index.Stored(plan)
		for _, other := range alternatives {
			stored = max(stored, index.Stored(other))
		}
	default:
		return
	}
	m.tally.filed.add(c, recordBytes+int(stored)+detailsBytes)
}
