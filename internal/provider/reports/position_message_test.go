package reports

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// laidOut is a message as earlier releases give it to package binary.
type laidOut struct {
	Format                       uint8
	ID                           index.ID
	Point                        geo.LngLat
	AltitudeM                    float64
	Time                         int64
	OnGround                     bool
	SurfaceErrorM                float64
	SpeedMS, TrackDeg, AccuracyM Measure
	Proof                        index.PassProof
	Parked                       bool
	Source                       uint16
}

func TestAPositionKeepsItsLayout(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	rng := rand.New(source)
	flag := func() bool { return rng.IntN(2) == 0 }
	measure := func() Measure { return Measure{rng.NormFloat64(), flag()} }
	for range 50 {
		var sent positionMessage
		_, _ = source.Read(sent.ID[:]) // It never fails.
		_, _ = source.Read(sent.Proof[:])
		at := Position{
			Point: geo.LngLat{Lng: rng.NormFloat64(), Lat: rng.NormFloat64()}, AltitudeM: rng.NormFloat64(), Time: int64(rng.Uint64()),
			OnGround: flag(), Parked: flag(), Source: uint16(rng.Uint32()), SurfaceErrorM: rng.Float64(),
			SpeedMS: measure(), TrackDeg: measure(), AccuracyM: measure(),
		}
		message, err := binary.Append(nil, binary.BigEndian, laidOut{
			positionFormat, sent.ID, at.Point, at.AltitudeM, at.Time, at.OnGround, at.SurfaceErrorM,
			at.SpeedMS, at.TrackDeg, at.AccuracyM, sent.Proof, at.Parked, at.Source,
		})
		require.NoError(t, err)
		require.Equal(t, message, encodePosition(sent.ID, at, sent.Proof))
		require.Len(t, message, positionBytes+trailerBytes)

		at.Parked = at.Parked && at.OnGround
		for size := len(message); size >= 0; size-- {
			m, got, ok := decodePosition(message[:size])
			if require.Equal(t, size >= positionBytes, ok); ok {
				require.Equal(t, sent, m)
				require.Equal(t, at, got)
			}
			at.Parked, at.Source = false, 0 // They need the whole trailer.
		}
		message[0]++
		_, _, ok := decodePosition(message)
		require.False(t, ok, "another format")
	}
}

func BenchmarkPositionMessage(b *testing.B) {
	for b.Loop() {
		decodePosition(encodePosition(index.ID{1}, Position{Time: 1}, index.PassProof{}))
	}
}
