package geo

import (
	"encoding/binary"
	"math"
	"slices"
)

// Variants are plans that resemble one another, such as one route at several heights.
// Their binary form gives each outline and each altitude once. It follows a first plan,
// which the reader has already. Numbers are varints:
//
//	plan:     volumes, then each volume
//	volume:   outline, start less the start before, duration, floor, ceiling
//	outline:  its number among all volumes so far, from 1; or 0, vertices, and the rest as in a plan
//	altitude: its number among the different ones so far, from 1; or 0 and an f64

// AppendVariants appends all of the plans but the first.
func AppendVariants(dst []byte, plans []*Plan) []byte {
	outlines, altitudes := map[string]int{}, map[uint64]int{}
	var outline []byte
	count, before := 0, int64(0)
	for n, p := range plans {
		if n > 0 {
			dst = binary.AppendVarint(dst, int64(p.Len()))
		}
		for i := range p.volumes {
			v := &p.volumes[i]
			outline = binary.AppendVarint(outline[:0], int64(v.sent))
			for _, at := range p.positionsOf(v) {
				outline = appendBits(appendBits(outline, at.Lng), at.Lat)
			}
			if v.isCircle() {
				outline = appendBits(outline, v.radiusM)
			}
			count++
			known := outlines[string(outline)]
			if known == 0 {
				outlines[string(outline)] = count
			}
			if n == 0 {
				continue
			}
			dst = binary.AppendVarint(dst, int64(known))
			if known == 0 {
				dst = append(dst, outline...)
			}
			dst, before = binary.AppendVarint(binary.AppendVarint(dst, v.start-before), v.end-v.start), v.start
			for _, m := range [...]float64{v.floorM, v.ceilingM} {
				known := altitudes[math.Float64bits(m)]
				dst = binary.AppendVarint(dst, int64(known))
				if known == 0 {
					dst, altitudes[math.Float64bits(m)] = appendBits(dst, m), len(altitudes)+1
				}
			}
		}
	}
	return dst
}

// DecodeVariants reads count plans that AppendVariants wrote after first, and checks them as NewPlan
// does. The limits are on all of them together, with first. An error is ErrEncoding or a *FieldError.
func DecodeVariants(data []byte, first *Plan, count, maxVolumes, maxVertices int) ([]*Plan, error) {
	r := variantReader{data: data, volumes: first.Volumes(), spareVertices: maxVertices - first.Vertices()}
	plans := make([]*Plan, count)
	for n := range plans {
		from, size := len(r.volumes), r.upTo(maxVolumes-len(r.volumes))
		r.volumes = slices.Grow(r.volumes, size)
		for range size {
			r.readVolume()
		}
		if r.bad {
			return nil, ErrEncoding
		}
		var err error
		if plans[n], err = NewPlan(r.volumes[from:]); err != nil {
			return nil, err
		}
	}
	if len(r.data) > 0 {
		return nil, ErrEncoding
	}
	return plans, nil
}

// variantReader reads zeros once it is bad.
type variantReader struct {
	data          []byte
	bad           bool
	volumes       []Volume
	altitudes     []float64
	before        int64
	spareVertices int
}

func (r *variantReader) fail() { r.bad, r.data = true, nil }

func (r *variantReader) number() int64 {
	x, n := binary.Varint(r.data)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.data = r.data[n:]
	return x
}

func (r *variantReader) upTo(most int) int {
	x := r.number()
	if x < 0 || x > int64(most) {
		r.fail()
		return 0
	}
	return int(x)
}

func (r *variantReader) float() float64 {
	if len(r.data) < 8 {
		r.fail()
		return 0
	}
	x := readBits(r.data)
	r.data = r.data[8:]
	return x
}

func (r *variantReader) altitude() float64 {
	if known := r.upTo(len(r.altitudes)); known > 0 {
		return r.altitudes[known-1]
	}
	r.altitudes = append(r.altitudes, r.float())
	return r.altitudes[len(r.altitudes)-1]
}

func (r *variantReader) readVolume() {
	var v Volume
	if known := r.upTo(len(r.volumes)); known > 0 {
		v = r.volumes[known-1]
	} else if vertices := r.upTo(r.spareVertices); vertices == 1 {
		v.Center, v.RadiusM = LngLat{r.float(), r.float()}, r.float()
	} else {
		v.Polygon = make([]LngLat, vertices)
		for i := range v.Polygon {
			v.Polygon[i] = LngLat{r.float(), r.float()}
		}
	}
	r.spareVertices -= max(1, len(v.Polygon))
	if r.spareVertices < 0 {
		r.fail()
	}
	r.before += r.number()
	v.Start, v.End = r.before, r.before+r.number()
	v.FloorM, v.CeilingM = r.altitude(), r.altitude()
	r.volumes = append(r.volumes, v)
}
