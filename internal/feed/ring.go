package feed

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/index"
)

const (
	ringSlots        = 1 << 17
	defaultRingBytes = 32 << 20
	// recordBytes covers a record and the retired entry that it keeps alive.
	recordBytes = 384
)

// record is one change of the index.
type record struct {
	cursor   uint64
	old, new *index.Entry
	// shown is the entry in its events: the new one, or the last if it left the sky.
	shown *index.Entry

	// cost is what the ring has been charged for it, or 0 once it is evicted.
	cost atomic.Int64
	// lone says that the dispatcher told only one reader of it.
	lone    atomic.Bool
	once    sync.Once
	encoded []byte
}

// ring keeps the latest changes, within a budget of bytes. One goroutine, the
// index's ordered step, writes it. Readers take no lock, so none can delay a write.
type ring struct {
	slots    [ringSlots]atomic.Pointer[record]
	maxBytes int64
	bytes    atomic.Int64
	// The ring holds the changes after tail, through last. Readers see last as head.
	tail, last uint64
	head       atomic.Uint64
}

func (r *ring) add(change index.Change) {
	if change.Cursor != r.last+1 { // The first change after Follow.
		r.reset(change.Cursor - 1)
	}
	cost := int64(recordBytes)
	if change.Old != nil && (change.New == nil || change.New.Plan != change.Old.Plan) {
		cost += int64(change.Old.Plan.SizeBytes())
	}
	r.bytes.Add(cost)
	for r.tail < r.last && (r.bytes.Load() > r.maxBytes || change.Cursor-r.tail > ringSlots) {
		r.evict()
	}
	added := &record{cursor: change.Cursor, old: change.Old, new: change.New, shown: cmp.Or(change.New, change.Closed, change.Old)}
	added.cost.Store(cost)
	r.slots[change.Cursor%ringSlots].Store(added)
	r.last = change.Cursor
	r.head.Store(change.Cursor)
}

func (r *ring) evict() {
	r.tail++
	if evicted := r.slots[r.tail%ringSlots].Swap(nil); evicted != nil {
		r.bytes.Add(-evicted.cost.Swap(0))
	}
}

// reset forgets everything. The next change follows cursor.
func (r *ring) reset(cursor uint64) {
	for r.tail < r.last {
		r.evict()
	}
	r.tail, r.last = cursor, cursor
	r.head.Store(cursor)
}

// get returns the change at cursor, or nil if the ring does not hold it.
func (r *ring) get(cursor uint64) *record {
	if found := r.slots[cursor%ringSlots].Load(); found != nil && found.cursor == cursor {
		return found
	}
	return nil
}

func (c *record) render(dst []byte, render func([]byte, *index.Entry) []byte) []byte {
	return render(slices.Grow(dst, 256+112*c.shown.Plan.Len()+42*c.shown.Plan.Vertices()), c.shown)
}

// encode returns the entry that a change's events show, encoded once for all readers.
func (r *ring) encode(change *record, render func([]byte, *index.Entry) []byte) []byte {
	change.once.Do(func() {
		change.encoded = change.render(nil, render)
		size := int64(cap(change.encoded))
		if cost := change.cost.Load(); cost != 0 && change.cost.CompareAndSwap(cost, cost+size) {
			r.bytes.Add(size)
		}
	})
	return change.encoded
}
