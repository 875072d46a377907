package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// guards reports whether some hazard of a flight holds a place at the present.
func (p pool) guards(f *Entry, xM, yM float64) bool {
	for _, hazard := range p.Hazards(f.ID) {
		if hazard.Plan.Contains(at(xM, yM), 50, p.Present()) {
			return true
		}
	}
	return false
}

// survey3km is too wide to be a pad.
func survey3km(start, end int64) geo.Volume { return disc(5000, 5000, 1500, start, end) }

func TestReportsHaveOneEffectInEveryOrder(t *testing.T) {
	places := []float64{5000, 7000, 5800, 2900} // The second and the fourth are outside the plan.
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0, 1}, {2, 0, 1}, {3, 0, 1, 2}, {1, 3, 2, 1}, {0, 1, 2, 3}} {
		p := newPool(t)
		f := p.fly("a", flight("f", survey3km(0, 50*second)))
		p.tick(40 * second)
		newest := -1
		for _, n := range order {
			newest = max(newest, n)
			v := p.send("a", p.reportOf(f, places[n], 5000, 50, int64(n)*10*second))
			require.True(t, v.Outcome.OK())
			f = v.Entry
			require.Equal(t, t0+int64(newest)*10*second, f.Places.Newest().Dated)
			p.reload()
		}
		require.Equal(t, newest == 3, f.State == Nonconforming, order)
		for _, now := range []int64{50 * second, 2 * minute, 6 * minute} {
			p.tick(now)
			require.True(t, p.guards(f, places[newest], 5000), order)
		}
		require.Equal(t, Contingent, p.Get(f.ID).State)
		require.True(t, p.guards(f, places[newest], 6400))
	}
}

func TestOfTwoReportsWithOneTimeTheAlarmStands(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", survey3km(0, hour)))
	p.must(Done, "a", p.reportOf(f, 5000, 5000, 50, 0))
	p.must(Done, "a", p.reportOf(f, 7000, 5000, 50, 0))
	require.Equal(t, Nonconforming, p.must(Done, "a", p.reportOf(f, 5000, 5000, 50, 0)).Entry.State)
	require.True(t, p.guards(f, 7000, 5000))
}

func TestAReportFromTheFutureShutsOutNoOther(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", disc(30_000, 5000, 1500, 0, 2*hour)))
	p.must(Done, "b", &Handoff{ID: f.ID})
	p.must(Invalid, "b", p.reportOf(f, 30_000, 5000, 50, hour))
	p.tick(second)
	p.send("b", &Clock{Now: t0 + hour})
	p.must(Done, "b", p.reportOf(f, 30_000, 5000, 50, hour))
	p.must(Done, "a", p.reportOf(f, 32_000, 5000, 50, 0))
	require.True(t, p.guards(f, 32_000, 5000))
}

func TestAReportLeavesWhatWasDeclared(t *testing.T) {
	for _, state := range []State{Nonconforming, Contingent} {
		p := newPool(t)
		f := p.fly("a", flight("f", disc(30_000, 5000, 1500, 0, hour)))
		p.must(Done, "b", &Handoff{ID: f.ID})
		p.sight("a", f, 32_000, 5000)
		p.must(Done, "b", stray(f, state, disc(33_800, 5000, 50, 0, minute)))
		p.tick(20 * second)
		require.Equal(t, state, p.sight("a", f, 29_000, 5000).State)
		require.True(t, p.guards(f, 33_800, 5000) && p.guards(f, 29_000, 5000))
		require.False(t, p.guards(f, 32_000, 5000))
	}
}

func TestAPauseInAPlanRingsTheAlarm(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", survey3km(0, 3*second), survey3km(3*second, 5*second), survey3km(30*second, hour)))
	p.sight("a", f, 5000, 5000)
	p.tick(3 * second)
	require.Empty(t, p.Hazards(f.ID))
	p.must(Refused, "b", flight("g", survey3km(5*second, 20*second)).with(func(c *Commit) { c.AnswerBy = t0 + 8*second }))
	p.tick(10 * second)
	require.True(t, p.guards(f, 5000, 5000))
	p.must(WrongState, "a", &Recover{ID: f.ID})
	p.tick(30 * second)
	require.Equal(t, Activated, p.sight("a", f, 5000, 5000).State)
	require.Empty(t, p.Hazards(f.ID))
}

