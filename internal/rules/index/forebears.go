package index

import (
	"bytes"
	"slices"
)

// Forebears are the first bytes of a flight's last eight tokens before its present one, the latest first.
// Versions and cursors are counts within one branch of the log, so only these show which versions led to another.
type Forebears [8 * forebearBytes]byte

const forebearBytes = 2

// inherit gives a flight that replaces was its forebears.
func (s *state) inherit(e, was *Entry) {
	if was == nil || !e.hasForebears() || s.former.Load() {
		return
	}
	e.Forebears = was.Forebears
	if e.Token != was.Token {
		copy(e.Forebears[copy(e.Forebears[:], was.Token[:forebearBytes]):], was.Forebears[:])
	}
}

func (e *Entry) hasForebears() bool { return e.Kind == Reservation && e.Source == FromFlight }

// Succeeds reports whether a flight's token came after that of another version, on one branch. It is
// not known if that is too far back, or from an earlier release. Then it goes by their counts.
func (e *Entry) Succeeds(was *Entry) (later, known bool) {
	if e.Version <= was.Version || e.Granted <= was.Granted {
		return false, true
	}
	for forebear := range slices.Chunk(e.Forebears[:], forebearBytes) {
		if bytes.HasPrefix(was.Token[:], forebear) {
			return true, true
		}
	}
	known = !was.former && e.Version-was.Version <= uint64(len(e.Forebears)/forebearBytes)
	return !known, known
}

// LastAlarm returns the Seq of the last command that declared a flight's state or found it off nominal, or 0.
func (e *Entry) LastAlarm() uint64 { return max(e.DeclaredIn, e.alarmed) }
