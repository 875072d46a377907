package core

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// log is the part of the log that is in memory: everything not yet applied or
// written, and a little before.
type log struct {
	base      ledger.Point // the entry before the first; always committed
	entries   []*ledger.Entry
	bytes     int
	lastLarge uint64   // the last entry of earlyBytes or more
	seatsAt   []uint64 // the indexes of its KindSeats entries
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
	q, ok := l.point(p.Index)
	return ok && q == p
}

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
		l.bytes -= sizeBytes(l.entries[keep:])
		l.entries = slices.Clip(l.entries[:keep])
		l.seatsAt = slices.DeleteFunc(l.seatsAt, func(i uint64) bool { return i >= entries[0].Index })
	}
	l.entries = append(l.entries, entries...)
	l.bytes += sizeBytes(entries)
	for _, e := range entries {
		if e.SizeBytes() >= earlyBytes {
			l.lastLarge = e.Index
		}
		if e.Kind == ledger.KindSeats {
			l.seatsAt = append(l.seatsAt, e.Index)
		}
	}
}

// lastSeatChange returns the index of the last KindSeats entry in memory, or zero.
func (l *log) lastSeatChange() uint64 {
	if len(l.seatsAt) == 0 {
		return 0
	}
	return l.seatsAt[len(l.seatsAt)-1]
}

// compact drops entries up to an index, while more than keepBytes are held.
func (l *log) compact(through uint64, keepBytes int) {
	for l.bytes > keepBytes && l.base.Index < through {
		l.base = l.entries[0].Point
		l.bytes -= l.entries[0].SizeBytes()
		l.entries[0] = nil
		l.entries = l.entries[1:]
	}
	for len(l.seatsAt) > 0 && l.seatsAt[0] <= l.base.Index {
		l.seatsAt = l.seatsAt[1:]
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
		if total += uint64(e.SizeBytes()); total > maxBytes && i > 0 {
			return entries[:i]
		}
	}
	return entries
}

// maxBacklogBytes bounds the log in memory when the disk or the machine falls
// behind. Past it, a node takes no more entries.
const maxBacklogBytes = 96 << 20

func (c *Core) backlogged() bool {
	behind := c.view.Applied.Index < c.commit || len(c.writer.pending) > 0
	return behind && c.log.bytes > c.KeepBytes+maxBacklogBytes
}
