package geo

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedGroundLiesInOtherOutlines(t *testing.T) {
	for _, origin := range awkwardPlaces {
		box := func(west, south, east, north float64) Volume { return rectangle(origin, west, south, east, north) }
		closed := box(0, -500, 1000, 500)
		for name, c := range map[string]struct {
			next Volume
			old  []Volume
			want bool
		}{
			"smaller":                  {box(-50, -20, 20, 20), []Volume{box(-100, -30, 30, 30)}, true},
			"larger only outside":      {box(-900, -29.9, 29.9, 29.9), []Volume{box(-100, -30, 30, 30)}, true},
			"across two that overlap":  {box(-50, -20, 300, 20), []Volume{box(-100, -30, 150, 30), box(140, -30, 400, 30)}, true},
			"a smaller circle":         {circle(origin, 40), []Volume{circle(origin, 50)}, true},
			"3 m deeper":               {box(-100, -30, 33, 30), []Volume{box(-100, -30, 30, 30)}, false},
			"a larger circle":          {circle(origin, 53), []Volume{circle(origin, 50)}, false},
			"a sliver":                 {box(-100, 0, 900, 0.1), []Volume{box(-100, -30, 30, 30)}, false},
			"across a gap between two": {box(-50, -20, 300, 20), []Volume{box(-100, -30, 150, 30), box(160, -30, 400, 30)}, false},
		} {
			budget := 1 << 15
			got := (*Meter)(nil).SharedLiesIn(mustPlan(t, c.next), 0, mustPlan(t, closed), 0, mustPlan(t, c.old...), []int{0, 1}[:len(c.old)], &budget)
			require.Equal(t, c.want, got, "%s at %v", name, origin)
			require.Positive(t, budget, name)
		}
	}
}

func TestSharedGroundIsNotGuessedOnceTheBudgetIsSpent(t *testing.T) {
	disc, budget := mustPlan(t, circle(metro, 20_000)), 1000
	require.False(t, (*Meter)(nil).SharedLiesIn(disc, 0, disc, 0, disc, []int{0}, &budget))
	require.Greater(t, budget, -10)
}
