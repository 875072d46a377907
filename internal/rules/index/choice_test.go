package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// or adds an alternative.
func (c *Commit) or(volumes ...geo.Volume) *Commit {
	return c.with(func(c *Commit) {
		c.Alternatives = append(c.Alternatives[:len(c.Alternatives):len(c.Alternatives)], Alternative{Plan: plan(volumes...)})
	})
}

func padN(n int, start, end int64) geo.Volume { return disc(1000+100*float64(n), 1000, 30, start, end) }

func TestTheLeastDelayIsGrantedAndTheEarlierPlanOnATie(t *testing.T) {
	p := newPool(t)
	first := p.file("a", flight("first", padN(0, 0, 2*minute)))
	c := func(name any) *Commit {
		return flight(name, padN(0, 0, minute)).or(padN(1, 0, minute)).or(padN(2, 0, minute))
	}
	for i, want := range [][2]int64{{1, 0}, {2, 0}, {1, minute}, {2, minute}, {0, 2 * minute}, {1, 2 * minute}} {
		e := p.file("b", c(i).window(hour))
		require.Equal(t, want, [2]int64{int64(e.Alternative), e.Delay})
		require.Equal(t, []geo.Volume{padN(int(want[0]), want[1], want[1]+minute)}, e.Plan.Volumes())
	}
	p.reload()
	require.EqualValues(t, 1, p.Get(idOf(5)).Alternative)
	v := p.must(Refused, "b", c("late").window(minute))
	require.True(t, v.WindowFull)
	require.Equal(t, []ID{first.ID}, ids(v.Conflicts...))
	delay, _ := p.EarliestDelay("b", c("late"))
	require.Equal(t, 2*minute, delay)
	p.must(Invalid, "b", c("past").or(padN(3, -hour, -minute)))
	require.NoError(t, p.Verify())
}

func TestAnAlternativeKeepsOutOfClosedRegionsAndOffOtherDrones(t *testing.T) {
	p := newPool(t)
	p.must(Done, "a", &Terms{Closures: []Closure{{geo.Always, geo.Forever, 1}}})
	there := func(xM float64) geo.Volume { return disc(stripM+xM, 1000, 30, 0, hour) }
	f := p.sight("b", p.fly("b", flight("f", pad(0, hour)).or(there(1000))), stripM+1000, 1000)
	require.EqualValues(t, 1, f.Alternative)

	p.must(Done, "b", flight("f", there(9000)).over(f))
	g := p.file("c", flight("g", there(1000)).or(there(3000)))
	require.EqualValues(t, 1, g.Alternative, "the drone has not been seen to leave the first")
}

func TestAnAlternativeCanBeJudgedOutOfLine(t *testing.T) {
	p := newPool(t)
	p.file("a", flight("first", padN(0, 0, minute)))
	c := flight("f", padN(0, 0, minute)).or(padN(1, 0, minute))
	p.see(Costly, "b", c) // The plan that its node picked is taken.
	require.EqualValues(t, 1, p.see(Created, "b", c.with(func(c *Commit) { c.Only = 1 })).Entry.Alternative)
}

// One copy prepares each command long before its turn, and the other at it. Each plan is also tried alone.
func TestAChoiceIsTheBestOfItsPlansWheneverItWasPrepared(t *testing.T) {
	for seed := range uint64(8) {
		early, late, r := newPool(t), newPool(t), rand.New(rand.NewPCG(seed, 1))
		var commands []Command
		var prepared []any
		for i := range 400 {
			trip := func() []geo.Volume {
				start := r.Int64N(20) * 10 * second
				return []geo.Volume{padN(r.IntN(12), start, start+20*second), padN(r.IntN(12), start+minute, start+80*second)}
			}
			c := flight(i, trip()...).window(r.Int64N(4) * minute)
			for range r.IntN(6) {
				c = c.or(trip()...)
			}
			c.Nonce[0] = 1
			commands = append(commands, c)
			if i > 20 && i%2 == 0 {
				commands = append(commands, &Close{ID: idOf(i - r.IntN(20)), State: Cancelled, Basis: 1 << 40})
			}
		}
		for i, command := range commands {
			for len(prepared) < min(len(commands), i+1+r.IntN(8)) {
				prepared = append(prepared, early.Prepare(parties[len(prepared)%5], early.Encode(commands[len(prepared)])))
			}
			best, least := -1, geo.Forever
			c, files := command.(*Commit)
			for n := 0; files && n <= len(c.Alternatives); n++ {
				if alone := late.Check("a", &Commit{Plan: c.Offered(n).Plan, Window: c.Window}); alone.Outcome == Done && alone.Delay < least {
					best, least = n, alone.Delay
				}
			}
			party := parties[i%5]
			if c, ok := command.(*Close); ok && late.Get(c.ID) != nil {
				party = late.Get(c.ID).Owner
				prepared[i] = early.Prepare(party, early.Encode(c))
			}
			v, w := early.Apply(party, prepared[i]).(*Verdict), late.send(party, command)
			require.Equal(t, w.Outcome, v.Outcome)
			if files && best < 0 {
				require.Equal(t, Refused, v.Outcome)
			} else if files {
				require.Equal(t, [3]int64{int64(Created), int64(best), least}, [3]int64{int64(v.Outcome), int64(v.Alternative), v.Delay})
			}
		}
		require.Equal(t, late.Hash(), early.Hash())
		require.NoError(t, early.Verify())
	}
}

