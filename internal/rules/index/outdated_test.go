package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/geo"
)

// withOutdatedReports runs a test for each way in which a report can pass a word of the operator's. The drone
// is at the middle of the plan. say gives the word at 10 s, and the outdated report has been logged when check runs.
// next sends the drone's next report.
func withOutdatedReports(t *testing.T, plan *Commit, say func(p pool, f *Entry), check func(p pool, f *Entry, next func() *Entry)) {
	for name, c := range map[string]struct {
		leadS, madeS          int64
		first, logged, oldTry bool
	}{
		"a repeat":                                 {madeS: 9, logged: true},
		"a repeat from the same moment":            {madeS: 10, logged: true},
		"a repeat by a clock that is ahead":        {leadS: 4, madeS: 9, logged: true},
		"a late report":                            {madeS: 9},
		"a late report by a clock that is behind":  {leadS: -3, madeS: 9},
		"a late report by a clock that is ahead":   {leadS: 4, madeS: 9},
		"a late first report":                      {leadS: 4, madeS: 9, first: true},
		"a late try by a clock that is just ahead": {leadS: 1, madeS: 9, oldTry: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.fly("a", plan)
			report := func(madeS int64, basis uint64) *Entry {
				r := reportOf(p.Get(f.ID), 5000, 5000, 50, (madeS+c.leadS)*second)
				r.FirstBasis = basis
				require.True(t, p.send("a", r).Outcome.OK())
				return p.Get(f.ID)
			}
			p.tick(5 * second)
			if !c.first {
				report(5, p.Seq())
			}
			p.tick(10 * second)
			if c.logged {
				report(c.madeS, p.Seq())
			}
			basis := p.Seq()
			say(p, p.Get(f.ID))
			p.reload()
			p.tick(15 * second)
			if !c.oldTry {
				basis = p.Seq()
			}
			report(c.madeS, basis)
			p.reload()
			check(p, report(c.madeS, p.Seq()), func() *Entry {
				p.tick(16 * second)
				return report(16, p.Seq())
			})
			require.NoError(t, p.Verify())
		})
	}
}

func declareNonconforming(p pool, f *Entry) {
	p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming})
}

func TestAnOutdatedReportGivesNothingBack(t *testing.T) {
	for name, say := range map[string]func(pool, *Entry){
		"a change of plan": func(p pool, f *Entry) { p.must(Done, "a", flight("f", survey3km(0, 2*hour)).over(f)) },
		"a recovery": func(p pool, f *Entry) {
			declareNonconforming(p, f)
			p.must(Done, "a", p.fresh(&Recover{ID: f.ID}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withOutdatedReports(t, flight("f", survey3km(0, hour)), say, func(p pool, f *Entry, next func() *Entry) {
				give := func(f *Entry) *GiveBack {
					return &GiveBack{ID: f.ID, IfMatch: f.Token, Sighted: f.Seen.Seq, Cuts: []Cut{{Sooner: minute}}}
				}
				p.must(WrongState, "a", give(f))
				f = p.must(Done, "a", give(next())).Entry
				p.must(Done, "a", give(f)) // What is given back is no new plan.
			})
		})
	}
}

func TestAnOutdatedReportLiftsNoDeclaration(t *testing.T) {
	withOutdatedReports(t, flight("f", survey3km(0, hour)), declareNonconforming, func(p pool, f *Entry, next func() *Entry) {
		require.Equal(p.t, Nonconforming, f.State)
		require.True(p.t, p.guards(f, 5400, 5000))
		require.Equal(p.t, Activated, next().State)
		require.Empty(p.t, p.Hazards(f.ID))
	})
}

func TestAnOutdatedReportShrinksNoHazardToItsPad(t *testing.T) {
	for name, say := range map[string]func(pool, *Entry){
		"a declaration": declareNonconforming,
		"and a change of plan": func(p pool, f *Entry) {
			declareNonconforming(p, f)
			p.must(Done, "a", flight("f", disc(5000, 5000, 50, 0, 2*hour)).over(f))
			require.True(p.t, p.guards(f, 5400, 5000))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withOutdatedReports(t, flight("f", disc(5000, 5000, 50, 0, hour)), say, func(p pool, f *Entry, next func() *Entry) {
				require.True(p.t, p.guards(f, 5400, 5000))
				require.False(p.t, p.guards(next(), 5400, 5000))
			})
		})
	}
}

func TestARepeatedReportDoesNotEndASilence(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", survey3km(0, hour)))
	report := reportOf(f, 5000, 5000, 50, 4*second)
	p.must(Done, "a", report)
	p.tick(LinkLife + second)
	require.Equal(t, Nonconforming, p.must(Done, "a", report).Entry.State)
	require.Equal(t, Activated, p.sight("a", f, 5000, 5000).State)
}

