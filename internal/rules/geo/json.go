package geo

import "math"

// AppendVolumeJSON appends volume i as the HTTP interface shows it. Every number
// reads back as the float64 that was sent. An area's unbounded sides are left out.
func (p *Plan) AppendVolumeJSON(dst []byte, i int) []byte {
	v := &p.volumes[i]
	if v.isCircle() {
		dst = appendPosition(append(dst, `{"circle":{"center":`...), p.firstPosition(v))
		dst = append(appendNumber(append(dst, `,"radius_m":`...), v.radiusM), '}')
	} else {
		dst = append(dst, `{"polygon":[`...)
		for _, at := range p.positionsOf(v) {
			dst = append(appendPosition(dst, at), ',')
		}
		dst[len(dst)-1] = ']'
	}
	if !math.IsInf(v.floorM, 0) {
		dst = appendNumber(append(dst, `,"floor_m":`...), v.floorM)
	}
	if !math.IsInf(v.ceilingM, 0) {
		dst = appendNumber(append(dst, `,"ceiling_m":`...), v.ceilingM)
	}
	if v.start != Always {
		dst = AppendTimeJSON(append(dst, `,"start":`...), v.start)
	}
	if v.end != Forever {
		dst = AppendTimeJSON(append(dst, `,"end":`...), v.end)
	}
	return append(dst, '}')
}

func appendPosition(dst []byte, at LngLat) []byte {
	dst = append(appendNumber(append(dst, '['), at.Lng), ',')
	return append(appendNumber(dst, at.Lat), ']')
}
