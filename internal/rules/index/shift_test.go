package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// shift returns the command that moves some flights, with whole keys.
func (p pool) shift(by int64, flights ...*Entry) *Shift {
	c := &Shift{ID: idOf("shift"), Turn: p.Seq(), Mark: p.Seq(), By: by, Basis: p.Seq(), Nonce: [16]byte{15: 1}}
	for _, e := range flights {
		key := p.Key(&Commit{ID: e.ID, Priority: e.Priority, Plan: e.Plan.Shift(by)})
		slices.SortFunc(key, func(a, b Token) int { return ID(a).Compare(ID(b)) })
		c.Flights = append(c.Flights, Shifted{ID: e.ID, IfMatch: e.Token, Work: ShiftWork(e.Plan), Seal: e.Seal, Key: key})
	}
	return c
}

func outcomesOf(v *Verdict) (outcomes []string) {
	for _, each := range v.Shifted {
		outcomes = append(outcomes, each.Outcome.String())
	}
	return outcomes
}

// crossing files two flights, each of which is a minute behind the other at one of two places.
func (p pool) crossing() (a, b *Entry) {
	return p.file("a", flight("a", pad(hour, hour+minute), disc(3000, 1000, 30, hour+11*minute, hour+12*minute))),
		p.file("a", flight("b", pad(hour+minute, hour+2*minute), disc(3000, 1000, 30, hour+10*minute, hour+11*minute)))
}

func TestFlightsThatBlockEachOtherShiftTogether(t *testing.T) {
	p := newPool(t)
	a, b := p.crossing()
	for _, e := range []*Entry{a, b} {
		p.must(Refused, "a", &Commit{ID: e.ID, IfMatch: e.Token, Plan: e.Plan.Shift(minute)})
	}
	c := p.shift(minute, a, b)
	require.Equal(t, []string{"done", "done"}, outcomesOf(p.send("a", c)))
	require.NotEqual(t, p.Get(a.ID).Token, p.Get(b.ID).Token)
	p.reload()
	again := p.shift(minute, p.Get(a.ID), p.Get(b.ID))
	again.Mark = c.Mark
	require.Equal(t, []string{"repeated", "repeated"}, outcomesOf(p.send("a", again)))
	require.Equal(t, minute, p.Get(a.ID).Delay)
	require.Equal(t, a.Plan.Shift(minute).Volumes(), p.Get(a.ID).Plan.Volumes())
}

func TestAFlightThatStaysKeepsThoseBehindItInPlace(t *testing.T) {
	p := newPool(t)
	var queue []*Entry
	for _, slot := range []int64{1, 2, 3, 5} {
		queue = append(queue, p.file("a", flight(slot, pad(slot*minute, (slot+1)*minute))))
	}
	rival := p.file("b", flight("rival", pad(4*minute, 5*minute)))
	v := p.send("a", p.shift(minute, queue...))
	require.Equal(t, []string{"refused", "refused", "refused", "done"}, outcomesOf(v))
	for i, blocker := range []*Entry{queue[1], queue[2], rival} {
		require.Equal(t, ids(blocker), ids(v.Shifted[i].Conflicts...))
		require.Equal(t, queue[i].Token, p.Get(queue[i].ID).Token)
	}
	require.NoError(t, p.Verify())
}

func TestAShiftIsRefusedWhatItMayNotDo(t *testing.T) {
	p := newPool(t)
	a, b := p.crossing()
	urgent := p.file("a", flight("urgent", pad(hour, hour+minute)).priority(1).key(a))
	flying := p.fly("a", flight("flying", disc(5000, 1000, 30, 0, hour)))
	before := p.Cursor()

	require.Equal(t, []string{"forbidden"}, outcomesOf(p.send("b", p.shift(hour, a))))
	require.Equal(t, []string{"wrong_state"}, outcomesOf(p.send("a", p.shift(hour, flying))))
	require.Equal(t, []string{"wrong_state"}, outcomesOf(p.send("a", p.shift(0, flying))))
	require.Equal(t, []string{"invalid"}, outcomesOf(p.send("a", p.shift(-hour-minute, a))))
	require.Equal(t, Invalid, p.send("a", p.shift(hour, b, b)).Outcome)
	cheap, dear := p.shift(hour, b), p.shift(hour, b)
	cheap.Flights[0].Work, dear.Flights[0].Work = ShiftWork(b.Plan)-1, MaxShiftWork+1
	require.Equal(t, []string{"invalid"}, outcomesOf(p.send("a", cheap)))
	require.Equal(t, Invalid, p.send("a", dear).Outcome)
	late := p.shift(hour, b)
	p.must(NotFound, "a", &Close{ID: late.ID, State: Cancelled})
	require.Equal(t, Superseded, p.send("a", late).Outcome)
	require.Equal(t, before, p.Cursor())

	require.Equal(t, []string{"done", "invalid"}, outcomesOf(p.send("a", p.shift(hour, urgent, a))))
}

