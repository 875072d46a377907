package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestOneGroundFromOutsideThePlanKeepsAPlaceUntilTheNextReport(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for _, silent := range []bool{false, true} {
			p := newPool(t, version)
			f := p.fly("a", flight("f", pad(0, hour)))
			p.hover(f, 1800)
			p.tick(second)
			for range 2 { // A repeat bears nothing out.
				p.report(f, 1830, 50, second, true)
				p.reload()
				require.Equal(t, gated, p.refusesAt(1830, 1000))
			}
			if silent {
				p.tick(second + LinkLife)
			} else {
				p.report(f, 1830, 50, 2*second, true)
			}
			require.False(t, p.refusesAt(1830, 1000))
			require.Equal(t, Activated, p.Get(f.ID).State)
		}
	})
}

func TestATrackOutweighsALoneFixButNoOtherTrack(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for _, isLone := range []bool{true, false} {
			p := newPool(t, version)
			f := p.fly("a", flight("f", pad(0, hour)))
			if !isLone {
				p.report(f, 5900, 50, -second, false)
			}
			p.hover(f, 5900)
			for n := int64(1); n <= 20; n++ {
				p.tick(n * second)
				p.reload()
				p.hover(f, 1000)
				require.Equal(t, gated && isLone && n > 5, p.Get(f.ID).State == Activated, "after %d reports", n)
				require.True(t, p.refusesAt(5900, 1000), "a jump frees nothing")
			}
		}
	})
}

// switchedOff returns a drone that has said `ground` once, a second after its last report from the air.
func (p pool) switchedOff() *Entry {
	f := p.fly("a", flight("f", pad(0, minute)))
	p.report(f, 1000, 5, 0, false)
	p.tick(second)
	p.report(f, 1000, 5, second, true)
	if last := p.JudgeLastWord(p.Get(f.ID), Report{Point: at(1000, 1000), AltitudeM: 5, Time: t0 + second, OnGround: true}, false); last != nil {
		p.must(Done, "a", last)
		p.reload()
	}
	return f
}

func TestADroneWhoseLastWordIsGroundRaisesNoAlarm(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for _, bounces := range []bool{false, true} {
			p := newPool(t, version)
			f := p.switchedOff()
			if bounces {
				p.report(f, 1000, 5, 2*second, false)
			}
			p.tick(3 * minute)
			require.Equal(t, gated && !bounces, len(p.Hazards(f.ID)) == 0)
			require.Equal(t, gated && !bounces, p.Get(f.ID).State == Activated)
		}
	})
}

func TestACustodianWithNoPassCanNeitherMoveNorLandADrone(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p, pass := newPool(t, version), []byte("pass")
		f := p.file("a", flight("f", disc(21_000, 1000, 30, 0, hour)))
		p.must(Done, "a", &Activate{ID: f.ID, PassKey: KeyOfPass(pass)})
		p.must(Done, "b", &Handoff{ID: f.ID, At: t0})
		for _, onGround := range []bool{false, true} {
			c, _ := p.Judge(p.Get(f.ID), Report{Point: at(22_000, 1000), AltitudeM: 50, Time: t0, OnGround: onGround})
			p.must(map[bool]Outcome{false: Done, true: Forbidden}[gated], "b", c)
			c.Proof = ProvePass(pass, f.ID, "b")
			p.must(Done, "b", c)
		}
	})
}

func TestTheLateReportOfAShortHopPutsNoLandedDroneBack(t *testing.T) {
	for hop := second; hop < 20*second; hop += second {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(0, hour)))
		for now := int64(0); now <= hop+5*second; now += second {
			if p.tick(now); now != hop {
				p.report(f, 1000, 0, now, true)
			}
		}
		p.report(f, 1080, 50, hop, false)
		require.Empty(t, p.Hazards(f.ID), "a hop after %d s", hop/second)
	}
}

// overtakenGround has a drone touch down and fly on for a while, before its `ground` comes and it falls silent.
func (p pool) overtakenGround(while int64) *Entry {
	f := p.fly("a", flight("f", pad(0, minute)))
	p.hover(f, 1000)
	p.tick(second + while)
	p.hover(f, 1000)
	p.report(f, 1000, 0, second, true)
	p.tick(3 * minute)
	return f
}

func TestAGroundThatWasHeldUpSilencesNoAlarm(t *testing.T) {
	for _, while := range []int64{second / 4, second, 8 * second} {
		p := newPool(t)
		require.NotEmpty(t, p.Hazards(p.overtakenGround(while).ID))
	}
}

func TestAReplacedPlanHoldsUntilItsChangeWasSent(t *testing.T) {
	for sent, want := range map[int64]Course{second / 2: inPlan, 3 * second: inPlan, MaxForesight + 1: offPlan} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(-minute, hour)))
		p.must(Done, "a", flight("f", disc(3000, 1000, 30, 0, hour)).over(f).with(func(c *Commit) { c.Sent = t0 + sent }))
		p.tick(sent + second)
		require.Equal(t, want, p.reportOf(f, 1000, 1000, 50, sent-1).Course)
		require.Equal(t, offPlan, p.reportOf(f, 1000, 1000, 50, sent).Course)
	}
}
