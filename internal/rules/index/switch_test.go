package index

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func zoneIDOf(n int) ID { return BrandOf("a").On(ImportedID("fire", fmt.Sprint("land/", n))) }

// staging stages a zone of the set "land" for each plan, and returns the command that switches to them.
func (p pool) staging(plans ...*geo.Plan) *Switch {
	c := &Switch{
		Authority: "fire", Set: "land", Sheaf: p.NewSheaf(idOf(p.Seq())), Zones: len(plans),
		Follows: p.SetEdition("fire", "land").Until,
	}
	for n, plan := range plans {
		p.must(Done, "a", &Stage{Sheaf: c.Sheaf, Number: n, Authority: "fire", ID: zoneIDOf(n), Notice: &Notice{Zone: fmt.Sprint("land/", n)}, Plan: plan})
		c.Parts += ExtraParts(plan)
		if n%100 == 99 {
			p.run(second)
		}
	}
	for p.RestBefore("a", c) > 0 {
		p.run(second)
	}
	c.Basis = p.Seq()
	return c
}

// run lets time pass, on clocks and stopwatches alike.
func (p pool) run(us int64) {
	for end := p.Now() + us; p.Now() < end; {
		now := p.Now() + second/2
		for _, party := range parties {
			p.send(party, &Clock{Now: now, Stopwatch: 1, Elapsed: now - t0})
		}
	}
}

// cells returns n zones in a row, the first of them in the place of zone number shift.
func cells(n, shift int) (plans []*geo.Plan) {
	for i := range n {
		plans = append(plans, plan(disc(float64((i+shift)%n)*100, 1000, 30, 0, 24*hour)))
	}
	return plans
}

func TestASheafClosesNothingUntilItsSwitch(t *testing.T) {
	p := newPool(t)
	c := p.staging(cells(3, 0)...)
	p.reload()
	require.NoError(t, p.Verify())
	require.Zero(t, p.Cursor())
	require.Equal(t, Done, p.Check("b", flight("f", disc(100, 1000, 10, 0, hour))).Outcome)

	p.must(Forbidden, "b", c)
	require.Len(t, p.must(Done, "a", c).Switched, 3)
	p.reload()
	require.NoError(t, p.Verify())
	p.must(Refused, "b", flight("f", disc(100, 1000, 10, 0, hour)))
	p.must(Behind, "a", c)
	require.Zero(t, p.state.Load().sheaves.Len())
}

func TestASwitchThatIsRefusedChangesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		want  Outcome
		spoil func(pool, *Switch)
	}{
		"a zone is missing": {Invalid, func(_ pool, c *Switch) { c.Zones++ }},
		"another set's":     {Invalid, func(_ pool, c *Switch) { c.Set, c.Follows = "sea", 0 }},
		"an id twice":       {Invalid, func(_ pool, c *Switch) { c.Lifts = []ID{zoneIDOf(0)} }},
		"a rival's flight":  {Forbidden, func(_ pool, c *Switch) { c.Lifts = []ID{idOf("rival")} }},
		"compared earlier":  {Behind, func(_ pool, c *Switch) { c.Follows = 0 }},
		"abandoned":         {Gone, func(_ pool, c *Switch) { c.Abandons = true }},
		"lapsed": {Invalid, func(p pool, c *Switch) {
			p.run(sheafLife + 2*second)
			require.Zero(t, p.state.Load().sheaves.Len())
			c.Basis = p.Seq()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			p.file("b", flight("rival", disc(5000, 5000, 10, 0, hour)))
			p.must(Done, "a", p.staging(cells(3, 0)...))
			next, cursor := p.staging(cells(3, 1)...), p.Cursor()
			c.spoil(p, next)
			p.must(c.want, "a", next)
			require.Equal(t, cursor, p.Cursor())
			require.Zero(t, p.state.Load().sheaves.bytes["a"])
			require.NoError(t, p.Verify())
		})
	}
}

func TestASwitchKeepsWithinTheQuota(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.StoredMiB = 1 })
	const zones = 2000 // Over half of the quota.
	p.switchWhole(Done, p.staging(cells(zones, 0)...))
	p.switchWhole(Done, p.staging(cells(zones, 1)...))
	more := p.staging()
	for more.Zones < zones {
		p.must(Done, "a", &Stage{Sheaf: more.Sheaf, Number: more.Zones, Authority: "fire", ID: zoneIDOf(zones + more.Zones), Notice: &Notice{Zone: "land/x"}, Plan: plan(pad(0, hour))})
		more.Zones++
	}
	p.run(second)
	p.must(OverQuota, "a", more)
}

