package space

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestSearchesDuringChangesFindEachPlanThatStaysOnce(t *testing.T) {
	effort.EachSeed(t, 1, checkSearchesDuringChanges)
}

func checkSearchesDuringChanges(t *testing.T, seed uint64) {
	for name, staying := range map[string]int{"cells and grids come and go": 6, "pages split and merge": 400} {
		t.Run(name, func(t *testing.T) {
			s := sky{rand.New(rand.NewPCG(seed, 0)), metro, 6000, hour}
			var x Index[*geo.Plan]
			stays := map[*geo.Plan]bool{}
			for range staying {
				p := s.plan(t)
				x.Insert(p, p)
				stays[p] = true
			}
			type sighting struct {
				i int
				found
			}
			search := func(route *geo.Plan) map[sighting]int {
				seen := map[sighting]int{}
				x.SearchEach(route, func(i int, p *geo.Plan, volume int) bool {
					// A handle that had passed to another plan would be out of range, or would add to one that stays.
					if geo.Overlap(route, i, p, volume) && stays[p] {
						seen[sighting{i, found{p, volume}}]++
					}
					return true
				})
				return seen
			}
			var done atomic.Bool
			var readers sync.WaitGroup
			for p := range stays {
				if staying--; staying >= 4 {
					continue
				}
				want := search(p)
				require.NotEmpty(t, want)
				readers.Go(func() {
					for same := true; same && !done.Load(); {
						same = assert.Equal(t, want, search(p))
					}
				})
			}
			var passing []Handle
			for step := range effort.Pick(1200, 6000, 6000) {
				if k := s.IntN(len(passing) + 1); k < len(passing) && (step/600%2 == 1 || s.IntN(4) == 0) {
					x.Remove(passing[k])
					passing[k], passing = passing[len(passing)-1], passing[:len(passing)-1]
				} else {
					p := s.plan(t)
					passing = append(passing, x.Insert(p, p))
				}
			}
			done.Store(true)
			readers.Wait()
		})
	}
}

func TestAWideSearchFindsEachPlanOnceWhileTheTableOfCellsGrowsAndShrinks(t *testing.T) {
	const side, staying, apartM = 50, 12, 5000
	var pads []*geo.Plan
	for _, n := range rand.New(rand.NewPCG(1, 0)).Perm(side * side) {
		pads = append(pads, mustPlan(t, geo.Volume{Center: offset(metro, float64(n%side*apartM), float64(n/side*apartM)), RadiusM: 10}, 0, today, today+hour))
	}
	everywhere := mustPlan(t, geo.Volume{Center: offset(metro, side*apartM/2, side*apartM/2), RadiusM: side * apartM}, 0, today, today+hour)
	var x Index[int]
	for n, p := range pads[:staying] {
		x.Insert(p, n)
	}
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for once := true; once && !done.Load(); {
				seen := make([]int, len(pads))
				x.Search(everywhere, 0, today, today+hour, func(n, _ int) bool { seen[n]++; return true })
				once = assert.Equal(t, slices.Repeat([]int{1}, staying), seen[:staying])
			}
		})
	}
	for range 10 {
		var passing []Handle
		for n := staying; n < len(pads); n++ {
			passing = append(passing, x.Insert(pads[n], n))
		}
		for _, h := range passing {
			x.Remove(h)
		}
	}
	done.Store(true)
	readers.Wait()
}
