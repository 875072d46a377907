package provider

// This file encodes the messages that share positions. Each has the bytes that encoding/binary would give
// it, big-endian. That package's reflection cost as much as all else that a node does with one.

import (
	"encoding/binary"
	"math"

	"github.com/airpact/airpact/internal/rules/index"
)

const positionFormat = 3

// positionMessage is all that passes between providers about a drone in the air.
type positionMessage struct {
	Format uint8
	ID     index.ID
	Report Position
	// Proof is zero unless the sender is neither owner nor custodian.
	Proof index.PassProof
}

var positionMessageBytes = binary.Size(positionMessage{})

func (m *positionMessage) encode() []byte {
	out := append(append(make([]byte, 0, positionMessageBytes), m.Format), m.ID[:]...)
	number := func(value float64) { out = binary.BigEndian.AppendUint64(out, math.Float64bits(value)) }
	flag := func(set bool) {
		if out = append(out, 0); set {
			out[len(out)-1] = 1
		}
	}
	at := &m.Report
	number(at.Point.Lng)
	number(at.Point.Lat)
	number(at.AltitudeM)
	out = binary.BigEndian.AppendUint64(out, uint64(at.Time))
	flag(at.OnGround)
	flag(at.Astray)
	number(at.SurfaceErrorM)
	for _, measure := range [...]Measure{at.SpeedMS, at.TrackDeg, at.AccuracyM} {
		number(measure.Value)
		flag(measure.Known)
	}
	return append(out, m.Proof[:]...)
}

// decode reports whether the bytes begin with a whole message of this format.
func (m *positionMessage) decode(in []byte) bool {
	if len(in) < positionMessageBytes || in[0] != positionFormat {
		return false
	}
	take := func(count int) (taken []byte) {
		taken, in = in[:count], in[count:]
		return taken
	}
	number := func() float64 { return math.Float64frombits(binary.BigEndian.Uint64(take(8))) }
	m.Format, m.ID = take(1)[0], index.ID(take(len(m.ID)))
	at := &m.Report
	at.Point.Lng, at.Point.Lat, at.AltitudeM = number(), number(), number()
	at.Time, at.OnGround, at.Astray, at.SurfaceErrorM = int64(binary.BigEndian.Uint64(take(8))), take(1)[0] != 0, take(1)[0] != 0, number()
	for _, measure := range [...]*Measure{&at.SpeedMS, &at.TrackDeg, &at.AccuracyM} {
		measure.Value, measure.Known = number(), take(1)[0] != 0
	}
	m.Proof = index.PassProof(take(len(m.Proof)))
	return true
}
