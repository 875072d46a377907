package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestASourcesLandingOutlastsAnothers(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.fly("a", flight("f", pad(0, minute)))
		for _, r := range []Report{{Source: 1}, {Source: 2}} {
			p.tell(f, 1000, r)
		}
		p.tick(3 * second)
		for _, r := range []Report{{Source: 1, Parked: true}, {Source: 2, Parked: true}, {Source: 1, Time: t0 + 2*second}} {
			p.tell(f, 1000, r)
		}
		p.tick(2 * minute)
		require.Equal(t, gated, !p.refusesAt(1000, 1000))
	})
}

func TestALostSourceRaisesNoAlarmForADroneThatHasLanded(t *testing.T) {
	for _, landsFromM := range []float64{1550, 3700} {
		aroundGate7(t, func(t *testing.T, p pool, gated bool) {
			f := p.corridor()
			p.tick(5 * second)
			p.tell(f, 1500, Report{Source: 1})
			p.tick(7 * second)
			p.tell(f, landsFromM, Report{Source: 2})
			for now := 10 * second; now < 3*minute; now += 3 * second {
				p.tick(now)
				p.tell(f, landsFromM, Report{Source: 2, Parked: true})
			}
			require.Equal(t, gated, p.Get(f.ID).State == Activated)
			require.True(t, p.guards(f, 1500, 1400), "the lost source keeps its hazard")
			require.Equal(t, gated, !p.refusesAt(1500, 2200))
		})
	}
}

func TestOneSourceNeverFoldsAnothersBacklog(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		var legs []geo.Volume
		for n := range int64(20) {
			legs = append(legs, disc(1000+60*float64(n), 1000, 40, (3*n-15)*second, (3*n+15)*second))
		}
		f := p.fly("a", flight("f", legs...))
		p.tick(24 * second)
		for dated := int64(24); dated > 3; dated -= 3 {
			p.tell(f, 1000+20*float64(dated), Report{Source: 2, Time: t0 + dated*second})
		}
		p.tell(f, 1480, Report{Source: 1})
		require.Equal(t, gated, len(p.Hazards(f.ID)) == 0)
	})
}

func TestTwoSourcesGiveBackAndEachKeepsItsPlace(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.fly("a", flight("f", pad(0, hour), disc(1300, 1000, 30, 0, hour), disc(1600, 1000, 30, 0, hour)))
		p.tick(10 * second)
		p.tell(f, 1300, Report{Source: 2})
		behind := Cut{Sooner: hour - 10*second}
		p.tell(f, 1600, Report{Source: 1, GivesBack: true, Cuts: []Cut{behind, behind, {}}})
		p.tick(11 * second)
		require.Equal(t, gated, !p.refusesAt(1000, 1000))
		require.True(t, p.refusesAt(1300, 1000))
	})
}

// The drone flies east. One device's clock is right, and the other's is 30 s slow.
func TestADateAloneFreesNoPlaceOfAnUnnamedSource(t *testing.T) {
	for _, heldUp := range []Report{{Time: t0 + 40*second}, {Time: t0 + 31*second}, {Time: t0 + 40*second, Parked: true}} {
		aroundGate7(t, func(t *testing.T, p pool, gated bool) {
			f := p.fly("a", flight("f", pad(0, hour)))
			p.tick(minute)
			p.tell(f, 1800, Report{Time: t0 + 30*second})
			p.tick(minute + second)
			p.tell(f, 1000, heldUp)
			require.Equal(t, gated, p.refusesAt(1800, 1000))
			p.tell(f, 1000, Report{})
			require.False(t, p.refusesAt(1800, 1000), "that was made after the other came")
		})
	}
}

func TestOneUnnamedDeviceWithASlowClockFreesItsOwnPlaces(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	for now := int64(30); now < 60; now += 5 {
		p.tick(now * second)
		p.tell(f, 1000+40*float64(now), Report{Time: p.Present() - 30*second})
		require.Len(t, p.Get(f.ID).Places, 1)
	}
}

// replacePass gives a flight its nth pass, or takes back that of its trail.
func (p pool) replacePass(f *Entry, n uint64) {
	p.must(Done, "a", &Reseal{[]Resealed{{ID: f.ID, PlannedOn: f.PlannedOn, Was: n - 1, Seal: n, PassKey: KeyOfPass(nthPass(n))}}})
	p.reload()
}

func nthPass(n uint64) []byte { return fmt.Append(nil, "pass ", n) }

func (p pool) withPass(c *Commit) *Entry {
	return p.must(Done, "a", &Activate{ID: p.file("a", c).ID, PassKey: KeyOfPass(nthPass(0))}).Entry
}

// tellRival logs a report with a flight's nth pass, and returns whether a place holds it.
func (p pool) tellRival(f *Entry, n uint64, xM float64, source uint16) bool {
	e := p.Get(f.ID)
	if e.State.Closed() {
		e = p.Trail(f.ID)
	}
	c, _ := p.Judge(e, Report{Point: at(xM, 1000), AltitudeM: 50, Time: p.Present(), Source: source})
	c.Proof = ProvePass(nthPass(n), f.ID, "c")
	defer p.reload()
	return p.send("c", c).HoldsPlace
}

