package index

import (
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
)

// An autopilot and a tracker both say `parked`, and the autopilot's last report from the air then arrives. If the flight
// kept only its latest landing, which is the tracker's, that report would put the drone back in the sky.
//
// So whatever a report settles is kept for its source: its places, which also say when it was heard, and a sourceRecord for the rest.

// maxSources is how many records a flight keeps.
const maxSources = 32

// keepsSourceRecords reports whether each source has its own record. Delete it once the oldest live version is 7.
func keepsSourceRecords(v versions.Pool) bool { return v >= 7 }

// sourceRecord is what a flight keeps of one source, beside its places.
type sourceRecord struct {
	device  Device
	landing landing
	// hasPass says that the source has shown the flight's present pass.
	hasPass bool
}

// sourceRecords are a flight's, in the order in which they were made. Versions share the list, so it is never changed in place.
type sourceRecords []sourceRecord

func (rs *sourceRecords) fields(k *codec) {
	list(k, (*[]sourceRecord)(rs), maxSources, func(r *sourceRecord) {
		number(k, &r.device)
		r.landing.fields(k)
		k.flag(&r.hasPass)
	})
}

// of returns a source's record, or else a new one.
func (rs sourceRecords) of(d Device) (_ sourceRecord, isKnown bool) {
	if at := slices.IndexFunc(rs, func(r sourceRecord) bool { return r.device == d }); at >= 0 {
		return rs[at], true
	}
	return sourceRecord{device: d}, false
}

// keepRecord puts r in its source's place. If there is no room, the oldest record goes whose source has no place, or else the oldest.
func (e *Entry) keepRecord(r sourceRecord) {
	if slices.Contains(e.sources, r) {
		return
	}
	all := slices.Clone(e.sources)
	if at := slices.IndexFunc(all, func(own sourceRecord) bool { return own.device == r.device }); at >= 0 {
		all[at], e.sources = r, all
		return
	}
	if len(all) == maxSources {
		gone := max(0, slices.IndexFunc(all, func(own sourceRecord) bool { return len(e.Places.of(own.device)) == 0 }))
		all = slices.Delete(all, gone, gone+1)
	}
	all = append(all, r)
	e.sources = all
}

// adoptSources gives a record to each source that was heard before there were any. It is for a flight or a trail that is about to need them.
func (e *Entry) adoptSources() {
	adopt := func(d Device) {
		if r, isKnown := e.sources.of(d); !isKnown && d > anyDevice && len(e.sources) < maxSources {
			r.landing = e.landingOf(d)
			e.keepRecord(r)
		}
	}
	adopt(e.landing.device)
	for _, p := range e.Places {
		adopt(p.device)
	}
}

// edited returns a copy of the records, each changed by edit.
func (rs sourceRecords) edited(edit func(*sourceRecord)) sourceRecords {
	next := slices.Clone(rs)
	for i := range next {
		edit(&next[i])
	}
	return next
}

// landingOf returns a source's latest landing, or the zero one.
func (e *Entry) landingOf(d Device) landing {
	if r, _ := e.sources.of(d); r.landing.dated != 0 {
		return r.landing
	}
	if e.landing.device.mayBe(d) { // It may be from before there were records.
		return e.landing
	}
	return landing{}
}

// hasLandedSince reports whether a report from the air is older than its source's landing.
func (e *Entry) hasLandedSince(c *Sight) bool { return e.landingOf(c.Device).follows(c) }
