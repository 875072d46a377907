package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

func (p pool) sight(party string, f *Entry, xM, yM float64) *Entry {
	return p.must(Done, party, p.reportOf(f, xM, yM, 50, p.Present()-t0)).Entry
}

// reportOf judges a position in the air, at a time after t0, as a node would.
func (p pool) reportOf(f *Entry, xM, yM, altitudeM float64, dated int64) *Sight {
	c, _ := p.Judge(p.Get(f.ID), Report{Point: at(xM, yM), AltitudeM: altitudeM, Time: t0 + dated})
	return c
}

// refusesAt reports whether a rival is refused a place for this moment.
func (p pool) refusesAt(xM, yM float64) bool {
	now := p.Present() - t0
	return p.Check("b", flight("rival", disc(xM, yM, 2, now, now+second))).Outcome == Refused
}

func TestTheIndexAloneKeepsAnOverdueDronesPad(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, 5*second)))
	cursor := p.Cursor()
	p.sight("a", f, 1000, 1000)
	require.Equal(t, cursor, p.Cursor(), "a place is no change")
	p.reload()

	p.tick(4 * second)
	require.Equal(t, Activated, p.Get(f.ID).State)
	p.must(Refused, "b", flight("g", pad(5*second, minute)).priority(100).key(f))
	p.tick(5 * second)
	require.Equal(t, Nonconforming, p.Get(f.ID).State)
	require.Equal(t, f.Token, p.Get(f.ID).Token)
	p.must(WrongState, "a", &Recover{ID: f.ID})
	p.file("b", flight("next door", disc(1070, 1000, 30, 0, hour)))

	p.tick(5*second + contingentAfter)
	require.Equal(t, Contingent, p.Get(f.ID).State)
	p.tick(HazardLife - 1)
	require.True(t, p.refusesAt(1000, 1000))
	p.tick(HazardLife + 2*second)
	require.Equal(t, Ended, p.Get(f.ID).State)
	require.Empty(t, p.Hazards(f.ID))
}

func TestALongerPlanPutsOffTheHazard(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", pad(0, 5*second))), 1000, 1000)
	p.tick(4 * second)
	p.must(Done, "a", flight("f", pad(0, 30*second)).over(f))
	p.tick(29 * second)
	require.Empty(t, p.Hazards(f.ID))
	p.tick(30 * second)
	require.Len(t, p.Hazards(f.ID), 1)
	p.must(Refused, "b", flight("g", pad(30*second, minute)))
}

func TestAJumpInTimeLeavesNoDroneWithoutSky(t *testing.T) {
	p := newPool(t)
	var flights []*Entry
	for i := range 1500 { // more than one reading can deal with
		x := float64(1000 + 70*i)
		flights = append(flights, p.sight("a", p.fly("a", flight(i, disc(x, 1000, 30, 0, minute))), x, 1000))
	}
	for range 6 {
		for _, party := range parties {
			p.send(party, &Clock{Now: t0 + hour})
		}
	}
	for _, f := range flights {
		require.Equal(t, Nonconforming, p.Get(f.ID).State)
		require.True(t, p.Hazards(f.ID)[0].Plan.Contains(f.Plan.Volume(0).Center, 50, t0+hour))
	}
	require.NoError(t, p.Verify())
}

func TestOnlyAWatcherSightsADroneAndNeverAfterAJumpFarFromItsPlan(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.must(Forbidden, "b", p.reportOf(f, 1000, 1000, 50, 0))
	p.must(Invalid, "a", &Sight{ID: f.ID, Token: f.Token, Fix: Fix{Lat: 910_000}})
	p.hover(f, 1000)
	p.must(Invalid, "a", p.reportOf(f, 50_000, 1000, 50, 0))
	p.tick(LinkLife)
	p.file("c", flight("g", disc(50_000, 1000, 30, 0, hour)))
}

func TestAKeptOverlapMayShrinkAndNeverGrows(t *testing.T) {
	route := func(eastM float64, end int64) geo.Volume { return rectangle(0, 0, eastM, 60, 0, end) }
	over := rectangle(990, -500, 1000, 1000, 0, 2*hour)
	for name, above := range map[string]*Commit{"restriction": restriction("r", over), "emergency": flight("e", over).priority(100)} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.fly("b", flight("f", route(1020, hour)))
			e := p.file("a", above.key(f))
			change := func(want Outcome, volumes ...geo.Volume) {
				t.Helper()
				f = p.must(want, "b", flight("f", volumes...).over(f).key(e)).Entry
			}
			change(Refused, route(1900, hour))
			change(Refused, route(1020, hour+minute))
			change(Refused, route(1020, hour), disc(1500, 300, 30, 0, minute))
			change(Done, route(1020, hour), disc(0, 500, 30, 0, 2*hour))
			change(Done, rectangle(-500, 0, 1510, 60, 0, minute))
			change(Refused, route(1020, minute))
		})
	}
}

func TestThePastBlocksNobody(t *testing.T) {
	p := newPool(t)
	elsewhere := disc(5000, 1000, 30, 0, hour)
	rival := p.file("b", flight("rival", pad(0, 12*second), elsewhere))
	low := p.file("c", flight("low", disc(3000, 1000, 30, 0, 12*second), disc(3000, 3000, 30, 0, hour)))
	p.file("d", flight("high", disc(3000, 1000, 30, 0, 12*second), disc(7000, 1000, 30, 0, hour)).priority(1).key(low))
	p.tick(20 * second)

	require.Equal(t, []*Entry{rival}, p.must(Refused, "a", flight("f", pad(10*second, minute), elsewhere)).Conflicts)
	f := p.file("a", flight("f", pad(0, 5*second), pad(10*second, minute)).window(second))
	require.Equal(t, []geo.Volume{pad(20*second, minute)}, f.Plan.Volumes())
	require.NoError(t, p.Verify())
	p.must(Done, "c", &Activate{ID: low.ID})
}

func TestNoProviderTakesARivalsID(t *testing.T) {
	p := newPool(t)
	raw := func(id ID, v geo.Volume) *Commit { return &Commit{ID: id, Source: FromRaw, Plan: plan(v)} }
	branded := BrandOf("a").On(idOf("new"))
	p.must(Forbidden, "b", raw(branded, pad(0, hour)))
	p.file("a", &Commit{ID: branded, Plan: plan(pad(0, hour))})
	p.must(Refused, "c", raw(idOf("refused"), pad(0, hour)))
	fire := restriction("fire", disc(9000, 1000, 500, 0, hour))
	p.file("a", fire)
	p.must(Done, "a", &Close{ID: fire.ID, State: Cancelled, Source: FromRaw, Authority: "fire"})

	for i := range maxDeeds + 1 {
		p.KeepID("a", idOf(i))
	}
	p.reload()
	free := disc(5000, 5000, 30, 0, hour)
	p.must(Forbidden, "b", raw(idOf("refused"), free))
	p.must(Forbidden, "b", raw(fire.ID, free))
	p.must(Forbidden, "b", raw(idOf(1), free))
	p.file("a", fire)
	taken := p.file("b", raw(idOf(0), free))
	require.Equal(t, []*Entry{taken}, p.Check("a", raw(taken.ID, free)).Conflicts, "a rival's plan is never the caller's own")
}
