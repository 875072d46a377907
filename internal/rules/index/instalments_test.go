package index

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

const manyZones = 2 * instalmentZones

// switchWhole sends a Switch of provider a, and then asks for all its instalments.
func (p pool) switchWhole(want Outcome, c *Switch) *Verdict {
	v := p.must(want, "a", c)
	for p.HasInstalments("a") {
		p.must(Done, "a", &Proceed{})
	}
	return v
}

// rowOf returns n zones in a row, at some distance north.
func rowOf(n int, north float64) (plans []*geo.Plan) {
	for i := range n {
		plans = append(plans, plan(disc(float64(i)*100, north, 30, 0, 24*hour)))
	}
	return plans
}

// movingNorth puts a row of zones in force. It returns the switch to an edition that moves the first half north, and lifts the rest.
func (p pool) movingNorth() *Switch {
	p.switchWhole(Done, p.staging(rowOf(2*manyZones, 1000)...))
	c := p.staging(rowOf(manyZones, 2000)...)
	for n := manyZones; n < 2*manyZones; n++ {
		c.Lifts = append(c.Lifts, zoneIDOf(n))
	}
	p.run(second * 2)
	c.Basis = p.Seq()
	return c
}

// shownAtOnce returns what a query finds, unless it waits.
func (p pool) shownAtOnce(area geo.Volume) (_ []Match, answered bool) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	var page Page
	err := p.QueryInto(ended, &page, plan(area), ID{}, 1<<20)
	return page.Matches, err == nil
}

func TestNoCommandWritesMuchOfALargeEdition(t *testing.T) {
	p := newPool(t)
	c := p.movingNorth()
	cursor := p.Cursor()
	require.Len(t, p.must(Done, "a", c).Switched, 2*manyZones)
	require.Equal(t, cursor, p.Cursor())
	for commands := 0; p.HasInstalments("a"); commands++ {
		require.Less(t, commands, 20)
		p.must(Done, "b", &Proceed{})
		require.LessOrEqual(t, p.Cursor()-cursor, uint64(instalmentZones+1))
		cursor = p.Cursor()
	}
	require.EqualValues(t, manyZones, p.Usage("a").Entries)
	require.Zero(t, p.state.Load().sheaves.Len())
}

func TestBetweenInstalmentsEachQueryAndGrantGoesByOneWholeEdition(t *testing.T) {
	p := newPool(t)
	p.must(Done, "a", p.movingNorth())
	// Each end of the rows, in which the old edition has two zones in the south and the new has two in the north.
	ends := []geo.Volume{rectangle(-50, 900, 200, 1200, 0, hour), rectangle(100*(manyZones-2)-50, 900, 200, 1200, 0, hour)}
	var sawOld, sawNew, waited bool
	for p.HasInstalments("a") {
		p.reload()
		require.NoError(t, p.Verify())
		for _, end := range ends {
			matches, answered := p.shownAtOnce(end)
			if waited = waited || !answered; !answered {
				continue
			}
			require.Len(t, matches, 2)
			isNew := matches[0].Entry.Version == 2
			require.Equal(t, isNew, matches[1].Entry.Version == 2)
			require.False(t, sawNew && !isNew, "the old edition has come back")
			sawOld, sawNew = sawOld || !isNew, sawNew || isNew
		}
		lifted, answered := p.shownAtOnce(disc(100*(2*manyZones-1), 1000, 10, 0, hour))
		isLeaving := p.state.Load().accounts["a"].instalments.chore != closing && p.Get(zoneIDOf(2*manyZones-1)) != nil
		require.Equal(t, !isLeaving, answered)
		if answered {
			require.Equal(t, sawNew, len(lifted) == 0)
		}

		// Each plan meets one zone of each edition, and no zone of both.
		for _, old := range []int{0, manyZones - 1, manyZones, 2*manyZones - 1} {
			for _, next := range []int{0, manyZones - 1} {
				p.must(Refused, "b", flight("f", disc(float64(100*old), 1000, 10, 0, hour), disc(float64(100*next), 2000, 10, 0, hour)))
			}
		}
		p.file("b", flight(fmt.Sprint("clear", p.Seq()), disc(float64(100*p.Seq()), 5000, 10, 0, hour)))
		p.must(Done, "a", &Proceed{})
	}
	require.True(t, sawOld && sawNew && waited)
	p.file("b", flight("f", disc(0, 1000, 10, 0, hour)))
}

