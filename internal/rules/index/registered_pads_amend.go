package index

// This file says what an amendment of the charter does to registered pads.

import (
	"github.com/airpact/airpact/internal/rules/charter"
)

// leavesPadAtHome reports whether a pad still counts as in its owner's region.
//
// A region may be redrawn as two polygons that meet under a pad, or its border may move by a metre. Neither
// should open the pad to rivals. So from version 7 a pad stays for as long as its middle does.
func (r *rules) leavesPadAtHome(p *Pad) bool {
	if r.regions.Holds(p.Owner, p.Space, 0) {
		return true
	}
	return r.charter.InForce() >= 7 && r.regions.For(p.Owner).At(p.Space.Volume(0).Center) == p.Owner
}

// PadsDroppedBy returns the numbers of the pads that an amendment to this charter would drop. It is given the oldest first.
func PadsDroppedBy(next *charter.Charter, pads []Pad) (dropped []int, _ error) {
	r, err := newRules(next, nil)
	if err != nil {
		return nil, err
	}
	registered := make([]*Pad, len(pads))
	for i, p := range pads {
		p.since = uint64(i)
		registered[i] = &p
	}
	stays := make([]bool, len(pads))
	for _, p := range newPadRegister(registered).under(r).pads {
		stays[p.since] = true
	}
	for i := range pads {
		if !stays[i] {
			dropped = append(dropped, i)
		}
	}
	return dropped, nil
}