func TestNobodyIsClearedBehindADroneThatHasNotBeenSeenToLeave(t *testing.T) {
	for name, behind := range map[string]geo.Volume{"a slice": disc(5000, 5000, 30, 0, 10*second), "a wide area": survey3km(0, 10*second)} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.sight("a", p.fly("a", flight("f", behind, disc(7000, 5000, 30, 10*second, hour))), 5020, 5000)
			at := func(name string, xM float64, start int64) *Commit {
				return flight(name, disc(xM, 5000, 5, start, start+second)).with(func(c *Commit) { c.AnswerBy = p.Present() + AnswerTime })
			}
			p.tick(20 * second)
			p.reload()
			p.file("b", at("further back", 3400, 20*second))
			p.file("b", at("later", 5020, 95*second))
			for _, priority := range []int{0, 1} {
				now, cursor := at("now", 5022, 20*second).priority(priority), p.Cursor()
				conflicts := p.must(Refused, "b", now).Conflicts
				require.Len(t, conflicts, 1)
				require.Equal(t, f.ID, conflicts[0].Flight)
				require.Equal(t, conflicts, p.Check("b", now).Conflicts, "a dry run agrees")
				require.Equal(t, cursor, p.Cursor(), "a refusal changes nothing")
			}
			require.Equal(t, Activated, p.Get(f.ID).State)
			require.False(t, p.guards(f, 5200, 5000))
			p.reload()

			p.sight("a", f, 7000, 5000)
			p.file("b", at("now", 5022, 20*second))
			require.Empty(t, p.Hazards(f.ID))
		})
	}
}

func TestADroneThatLingersAndFallsSilentGetsItsWholeHazard(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", disc(3000, 5000, 30, -second, second), disc(5000, 5000, 30, 0, 10*second), disc(7000, 5000, 30, 0, hour))), 5000, 5000)
	p.tick(20 * second)
	p.must(Refused, "b", flight("g", disc(5000, 5000, 5, 20*second, minute)))
	p.tick(LinkLife)
	p.tick(6 * minute)
	require.True(t, p.guards(f, 5400, 5000))
}

func TestOnlyASmallFirstOrLastVolumeIsAPad(t *testing.T) {
	var corridor []geo.Volume
	for i := range 9 {
		corridor = append(corridor, disc(float64(300*i), 0, 200, 0, minute))
	}
	p := newPool(t)
	f, wide := p.fly("a", flight("f", corridor...)), p.fly("a", flight("wide", survey3km(0, minute)))
	for xM, want := range map[float64]bool{0: true, 1200: false, 2400: true} {
		require.Equal(t, want, p.reportOf(f, xM, 0, 50, 0).OnPad)
	}
	require.False(t, p.reportOf(wide, 5000, 5000, 50, 0).OnPad)
}

func TestALatePadKeepsItsNeighboursOpenThroughAChangeOfPlan(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", pad(0, 5*second))), 1000, 1000)
	p.tick(6 * second)
	p.must(Done, "a", flight("f", pad(0, 20*second)).over(f))
	p.tick(2 * minute)
	require.True(t, p.guards(f, 1000, 1000))
	require.False(t, p.guards(f, 1070, 1000))
}

func TestACancelledFlightKeepsItsHazardsUntilItsOwnerEndsIt(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", &Commit{ID: BrandOf("a").On(idOf("f")), Plan: plan(disc(30_000, 5000, 30, 0, hour))})
	p.must(Done, "b", &Handoff{ID: f.ID})
	p.must(Done, "b", stray(f, Contingent, disc(31_800, 5000, 100, 0, minute)))
	cancelled := p.must(Done, "a", &Close{ID: f.ID, State: Cancelled}).Entry
	p.must(Done, "a", &Forget{cancelled.Cursor})
	p.must(NotFound, "c", &Close{ID: f.ID, State: Ended})
	require.True(t, p.guards(f, 31_800, 5000))
	p.must(NotFound, "a", &Close{ID: f.ID, State: Ended})
	require.Empty(t, p.Hazards(f.ID))
}

func TestNoQuotaRefusesADroneItsHazard(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.Hazards = 1 })
	for i := range 5 {
		xM := 4000 * float64(i)
		f := p.fly("a", flight(i, disc(xM, 1000, 30, 0, hour)))
		p.sight("a", f, xM, 2000)
		p.must(Done, "a", stray(f, Contingent, disc(xM, 3800, 50, 0, minute)))
		require.True(t, p.guards(f, xM, 2000) && p.guards(f, xM, 3800))
	}
}

func TestAFlightForTomorrowClosesNoSkyToday(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(24*hour, 25*hour)))
	p.must(WrongState, "a", &Stray{ID: f.ID, State: Contingent})
	require.Empty(t, p.Hazards(f.ID))
	p.sight("a", f, 1200, 1000)
	p.must(Done, "a", &Stray{ID: f.ID, State: Contingent})
}

func TestADeclarationDrawsACylinderEvenAtThePole(t *testing.T) {
	p := newPool(t)
	polar := pad(0, hour)
	polar.Center.Lat = 89.995
	f := p.fly("a", flight("f", polar))
	p.must(Done, "a", &Stray{ID: f.ID, State: Contingent})
	require.True(t, p.Hazards(f.ID)[0].Plan.Contains(polar.Center, 50, t0))
}

