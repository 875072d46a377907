package disk

// This file keeps, in memory, where in the segments each entry of the log lies.

import (
	"bytes"
	"slices"
	"sort"
)

// segment describes one log file. It is immutable.
type segment struct {
	number uint64 // one more than the segment before
	salt   uint32 // random, in each record's checksum: no entry's data can pass for a record
	// previousBytes is where the records of the segment before end.
	previousBytes uint32
	// after is the log's last index when this segment began.
	after uint64
	// restart means that the entries of earlier segments are void.
	restart bool
	// spare is not in the head: each of its sectors says where it lies.
	spare spare
}

// run is the live entries of one record: a prefix of them, since later records
// replace only suffixes.
type run struct {
	segment           *segment
	offset, sizeBytes uint32
	first             uint64 // index of the record's first entry
	count             int    // at least 1
	skip              int    // set by locate: entries before the one wanted
}

// contents is what the segments add up to.
type contents struct {
	segments []*segment // oldest first
	runs     []run      // consecutive entries, from first on
	first    uint64
	state    []byte
	chain    [chainBytes]byte // of the last entry, if that was ever in this log
	endBytes uint32           // where the records of the newest segment end
	spared   *segment         // if set, the segments before it go with the next snapshot: see Condemn
}

func (c *contents) last() uint64 {
	if len(c.runs) == 0 {
		return c.first - 1
	}
	r := c.runs[len(c.runs)-1]
	return r.first + uint64(r.count) - 1
}

// begin adds a segment.
func (c *contents) begin(seg *segment) {
	if seg.restart || len(c.segments) == 0 {
		c.clear(seg.after)
	}
	c.segments = append(c.segments, seg)
}

func (c *contents) clear(after uint64) { c.runs, c.first, c.chain = nil, after+1, [chainBytes]byte{} }

// add takes in a record of the newest segment. Its entries start at or before
// last+1.
func (c *contents) add(rec record, offset uint32) {
	if rec.state != nil {
		c.state = bytes.Clone(rec.state)
	}
	c.endBytes = offset + rec.sizeBytes
	if rec.head != nil {
		c.chain = rec.head.Chain
	}
	if len(rec.entries) == 0 {
		return
	}
	c.chain = rec.entries[len(rec.entries)-1].Chain
	from := rec.entries[0].Index
	for len(c.runs) > 0 && c.runs[len(c.runs)-1].first >= from {
		c.runs = c.runs[:len(c.runs)-1]
	}
	if len(c.runs) == 0 {
		c.first = from // lower, if it replaces entries of a segment since deleted
	} else {
		before := &c.runs[len(c.runs)-1]
		before.count = int(from - before.first)
	}
	c.runs = append(c.runs, run{
		segment: c.segments[len(c.segments)-1], offset: offset, sizeBytes: rec.sizeBytes,
		first: from, count: len(rec.entries),
	})
}

// locate returns enough runs to give maxBytes of data from an index on.
func (c *contents) locate(from uint64, maxBytes int) ([]run, error) {
	if from < c.first {
		return nil, ErrCompacted
	}
	if from > c.last() {
		return nil, nil
	}
	start := sort.Search(len(c.runs), func(i int) bool { return c.runs[i].first > from }) - 1
	end := start + 1
	for ; end < len(c.runs) && maxBytes >= 0; end++ {
		maxBytes -= int(c.runs[end].sizeBytes)
	}
	runs := slices.Clone(c.runs[start:end])
	runs[0].skip = int(from - runs[0].first)
	return runs, nil
}

// compact forgets, and returns, the segments that a snapshot at index makes
// needless, but for keepBytes of them. The entry at index stays, whichever
// unsynced records a crash may take.
func (c *contents) compact(index uint64, keepBytes int) []*segment {
	keep := len(c.segments) - 1
	for keep > 0 && c.segments[keep].after >= index {
		keep--
	}
	for ; keep > 0 && keepBytes > 0; keep-- {
		keepBytes -= int(c.segments[keep].previousBytes - c.segments[keep-1].spare.to)
	}
	return c.dropSegments(max(keep, 0))
}

// dropSegments forgets, and returns, the n oldest segments: never all of them.
func (c *contents) dropSegments(n int) []*segment {
	if n == 0 {
		return nil
	}
	dropped, oldest := slices.Clone(c.segments[:n]), c.segments[n].number
	c.segments = slices.Delete(c.segments, 0, n)
	gone := sort.Search(len(c.runs), func(i int) bool { return c.runs[i].segment.number >= oldest })
	if gone > 0 {
		c.first = c.runs[gone-1].first + uint64(c.runs[gone-1].count)
		c.runs = slices.Delete(c.runs, 0, gone)
	}
	return dropped
}
