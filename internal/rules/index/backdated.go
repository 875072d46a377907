package index

import "github.com/airpact/airpact/internal/rules/geo"

// The past blocks nobody, so a plan can name any pad in a volume that is already over. Such a volume
// must not make that pad the flight's own, which would let it past a waiting drone: see holds_met.go.

// backdating says which of a plan's volumes were over when it was put in force. It is zero if the plan had not begun.
type backdating struct {
	// at is the present of that moment.
	at int64
	// tookOff says that the take-off counts even if it was over, since the plan before had begun to hold that space.
	tookOff bool
}

func (b *backdating) fields(k *codec) {
	if number(k, &b.at); b.at != 0 {
		k.flag(&b.tookOff)
	}
}

// held returns a test of whether the flight has truly had a volume of its plan, or is still to have it.
func (b backdating) held(p *geo.Plan) func(i int) bool {
	begins, _ := p.Span()
	first := firstVolume(p)
	return func(i int) bool {
		start, end := p.Times(i)
		return end > b.at || b.tookOff && start == begins && geo.SameOutline(p, i, p, first)
	}
}

// backdatingOf returns that of a reservation's plan which is put in force now. old is the version before, or nil.
func (s *state) backdatingOf(p *geo.Plan, old *Entry) backdating {
	present := s.present()
	if begins, _ := p.Span(); begins >= present || s.former.Load() {
		return backdating{}
	} else if old == nil || old.Kind != Reservation {
		return backdating{at: present}
	}
	first, held, had := firstVolume(p), old.backdating.held(old.Plan), map[[2]float64]bool{}
	for n := range old.Plan.Len() {
		if o := old.Plan.Extent(n); o.Start <= present && geo.SameOutline(old.Plan, n, p, first) && held(n) {
			had[[2]float64{o.FloorM, o.CeilingM}] = true
		}
	}
	added := findPad(p, func(i int, takeOff bool) bool {
		v := p.Extent(i)
		return takeOff && v.End <= present && !had[[2]float64{v.FloorM, v.CeilingM}]
	})
	return backdating{at: present, tookOff: added == 0}
}
