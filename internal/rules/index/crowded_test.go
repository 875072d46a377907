package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/rules/geo"
)

// jostler draws a window for one of several outlines that share a place, or just fail to.
func jostler(r *rand.Rand, id int) *Commit {
	start := r.Int64N(3) * minute
	end := start + (1+r.Int64N(3))*10*second
	v := pick(r, pad(start, end), pad(start, end), pad(start, end), rectangle(990, 990, 20, 20, start, end),
		disc(1050, 1000, 25, start, end), disc(975, 1000, 26, start, end))
	if r.IntN(5) == 0 {
		v.FloorM, v.CeilingM = pick(r, 50.0, 100), 200
	}
	lane := rectangle(1100, 1000+100*float64(r.IntN(4)), 500, 20, end, end+r.Int64N(40)*second+1)
	volumes := []geo.Volume{v, lane}
	for k := range r.Int64N(4) / 3 * 16 { // a stack, whose members come and go
		v.Start, v.End, v.FloorM = v.Start+k*second, v.End+k*second, pick(r, 0.0, 20, 49)
		volumes = append(volumes, v)
	}
	return flight(id, volumes...).window(pick(r, 5*minute, hour)).priority(pick(r, 0, 0, 0, 0, 0, 1))
}

func TestACrowdedPadAgainstBruteForce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		p, m := newPool(t), model{}
		p.Observe(m)
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range 20 {
			var commits []*Commit
			var prepared []any
			for _, id := range r.Perm(50)[:4] {
				c := jostler(r, id)
				if old := m[c.ID]; old != nil {
					c = c.over(old)
				}
				c.Key, c.ArchivedThrough = p.Key(c), p.Cursor()+100
				commits, prepared = append(commits, c), append(prepared, p.Prepare("a", Encode(p.fresh(c))))
			}
			if id := idOf(r.IntN(50)); r.IntN(2) == 0 {
				p.send("a", p.fresh(&Close{ID: id, State: Cancelled}))
				p.send("a", &Forget{Through: p.Cursor()})
			}
			for i, c := range commits {
				want, _ := m.expect(p, "a", c)
				if got := p.Apply("a", prepared[i]).(*Verdict); got.Outcome.OK() || got.Outcome == Refused {
					require.Equal(t, []any{want.Delay, want.WindowFull, ids(want.Conflicts...)}, []any{got.Delay, got.WindowFull, ids(got.Conflicts...)})
				}
			}
		}
	})
}