func TestAQueryThatWaitsWhileAZoneLeavesDoesNotShowIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, area := newPool(t), disc(100*(2*manyZones-1), 1000, 10, 0, hour)
		p.must(Done, "a", p.movingNorth())
		var queries sync.WaitGroup
		waited := false
		for p.HasInstalments("a") {
			if _, answered := p.shownAtOnce(area); !answered {
				waited = true
				queries.Go(func() {
					var page Page
					assert.NoError(t, p.QueryInto(t.Context(), &page, plan(area), ID{}, 1<<20))
					assert.Empty(t, page.Matches)
				})
			}
			synctest.Wait()
			p.must(Done, "a", &Proceed{})
			synctest.Wait()
		}
		queries.Wait()
		require.True(t, waited)
	})
}

// A stream from a query's cursor removes whatever leaves the sky, so the query must have shown all that was there.
func TestBetweenInstalmentsAQueryLeavesNothingOutAndAScanElsewhereDoesNotWait(t *testing.T) {
	p := newPool(t)
	p.must(Done, "a", p.movingNorth())
	for p.HasInstalments("a") {
		for _, number := range []int{0, manyZones - 1, 2*manyZones - 1} {
			area, there := disc(float64(100*number), 1000, 10, 0, hour), 0
			entries, _ := p.All()
			for e := range entries {
				if geo.Overlap(plan(area), 0, e.Plan, 0) {
					there++
				}
			}
			if matches, answered := p.shownAtOnce(area); answered {
				require.Len(t, matches, there)
			}
		}
		s, elsewhere := p.state.Load(), Scan{Areas: []*geo.Plan{plan(disc(0, 9000, 10, 0, hour))}}
		waits, err := s.scan(t.Context(), s.halfWritten.Load(), new(Page), elsewhere, 1<<20)
		require.NoError(t, err)
		require.False(t, waits)
		p.must(Done, "a", &Proceed{})
	}
}

func TestReadingsFinishAnEditionWhoseImporterHasDied(t *testing.T) {
	p := newPool(t)
	c := p.movingNorth()
	p.run(sheafLife - p.RunTime() + int64(c.Sheaf.Opened)*second - second) // The sheaf is about to lapse.
	c.Basis = p.Seq()
	p.must(Done, "a", c)
	p.state.Load().clock.Run += 5 * second
	p.run(5 * second)
	require.False(t, p.HasInstalments("a"))
	for n := range manyZones {
		require.EqualValues(t, 2, p.Get(zoneIDOf(n)).Version)
	}
	require.EqualValues(t, manyZones, p.Usage("a").Entries)
}

func TestNothingSpoilsAnEditionThatIsHalfWritten(t *testing.T) {
	p := newPool(t)
	c := p.movingNorth()
	p.must(Done, "a", c)
	p.must(Done, "a", &Proceed{})
	p.must(TooFast, "a", &Switch{Sheaf: c.Sheaf, Zones: fewZones, Abandons: true})
	p.must(TooFast, "a", &Switch{Authority: "fire", Set: "land", Lifts: []ID{zoneIDOf(0)}, Follows: p.SetEdition("fire", "land").Until, Basis: p.Seq()})
	for _, id := range []ID{zoneIDOf(0), zoneIDOf(manyZones - 1), p.state.Load().accounts["a"].instalments.coverID(0)} {
		p.must(TooFast, "a", &Close{ID: id, State: Cancelled, Source: FromRaw, Authority: "fire", IfMatch: p.Get(id).Token})
	}
	p.must(Done, "a", &Switch{Authority: "fire", Set: "sea", Follows: p.SetEdition("fire", "sea").Until, Basis: p.Seq()})
}

