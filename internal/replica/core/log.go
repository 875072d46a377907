package core

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// log is the part of the log that is in memory: everything not yet applied or
// written, and a little before.
type log struct {
	base      ledger.Point // the entry before the first; always committed
	entries   []*ledger.Entry
	ends      []int // for each entry, the bytes ever appended up to its end
	baseEnd   int
	lastLarge uint64   // the last entry of earlyBytes or more
	seatsAt   []uint64 // the indexes of its KindSeats entries
	heads     heads
	// leastBytes is the least that it has held since it was read from the disk.
	leastBytes int
}

func (l *log) reset(base ledger.Point) { *l = log{base: base} }

func (l *log) last() ledger.Point {
	if len(l.entries) == 0 {
		return l.base
	}
	return l.entries[len(l.entries)-1].Point
}

// point returns the point at an index, if it is in memory.
func (l *log) point(index uint64) (ledger.Point, bool) {
	switch {
	case index == l.base.Index:
		return l.base, true
	case index < l.base.Index || index > l.last().Index:
		return ledger.Point{}, false
	}
	return l.entries[index-l.base.Index-1].Point, true
}

func (l *log) has(p ledger.Point) bool {
	if i := p.Index - l.base.Index - 1; i < uint64(len(l.entries)) { // An earlier index wraps round.
		return l.entries[i].Point == p
	}
	return p.Index == l.base.Index && p == l.base
}

// covers reports whether this log, up to end, holds every certified entry that a log
// ending in head may hold. An earlier term is covered by the opening of a later one. And
// no certified entry conflicts with a committed one of its own term, such as sure.
// A head with no index names only a term's opening, as does a seat that gave up its disk for that term.
func (l *log) covers(end, sure, head ledger.Point) bool {
	if head.Term != end.Term || head.Index > end.Index {
		return head.Term < end.Term
	}
	return head.Index == 0 || l.has(head) || (head.Index < sure.Index && head.Term == sure.Term)
}

// lacking returns a run from its first entry that this log does not have.
func (l *log) lacking(run []*ledger.Entry) []*ledger.Entry {
	for len(run) > 0 && l.has(run[0].Point) {
		run = run[1:]
	}
	return run
}

func (l *log) at(index uint64) *ledger.Entry { return l.entries[index-l.base.Index-1] }

// between returns the entries after one index, through another.
func (l *log) between(after, through uint64) []*ledger.Entry {
	return l.entries[after-l.base.Index : through-l.base.Index]
}

// append adds entries, replacing any from the first one's index on.
func (l *log) append(entries []*ledger.Entry) {
	if len(entries) == 0 {
		return
	}
	if keep := int(entries[0].Index - l.base.Index - 1); keep < len(l.entries) {
		l.ends = l.ends[:keep]
		l.entries = slices.Clip(l.entries[:keep])
		l.seatsAt = slices.DeleteFunc(l.seatsAt, func(i uint64) bool { return i >= entries[0].Index })
		l.heads = slices.Clip(l.heads[:l.heads.from(entries[0].Index)])
	}
	l.entries = append(l.entries, entries...)
	for _, e := range entries {
		l.ends = append(l.ends, l.end(e.Index-1)+e.SizeBytes())
		if e.SizeBytes() >= earlyBytes {
			l.lastLarge = e.Index
		}
		if e.Kind == ledger.KindSeats {
			l.seatsAt = append(l.seatsAt, e.Index)
		}
	}
}

func (l *log) end(index uint64) int {
	if index <= l.base.Index {
		return l.baseEnd
	}
	return l.ends[index-l.base.Index-1]
}

func (l *log) bytesAfter(index uint64) int { return l.end(l.last().Index) - l.end(index) }

// lastSeatChange returns the index of the last KindSeats entry in memory, or zero.
func (l *log) lastSeatChange() uint64 {
	if len(l.seatsAt) == 0 {
		return 0
	}
	return l.seatsAt[len(l.seatsAt)-1]
}

// seatChangesAfter returns the indexes of the KindSeats entries after an index.
func (l *log) seatChangesAfter(index uint64) []uint64 {
	i, _ := slices.BinarySearch(l.seatsAt, index+1)
	return l.seatsAt[i:]
}

// compact drops entries up to an index, while more than keepBytes are held.
func (l *log) compact(through uint64, keepBytes int) {
	for l.bytesAfter(l.base.Index) > keepBytes && l.base.Index < through {
		l.base, l.baseEnd, l.ends = l.entries[0].Point, l.ends[0], l.ends[1:]
		l.entries[0] = nil
		l.entries = l.entries[1:]
	}
	l.leastBytes = min(l.leastBytes, l.bytesAfter(0))
	for len(l.seatsAt) > 0 && l.seatsAt[0] <= l.base.Index {
		l.seatsAt = l.seatsAt[1:]
	}
	for len(l.heads) > 0 && l.heads[0].Point.Index < l.base.Index {
		l.heads[0], l.heads = nil, l.heads[1:]
	}
}

func sizeBytes(entries []*ledger.Entry) (n int) {
	for _, e := range entries {
		n += e.SizeBytes()
	}
	return n
}

// firstBytes returns the longest prefix within a size, and at least one entry.
func firstBytes(entries []*ledger.Entry, maxBytes uint64) []*ledger.Entry {
	var total uint64
	for i, e := range entries {
		total += uint64(e.SizeBytes())
		if total > maxBytes && i > 0 {
			return entries[:i]
		}
	}
	return entries
}

// maxBacklogBytes bounds the log in memory when the disk or the machine falls
// behind. Past it, a node takes no more entries.
const maxBacklogBytes = 96 << 20

// backlogged counts from the least that the log has held in this start. A node starts with all of the log since
// its snapshot. If it took no entries until it had replayed that, the other seats would blame the leader.
func (c *Core) backlogged() bool {
	behind := c.view.Applied.Index < c.commit || len(c.writer.pending) > 0
	return behind && c.log.bytesAfter(0) > max(c.KeepBytes, c.log.leastBytes)+cmp.Or(c.BacklogBytes, maxBacklogBytes)
}

// PrepareAheadBytes is how far ahead of the machine entries are prepared. Work
// done much earlier goes stale and is done again in the ordered step, which
// would turn a short backlog into a lasting one.
const PrepareAheadBytes = 1 << 20

func (c *Core) prepare(entries ...*ledger.Entry) {
	if c.log.bytesAfter(c.view.Applied.Index) <= PrepareAheadBytes+sizeBytes(entries)+c.ownFlightBytes() {
		c.out.Prepare = append(c.out.Prepare, entries...)
	}
}

// ownFlightBytes is what a leader may prepare beyond PrepareAheadBytes: the entries that are on their way to the seats.
// Its lanes wait for it to prepare (order_share.go). If those entries counted, the log could carry only
// PrepareAheadBytes in each round trip, however idle the leader's machine: journal/the-leaders-window.md.
func (c *Core) ownFlightBytes() int {
	if len(c.order.intake.lanes) == 0 || !c.leading() {
		return 0
	}
	return min(c.log.bytesAfter(c.commit), 3*PrepareAheadBytes)
}