func TestALargeShiftIsPaidForFromTheRareAccount(t *testing.T) {
	p, queue := newPool(t), make([]*Entry, MaxShifted)
	for n := range queue {
		queue[n] = p.file("a", flight(n, pad(hour+int64(n)*minute, hour+int64(n+1)*minute)))
	}
	require.Equal(t, Done, p.send("a", p.shift(minute, queue...)).Outcome)
	require.Equal(t, TooFast, p.send("a", p.shift(minute, queue...)).Outcome)
	require.Equal(t, Done, p.send("a", p.shift(minute, queue[:UsualShifted]...)).Outcome)
}

// checkShift applies a shift, and compares it with the largest set that can move: from all that were
// searched for, it drops any that would meet something which stays, until none does.
func (m model) checkShift(t require.TestingT, p pool, party string, c *Shift) *Verdict {
	wanted, blockers := map[ID]*Entry{}, map[ID][]*Entry{}
	for _, f := range c.Flights {
		e := p.Get(f.ID)
		want, _ := m.expect(p, party, &Commit{ID: e.ID, Priority: e.Priority, Plan: e.Plan.Shift(c.By)})
		if len(want.ClosedRegions) == 0 {
			wanted[e.ID], blockers[e.ID] = e, want.Conflicts
		}
	}
	got := p.send(party, c)
	for i, v := range got.Shifted {
		if v.Outcome != Done && v.Outcome != Refused {
			delete(wanted, c.Flights[i].ID)
		}
	}
	for range c.Flights {
		for id := range wanted {
			if slices.ContainsFunc(blockers[id], func(e *Entry) bool { return wanted[e.ID] == nil }) {
				delete(wanted, id)
			}
		}
	}
	for i, f := range c.Flights {
		if old := wanted[f.ID]; old != nil {
			require.Equal(t, old.Plan.Shift(c.By).Volumes(), m[f.ID].Plan.Volumes(), got.Shifted[i].Reason)
		} else {
			require.Equal(t, f.IfMatch, m[f.ID].Token)
		}
	}
	require.NoError(t, p.Verify())
	return got
}

func TestShiftsAgainstBruteForce(t *testing.T) {
	t.Parallel()
	outcomes := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		p, m := newPool(t), model{}
		p.Observe(m)
		seed := rapid.Uint64().Draw(t, "seed")
		g := newTraffic(p, seed)
		var log []logged
		var verdicts []*Verdict
		for round := range 6 {
			more, given := g.record(15)
			log, verdicts = append(log, more...), append(verdicts, given...)
			for n := range 8 {
				c := &Commit{ID: idOf([2]int{round, n}), Basis: p.Seq(), Nonce: [16]byte{1}, Plan: g.plan(), Window: minute, ArchivedThrough: p.Forgotten("a")}
				log, verdicts = append(log, logged{"a", p.Encode(c)}), append(verdicts, p.send("a", c))
			}
			by := pick[int64](g.rng, -2, 1, 3, 10) * second
			var chosen []*Entry
			entries, _ := p.All()
			for e := range entries {
				start, _ := e.Plan.Span()
				if e.Owner == "a" && start+by >= p.Now() && e.Kind == Reservation {
					chosen = append(chosen, e)
				}
			}
			c := p.shift(by, chosen...)
			log, verdicts = append(log, logged{"a", p.Encode(c)}), append(verdicts, m.checkShift(t, p, "a", c))
			for _, outcome := range outcomesOf(verdicts[len(verdicts)-1]) {
				outcomes[outcome]++
			}
		}
		other := newPool(t)
		requireSameVerdicts(t, other, log, verdicts, rand.New(rand.NewPCG(seed, 2)), pick(g.rng, 3, 30))
		require.Equal(t, p.Hash(), other.Hash())
	})
	require.Positive(t, outcomes["done"])
	require.Positive(t, outcomes["refused"])
}

// Each flight has 32 volumes, and takes the slot of the next in one of 16 lanes.
func BenchmarkShift(b *testing.B) {
	for _, flights := range []int{UsualShifted, 128, MaxShifted} {
		b.Run(fmt.Sprint(flights), func(b *testing.B) {
			p, all := newPool(b), make([]*Entry, flights)
			for n := range all {
				volumes := make([]geo.Volume, 32)
				for i := range volumes {
					start := hour + int64(n/16)*minute + int64(i)*10*second
					volumes[i] = rectangle(float64(200*i), float64(1000+500*(n%16)), 190, 60, start, start+minute)
				}
				all[n] = p.file("a", flight(n, volumes...))
			}
			var preparing, applying time.Duration
			for b.Loop() {
				p.tick(p.Now() - t0 + 2*second)
				command, began := p.Encode(p.shift(minute, all...)), time.Now()
				prepared := p.Prepare("a", command)
				ready := time.Now()
				v := p.Apply("a", prepared).(*Verdict)
				preparing, applying = preparing+ready.Sub(began), applying+time.Since(ready)
				for n, each := range v.Shifted {
					require.Equal(b, Done, each.Outcome)
					all[n] = each.Entry
				}
			}
			b.ReportMetric(1e3*preparing.Seconds()/float64(b.N), "prepare-ms")
			b.ReportMetric(1e3*applying.Seconds()/float64(b.N), "apply-ms")
		})
	}
}