func TestADroneThatStrayedBeforeV040RecoversByItsReports(t *testing.T) {
	for radiusM, want := range map[float64]State{NonconformingRadiusM: Activated, 400: Nonconforming} {
		p := emptyPool(t)
		legacy := func(party string, c Command) *Entry {
			v := p.ApplyPrepared(party, p.PrepareLegacy(party, p.fresh(c)))
			require.True(t, v.Outcome.OK(), v.Reason)
			return v.Entry
		}
		for _, party := range parties {
			legacy(party, &Clock{Now: t0})
		}
		f := legacy("a", &Activate{ID: legacy("a", flight("f", survey3km(0, hour))).ID})
		hazard := cylinder(at(7000, 5000), 50, radiusM)
		hazard.Start, hazard.End = t0, t0+HazardLife
		legacy("a", stray(f, Nonconforming, hazard))
		p.tick(10 * second)
		require.Equal(t, want, p.sight("a", f, 5000, 5000).State)
		require.Equal(t, want == Nonconforming, p.guards(f, 7000, 5000), "only declared volumes stay")
	}
}

func TestADroneInTheAirKeepsItsSkyThroughAnUpgrade(t *testing.T) {
	p := emptyPool(t)
	former := func(party string, c Command) *Entry {
		v := p.ApplyPrepared(party, p.PrepareFormer(party, p.fresh(c)))
		require.True(t, v.Outcome.OK(), v.Reason)
		return v.Entry
	}
	for _, party := range parties {
		former(party, &Clock{Now: t0})
	}
	fly := func(xM float64, volumes ...geo.Volume) *Entry {
		f := former("a", &Activate{ID: former("a", flight(xM, volumes...)).ID})
		seen := rounded(at(xM, 5000), 50)
		seen.Time = t0
		return former("a", &formerSight{[]formerSighter{{f.ID, f.Token, seen}}})
	}
	paused := fly(5000, survey3km(0, 5*second), survey3km(hour, 2*hour))
	silent := fly(15_000, disc(15_000, 5000, 1500, 0, hour))
	strayed := fly(25_000, disc(25_000, 5000, 1500, 0, hour))
	for _, party := range parties {
		former(party, &Clock{Now: t0 + 2*second})
	}
	former("a", &Stray{ID: strayed.ID, State: Nonconforming, Plan: plan(disc(27_000, 5000, 500, 0, HazardLife)), drawn: true})
	p.reload()
	require.True(t, p.Former())

	p.tick(5 * second)
	p.reload()
	require.True(t, p.guards(paused, 5000, 5000))
	require.True(t, p.guards(strayed, 27_000, 5000) && p.guards(strayed, 25_000, 5000), "either may be the newer")
	p.must(Done, "a", p.reportOf(strayed, 25_000, 5000, 50, -second))
	require.Equal(t, Nonconforming, p.must(Done, "a", p.reportOf(strayed, 25_000, 5000, 50, second)).Entry.State, "it is older than the alarm")
	p.tick(LinkLife + 4*second)
	require.True(t, p.guards(silent, 15_000, 5000))
	require.Equal(t, Contingent, p.Get(strayed.ID).State)
	require.True(t, p.guards(strayed, 27_000, 5000))
	require.NoError(t, p.Verify())
}

func TestAProvidersFastClockShutsOutNoTrueReport(t *testing.T) {
	for _, fast := range []int64{30 * second, 10 * minute} {
		p := newPool(t)
		f := p.fly("a", flight("f", survey3km(0, hour)))
		p.tick(second)
		p.send("a", &Clock{Now: t0 + fast})
		p.must(Done, "a", p.reportOf(f, 5000, 5000, 50, fast))
		require.Equal(t, t0+fast, p.must(Done, "a", p.reportOf(f, 5100, 5000, 50, fast-second)).Entry.Places.Newest().Dated)
		p.must(Done, "a", p.reportOf(f, 7000, 5000, 50, 0))
		require.True(t, p.guards(f, 7000, 5000))
	}
}

func TestARecoveryFromBeforeAnAlarmIsSuperseded(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", survey3km(0, hour)))
	before := p.Seq()
	p.sight("a", f, 7000, 5000)
	require.Equal(t, Superseded, p.send("a", &Recover{ID: f.ID, Basis: before}).Outcome)
	require.True(t, p.guards(f, 7000, 5000))
}

func TestOnlyAReportThatIsSurelyLaterLiftsADeclaration(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", survey3km(0, hour)))
	p.tick(10 * second)
	p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming})
	p.tick(17 * second)
	for dated, want := range []State{9: Nonconforming, 15: Nonconforming, 17: Activated} {
		if want != Accepted {
			require.Equal(t, want, p.must(Done, "a", p.reportOf(f, 5000, 5000, 50, int64(dated)*second)).Entry.State, dated)
		}
	}
}
