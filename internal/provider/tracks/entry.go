package tracks

// This file lays out single reports, as a node keeps them on disk and sends them to their provider.

import (
	"encoding/binary"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Report is one that this node has taken, and whose sender and position it has checked.
type Report struct {
	index.Report
	// Home is the provider of the Flight.
	Home   string
	Flight index.ID
	// Unverified says that it came with a replaced pass.
	Unverified bool
}

// entryBytes has the flight's id, the time (8), three coordinates (4 each), the source (2) and flags (1). Numbers are big-endian.
const entryBytes = len(index.ID{}) + 23

const groundFlag = 1

var be = binary.BigEndian

// entry is a report in the units of a track.
type entry struct {
	flight index.ID
	point
}

func (r Report) entry() entry {
	p := pointOf(r.Report)
	p.unverified = r.Unverified
	return entry{r.Flight, p}
}

func (e entry) appendTo(b []byte) []byte {
	b = be.AppendUint64(append(b, e.flight[:]...), uint64(e.ms))
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(b, uint32(e.lng)), uint32(e.lat)), uint32(e.alt))
	flags := byte(0)
	if e.onGround {
		flags |= groundFlag
	}
	if e.unverified {
		flags |= unverifiedFlag
	}
	return append(be.AppendUint16(b, e.source), flags)
}

// parseEntries leaves out any that is cut short, or is no place on earth.
func parseEntries(text []byte) []entry {
	entries := make([]entry, 0, len(text)/entryBytes)
	for b := range slices.Chunk(text[:len(text)/entryBytes*entryBytes], entryBytes) {
		id, b := index.ID(b), b[len(index.ID{}):]
		p := point{
			ms: int64(be.Uint64(b)), lng: int32(be.Uint32(b[8:])), lat: int32(be.Uint32(b[12:])), alt: int32(be.Uint32(b[16:])),
			source: be.Uint16(b[20:]), onGround: b[22]&groundFlag != 0, unverified: b[22]&unverifiedFlag != 0,
		}
		hasHeight := p.alt >= 10*geo.MinAltitudeM && p.alt <= 10*geo.MaxAltitudeM
		if p.ms > 0 && hasHeight && p.place().Valid() {
			entries = append(entries, entry{id, p})
		}
	}
	return entries
}
