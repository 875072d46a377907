package geo

// This file writes and reads volumes in the API's compact encoding.

import "github.com/airpact/airpact/internal/base/compact"

// AppendVolumeCompact appends volume i, after those that pen has written.
func (p *Plan) AppendVolumeCompact(dst []byte, i int, pen *compact.Pen) []byte {
	v := &p.volumes[i]
	dst = pen.AppendHead(dst, compact.Head{
		Positions: int(v.sent), Start: v.start, End: v.end, FloorM: v.floorM, CeilingM: v.ceilingM, RadiusM: v.radiusM,
	})
	if p.isPlain() {
		for _, at := range p.shortPositions()[v.first:][:v.sent] {
			dst = pen.AppendSteps(dst, int64(at.lng), int64(at.lat))
		}
		return dst
	}
	for _, at := range p.positionsOf(v) {
		dst = pen.AppendPosition(dst, at.Lng, at.Lat)
	}
	return dst
}

// ReadCompactArea is NewArea for the next area of a request. An error is compact.ErrMalformed or a *FieldError.
func ReadCompactArea(r *compact.Reader) (*Plan, error) {
	var pen compact.Pen
	var room [compact.MaxVertices]LngLat
	head := r.Head(&pen)
	if head.Positions > len(room) {
		r.Fail()
		return nil, r.Err()
	}
	positions := room[:head.Positions]
	for i := range positions {
		positions[i].Lng, positions[i].Lat = r.Position(&pen)
	}
	if err := r.Err(); err != nil {
		return nil, err
	}
	v := Volume{RadiusM: head.RadiusM, FloorM: head.FloorM, CeilingM: head.CeilingM, Start: head.Start, End: head.End}
	if len(positions) == 1 {
		v.Center = positions[0]
	} else {
		v.Polygon = positions
	}
	return NewArea(v)
}
