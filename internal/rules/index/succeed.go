package index

import "github.com/airpact/airpact/internal/rules/charter"

// Succeed puts a successor's charter in force, in a copy that no log feeds. As when an
// amendment removes providers, every entry stays, and the cursor goes on from where it is.
func (x *Index) Succeed(next *charter.Charter) error {
	x.ordered.Lock()
	defer x.ordered.Unlock()
	s := x.state.Load()
	r, err := newRules(next, s.rules.Load().terms)
	if err == nil {
		s.setRules(r)
	}
	return err
}