func TestDamagedAlternativesAreRefused(t *testing.T) {
	lane := rectangle(0, 0, 500, 20, 0, minute)
	c := flight("f", pad(0, minute), lane).or(padN(1, 0, minute), lane).or(lane, rectangle(9, 9, 50, 20, -minute, hour))
	whole := Encode(c)
	read, err := Decode(whole, false, nil)
	require.NoError(t, err)
	for n, p := range read.(*Commit).Plans() {
		require.Equal(t, c.Offered(n).Plan.Volumes(), p.Volumes())
	}
	p := newPool(t)
	for i := range whole {
		_, err := Decode(whole[:i], false, nil)
		require.Error(t, err)
		for bit := range 8 {
			whole[i] ^= 1 << bit
			p.Apply("a", p.Prepare("a", whole))
			whole[i] ^= 1 << bit
		}
	}
	require.NoError(t, p.Verify())
}

func TestAClearanceIsJudgedAsOfItsAnswer(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", pad(0, 20*second))), 1000, 1000)
	by := func(c *Commit, at int64) *Commit { return c.with(func(c *Commit) { c.AnswerBy = t0 + at }) }
	next := p.file("b", by(flight("booked ahead", pad(20*second, 30*second)), 5*second))
	after := flight("g", pad(30*second, minute))
	p.must(Deferred, "c", by(after, 31*second))
	p.tick(16 * second)
	p.file("c", by(flight("next door", padN(1, 20*second, minute)), 21*second))
	require.Empty(t, p.Hazards(f.ID))
	p.reload()
	require.Equal(t, Hazard, p.must(Refused, "c", by(after, 21*second)).Conflicts[0].Kind)
	p.must(Refused, "b", &Activate{ID: next.ID, AnswerBy: t0 + 21*second})
	p.must(Done, "a", &Close{ID: f.ID, State: Ended})
	p.file("c", by(after, 21*second))
}

func TestAFlightGivesBackOnlyWhatItHolds(t *testing.T) {
	p := newPool(t)
	f := p.file("a", flight("f", padN(0, 0, minute), padN(1, 0, 2*minute), padN(20, minute, 4*minute)))
	f = p.must(Done, "a", &Activate{ID: f.ID, PassKey: KeyOfPass(nil)}).Entry
	p.tick(10 * second)
	give := func(party string, cuts ...Cut) *Entry {
		c := p.givingBack(f, 1100)
		c.Volumes = c.Volumes[:1]
		c.Cuts, c.Through, c.Proof = cuts, c.Dated, ProvePass(nil, f.ID, party)
		e := p.must(Done, party, c).Entry
		p.tick(p.Now() - t0 + 1)
		return e
	}
	require.Equal(t, f.Token, give("b", Cut{0, 50 * second}, Cut{}, Cut{}).Token, "a pass gives nothing back")
	require.Equal(t, f.Token, give("a", Cut{}, Cut{}, Cut{Sooner: -1}).Token)
	require.Equal(t, f.Token, give("a", Cut{}, Cut{}, Cut{2 * minute, minute}).Token)
	stale := p.givingBack(f, 1100)
	e := give("a", Cut{0, 50 * second}, Cut{}, Cut{minute, minute})
	require.Equal(t, []geo.Volume{padN(0, 0, 10*second), padN(1, 0, 2*minute), padN(20, 2*minute, 3*minute)}, e.Plan.Volumes())
	p.must(Behind, "a", stale)
	p.file("b", flight("g", padN(0, 10*second, minute), padN(20, 3*minute, hour)))
	require.NoError(t, p.Verify())
}
