package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestAReplacedPassAddsPlacesAndFreesNone(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.file("a", flight("f", pad(0, hour)))
		p.must(Done, "a", &Activate{ID: f.ID, PassKey: KeyOfPass([]byte("old"))})
		send := func(want Outcome, party, pass string, xM float64, onGround bool) {
			p.tick(p.Present() - t0 + 10*second)
			c, _ := p.Judge(p.Get(f.ID), Report{Point: at(xM, 1000), AltitudeM: 50, Time: p.Present(), OnGround: onGround})
			c.Proof = ProvePass([]byte(pass), f.ID, party)
			p.must(want, party, c)
		}
		send(Done, "c", "old", 2000, false)
		for i, pass := range []string{"never used", "new"} {
			p.must(Done, "a", &Reseal{[]Resealed{{ID: f.ID, PlannedOn: f.PlannedOn, Was: uint64(i), Seal: uint64(i + 1), PassKey: KeyOfPass([]byte(pass))}}})
		}
		strayed := p.Get(f.ID).Places.Newest()
		send(Forbidden, "c", "old", 1000, false)
		send(Forbidden, "c", "old", 1000, true)
		send(Forbidden, "c", "old", 3000, false)
		send(Forbidden, "c", "old", 4500, false)
		require.Equal(t, gated, p.refusesAt(4500, 1000))
		require.Equal(t, strayed, p.Get(f.ID).Places.Newest())
		require.Equal(t, Nonconforming, p.Get(f.ID).State)
		decoded, err := DecodeEntry(p.Get(f.ID).Append(nil))
		require.NoError(t, err)
		require.Equal(t, gated, decoded.AwaitsNewPass())

		for range 2 { // It lands outside its plan.
			send(Done, "c", "new", 3700, true)
		}
		require.Empty(t, p.Get(f.ID).Places)
		send(Forbidden, "c", "old", 4500, false)
		if gated {
			send(Forbidden, "a", "old", 4500, false)
		}
		require.Empty(t, p.Get(f.ID).Places)
	})
}

func TestAPassThatIsReplacedBeforeItsFirstUseAddsPlacesToo(t *testing.T) {
	p := newPool(t)
	f := p.file("a", flight("f", pad(0, hour)))
	p.must(Done, "a", &Activate{ID: f.ID, PassKey: KeyOfPass([]byte("first"))})
	for i, pass := range []string{"second", "third"} {
		p.must(Done, "a", &Reseal{Flights: []Resealed{{ID: f.ID, PlannedOn: f.PlannedOn, Was: uint64(i), Seal: uint64(i + 1), PassKey: KeyOfPass([]byte(pass))}}})
	}
	p.reload()
	c := p.reportOf(f, 3000, 1000, 50, 0)
	c.Proof = ProvePass([]byte("second"), f.ID, "c")
	p.must(Forbidden, "c", c)
	require.True(t, p.refusesAt(3000, 1000))
}
