package reports

// This file encodes all that passes between providers about a drone in the air. Every node of the flight's
// providers decodes each report, so it is done by hand, which is ten times as fast as by reflection.

import (
	"encoding/binary"
	"math"

	"github.com/airpact/airpact/internal/rules/index"
)

const (
	positionFormat = 3
	// positionBytes is what every release reads: the format, the id, eight numbers, four flags and the proof.
	positionBytes = 1 + len(index.ID{}) + 8*8 + 4 + len(index.PassProof{})
	// A trailer follows, with Parked and Source. A release that knows no sources ignores it, and sends none.
	trailerBytes = 3
)

// positionMessage is what comes with a position.
type positionMessage struct {
	ID index.ID
	// Proof is needed if the sender is neither owner nor custodian.
	Proof index.PassProof
}

func encodePosition(id index.ID, at Position, proof index.PassProof) []byte {
	b := append(append(make([]byte, 0, positionBytes+trailerBytes), positionFormat), id[:]...)
	b = appendFloat(appendFloat(appendFloat(b, at.Point.Lng), at.Point.Lat), at.AltitudeM)
	b = appendFlag(binary.BigEndian.AppendUint64(b, uint64(at.Time)), at.OnGround)
	b = appendFloat(b, at.SurfaceErrorM)
	for _, m := range [...]Measure{at.SpeedMS, at.TrackDeg, at.AccuracyM} {
		b = appendFlag(appendFloat(b, m.Value), m.Known)
	}
	return binary.BigEndian.AppendUint16(appendFlag(append(b, proof[:]...), at.Parked), at.Source)
}

func appendFloat(b []byte, n float64) []byte {
	return binary.BigEndian.AppendUint64(b, math.Float64bits(n))
}

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func decodePosition(message []byte) (m positionMessage, at Position, ok bool) {
	if len(message) < positionBytes || message[0] != positionFormat {
		return m, at, false
	}
	rest := unread(message[1:])
	m.ID = index.ID(rest.take(len(m.ID)))
	at.Point.Lng, at.Point.Lat, at.AltitudeM = rest.float(), rest.float(), rest.float()
	at.Time, at.OnGround, at.SurfaceErrorM = int64(rest.word()), rest.flag(), rest.float()
	at.SpeedMS, at.TrackDeg, at.AccuracyM = rest.measure(), rest.measure(), rest.measure()
	m.Proof = index.PassProof(rest.take(len(m.Proof)))
	if len(rest) >= trailerBytes {
		at.Parked = rest.flag() && at.OnGround
		at.Source = binary.BigEndian.Uint16(rest)
	}
	return m, at, true
}

// unread is the rest of a message whose length has been checked.
type unread []byte

func (u *unread) take(n int) (taken []byte) {
	taken, *u = (*u)[:n], (*u)[n:]
	return taken
}

func (u *unread) word() uint64     { return binary.BigEndian.Uint64(u.take(8)) }
func (u *unread) float() float64   { return math.Float64frombits(u.word()) }
func (u *unread) flag() bool       { return u.take(1)[0] != 0 }
func (u *unread) measure() Measure { return Measure{u.float(), u.flag()} }
