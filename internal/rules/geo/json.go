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
		dst = p.appendCorners(append(dst, `{"polygon":[`...), v)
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

// appendCorners follows each with a comma.
func (p *Plan) appendCorners(dst []byte, v *volume) []byte {
	if p.isPlain() {
		for _, at := range p.shortPositions()[v.first:][:v.sent] {
			dst = append(appendSteps(append(dst, '['), at.lng), ',')
			dst = append(appendSteps(dst, at.lat), ']', ',')
		}
		return dst
	}
	for _, at := range p.positions[v.first:][:v.sent] {
		dst = append(appendPosition(dst, at), ',')
	}
	return dst
}

func appendPosition(dst []byte, at LngLat) []byte {
	dst = append(appendNumber(append(dst, '['), at.Lng), ',')
	return append(appendNumber(dst, at.Lat), ']')
}
