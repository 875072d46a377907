package usage

// This file keeps one operator from filling its provider's disks.
//
// Every plan that is cleared stays in its flight's timeline, and the details with the closed flight,
// for the whole retention period. No limit on live flights counts those. So each node adds what it
// has cleared for an operator to a count in the book, which drains at the operator's limit a day.

import (
	"context"
	"encoding/json"
	"maps"
	"math"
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

// filedInterval is how often a node adds its own counts to the book's.
const filedInterval = time.Second

// filed is what this node has cleared for each operator, and not yet added to the book. It is safe for concurrent use.
type filed struct {
	mu      sync.Mutex
	unsaved map[string]draining
	// underWay is the most that each operator's filings at this node may yet add. It needs holding, which is taken before mu.
	underWay map[string]int64
	holding  sync.Mutex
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

// saveFiled adds this node's counts to the book's. One whose write gets no answer may be added twice.
func (m *Meter) saveFiled(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
	defer cancel()
	f := &m.tally.filed
	f.mu.Lock()
	unsaved := maps.Clone(f.unsaved)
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
			return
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
}

// RefuseOverFiled is a dry run of HoldFiled.
func (m *Meter) RefuseOverFiled(ctx context.Context, c access.Caller, commit *index.Commit) error {
	return m.holdFiled(ctx, c, commit, 0)
}

// HoldFiled refuses a commit of an operator that has filed its limit, or else counts it
// until release is called. That must follow CountFiled.
func (m *Meter) HoldFiled(ctx context.Context, c access.Caller, commit *index.Commit, detailsBytes int) (release func(), _ error) {
	if c.Limits.FiledMiBPerDay == 0 {
		return func() {}, nil
	}
	var asked int64
	for _, plan := range commit.Plans() {
		asked = max(asked, recordBytes+index.Stored(plan)+int64(detailsBytes))
	}
	if err := m.holdFiled(ctx, c, commit, asked); err != nil {
		return nil, err
	}
	return func() { m.tally.filed.release(c.Operator, asked) }, nil
}

// holdFiled waits a little for the outcomes of other filings, if only those stand in a commit's way.
func (m *Meter) holdFiled(ctx context.Context, c access.Caller, commit *index.Commit, asked int64) error {
	limit := int64(c.Limits.FiledMiBPerDay) << 20
	if limit == 0 {
		return nil
	}
	if _, held, err := m.holdWithin(limit, c, asked); held || err != nil {
		return err
	}
	if err := m.logs.Fresh(ctx); err != nil {
		return err
	}
	for began := time.Now(); ; attempts.Pause(ctx, 10*time.Millisecond) {
		allowed := m.filedAllowance(limit, commit)
		count, held, err := m.holdWithin(allowed, c, asked)
		switch {
		case held, err != nil:
			return err
		case count > allowed, time.Since(began) >= holdPatience, ctx.Err() != nil:
			return OverLimit("filed_mib_per_day", c.Limits.FiledMiBPerDay)
		}
	}
}

// filedAllowance gives a drone in the air the same room beyond a limit as an emergency. A repeat adds nothing, so it is never refused.
func (m *Meter) filedAllowance(limit int64, commit *index.Commit) int64 {
	switch e := m.index.Get(commit.ID); {
	case e != nil && commit.Repeats(e):
		return math.MaxInt64
	case e != nil && e.InAir(m.proposer.Time()):
		return index.Allowance(limit, 1)
	}
	return index.Allowance(limit, commit.Priority)
}

// holdWithin counts more bytes as under way, unless the caller's count and those under way already pass what is allowed.
func (m *Meter) holdWithin(allowed int64, c access.Caller, asked int64) (count int64, held bool, _ error) {
	f := &m.tally.filed
	f.holding.Lock()
	defer f.holding.Unlock()
	// The unsaved bytes are read first, so that none passes unseen from there to the book.
	unsaved, saved := f.add(c, 0), draining{}
	if err := m.logs.ReadJSON(filedPrefix+c.Operator, &saved); err != nil {
		return 0, false, err
	}
	count = int64(saved.plus(unsaved, m.proposer.Time()).Bytes)
	held = count+f.underWay[c.Operator] <= allowed
	if held && asked > 0 {
		f.underWay[c.Operator] += asked
	}
	return count, held, nil
}

func (f *filed) release(operator string, bytes int64) {
	f.holding.Lock()
	defer f.holding.Unlock()
	if f.underWay[operator] -= bytes; f.underWay[operator] == 0 {
		delete(f.underWay, operator)
	}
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
