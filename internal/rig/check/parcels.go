package check

// This file sends a part of a history to another load machine, in parcels, so that neither end holds it twice.
// A parcel is a small history. Its tables carry on from those of the parcels before it.

import (
	"cmp"
	"encoding/gob"
	"fmt"
	"io"
	"slices"
)

// parcelWeight is about how many volumes, events or the like a parcel holds.
const parcelWeight = 20_000

// packer writes parcels.
type packer struct {
	from   *records
	widen  int64 // how much earlier each request is sent, and how much later answered
	out    *gob.Encoder
	err    error
	parcel records
	weight int

	sightings, entries, audiences numbering
}

// numbering gives new numbers to some of a table's values, in the order of their first use.
type numbering struct {
	numbers []uint32 // plus 1
	used    uint32
}

func (t *numbering) of(n uint32) (_ uint32, isNew bool) {
	if isNew = t.numbers[n] == 0; isNew {
		t.used++
		t.numbers[n] = t.used
	}
	return t.numbers[n] - 1, isNew
}

// newPacker packs at once what is small.
func newPacker(from *records, w io.Writer, widen int64) *packer {
	p := &packer{from: from, widen: widen, out: gob.NewEncoder(w)}
	p.sightings.numbers, p.entries.numbers = make([]uint32, len(from.Sightings)), make([]uint32, len(from.Entries))
	p.audiences.numbers = make([]uint32, len(from.Audiences))
	p.parcel = records{Callers: from.Callers, Obstructed: from.Obstructed, Declared: from.Declared}
	for _, pad := range from.Pads {
		pad.Sent, pad.Done = pad.Sent-widen, pad.Done+widen
		p.parcel.Pads = append(p.parcel.Pads, pad)
	}
	for _, w := range from.Watches {
		widened := *w
		widened.Sent, widened.Done = w.Sent-widen, w.Done+widen
		p.parcel.Watches = append(p.parcel.Watches, &widened)
	}
	return p
}

// weigh sends the parcel if what has just been put in it has filled it.
func (p *packer) weigh(added int) {
	if p.weight += added; p.weight >= parcelWeight {
		p.send()
	}
}

func (p *packer) send() {
	if p.err == nil {
		p.err = p.out.Encode(&p.parcel)
	}
	p.parcel, p.weight = records{}, 0
}

// close sends the last parcel. It alone has a Format, so that a reader can tell the end from a break.
func (p *packer) close() error {
	p.parcel.Format = historyFormat
	p.send()
	return p.err
}

func (p *packer) sighting(n uint32) uint32 {
	number, isNew := p.sightings.of(n)
	if isNew {
		s := *p.from.Sightings[n]
		e := p.from.Entries[s.Entry]
		if s.Entry, isNew = p.entries.of(s.Entry); isNew {
			p.parcel.Entries = append(p.parcel.Entries, e)
		}
		p.parcel.Sightings = append(p.parcel.Sightings, &s)
	}
	return number
}

// renumber changes a list in place.
func renumber(list []uint32, number func(uint32) uint32) []uint32 {
	for i, n := range list {
		list[i] = number(n)
	}
	return list
}

func (p *packer) widened(c *call) *call {
	widened := *c
	widened.Sent, widened.Done = c.Sent-p.widen, c.Done+p.widen
	return &widened
}

const callWeight = 20

// evidence packs a call whose obstacles nobody will look at.
func (p *packer) evidence(c *call) {
	p.parcel.Evidence = append(p.parcel.Evidence, p.widened(c))
	p.weigh(callWeight)
}

func (p *packer) call(c *call) {
	if c = p.widened(c); c.Obstacles != nil {
		o := *c.Obstacles
		o.Conflicts, o.Missed = renumber(slices.Clone(o.Conflicts), p.sighting), renumber(slices.Clone(o.Missed), p.sighting)
		c.Obstacles = &o
	}
	p.parcel.Calls = append(p.parcel.Calls, c)
	p.weigh(callWeight)
}

func (p *packer) report(r report) {
	r.Sent, r.Done = r.Sent-p.widen, r.Done+p.widen
	p.parcel.Reports = append(p.parcel.Reports, &r)
	p.weigh(2)
}

