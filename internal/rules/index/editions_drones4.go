package index

// This file holds pool version 4's rules for drones, where they differ. Delete it once no stored log has that version.

// redated4 moved the Through of every place that the pool's clocks contradicted, even if its provider's clock still vouched for it.
func (ps Places) redated4(made, latest int64) Places {
	if !ps.misdated(latest) {
		return ps
	}
	return ps.edited(func(p *Place) {
		if p.Dated > latest {
			p.Dated, p.Through = made, latest
		}
	})
}
