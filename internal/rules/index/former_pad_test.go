package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

// movedBeside flies a drone that reports from over its pad by a clock 3 s ahead, and then gets a pad 45 m away.
func (p pool) movedBeside(start int64) *Entry {
	f := p.fly("a", flight("f", disc(1000, 1000, 20, minute, 2*minute)))
	f = p.must(Done, "a", reportOf(f, 1000, 1000, 50, 3*second)).Entry
	return p.must(Done, "a", flight("f", disc(1000, 1045, 20, start, 8*second)).over(f)).Entry
}

func TestAnOlderReportFromThePlanIsHeldBesideAFormerPad(t *testing.T) {
	for name, c := range map[string]struct{ start, dated int64 }{
		"in the plan":                       {-second, 0},
		"in the plan, with the same date":   {-second, 3 * second},
		"before the plan":                   {5 * second, 0},
		"before the plan, at the same date": {5 * second, 3 * second},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			require.True(t, p.send("a", reportOf(p.movedBeside(c.start), 1000, 1045, 50, c.dated)).Outcome.OK())
			for _, now := range []int64{11 * second, 4 * minute} {
				p.tick(now)
				p.reload()
				require.True(t, p.refusesAt(1000, 1045), now)
				require.True(t, p.refusesAt(1000, 1000), now)
			}
			p.tick(7 * minute)
			require.False(t, p.refusesAt(1000, 1045))
		})
	}
}

func TestKnownIssueAnOlderReportOffThePlanIsNotHeldBesideAFormerPad(t *testing.T) {
	p := newPool(t)
	require.True(t, p.send("a", reportOf(p.movedBeside(-second), 1000, 955, 50, 0)).Outcome.OK())
	p.tick(11 * second)
	known.Issue(t, p.refusesAt(1000, 955), "an older report from outside the plan, 45 m from a former pad, was answered, and its place is free")
}
