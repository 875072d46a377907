package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// cancelledOverItsPad returns a flight whose tombstone has gone.
func (p pool) cancelledOverItsPad(pass []byte) *Entry {
	f := p.file("a", flight("f", pad(0, hour)))
	p.must(Done, "a", &Activate{ID: f.ID, PassKey: KeyOfPass(pass)})
	p.hover(f, 1000)
	p.must(Done, "a", &Forget{p.must(Done, "a", &Close{ID: f.ID, State: Cancelled}).Entry.Cursor})
	return f
}

func (p pool) trailTo(f *Entry, xM float64) *Sight {
	c, _ := p.JudgeTrail(p.Trailing(f.ID), Report{Point: at(xM, 1000), AltitudeM: 50, Time: p.Present()})
	return c
}

func TestAHazardTrailsItsCancelledDroneForAsLongAsThatReports(t *testing.T) {
	p := newPool(t)
	f := p.cancelledOverItsPad(nil)
	p.must(Invalid, "a", p.trailTo(f, 7000))
	p.tick(20 * second)
	p.must(Done, "a", p.trailTo(f, 1000))
	require.False(t, p.refusesAt(1200, 1000), "it is still over its pad")
	for step := range int64(40) {
		p.tick((step + 1) * 30 * second)
		xM := float64(1100 + 100*step)
		p.must(Done, "a", p.trailTo(f, xM))
		p.reload()
		require.True(t, p.refusesAt(xM, 1000) && p.guards(f, xM, 1000), xM)
	}
	require.False(t, p.refusesAt(1000, 1000))
	p.must(Invalid, "a", p.trailTo(f, 110_000))
	late := p.trailTo(f, 5000)
	p.must(NotFound, "a", &Close{ID: f.ID, State: Ended})
	p.must(NotFound, "a", late)
	require.False(t, p.refusesAt(5000, 1000))
}

func TestOnlyItsOwnerOrItsPassMovesATrailingHazard(t *testing.T) {
	p, pass := newPool(t), []byte("pass")
	f := p.cancelledOverItsPad(pass)
	send := func(want Outcome, party string, proof PassProof) {
		c := p.trailTo(f, 1500)
		c.Proof = proof
		p.must(want, party, c)
	}
	send(Forbidden, "c", PassProof{})
	send(Forbidden, "c", ProvePass([]byte("other"), f.ID, "c"))
	send(Forbidden, "d", ProvePass(pass, f.ID, "c"))
	send(Done, "c", ProvePass(pass, f.ID, "c"))
	p.must(Done, "a", &Reseal{[]Resealed{{ID: f.ID}}})
	send(Forbidden, "c", ProvePass(pass, f.ID, "c"))
	send(Forbidden, "a", ProvePass(pass, f.ID, "a"))
	send(Done, "a", PassProof{})
}

// cancelledUnheard returns a flight that has never reported, and whose tombstone has gone.
func (p pool) cancelledUnheard() *Entry {
	f := p.fly("a", flight("f", pad(0, hour)))
	p.must(Done, "a", &Forget{p.must(Done, "a", &Close{ID: f.ID, State: Cancelled}).Entry.Cursor})
	p.reload()
	return f
}

func TestADormantTrailClosesNoSkyUntilItsDroneReports(t *testing.T) {
	p := newPool(t)
	f := p.cancelledUnheard()
	require.NoError(t, p.Verify())
	p.tick(9 * minute)
	require.False(t, p.refusesAt(1000, 1000))
	p.must(NotFound, "b", &Close{ID: f.ID, State: Ended})
	p.must(Forbidden, "b", p.trailTo(f, 1000))
	p.must(Invalid, "a", p.trailTo(f, 200_000))
	p.must(Done, "a", p.trailTo(f, 1000))
	require.True(t, p.refusesAt(1000, 1000) && p.guards(f, 1000, 1000))
	require.False(t, p.refusesAt(1200, 1000), "it is over its pad")
	p.must(Done, "a", p.trailTo(f, 1800))
	require.True(t, p.refusesAt(1800, 1000))
	require.Empty(t, p.DormantTrails("a"))
	p.reload()
	require.NoError(t, p.Verify())
}

func TestADormantTrailLapsesOrIsEnded(t *testing.T) {
	for _, ended := range []bool{false, true} {
		p := newPool(t)
		f := p.cancelledUnheard()
		late := p.trailTo(f, 1000)
		if ended {
			p.must(NotFound, "a", &Close{ID: f.ID, State: Ended})
		} else {
			p.tick(placeLife + second)
		}
		p.must(NotFound, "a", late)
		require.NoError(t, p.Verify())
	}
}