func TestAProviderRestsBetweenLargeSwitches(t *testing.T) {
	p := newPool(t)
	switchTo := func(want Outcome, lifts int) {
		c := p.staging()
		for n := range lifts {
			c.Lifts = append(c.Lifts, zoneIDOf(n))
		}
		p.switchWhole(want, c)
		p.reload()
	}
	switchTo(Done, 10_000)
	switchTo(Done, fewZones)
	p.run(second)
	switchTo(TooFast, fewZones+1)
	p.run(2 * second)
	switchTo(Done, fewZones+1)
}

func TestNoReadSeesHalfOfASwitch(t *testing.T) {
	const zones = fewZones
	p := newPool(t)
	p.switchWhole(Done, p.staging(cells(zones, 0)...))
	var over atomic.Bool
	var readers sync.WaitGroup
	area := plan(rectangle(-100, 900, 100*zones+100, 200, 0, hour))
	readers.Go(func() {
		for page := new(Page); !over.Load(); {
			assert.NoError(t, p.QueryInto(t.Context(), page, area, ID{}, 1<<20))
			assert.Zero(t, page.Cursor%zones, "a query")
		}
	})
	readers.Go(func() {
		for !over.Load() {
			_, cursor := p.All()
			assert.Zero(t, cursor%zones, "a scan")
		}
	})
	for shift := 1; shift < 20 && !t.Failed(); shift++ {
		p.switchWhole(Done, p.staging(cells(zones, shift)...))
	}
	over.Store(true)
	readers.Wait()
}

func TestAnEarlierFormatHasNoSheaves(t *testing.T) {
	data := Encode(&Switch{})
	data[0] = 3
	_, err := Decode(data, false, nil)
	require.ErrorIs(t, err, errEncoding)
}

// BenchmarkSwitch times the ordered step of an edition that changes every zone, until the spatial index has caught up. It reports the longest commands too.
func BenchmarkSwitch(b *testing.B) {
	for _, size := range []struct{ zones, days int }{{1000, 1}, {10_000, 1}, {50_000, 1}, {1000, 70}, {10_000, 70}} {
		b.Run(fmt.Sprintf("zones=%d/days=%d", size.zones, size.days), func(b *testing.B) {
			p := newPool(b)
			for shift := range b.N + 1 {
				b.StopTimer()
				plans := make([]*geo.Plan, size.zones)
				for i := range plans {
					var volumes []geo.Volume
					for day := range int64(size.days) {
						volumes = append(volumes, disc(float64(i%250*2000+shift), float64(i/250*2000), 500, day*24*hour, (day*24+12)*hour))
					}
					plans[i] = plan(volumes...)
				}
				c := p.staging(plans...)
				if shift > 0 {
					b.StartTimer()
				}
				began := time.Now()
				p.must(Done, "a", c)
				b.ReportMetric(time.Since(began).Seconds()*1e3, "switch-ms")
				var parts []time.Duration
				for began = time.Now(); p.HasInstalments("a"); began = time.Now() {
					p.must(Done, "a", &Proceed{})
					parts = append(parts, time.Since(began))
				}
				slices.Sort(parts)
				b.ReportMetric(parts[len(parts)*9/10].Seconds()*1e3, "part-p90-ms")
				p.state.Load().sky.settle()
			}
		})
	}
}

func TestAnEditionOfFewZonesWithManyPartsEarnsARest(t *testing.T) {
	var intricate []*geo.Plan
	for row := range 20 {
		var parts []geo.Volume
		for column := range 200 {
			parts = append(parts, rectangle(50*float64(column), 100*float64(row), 20, 20, 0, hour))
		}
		intricate = append(intricate, plan(parts...))
	}
	p := newPool(t)
	understated := p.staging(intricate...)
	understated.Parts = 0
	p.switchWhole(Behind, understated)
	require.Zero(t, p.Cursor())
	p.switchWhole(Done, p.staging(intricate...))
	require.Positive(t, p.RestBefore("a", &Switch{Zones: fewZones + 1}))
}
