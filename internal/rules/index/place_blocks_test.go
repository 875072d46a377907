package index

import (
	"testing"

	"github.com/stretchr/testify/require"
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
