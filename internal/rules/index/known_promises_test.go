package index

// These tests show where one promise about drones gives way to another.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAPunctualDroneThatReportsSeldomBlocksItsFollowers(t *testing.T) {
	p := newPool(t)
	f := p.lingering()
	blocked := p.refusesAt(1000, 1000)
	p.hover(f, 1500)
	require.Equal(t, Activated, p.Get(f.ID).State)
	known.Issue(t, !blocked, "a drone that left its pad on time blocks it until its next report")
}

// No rule can refuse these lies, since each is the very command that an honest rival logs for a drone inside its plan.
func TestKnownIssueALiarMisjudgesASignedReport(t *testing.T) {
	isUnguarded := false
	for _, c := range []struct {
		height     SignedHeight
		xM, aboveM float64
	}{{xM: 1045}, {height: SignedHeight{Base: Unsigned}, xM: 1025, aboveM: 400}} {
		p := newPool(t)
		f := p.signing(flight("f", disc(1000, 1000, 30, 0, hour)))
		inside, outside := p.aloftAt(1025), p.aloftAt(c.xM)
		outside.AltitudeM += c.aboveM
		loggedAsInside := func(signed Report) *Sight {
			sight, _ := p.Judge(p.Get(f.ID), inside)
			p.Attest(p.Get(f.ID), sight, inside, signHeight(f, signed, c.height))
			return sight
		}
		require.Equal(t, p.Encode(loggedAsInside(inside)), p.Encode(loggedAsInside(outside)))
		isUnguarded = p.must(Done, "b", loggedAsInside(outside)).Entry.State == Activated || isUnguarded
	}
	known.Issue(t, !isUnguarded, "a rival logs a drone that is 15 m beside its plan, or 400 m above it, as inside it")
}

func TestKnownIssueRivalsSeeEachPositionOfAStray(t *testing.T) {
	p := newPool(t)
	f, seen := p.fly("a", flight("f", pad(0, hour))), map[Fix]bool{}
	for n := range int64(30) {
		p.tick(n * second)
		p.hover(f, 1800+15*float64(n))
		seen[p.Get(f.ID).Places.Newest().Fix] = true
	}
	known.Issue(t, len(seen) <= 6, "rivals see %d of a stray's 30 positions", len(seen))
}

func TestKnownIssueRivalsSeeWhereAWayOutStarts(t *testing.T) {
	p := newPool(t)
	f, seen := p.eastbound(), map[Fix]bool{}
	p.file("a", restriction("fire", disc(1670, 1000, 800, 0, hour)))
	for xM := 1000.0; xM < 1070; xM += 10 {
		seen[*p.turn(f, xM, low(pad(0, 2*minute))).Drone] = true
	}
	known.Issue(t, len(seen) <= 2, "rivals tell apart %d positions within 60 m, inside the plan", len(seen))
}