func TestAZoneWhoseIDIsTakenBetweenInstalmentsStillClosesItsSky(t *testing.T) {
	p := newPool(t)
	p.must(Done, "a", p.staging(rowOf(manyZones, 1000)...))
	p.must(Created, "a", &Commit{ID: zoneIDOf(0), Kind: Restriction, Source: FromRaw, Authority: "fire", Plan: plan(disc(0, 3000, 30, 0, hour))})
	p.run(2 * second)
	p.must(Refused, "b", flight("f", disc(0, 1000, 10, 0, hour)))
	p.must(Refused, "b", flight("f", disc(0, 3000, 10, 0, hour)))
	require.NoError(t, p.Verify())
}

func TestCoversTakeNoneOfTheQuota(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.StoredMiB = 1 })
	const zones = 2000 // Over half of the quota.
	p.switchWhole(Done, p.staging(rowOf(zones, 1000)...))
	p.must(Done, "a", p.staging(rowOf(zones, 2000)...))
	for p.Usage("a").StoredBytes <= 1<<20 {
		require.True(t, p.HasInstalments("a"))
		p.must(Done, "a", &Proceed{})
	}
	p.file("a", flight("f", disc(0, 5000, 10, 0, hour)))
}

func TestALargeSheafThatIsRefusedGoesInInstalments(t *testing.T) {
	p := newPool(t)
	c := p.staging(rowOf(3*manyZones, 1000)...)
	c.Abandons = true
	p.must(Gone, "a", c)
	p.must(Done, "a", &Proceed{})
	require.Equal(t, 2*manyZones, p.state.Load().sheaves.Len())
	p.run(10 * second)
	require.Zero(t, p.state.Load().sheaves.Len())
	require.Zero(t, p.Cursor())
}

func TestNoQuerySeesHalfOfALargeEdition(t *testing.T) {
	const zones = instalmentZones + 50
	p := newPool(t)
	p.switchWhole(Done, p.staging(cells(zones, 0)...))
	area := plan(rectangle(-100, 900, 100*zones+100, 200, 0, hour))
	var over atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer over.Store(true)
	for _, query := range []func(*Page) error{
		func(page *Page) error { return p.QueryInto(t.Context(), page, area, ID{}, 1<<20) },
		func(page *Page) error { return p.ScanInto(t.Context(), page, Scan{Areas: []*geo.Plan{area}}, 1<<20) },
	} {
		readers.Go(func() {
			for page := new(Page); !over.Load() && assert.NoError(t, query(page)); {
				versions := map[uint64]bool{}
				for _, m := range page.Matches {
					versions[m.Entry.Version] = true
				}
				assert.Equal(t, [2]int{zones, 1}, [2]int{len(page.Matches), len(versions)}, "zones and editions")
			}
		})
	}
	for shift := 1; shift < 8 && !t.Failed(); shift++ {
		p.switchWhole(Done, p.staging(cells(zones, shift)...))
	}
}

func TestFreeingAProviderEndsAllOfItsHalfWrittenEdition(t *testing.T) {
	for name, heir := range map[string]string{"its own": "a", "the provider's that vouched last": "b"} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			amend := func(edit func(*charter.Charter)) {
				a := p.amendment(edit)
				for _, member := range p.Charter().Providers {
					a.Amendment.Sign(member.ID, keyOf(member.ID))
				}
				p.must(Done, "c", a)
				p.reload()
			}
			p.must(Done, "a", p.movingNorth())
			p.must(Done, "a", &Proceed{})
			amend(func(c *charter.Charter) {
				c.Authorities = []charter.Authority{{ID: "fire", Name: "Fire", Provider: heir}}
			})
			amend(func(c *charter.Charter) { c.Remove(heir) })
			amend(func(c *charter.Charter) { c.Freed = []string{heir} })
			p.run(10 * second)
			require.False(t, p.HasInstalments("a"))
			require.Zero(t, p.Usage("a").Entries+p.Usage("b").Entries)
			require.NoError(t, p.Verify())
		})
	}
}
