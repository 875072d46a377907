package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// padAt is 30 m in radius, and from 0 to 60 m high.
func padAt(name any, xM, yM float64, guests ...string) Pad {
	v := disc(xM, yM, 30, 0, 1)
	v.CeilingM = MaxPadHeightM
	return Pad{ID: idOf(name), Space: plan(v), Guests: guests}
}

// putPad pays no toll, so a test may register any number at one instant.
func (p pool) putPad(want Outcome, party string, pad Pad) *Verdict {
	p.state.Load().accounts[party].tolls = tolls{}
	return p.must(want, party, &PutPad{Basis: p.Seq(), Pad: pad})
}

func TestARivalCannotBookARegisteredPad(t *testing.T) {
	p := newPool(t)
	hub := padAt("hub", 1000, 1000, "c")
	prepared := p.Prepare("b", p.Encode(p.fresh(flight("prepared", pad(0, hour)))))
	p.putPad(Created, "a", hub)
	p.putPad(Repeated, "a", hub)
	require.Equal(t, Refused, p.Apply("b", prepared).(*Verdict).Outcome)
	p.reload()

	squat := flight("squat", disc(1000, 1000, 350, 0, 90*24*hour))
	for name, c := range map[string]*Commit{"a flight": squat, "raw": squat.with(func(c *Commit) { c.Source = FromRaw })} {
		v := p.must(Refused, "b", c)
		require.Equal(t, []string{"a"}, v.ClosedRegions, name)
		require.Equal(t, hub.ID, v.ClosedPads[0].ID, name)
	}
	require.Len(t, p.Check("b", squat).ClosedPads, 1)

	above := pad(0, minute)
	above.FloorM = MaxPadHeightM
	p.file("b", flight("above", above))
	p.file("b", flight("beside", disc(1061, 1000, 30, 0, hour)))
	p.file("a", flight("own", pad(minute, 2*minute)))
	p.file("c", flight("guest", pad(2*minute, 3*minute)))
	either := flight("either", pad(hour, 2*hour))
	either.Alternatives = []Alternative{{Plan: plan(disc(2000, 1000, 30, hour, 2*hour))}}
	require.Equal(t, 1, p.must(Created, "b", either).Alternative)

	p.must(OverQuota, "b", flight("urgent squat", pad(hour, 90*24*hour)).priority(1))
	p.file("b", flight("urgent", pad(hour, 2*hour)).priority(1))
	require.Equal(t, []Outranking{{Of: "a", Plans: 1, Pads: 1, Latest: idOf("urgent"), LatestAt: t0}}, p.Outrankings("b"))

	p.putPad(Repeated, "b", Pad{ID: hub.ID})
	p.putPad(Done, "a", Pad{ID: hub.ID})
	p.file("b", flight("later", pad(3*hour, 4*hour)))
}

func TestAPadLeavesEarlierPlansAndDronesInTheAirTheirRights(t *testing.T) {
	p := newPool(t)
	booked := p.file("b", flight("booked", pad(3*hour, 4*hour)))
	onItsWay := disc(1200, 1000, 100, 0, 30*minute)
	flying := p.fly("b", flight("flying", onItsWay, pad(minute, 2*minute)))
	passing := p.fly("b", flight("passing", disc(800, 1000, 100, 0, hour)))
	p.putPad(Created, "a", padAt("hub", 1000, 1000))

	p.must(Refused, "b", flight("booked", pad(3*hour, 5*hour)).over(booked))
	p.must(Done, "b", flight("booked", pad(3*hour, 4*hour-minute), disc(5000, 1000, 30, 0, hour)).over(booked))
	p.must(Done, "b", &Activate{ID: booked.ID})
	p.must(Refused, "b", flight("passing", disc(900, 1000, 100, 40*minute, hour)).over(passing))
	p.must(Refused, "b", flight("flying", onItsWay, pad(minute, 2*hour)).over(flying))
	p.must(Done, "b", flight("flying", onItsWay, pad(20*minute, 30*minute)).over(flying))
}

func TestPadsAreBounded(t *testing.T) {
	p := newPool(t, sharedCity, func(c *charter.Charter) { c.Quotas.Pads = 2 })
	shaped := func(edit func(*geo.Volume)) Pad {
		v := padAt("", 1000, 1000).Space.Volume(0)
		edit(&v)
		return Pad{ID: idOf("bad"), Space: plan(v)}
	}
	p.putPad(Invalid, "a", shaped(func(v *geo.Volume) { v.RadiusM = MaxPadRadiusM + 0.1 }))
	p.putPad(Invalid, "a", shaped(func(v *geo.Volume) { v.CeilingM++ }))
	p.putPad(Invalid, "a", shaped(func(v *geo.Volume) { *v = rectangle(1000, 1000, 5000, 1, 0, 1) }))
	p.putPad(Invalid, "a", padAt("bad", 1000, 1000, "stranger"))
	p.putPad(Forbidden, "b", padAt("elsewhere", 1000, 1000))
	p.putPad(Forbidden, "a", padAt("on the border", stripM-20, 1000))

	p.putPad(Created, "b", padAt("first", farCity+15_000, 1000))
	p.putPad(WrongState, "c", padAt("crowding", farCity+15_250, 1000))
	p.putPad(Created, "c", padAt("apart", farCity+15_270, 1000))
	p.putPad(Created, "b", padAt("second", farCity+15_000, 940))
	p.putPad(OverQuota, "b", padAt("third", farCity+15_000, 880))
	p.putPad(Done, "b", padAt("first", farCity+15_000, 1060))

	p.reload()
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Quotas.Pads, c.Providers[2].MorePolygons = 1, nil }))
	require.Len(t, p.Pads(), 1, "a majority can take pads away")
	require.Equal(t, idOf("first"), p.Pads()[0].ID)
}