// After any history, the newest report comes again once the operator has spoken. The oracle is what a rival could have before that.
func TestARepeatFreesNothingAfterAnyHistory(t *testing.T) {
	effort.NeedsFull(t)
	repeats := 0
	for seed, d := range pilots(t, 150, 5) {
		d.fly("a", flight("f", d.corridor(5000, pick[int64](d.rng, -10, -10, 30)*second)...))
		for step := range 60 {
			f := d.Get(d.id)
			d.step()
			e := d.Get(d.id)
			if !e.State.Flying() || e.Seen == nil || e.Declared == f.Declared && (e.Token == f.Token || e.GivenBack) {
				continue
			}
			var held []float64
			for offM := -1500.0; offM <= 1500; offM += 100 {
				if d.refusesAt(d.newest.xM+offM, 5000) {
					held = append(held, d.newest.xM+offM)
				}
			}
			repeat := reportOf(e, d.newest.xM, 5000, d.altitudeM, d.dated)
			if repeat.Until == 0 && e.Plan.Contains(at(d.newest.xM, 5000), d.altitudeM, d.Present()) { // A node judges it as of now.
				repeat = reportOf(e, d.newest.xM, 5000, d.altitudeM, d.now())
			}
			repeat.Dated, repeat.Early = t0+d.dated, false
			require.True(t, d.send("a", repeat).Outcome.OK())
			repeats++
			after := d.Get(d.id)
			require.GreaterOrEqual(t, after.State, e.State, "seed %d, step %d", seed, step)
			give := &GiveBack{ID: d.id, IfMatch: after.Token, Sighted: after.Seen.Seq, Cuts: make([]Cut, after.Plan.Len())}
			require.Equal(t, WrongState, d.send("a", give).Outcome, "seed %d, step %d", seed, step)
			for _, xM := range held {
				require.True(t, d.refusesAt(xM, 5000), "seed %d, step %d: %v is free", seed, step, xM)
			}
		}
		require.NoError(t, d.Verify())
	}
	require.Greater(t, repeats, 500)
}

func TestAnOlderReportBesideTheNewestIsHeldAfterAChangeOfPlan(t *testing.T) {
	p := newPool(t)
	plan := func(radiusM float64) *Commit {
		return flight("f", disc(9000, 5000, 30, -minute, 0), disc(5020, 5000, radiusM, 0, hour), disc(9000, 5000, 30, hour, 2*hour))
	}
	f := p.fly("a", plan(300))
	p.tick(10 * second)
	f = p.must(Done, "a", plan(10).over(p.sight("a", f, 5020, 5000))).Entry
	older := reportOf(f, 4980, 5000, 50, 7*second)
	require.Equal(t, f.Seen.Point(), older.Point())
	p.send("a", older)
	p.reload()
	require.True(t, p.refusesAt(4980, 5000))
}

func TestALateReportFromHigherUpExcusesNoClimb(t *testing.T) {
	heightsM := []float64{80, 1, 39}
	for _, order := range [][]int{{0, 1, 2}, {1, 0, 2}} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(5*minute, 6*minute)))
		p.tick(10 * second)
		for _, n := range order {
			p.must(Done, "a", reportOf(f, 1000, 1000, heightsM[n], int64(n)*second))
		}
		require.Equal(t, Nonconforming, p.Get(f.ID).State, order)
	}
}

func TestARepeatedReportFromThePadMovesNoHazard(t *testing.T) {
	for name, datedS := range map[string]int64{"a right clock": 7, "a clock that is ahead": 11} {
		for _, altitudeM := range []float64{-3, 5, 50} {
			t.Run(name, func(t *testing.T) {
				p := newPool(t)
				f := p.fly("a", flight("f", disc(5000, 5000, 80, 10*second, 20*second), disc(7000, 5000, 80, 20*second, hour)))
				p.tick(7 * second)
				first := reportOf(f, 5000, 5000, altitudeM, 7*second)
				first.Dated = t0 + datedS*second // A node takes it for early whatever its date, since the plan has not begun.
				require.NotNil(t, p.must(Done, "a", first).Entry.Waiting)
				p.tick(30 * second)
				declareNonconforming(p, f)
				p.tick(32 * second)
				for range 2 {
					require.True(t, p.send("a", reportOf(f, 5000, 5000, altitudeM, datedS*second)).Outcome.OK())
					p.reload()
					require.True(t, p.guards(f, 7400, 5000))
					require.True(t, altitudeM < parkedM || p.refusesAt(5000, 5000), "a drone that hovered may still be there")
				}
				p.tick(40 * second)
				require.True(t, p.guards(p.sight("a", f, 5000, 5000), 5000, 5000), "a later report moves it")
				require.NoError(t, p.Verify())
			})
		}
	}
}

