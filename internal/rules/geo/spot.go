package geo

// Spot is a disc on the ground, 4 cm across. Any two outlines that hold the same
// spot overlap, so one test of each can stand for a test of every pair.
type Spot struct {
	point vec
	box   Box
}

// Middle returns the spot in the middle of outline i, which a concave one may not hold.
func (p *Plan) Middle(i int) Spot {
	o := p.outline(i, new(room))
	return Spot{o.middle(), p.volumes[i].box}
}

// Holds reports whether all of the spot is in outline i.
func (p *Plan) Holds(i int, s *Spot) bool {
	if !p.volumes[i].box.Meets(s.box) {
		return false
	}
	o := p.outline(i, new(room))
	return o.surrounds(s.point) && (o.isCircle() || !o.borderWithin(s.point, rimM))
}