func TestPadsAndOutrankingsAreInTheHash(t *testing.T) {
	p := newPool(t)
	s, before := p.state.Load(), p.Hash()
	s.accounts["a"].outrankings = []Outranking{{Of: "b"}}
	require.NotEqual(t, before, p.Hash())
	before = p.Hash()
	s.rules.Load().pads = newPadRegister([]*Pad{new(padAt("hub", 1000, 1000))})
	require.NotEqual(t, before, p.Hash())
}

func TestAGroupKeepsOutTheOwnersOtherOperators(t *testing.T) {
	p := newPool(t)
	in := func(groups ...int) func(int) bool {
		return func(group int) bool { return slices.Contains(groups, group) }
	}
	earlier := p.file("a", flight("earlier", pad(0, hour)))
	hub := padAt("hub", 1000, 1000)
	p.putPad(Created, "a", hub)
	require.Nil(t, p.OwnPadAgainst("a", in(), idOf("new"), earlier.Plan))
	hub.Group = 7
	p.putPad(Done, "a", hub)
	require.NotNil(t, p.OwnPadAgainst("a", in(1), idOf("new"), earlier.Plan))
	require.Nil(t, p.OwnPadAgainst("a", in(1, 7), idOf("new"), earlier.Plan))
	require.Nil(t, p.OwnPadAgainst("a", in(), earlier.ID, earlier.Plan))
}

// brutePads returns the pads that the part of party's plan after a time enters with no right.
func brutePads(p pool, party string, c *Commit, whole *geo.Plan, after int64) []*Pad {
	_, old := p.state.Load().own(party, c.ID)
	now, hasOld := p.Now(), old != nil && old.Kind == Reservation && !old.State.Closed()
	return slices.DeleteFunc(p.Pads(), func(pad *Pad) bool {
		space := pad.Space.Volume(0)
		enters := func(v geo.Volume) bool {
			space.Start, space.End = v.Start, v.End
			return bruteOverlap(plan(v), plan(space))
		}
		inAir := hasOld && old.InAir(p.Present())
		mayBeLate := inAir && slices.ContainsFunc(old.Plan.Volumes(), enters)
		return pad.Owner == party || slices.Contains(pad.Guests, party) || !slices.ContainsFunc(whole.Volumes(), func(v geo.Volume) bool {
			held := hasOld && (v.End <= now || bruteKeeps(old.Plan, plan(v), withoutPast(plan(v), now)))
			excused := held || mayBeLate && v.End <= p.Present()+hour
			return v.End > after && enters(v) && !excused
		})
	})
}

// padCommand registers, moves or removes one of two pads in the traffic's sky.
func (g *traffic) padCommand() (party string, c Command) {
	r := g.rng
	pad := padAt(r.IntN(2), float64(stripM-300+r.IntN(600)), float64(1000+r.IntN(300)), pick(r, parties...))
	if r.IntN(4) == 0 {
		pad = Pad{ID: pad.ID}
	}
	return pick(r, "a", "b"), &PutPad{Basis: g.Seq(), Pad: pad}
}

func TestPadsAndOutrankingAgainstBruteForce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		p := newPool(t)
		if seed%2 == 0 {
			p = newPool(t, tightQuotas)
		}
		g := newTraffic(p, seed)
		g.hasPads = true
		g.compareWithModel(t, 200)
	}
}

func TestVerdictsOnPadsDoNotDependOnWhenPrepareRan(t *testing.T) {
	t.Parallel()
	hemmed := 0
	for seed := range uint64(12) {
		first, second := newPool(t), newPool(t)
		g := newTraffic(first, seed)
		g.hasPads, g.lingers = true, true
		log, want := g.record(400)
		requireSameVerdicts(t, second, log, want, rand.New(rand.NewPCG(seed, 2)), []int{3, 20, 300}[seed%3])
		require.Equal(t, first.snapshot(), second.snapshot())
		second.reload()
		hemmed += len(slices.DeleteFunc(want, func(v *Verdict) bool { return !v.PadsHemmed }))
	}
	require.Positive(t, hemmed)
}

// The plan starts at one of its provider's pads. Each of 25 providers has 256 pads, in 40 metros.
func BenchmarkPads(b *testing.B) {
	var pads []*Pad
	for i := range 25 * 256 {
		metro, n := i%40, i/40
		pad := padAt(i, float64(metro%10*440_000+n*379%60_000), float64(metro/10*500_000+n*7919%60_000))
		pad.Owner = fmt.Sprint("p", n%25)
		pads = append(pads, &pad)
	}
	slices.SortFunc(pads, func(a, b *Pad) int { return int(a.Space.Box(0).South - b.Space.Box(0).South) })
	var volumes []geo.Volume
	for k := range int64(10) {
		volumes = append(volumes, rectangle(float64(500*k), float64(500*k), 500, 500, k*minute, (k+1)*minute))
	}
	r, route := &rules{pads: newPadRegister(pads)}, plan(volumes...)
	b.Run("look", func(b *testing.B) {
		for b.Loop() {
			r.padsNear("p0", route)
		}
	})
	b.Run("copy", func(b *testing.B) {
		for b.Loop() {
			newPadRegister(slices.Clone(pads))
		}
	})
}