// The report is made at 10 s, after the declaration, but so soon or by so slow a clock that it may be older.
func TestANewReportFromThePadOfADeclaredDroneGetsAHazard(t *testing.T) {
	for name, volumes := range map[string]*geo.Plan{"no volumes": nil, "volumes": plan(disc(6750, 5000, 100, 0, 5*minute))} {
		for _, state := range []State{Nonconforming, Contingent} {
			for _, datedS := range []int64{5, 7, 10} {
				for _, waited := range []bool{false, true} {
					t.Run(name, func(t *testing.T) {
						p := newPool(t)
						f := p.fly("a", flight("f", disc(5000, 5000, 80, 30*second, 50*second), disc(7000, 5000, 80, 50*second, hour)))
						if waited {
							p.must(Done, "a", reportOf(f, 5000, 5000, 25, 0))
						}
						p.tick(7 * second)
						p.must(Done, "a", &Stray{ID: f.ID, State: state, Plan: volumes})
						p.tick(10 * second)
						e := p.must(Done, "a", reportOf(f, 5000, 5000, 30, datedS*second)).Entry
						require.NotNil(t, e.Seen)
						require.Equal(t, state, e.State)
						require.True(t, p.guards(f, 5000, 5000))
						require.Equal(t, volumes != nil, p.guards(f, 6750, 5000))
						require.NoError(t, p.Verify())
					})
				}
			}
		}
	}
}

// After any history on its pad, a drone falls silent and is declared. Its newest report then comes again, or a new one.
func TestARepeatedPadReportFreesNoDeclaredSkyAfterAnyHistory(t *testing.T) {
	effort.NeedsFull(t)
	tried := 0
	for seed, d := range pilots(t, 200, 6) {
		d.fly("a", flight("f", d.corridor(5000, 30*second)...))
		for range d.rng.IntN(12) {
			d.step()
		}
		f, dated := d.Get(d.id), pick(d.rng, d.dated, d.now())
		report := reportOf(f, d.newest.xM, 5000, d.altitudeM, dated)
		if f.Waiting == nil || !f.State.Flying() || !report.Early {
			continue
		}
		d.tick(d.now() + d.rng.Int64N(55)*second)
		if d.Get(d.id).State.Closed() {
			continue
		}
		d.must(Done, "a", &Stray{ID: d.id, State: pick(d.rng, Nonconforming, Contingent)})
		drawn := d.Hazards(d.id)[0].Token
		d.reload()
		require.True(t, d.send("a", report).Outcome.OK())
		if report.Dated <= f.Waiting.Dated {
			require.Equal(t, drawn, d.Hazards(d.id)[0].Token, "seed %d", seed)
		} else {
			require.NotNil(t, d.Get(d.id).Seen, "seed %d", seed)
			require.True(t, d.guards(f, d.newest.xM, 5000), "seed %d", seed)
		}
		require.True(t, d.altitudeM < parkedM || d.refusesAt(d.newest.xM, 5000), "seed %d", seed)
		require.NoError(t, d.Verify())
		tried++
	}
	require.Greater(t, tried, 50)
}

// The present moves in steps, so a word that it dates at 10 s may have been given a good part of a second later.
func TestAReportFromJustBeforeADeclarationDoesNotLiftIt(t *testing.T) {
	for name, c := range map[string]struct{ lead, made int64 }{
		"a right clock":                  {0, 10*second + second/5},
		"a clock that is just ahead":     {second / 2, 10*second + second/5},
		"a clock that is furthest ahead": {ReportLead, 10*second + second/5},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.fly("a", flight("f", survey3km(0, hour)))
			report := func(made int64) State { return p.must(Done, "a", reportOf(f, 5000, 5000, 50, made+c.lead)).Entry.State }
			p.tick(10 * second)
			report(10 * second)
			declareNonconforming(p, f)
			p.tick(11 * second)
			require.Equal(t, Nonconforming, report(c.made))
			require.Equal(t, Activated, report(11*second))
		})
	}
}

