package geo

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// The binary form is little-endian, and each plan has exactly one:
//
//	plan:    format u8, volumes u16, vertices u16, then each volume
//	volume:  vertices u16, start i64, end i64, floor f64, ceiling f64,
//	         (lng f64, lat f64) for each vertex, radius f64 if there is just one
const (
	binaryFormat      = 1
	planHeaderBytes   = 5
	volumeHeaderBytes = 34
	positionBytes     = 16
	radiusBytes       = 8
)

// ErrEncoding means that bytes are not the binary form of a plan.
var ErrEncoding = errors.New("geo: the encoded plan is damaged or of a newer format")

var le = binary.LittleEndian

// AppendBinary appends the plan's binary form, which holds only what was sent.
func (p *Plan) AppendBinary(dst []byte) []byte {
	dst = slices.Grow(dst, planHeaderBytes+len(p.volumes)*(volumeHeaderBytes+radiusBytes)+p.vertices*positionBytes)
	dst = append(dst, binaryFormat)
	dst = le.AppendUint16(le.AppendUint16(dst, uint16(len(p.volumes))), uint16(p.vertices))
	for i := range p.volumes {
		v := &p.volumes[i]
		dst = le.AppendUint16(dst, v.sent)
		dst = le.AppendUint64(le.AppendUint64(dst, uint64(v.start)), uint64(v.end))
		dst = appendBits(appendBits(dst, v.floorM), v.ceilingM)
		for _, at := range p.positionsOf(v) {
			dst = appendBits(appendBits(dst, at.Lng), at.Lat)
		}
		if v.isCircle() {
			dst = appendBits(dst, v.radiusM)
		}
	}
	return dst
}

func appendBits(dst []byte, x float64) []byte { return le.AppendUint64(dst, math.Float64bits(x)) }

func readBits(b []byte) float64 { return math.Float64frombits(le.Uint64(b)) }

// DecodeArea is Decode, with no meter, for a plan that NewArea made.
func DecodeArea(data []byte) (*Plan, error) { return (*Meter)(nil).Decode(data, true) }

// Decode reads what AppendBinary wrote, and checks it as NewPlan or NewArea does. It keeps no
// reference to data. An error is ErrEncoding, a *FieldError, or ErrOver if m cannot pay for the plan's RareWork.
func (m *Meter) Decode(data []byte, area bool) (*Plan, error) {
	if len(data) < planHeaderBytes || data[0] != binaryFormat {
		return nil, ErrEncoding
	}
	volumes, vertices := int(le.Uint16(data[1:])), int(le.Uint16(data[3:]))
	data = data[planHeaderBytes:]
	if len(data) < volumes*volumeHeaderBytes+vertices*positionBytes || (area && volumes != 1) {
		return nil, ErrEncoding
	}
	p, err := allocate(volumes, vertices, area)
	if err != nil {
		return nil, err
	}
	for i := range p.volumes {
		size := p.decodeVolume(&p.volumes[i], data)
		if size == 0 {
			return nil, ErrEncoding
		}
		data = data[size:]
	}
	if len(data) != 0 || len(p.positions) != vertices {
		return nil, ErrEncoding
	}
	return p.prepareAt(m, area)
}

// decodeVolume returns how many bytes it read, or zero if they are malformed.
func (p *Plan) decodeVolume(v *volume, data []byte) int {
	if len(data) < volumeHeaderBytes {
		return 0
	}
	v.first, v.sent = uint16(len(p.positions)), le.Uint16(data)
	v.start, v.end = int64(le.Uint64(data[2:])), int64(le.Uint64(data[10:]))
	v.floorM, v.ceilingM = readBits(data[18:]), readBits(data[26:])
	positionsEnd := volumeHeaderBytes + int(v.sent)*positionBytes
	size := positionsEnd
	if v.isCircle() {
		size += radiusBytes
	}
	if v.sent == 0 || len(data) < size || len(p.positions)+int(v.sent) > p.vertices {
		return 0
	}
	for b := data[volumeHeaderBytes:positionsEnd]; len(b) >= positionBytes; b = b[positionBytes:] {
		p.positions = append(p.positions, LngLat{readBits(b), readBits(b[8:])})
	}
	if v.isCircle() {
		v.radiusM = readBits(data[positionsEnd:])
	}
	return size
}
