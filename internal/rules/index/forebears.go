package index

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
)

// Forebears are the first bytes of a flight's last eight tokens before its present one, the latest first.
// Versions and cursors are counts within one branch of the log, so only these show which versions led to another.
type Forebears [8 * forebearBytes]byte

const forebearBytes = 2

// KeptAncestors is how many earlier tokens a flight remembers from pool version 7.
const KeptAncestors = 16

// descent is what shows, from pool version 7, that a version of a flight has followed from another.
type descent struct {
	// ancestors are eight bytes of each of its last KeptAncestors tokens, the latest first. Two bytes can match by chance.
	ancestors []uint64
	// tookOff is the present at the last report that put its drone in the air, or zero. It never goes back, and outlasts the flight's end.
	tookOff int64
}

func (d *descent) fields(k *codec) {
	list(k, &d.ancestors, KeptAncestors, func(name *uint64) { number(k, name) })
	number(k, &d.tookOff)
}

func ancestorName(t Token) uint64 { return binary.LittleEndian.Uint64(t[:]) }

// descend gives a flight that replaces was, which may be nil, its descent. It may be called again.
func (s *state) descend(e, was *Entry) {
	if was == nil || !e.hasForebears() || s.edition().gated < 7 {
		return
	}
	e.descent = was.descent
	if e.Token != was.Token {
		e.ancestors = latestFirst(ancestorName(was.Token), was.ancestors, KeptAncestors)
	}
	if e.Places.anyAloft() && !was.Places.anyAloft() {
		e.tookOff = max(was.tookOff+1, s.clock.Present())
	}
}

// HasTakenOff reports whether the index has dated a take-off of a flight's drone.
func (e *Entry) HasTakenOff() bool { return e.tookOff != 0 }

// HasTakeOffOf reports whether a flight knows of the last take-off that another version knows of, or of a later one.
func (e *Entry) HasTakeOffOf(was *Entry) bool { return e.tookOff >= was.tookOff }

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

// Succeeds reports whether a flight's token came after that of another version, on one branch. A version that is
// over KeptAncestors tokens back counts as one of another branch.
//
// Before pool version 7, it is not known if the other is too far back, or from an earlier release. Then it goes by their counts.
func (e *Entry) Succeeds(was *Entry) (later, known bool) {
	if e.Version <= was.Version || e.Granted <= was.Granted {
		return false, true
	}
	if e.gated >= 7 && was.gated >= 7 {
		return slices.Contains(e.ancestors, ancestorName(was.Token)), true
	}
	for forebear := range slices.Chunk(e.Forebears[:], forebearBytes) {
		if bytes.HasPrefix(was.Token[:], forebear) {
			return true, true
		}
	}
	known = !was.former && e.Version-was.Version <= uint64(len(e.Forebears)/forebearBytes)
	return !known, known
}

// SharesAForebear reports whether two versions are known to have come from one earlier version.
func (e *Entry) SharesAForebear(other *Entry) bool {
	for ours := range slices.Chunk(e.Forebears[:], forebearBytes) {
		for theirs := range slices.Chunk(other.Forebears[:], forebearBytes) {
			if bytes.Equal(ours, theirs) && [forebearBytes]byte(ours) != [forebearBytes]byte{} {
				return true
			}
		}
	}
	return false
}

// keptDeclarations is how many of its declarations a flight remembers.
const keptDeclarations = 16

// nameDeclaration notes a declaration in the version of a flight that it makes. Two branches of the log can each
// have a declaration at one Seq, so an alarm is named by its random nonce too. Two recoveries there are alike.
func (e *Entry) nameDeclaration(v versions.Pool, nonce [16]byte, seq uint64) *Entry {
	if v >= 5 {
		name := newToken(nonce, seq)
		e.declarations = latestFirst(binary.LittleEndian.Uint64(name[:]), e.declarations, keptDeclarations)
	}
	return e
}

// nameAlarm is nameDeclaration for an alarm that a report or a silence has raised. That has no nonce, so its name covers
// the drone's newest place and the name before. Two branches that agree in all of those have raised the same alarm.
func (e *Entry) nameAlarm(v versions.Pool, seq uint64, run int64) {
	if v < 6 {
		return
	}
	text := fmt.Appendln(nil, e.LastDeclaration(), run, uint8(e.State))
	if newest := e.Places.Newest(); newest != nil {
		text = fmt.Appendln(text, newest.Dated, newest.Lng, newest.Lat, newest.AltitudeM)
	}
	sum := sha256.Sum256(text)
	e.nameDeclaration(v, [16]byte(sum[:]), seq)
}

// latestFirst returns a new list of at most so many names.
func latestFirst(name uint64, earlier []uint64, kept int) []uint64 {
	return append([]uint64{name}, earlier[:min(len(earlier), kept-1)]...)
}

// LastDeclaration returns the name of a flight's last declaration or named alarm, or 0. Version 4 named none.
func (e *Entry) LastDeclaration() uint64 {
	if len(e.declarations) == 0 {
		return 0
	}
	return e.declarations[0]
}

// HadDeclaration reports whether a name is that of one of a flight's recent declarations.
func (e *Entry) HadDeclaration(name uint64) bool { return slices.Contains(e.declarations, name) }

// LastAlarm returns the Seq of the last command that declared a flight's state or found it off nominal, or 0.
func (e *Entry) LastAlarm() uint64 { return max(e.DeclaredIn, e.alarmed) }
