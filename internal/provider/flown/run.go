package flown

// This file encodes reports. Each is eight whole numbers, stored as varints of their differences from the report before.

import (
	"encoding/binary"
	"iter"
	"math"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
)

// The fields of a sample.
const (
	dated    = iota // Unix microseconds
	lng             // in degreeSteps, which are about a centimetre
	lat             // likewise
	altitude        // this and the next three are in hundredths, and those three are unknown if they were left out
	speed
	course
	accuracy
	flags
	fields
)

const (
	degreeSteps, hundredths = 1e7, 100
	unknown                 = -1
	onGround, astray        = 1, 2
)

type sample [fields]int64

func sampleOf(at provider.Position) sample {
	steps := func(value, each float64) int64 { return int64(math.Round(value * each)) }
	measure := func(m provider.Measure) int64 {
		if !m.Known {
			return unknown
		}
		return steps(m.Value, hundredths)
	}
	s := sample{
		dated: at.Time, lng: steps(at.Point.Lng, degreeSteps), lat: steps(at.Point.Lat, degreeSteps), altitude: steps(at.AltitudeM, hundredths),
		speed: measure(at.SpeedMS), course: measure(at.TrackDeg), accuracy: measure(at.AccuracyM),
	}
	if at.OnGround {
		s[flags] |= onGround
	}
	if at.Astray {
		s[flags] |= astray
	}
	return s
}

func (s sample) public() client.FlownPoint {
	measure := func(field int) *float64 {
		if s[field] == unknown {
			return nil
		}
		return new(float64(s[field]) / hundredths)
	}
	p := client.FlownPoint{
		Time: timeOf(s[dated]), Point: client.LngLat{float64(s[lng]) / degreeSteps, float64(s[lat]) / degreeSteps}, AltitudeM: float64(s[altitude]) / hundredths,
		Status: client.StatusAirborne, Conforming: s[flags]&astray == 0, SpeedMS: measure(speed), TrackDeg: measure(course), AccuracyM: measure(accuracy),
	}
	if s[flags]&onGround != 0 {
		p.Status = client.StatusGround
	}
	return p
}

func timeOf(us int64) time.Time { return time.UnixMicro(us).UTC() }

// run is some of one flight's reports, in the order in which they came. Their dates are from first to last.
type run struct {
	encoded     []byte
	previous    sample
	first, last int64
}

func newRun(at int64) *run {
	const usualBytes = 176 // ten reports
	return &run{encoded: make([]byte, 0, usualBytes), first: at, last: at}
}

func (r *run) add(s sample) {
	apart := s[dated] - r.previous[dated]
	saysNoMore := max(apart, -apart) < closestUS && s[flags] == r.previous[flags]
	if !saysNoMore && len(r.encoded) < maxRunBytes {
		r.append(s)
	}
}

func (r *run) append(s sample) {
	for field, value := range s {
		r.encoded = binary.AppendVarint(r.encoded, value-r.previous[field])
	}
	r.previous, r.first, r.last = s, min(r.first, s[dated]), max(r.last, s[dated])
}

// samplesIn decodes a run, as far as it is whole.
func samplesIn(encoded []byte) iter.Seq[sample] {
	return func(yield func(sample) bool) {
		for s := (sample{}); ; {
			for field := range s {
				difference, size := binary.Varint(encoded)
				if size <= 0 {
					return
				}
				s[field], encoded = s[field]+difference, encoded[size:]
			}
			if !yield(s) {
				return
			}
		}
	}
}