func (p *packer) queries(keep func(*query) bool) {
	var kept []byte
	for _, chunk := range p.from.Queries {
		kept = kept[:0]
		eachQuery(chunk, func(q *query) {
			if keep(q) {
				q.sent, q.done, q.seen = q.sent-p.widen, q.done+p.widen, renumber(q.seen, p.sighting)
				kept = q.appendTo(kept)
			}
		})
		if len(kept) > 0 {
			p.parcel.Queries = append(p.parcel.Queries, kept)
			p.send()
		}
	}
}

// stream packs a connection with these events in place of its own. It changes them.
func (p *packer) stream(c connection, events []event) {
	c.Opened, c.Events = c.Opened+p.widen, events
	for i := range events {
		e := &events[i]
		if e.At += p.widen; !e.isChange() {
			continue
		}
		audience, isNew := p.audiences.of(e.Audience)
		if isNew {
			p.parcel.Audiences = append(p.parcel.Audiences, p.from.Audiences[e.Audience])
		}
		e.Sighting, e.Audience = p.sighting(e.Sighting), audience
	}
	p.parcel.Streams = append(p.parcel.Streams, &c)
	p.weigh(1 + len(events))
}

// unpack reads one packer's parcels into the tables, and returns the rest of them. Most
// versions are seen from every load machine, and the tables keep them once. Several can be read at once.
func (t *tables) unpack(r io.Reader) (*records, error) {
	in, all, names := gob.NewDecoder(r), new(records), names{}
	var callers, entries, sightings, audiences []uint32 // by their numbers in the parcels
	sightingOf := func(n uint32) uint32 { return sightings[n] }
	var chunk []byte
	for all.Format == 0 {
		var p records
		if err := in.Decode(&p); err != nil {
			return nil, fmt.Errorf("read a part of a history: %w", err)
		}
		for _, who := range p.Callers {
			callers = append(callers, t.numberCaller(who))
		}
		for _, e := range p.Entries {
			entries = append(entries, t.numberEntry(e))
		}
		for _, s := range p.Sightings {
			s.Entry = entries[s.Entry]
			sightings = append(sightings, t.sightings.intern(s.hash(), func() *sighting { return s }))
		}
		for _, ids := range p.Audiences {
			audiences = append(audiences, t.audiences.intern(hashStrings(ids...), func() []string { return ids }))
		}
		for _, c := range slices.Concat(p.Calls, p.Evidence) {
			names.share(&c.Provider, &c.Operator, &c.Node, &c.ID)
		}
		for _, c := range p.Calls {
			if c.Obstacles != nil {
				renumber(c.Obstacles.Conflicts, sightingOf)
				renumber(c.Obstacles.Missed, sightingOf)
			}
		}
		for _, r := range p.Reports {
			names.share(&r.Provider, &r.Operator, &r.Node, &r.ID)
		}
		for _, queries := range p.Queries {
			chunk = chunk[:0]
			eachQuery(queries, func(q *query) {
				q.caller, q.seen = callers[q.caller], renumber(q.seen, sightingOf)
				chunk = q.appendTo(chunk)
			})
			all.Queries = append(all.Queries, slices.Clone(chunk))
		}
		for _, c := range p.Streams {
			for i := range c.Events {
				if e := &c.Events[i]; e.isChange() {
					e.Sighting, e.Audience = sightings[e.Sighting], audiences[e.Audience]
				}
			}
		}
		p.Queries = nil
		all.add(&p)
	}
	return all, nil
}

// add takes what a packer packs, but for the tables.
func (d *records) add(more *records) {
	d.Format, d.Ground = more.Format, cmp.Or(d.Ground, more.Ground)
	d.Obstructed, d.Declared = d.Obstructed || more.Obstructed, d.Declared || more.Declared
	d.Calls, d.Evidence, d.Reports = append(d.Calls, more.Calls...), append(d.Evidence, more.Evidence...), append(d.Reports, more.Reports...)
	d.Pads, d.Watches = append(d.Pads, more.Pads...), append(d.Watches, more.Watches...)
	d.Queries, d.Streams = append(d.Queries, more.Queries...), append(d.Streams, more.Streams...)
}

func (s *sighting) hash() uint64 {
	h := mix(uint64(s.Entry))
	for _, p := range s.Pieces {
		h = mix(h, p.Place, uint64(p.Start), uint64(p.End))
	}
	return h
}

// names holds one copy of each of some texts.
type names map[string]string

func (n names) share(texts ...*string) {
	for _, text := range texts {
		if first, known := n[*text]; known {
			*text = first
		} else {
			n[*text] = *text
		}
	}
}