func TestAReportFromBeforeAnUpgradeGivesNothingBack(t *testing.T) {
	p := emptyPool(t)
	former := func(party string, c Command) *Entry {
		v := p.ApplyPrepared(party, p.PrepareFormer(party, p.fresh(c)))
		require.True(t, v.Outcome.OK(), v.Reason)
		return v.Entry
	}
	tick := func(now int64) {
		for _, party := range parties {
			former(party, &Clock{Now: t0 + now})
		}
	}
	tick(0)
	f := former("a", &Activate{ID: former("a", flight("f", survey3km(0, hour))).ID})
	seen := rounded(at(5000, 5000), 50)
	seen.Time = t0
	f = former("a", &formerSight{[]formerSighter{{f.ID, f.Token, seen}}})
	tick(2 * second)
	f = former("a", flight("f", survey3km(0, 2*hour)).over(f))
	p.tick(10 * second)
	p.reload()
	giveBackAt := func(dated int64) *GiveBack {
		e := p.must(Done, "a", reportOf(f, 5000, 5000, 50, dated)).Entry
		return &GiveBack{ID: f.ID, IfMatch: e.Token, Sighted: e.Seen.Seq, Cuts: []Cut{{Sooner: minute}}}
	}
	p.must(WrongState, "a", giveBackAt(second))
	p.must(Done, "a", giveBackAt(10*second))
	require.NoError(t, p.Verify())
}

func TestKnownIssueSlowReportsByAClockThatIsAheadLiftALaterDeclaration(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", survey3km(0, hour)))
	p.tick(8 * second)
	p.must(Done, "a", reportOf(f, 5000, 5000, 50, 8*second)) // Its clock is 3 s ahead, and each report takes as long to come.
	p.tick(9 * second)
	heldUp := reportOf(f, 5000, 5000, 50, 12*second) // It is made now, and has no basis.
	p.tick(10 * second)
	declareNonconforming(p, f)
	p.tick(12 * second)
	known.Issue(t, p.must(Done, "a", heldUp).Entry.State == Nonconforming, "a report that was made before a declaration lifted it")
}

func TestKnownIssueALateReportFromTheAirMovesADeclaredHazard(t *testing.T) {
	for name, c := range map[string]struct {
		begins    int64
		altitudeM float64
		second    bool
	}{
		"from the air":                  {0, 50, false},
		"from the pad, before the plan": {10 * second, 50, false},
		"low over the pad":              {10 * second, 5, false},
		"the second from the pad":       {10 * second, 50, true},
		"the second, low over the pad":  {10 * second, 5, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.fly("a", flight("f", disc(5000, 5000, 80, c.begins, 20*second), disc(7000, 5000, 80, 20*second, hour)))
			if c.second {
				p.tick(4 * second)
				p.must(Done, "a", reportOf(f, 5000, 5000, c.altitudeM, 4*second))
			}
			p.tick(30 * second)
			declareNonconforming(p, f)
			require.True(t, p.guards(f, 7400, 5000))
			p.must(Done, "a", reportOf(f, 5000, 5000, c.altitudeM, 5*second))
			known.Issue(t, p.guards(f, 7400, 5000), "a report that was made before a declaration took its hazard from where the drone should be")
		})
	}
}

func TestKnownIssueDeclaringActivatedFreesAStrayDronesLastPlace(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.must(Done, "a", reportOf(f, 3000, 1000, 50, 0))
	require.True(t, p.guards(f, 3000, 1000))
	p.must(Done, "a", p.fresh(&Recover{ID: f.ID}))
	known.Issue(t, p.refusesAt(3000, 1000), "a rival was cleared where a drone had just reported, on its operator's word that it had gone")
}

func TestKnownIssueAPadReportBeatsOneFromThePlanWithItsTime(t *testing.T) {
	guarded := func(order ...float64) bool {
		p := newPool(t)
		f := p.fly("a", flight("f", disc(5000, 5000, 10, 0, 10*second), disc(5400, 5000, 395, 0, 10*second)))
		for _, xM := range order {
			p.must(Done, "a", reportOf(f, xM, 5000, 20, 0))
		}
		p.tick(2 * minute)
		return p.refusesAt(5017, 5000)
	}
	require.True(t, guarded(5000, 5017))
	known.Issue(t, guarded(5017, 5000), "a rival was cleared where an overdue drone had reported, beside its pad")
}

func TestKnownIssueARepeatOfTheFirstOfTwoPadReportsWithOneTimeMovesAHazard(t *testing.T) {
	guarded := func(secondM float64) bool {
		p := newPool(t)
		f := p.fly("a", flight("f", disc(5000, 5000, 80, 10*second, 20*second), disc(7000, 5000, 80, 20*second, hour)))
		p.tick(7 * second)
		p.must(Done, "a", reportOf(f, 5000, 5000, 5, 7*second))
		p.must(Done, "a", reportOf(f, secondM, 5000, 5, 7*second))
		p.tick(30 * second)
		declareNonconforming(p, f)
		require.True(t, p.send("a", reportOf(f, 5000, 5000, 5, 7*second)).Outcome.OK())
		return p.guards(f, 7400, 5000)
	}
	require.True(t, guarded(5001))
	known.Issue(t, guarded(4930), "a repeated report from the pad moved a declared hazard there")
}
