package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestAProposerThatDoubtsThePoolsTimeWaitsWhereADroneMayLinger(t *testing.T) {
	p := newPool(t)
	p.hover(p.fly("a", flight("f", pad(0, 15*minute))), 1000)
	booked := p.file("b", flight("booked", pad(20*minute, 21*minute)))
	for n, by := range []int64{t0 + hour, lastTime} {
		late := func(c *Commit) { c.AnswerBy = by }
		p.must(Deferred, "b", flight("later", pad(30*minute, 31*minute)).with(late))
		p.must(Deferred, "b", flight("later", pad(30*minute, 31*minute)).window(3*hour).with(late))
		p.must(Deferred, "b", &Activate{ID: booked.ID, AnswerBy: by})
		p.must(Refused, "b", flight("now", pad(0, minute)).with(late))
		p.file("b", flight(n, disc(float64(2000+100*n), 1000, 30, 0, minute)).with(late))
	}
}

func TestAnActivationMeetsAPlaceThatIsDueByItsAnswer(t *testing.T) {
	p := newPool(t)
	p.hover(p.fly("a", flight("f", pad(0, 8*second))), 1000)
	next := p.file("b", flight("next", pad(8*second, minute)))
	p.must(Refused, "b", &Activate{ID: next.ID, AnswerBy: t0 + 9*second})
	p.must(Done, "b", &Activate{ID: next.ID, AnswerBy: t0 + AnswerTime})
}

func TestAFastClockThatTooFewContradictRefusesNoLaterFlight(t *testing.T) {
	s := newSeats(t)
	s.skew(hour, "c")
	s.start("c")
	s.stop("d", "e")
	s.run(5 * second)
	s.sight("a", s.fly("a", flight("f", pad(0, 15*minute))), 1000, 1000)
	later := flight("later", pad(30*minute, 31*minute))
	require.Equal(t, Deferred, s.Check("b", later).Outcome)
	s.must(Deferred, "b", later)
	s.skew(0, "c")
	s.run(5 * second)
	s.file("b", later)
}

func TestAPlaceStaysBookedIfTheNewPlanKeepsItsVolumes(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for _, radiusM := range []float64{200, 2000} {
			p := newPool(t, version)
			behind, ahead := disc(1000, 1000, 200, 0, 25*second), disc(1300, 1000, radiusM, 0, 45*second)
			f, follower := p.fly("a", flight("f", behind, ahead)), flight("follower", disc(1150, 1000, 10, 50*second, minute))
			p.hover(f, 1150)
			p.must(Done, "a", flight("f", ahead).over(f))
			p.reload()
			require.Equal(t, gated, p.Check("b", follower).Outcome == Done)
			ahead.FloorM = 60
			p.must(Done, "a", flight("f", ahead).over(p.Get(f.ID)))
			require.Equal(t, Refused, p.Check("b", follower).Outcome)
		}
	})
}

func TestACrowdOfDronesMakesNoPlanInvalid(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		for n := range 100 {
			xM := float64(1000 + 3*n)
			p.hover(p.fly("a", flight(n, slices.Repeat([]geo.Volume{disc(xM, 1000, 1, 0, minute)}, placeVolumes)...)), xM)
		}
		emergency := flight("emergency", slices.Repeat([]geo.Volume{disc(1150, 1000, 500, 0, hour)}, 50)...).priority(100)
		require.Equal(t, map[bool]Outcome{false: Invalid, true: Done}[gated], p.Check("b", emergency).Outcome)
		p.tick(minute - second)
		v := p.must(map[bool]Outcome{false: Invalid, true: Refused}[gated], "b", emergency)
		require.Equal(t, gated, len(v.Conflicts) > 0)
	})
}

func TestAWindowBehindAPlaceGetsTheEarliestDelayThatAFilingWould(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		p.lingering()
		p.tick(21 * second)
		const asked = 22*second + 345
		after := func(delay int64) *Commit { return flight("next", pad(asked+delay, asked+delay+minute)) }
		granted := p.file("b", after(0).with(func(c *Commit) { c.ID, c.Window = flight("window", pad(0, 1)).ID, hour }))
		p.must(Done, "b", &Close{ID: granted.ID, State: Cancelled, Source: FromFlight})
		start, _ := granted.Plan.Span()
		delay := start - t0 - asked
		require.Equal(t, Done, p.Check("b", after(delay)).Outcome)
		require.Equal(t, gated, p.Check("b", after(delay-1)).Outcome == Refused)
	})
}

func TestAWindowMeetsAPlaceUnderAVolumeThatADelayBringsBack(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for _, wait := range []int64{10 * second, 40 * second} {
			p := newPool(t, version)
			p.lingering()
			p.tick(40 * second)
			away := func(end int64) geo.Volume { return disc(5000, 1000, 30, 30*second, end) }
			p.file("a", flight("other", away(30*second+wait+5*second)))
			late := func() *Commit { return flight("late", pad(15*second, 25*second), away(minute)) }
			either := late().window(hour)
			either.Alternatives = []Alternative{{Plan: plan(away(minute), pad(20*second, 25*second))}}
			want := wait + 5*second // The pad is still over then, or else it must pass the guard.
			if want > 15*second {
				want = guardEnds(p) - t0 - 15*second
			}
			if !gated && want > 15*second {
				p.must(Refused, "b", late().window(hour))
				continue
			}
			advised, _ := p.EarliestDelay("b", late())
			require.Equal(t, want, advised)
			require.Equal(t, Done, p.Check("b", either).Outcome)
			require.Equal(t, want, p.Check("b", late().window(hour)).Delay)
			require.True(t, p.must(Refused, "b", late().window(want-1)).WindowFull)
			require.Equal(t, want, p.must(Created, "b", late().window(hour)).Delay)
		}
	})
}
