package index

import (
	"testing"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestCustodyStaysUntilANewPlanBegins(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.fly("a", flight("f", disc(1.5*stripM, 1000, 30, 0, hour)))
		p.must(Done, "b", &Handoff{ID: f.ID})
		p.must(Done, "a", flight("f", pad(minute, hour)).over(f))
		if gated {
			p.must(WrongState, "a", &Handoff{ID: f.ID})
			p.tick(minute)
		}
		p.must(Done, "a", &Handoff{ID: f.ID})
	})
}