func TestAPlanThatWasGrantedWithoutItsPastIsNotShifted(t *testing.T) {
	p := newPool(t)
	first := p.file("a", flight("first", pad(-2*minute, -minute), disc(3000, 1000, 30, 0, hour)))
	late := p.file("a", flight("late", pad(-2*minute, -minute), disc(6000, 1000, 30, 0, hour)))
	require.Equal(t, 1, late.Plan.Len())
	p.reload()
	require.Equal(t, []string{"done", "wrong_state"}, outcomesOf(p.send("a", p.shift(20*minute, first, late))), "both drones would be on the pad")
	require.Equal(t, []string{"done"}, outcomesOf(p.send("a", p.shift(0, late))))
}

func TestAShiftWaitsForTheGate(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.SetInForce(5) })
	a, _ := p.crossing()
	require.Equal(t, Invalid, p.send("a", p.shift(hour, a)).Outcome)
	require.Equal(t, a, p.Get(a.ID))
}

func TestAPlanOfAnEarlierReleaseMovesOnlyUntilItBegins(t *testing.T) {
	p := newPool(t)
	ahead, begun := *p.file("a", flight("ahead", pad(hour, 2*hour))), *p.file("a", flight("begun", pad(-minute, minute)))
	require.Nil(t, p.Refusal(&Shift{By: hour}, &begun))
	ahead.whole, begun.whole = false, false
	require.Nil(t, p.Refusal(&Shift{By: hour}, &ahead))
	require.Equal(t, WrongState, p.Refusal(&Shift{By: hour}, &begun).Outcome)
}

func TestAShiftLeavesNoTakeOffInThePast(t *testing.T) {
	p := newPool(t)
	late := p.file("a", flight("late", pad(-5*minute, hour)))
	require.Equal(t, []string{"invalid"}, outcomesOf(p.send("a", p.shift(2*minute, late))))
	require.Equal(t, []string{"done"}, outcomesOf(p.send("a", p.shift(5*minute, late))))
}

func TestAFlightThatMovesAloneCanWaitForALaterSlot(t *testing.T) {
	p := newPool(t)
	a, b := p.file("a", flight("a", pad(hour, hour+minute))), p.file("a", flight("b", pad(2*hour, 2*hour+minute)))
	p.file("b", flight("rival", pad(hour+minute, hour+4*minute)))
	within := func(window int64, flights ...*Entry) *Verdict {
		c := p.shift(minute, flights...)
		c.Window = window
		return p.send("a", c)
	}
	require.Equal(t, Invalid, within(hour, a, b).Outcome)
	require.True(t, within(2*minute, a).Shifted[0].WindowFull)
	require.Equal(t, 4*minute, within(3*minute, a).Shifted[0].Entry.Delay)
	require.Equal(t, a.Plan.Shift(4*minute).Volumes(), p.Get(a.ID).Plan.Volumes())
	require.NoError(t, p.Verify())
}

func TestAnActivatedFlightMovesOnlyWhileItsDroneStandsOnItsPad(t *testing.T) {
	for name, c := range map[string]struct {
		xM   float64
		said Report
		want string
	}{
		"disarmed on its pad": {1000, Report{Parked: true}, "done"}, "about to lift off": {1000, Report{OnGround: true}, "wrong_state"},
		"at a stop": {3000, Report{Parked: true}, "wrong_state"}, "in the air": {1000, Report{}, "wrong_state"},
	} {
		p := newPool(t)
		f := p.fly("a", delivery())
		p.tick(10 * second)
		p.tell(f, c.xM, c.said)
		require.Equal(t, []string{c.want}, outcomesOf(p.send("a", p.shift(hour, p.Get(f.ID)))), name)
		require.NoError(t, p.Verify())
	}
}

func TestAShiftedFlightIsActivatedOnlyWithItsNewToken(t *testing.T) {
	p := newPool(t)
	waiting, ready := p.file("a", flight("waiting", pad(hour, hour+minute))), p.fly("a", flight("ready", pad(2*hour, 2*hour+minute)))
	p.send("a", p.shift(minute, waiting, ready))
	for was, want := range map[*Entry]Outcome{waiting: Done, ready: Repeated} {
		p.must(NeedsToken, "a", &Activate{ID: was.ID})
		p.must(WrongToken, "a", &Activate{ID: was.ID, IfMatch: was.Token})
		p.must(want, "a", &Activate{ID: was.ID, IfMatch: p.Get(was.ID).Token})
	}
	p.must(Repeated, "a", &Activate{ID: waiting.ID})
}
