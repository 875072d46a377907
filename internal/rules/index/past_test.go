package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// outbound leaves the pad at a time after t0, and is then at a place of its own for ten minutes.
func outbound(name any, leaves int64) *Commit {
	return flight(name, pad(leaves, leaves+10*second), disc(3000, 1000, 30, leaves+10*second, leaves+10*minute))
}

func TestAWindowPostponesNothingForAnOverlapThatIsOver(t *testing.T) {
	p := newPool(t)
	p.file("b", flight("earlier", pad(0, 10*second), pad(10*second, 50*minute)))
	c := outbound("f", 0).window(hour)
	prepared := p.Prepare("a", Encode(p.fresh(c)))
	require.Equal(t, 50*minute, p.Check("a", c).Delay)
	p.tick(10 * second)
	require.Zero(t, p.Check("a", c).Delay)
	v := p.Apply("a", prepared).(*Verdict)
	require.Equal(t, Created, v.Outcome)
	require.Zero(t, v.Delay, "work done ahead at an earlier time does not count")
	require.Equal(t, 1, v.Entry.Plan.Len())
	require.NoError(t, p.Verify())
}

func TestTheEarliestDelayOverlooksThePast(t *testing.T) {
	p := newPool(t)
	p.file("b", flight("other", pad(0, 80*second), disc(3000, 1000, 30, 10*minute-10*second, 10*minute), disc(9000, 1000, 30, 0, hour)))
	p.file("b", flight("ahead", disc(5000, 1000, 30, 2*minute, 3*minute+10*second)))
	p.tick(90 * second)
	c := flight("f", pad(0, 10*second), disc(5000, 1000, 30, 3*minute, 4*minute))
	delay, found := p.EarliestDelay("a", c)
	require.True(t, found)
	require.Equal(t, 10*second, delay)
	require.Equal(t, delay, p.file("a", c.window(hour)).Delay)
}

func TestAPadThatIsBookedSolidStillForgivesThePast(t *testing.T) {
	p := newPool(t)
	for i := range 20 {
		p.file("b", flight(i, pad(0, 10*second), disc(2000+100*float64(i), 5000, 30, 10*second, hour)).window(hour))
	}
	require.NotEmpty(t, p.state.Load().solids)
	p.tick(30 * second)
	require.Zero(t, p.file("a", outbound("left already", 0).window(hour)).Delay)
	still := flight("still on the pad", pad(25*second, 35*second)).window(hour)
	require.Equal(t, 175*second, p.file("a", still).Delay)
}

func TestAClosureThatIsOverRefusesNothing(t *testing.T) {
	p := newPool(t)
	p.must(Done, "a", &Terms{Closures: []Closure{{Start: t0, End: t0 + 20*second, BelowPriority: 1}}})
	p.tick(19 * second)
	p.must(Refused, "b", flight("f", pad(0, hour)))
	p.tick(20 * second)
	require.Equal(t, []geo.Volume{pad(20*second, hour)}, p.file("b", flight("f", pad(0, hour))).Plan.Volumes())
}

func TestAnOverlapThatIsOverIsNoFlag(t *testing.T) {
	p := newPool(t)
	f := p.file("b", outbound("f", 0))
	p.file("a", restriction("r", pad(0, minute), disc(9000, 9000, 30, 0, hour)))
	require.Len(t, p.Standing(f).Flags, 1)
	p.tick(10 * second)
	require.Empty(t, p.Standing(f).Flags)
	p.tick(minute) // Its pad is open again.
	require.Empty(t, p.must(Done, "b", &Activate{ID: f.ID}).Flags)
}

func TestAKeptOverlapMayGrowOnlyInThePast(t *testing.T) {
	p := newPool(t)
	f := p.fly("b", flight("f", pad(10*second, hour)))
	r := p.file("a", restriction("r", pad(0, 2*hour)))
	p.tick(minute)
	p.must(Refused, "b", flight("f", pad(0, hour+1)).over(f).key(r))
	f = p.must(Done, "b", flight("f", pad(0, hour)).over(f).key(r)).Entry
	require.Equal(t, []geo.Volume{pad(minute, hour)}, f.Plan.Volumes())
}

func TestAKeptOverlapMayLieAcrossVolumes(t *testing.T) {
	between := func(floorM, ceilingM float64, start, end int64) geo.Volume {
		v := pad(start, end)
		v.FloorM, v.CeilingM = floorM, ceilingM
		return v
	}
	for name, c := range map[string]struct {
		old  []geo.Volume
		want Outcome
	}{
		"two slots":        {[]geo.Volume{pad(0, minute), pad(minute, hour)}, Done},
		"a pause":          {[]geo.Volume{pad(0, minute), pad(minute+1, hour)}, Refused},
		"two heights":      {[]geo.Volume{between(0, 40, 0, hour), between(40, 100, 0, hour)}, Done},
		"a gap in height":  {[]geo.Volume{between(0, 40, 0, hour), between(41, 100, 0, hour)}, Refused},
		"slots and layers": {[]geo.Volume{between(0, 40, 0, hour), between(30, 100, 0, minute), between(40, 100, minute, hour)}, Done},
		"a corner missing": {[]geo.Volume{between(0, 40, 0, hour), between(40, 100, minute, hour)}, Refused},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.fly("b", flight("f", c.old...))
			r := p.file("a", restriction("r", pad(0, hour)))
			p.must(c.want, "b", flight("f", pad(50*second, 70*second)).over(f).key(r))
		})
	}
}

func TestACostlyPlanWithAFullWindowMayKeepItsOverlap(t *testing.T) {
	p := newPool(t)
	f := p.fly("b", flight("f", pad(hour, 2*hour)))
	r := p.file("a", restriction("r", pad(0, 9*hour)))
	c := flight("f", pad(hour, 90*minute)).window(minute).over(f).key(r)
	require.Equal(t, Done, p.Check("b", c).Outcome)
	p.see(Done, "b", c)
}
