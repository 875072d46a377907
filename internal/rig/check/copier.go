package check

// This file copies things from one history into another, whose tables have other numbers.

import "slices"

type copier struct {
	from, to *records
	widen    int64 // how much earlier each request is sent, and how much later answered
	// The numbers in to, plus 1, of what has been copied.
	sightings, entries []uint32
	// The numbers in to of from's first caller and audience.
	callers, audiences uint32
}

// newCopier copies at once what is small.
func newCopier(from, to *records, widen int64) *copier {
	c := &copier{
		from: from, to: to, widen: widen, sightings: make([]uint32, len(from.Sightings)), entries: make([]uint32, len(from.Entries)),
		callers: uint32(len(to.Callers)), audiences: uint32(len(to.Audiences)),
	}
	to.Callers, to.Audiences = append(to.Callers, from.Callers...), append(to.Audiences, from.Audiences...)
	to.Obstructed, to.Declared = to.Obstructed || from.Obstructed, to.Declared || from.Declared
	for _, pad := range from.Pads {
		pad.Sent, pad.Done = pad.Sent-widen, pad.Done+widen
		to.Pads = append(to.Pads, pad)
	}
	for _, w := range from.Watches {
		widened := *w
		widened.Sent, widened.Done = w.Sent-widen, w.Done+widen
		to.Watches = append(to.Watches, &widened)
	}
	return c
}

func (c *copier) sighting(n uint32) uint32 {
	if c.sightings[n] == 0 {
		s := *c.from.Sightings[n]
		if c.entries[s.Entry] == 0 {
			c.to.Entries = append(c.to.Entries, c.from.Entries[s.Entry])
			c.entries[s.Entry] = uint32(len(c.to.Entries))
		}
		s.Entry = c.entries[s.Entry] - 1
		c.to.Sightings = append(c.to.Sightings, &s)
		c.sightings[n] = uint32(len(c.to.Sightings))
	}
	return c.sightings[n] - 1
}

// renumber changes a list of sightings in place.
func (c *copier) renumber(sightings []uint32) []uint32 {
	for i, n := range sightings {
		sightings[i] = c.sighting(n)
	}
	return sightings
}

// evidence copies a call whose obstacles nobody will look at.
func (c *copier) evidence(from *call) *call {
	widened := *from
	widened.Sent, widened.Done = from.Sent-c.widen, from.Done+c.widen
	return &widened
}

func (c *copier) call(from *call) *call {
	copied := c.evidence(from)
	if from.Obstacles != nil {
		o := *from.Obstacles
		o.Conflicts, o.Missed = c.renumber(slices.Clone(o.Conflicts)), c.renumber(slices.Clone(o.Missed))
		copied.Obstacles = &o
	}
	return copied
}

func (c *copier) queries(keep func(*query) bool) {
	for _, chunk := range c.from.Queries {
		var kept []byte
		eachQuery(chunk, func(q *query) {
			if keep(q) {
				q.caller, q.sent, q.done, q.seen = q.caller+c.callers, q.sent-c.widen, q.done+c.widen, c.renumber(q.seen)
				kept = q.appendTo(kept)
			}
		})
		if kept != nil {
			c.to.Queries = append(c.to.Queries, kept)
		}
	}
}

// stream leaves only the cursor of a change that is not kept.
func (c *copier) stream(from *connection, keep func(i int) bool) {
	copied := *from
	copied.Opened, copied.Events = from.Opened+c.widen, slices.Clone(from.Events)
	for i := range copied.Events {
		e := &copied.Events[i]
		switch e.At += c.widen; {
		case !e.isChange():
		case keep(i):
			e.Sighting, e.Audience = c.sighting(e.Sighting), e.Audience+c.audiences
		default:
			*e = event{Cursor: e.Cursor, At: e.At, Kind: eventCursor}
		}
	}
	c.to.Streams = append(c.to.Streams, &copied)
}