func TestAReplacedPassHoldsUntilItsOwnSourceShowsTheNewOne(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.withPass(flight("f", pad(0, hour)))
		p.tellRival(f, 0, 1000, 2)
		p.replacePass(f, 1)
		p.tell(f, 1000, Report{Source: 1})
		p.tellRival(f, 1, 1000, 3)
		p.tick(20 * second)
		require.Equal(t, gated, p.tellRival(f, 0, 1800, 2))
		require.Equal(t, gated, p.refusesAt(1800, 1000))
		require.Equal(t, gated, p.guards(f, 1800, 1000), "those who booked earlier are flagged")
		require.False(t, p.tellRival(f, 0, 3000, 4), "a source that was never heard is taken for the thief")

		p.tick(21 * second)
		p.tellRival(f, 1, 1000, 2)
		require.False(t, p.tellRival(f, 0, 1800, 2))
		require.False(t, p.refusesAt(1800, 1000))
	})
}

func TestEachReplacedPassThatASourceMayHaveHolds(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.withPass(flight("f", pad(0, hour)))
		for n := range uint64(4) {
			p.replacePass(f, n+1)
		}
		require.Equal(t, gated, p.tellRival(f, 1, 1800, 0))
	})
}

func TestADroneThatTakesOffWithAReplacedPassCountsAsFlyingAndAsSilent(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.withPass(flight("f", pad(0, minute), rectangle(900, 950, 3000, 100, second, hour)))
		p.tell(f, 1000, Report{OnGround: true})
		p.replacePass(f, 1)
		for now := int64(1); now < 70; now++ {
			p.tick(now * second)
			p.tellRival(f, 0, 1000+20*float64(now), 0)
			require.Equal(t, gated, p.Get(f.ID).inTheAir())
			require.Equal(t, gated && now > 60, p.guards(f, 1000+20*float64(now), 1300), now)
		}
	})
}

func TestACancelledDroneKeepsItsSkyWithAReplacedPass(t *testing.T) {
	for _, cancelsFirst := range []bool{false, true} {
		aroundGate7(t, func(t *testing.T, p pool, gated bool) {
			f := p.withPass(flight("f", pad(0, hour)))
			if !cancelsFirst {
				p.replacePass(f, 1)
			}
			p.must(Done, "a", &Close{ID: f.ID, State: Cancelled})
			if cancelsFirst {
				p.replacePass(f, 1)
			}
			for step := range int64(4) {
				p.tick(step * 30 * second)
				xM := 1500 + 900*float64(step)
				require.Equal(t, gated, p.tellRival(f, 0, xM, 0))
				require.Equal(t, gated, p.guards(f, xM, 1400))
			}
			p.must(Gone, "a", &Close{ID: f.ID, State: Ended})
			require.False(t, p.refusesAt(4200, 1000))
			require.NoError(t, p.Verify())
		})
	}
}

func TestATrailWaitsForTheEndOfItsPlan(t *testing.T) {
	for ends, waits := range map[int64]int64{hour: hour, 100 * hour: trailWait} {
		aroundGate7(t, func(t *testing.T, p pool, gated bool) {
			f := p.fly("a", flight("f", pad(0, ends)))
			p.must(Done, "a", &Close{ID: f.ID, State: Cancelled})
			p.tick(waits + placeLife - minute)
			require.Equal(t, gated, p.Trail(f.ID) != nil)
			p.tick(waits + placeLife + minute)
			require.Nil(t, p.Trail(f.ID))
		})
	}
}

func TestARoughSignedReportTakesOnlyTheSkyThatItsPlanLacks(t *testing.T) {
	for xM, isInside := range map[float64]bool{1000: true, 1190: false} {
		aroundGate7(t, func(t *testing.T, p pool, gated bool) {
			f := p.signing(flight("f", disc(1000, 1000, 200, 0, hour)))
			r := p.aloftAt(xM)
			r.ErrorM = 20
			c := p.attested(f, r)
			if !isInside {
				liar := *c
				liar.Blur = Blur{}
				p.must(Invalid, "c", &liar)
			}
			p.must(Done, "c", c)
			require.Equal(t, gated && isInside, !p.refusesEmergencyAt(xM+15, 50))
		})
	}
}

func TestASourceThatWasHeardBeforeTheGateIsNoStranger(t *testing.T) {
	for _, said := range []Report{{Source: 2}, {Source: 2, Parked: true}} {
		p := newPool(t, func(c *charter.Charter) { c.SetInForce(6) })
		f := p.withPass(flight("f", pad(0, hour)))
		p.tell(f, 1000, said)
		gate := p.amendment(func(c *charter.Charter) { c.SetInForce(7) })
		gate.Amendment.Sign("d", keyOf("d"))
		p.must(Done, "a", gate)
		p.replacePass(f, 1)
		p.tick(10 * second)
		c, _ := p.Judge(p.Get(f.ID), Report{Point: at(1000, 1000), Time: p.Present(), Source: 1, OnGround: true})
		c.Proof = ProvePass(nthPass(1), f.ID, "c")
		p.must(Done, "c", c)
		require.True(t, p.tellRival(f, 0, 1800, 2))
		require.False(t, p.tellRival(f, 0, 1800, 3))
	}
}
