package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestMinorityCannotMovePoolTime(t *testing.T) {
	p := newPool(t)
	f := p.file("c", flight("f", pad(0, hour)))
	for range 10 {
		p.must(Done, "a", &Clock{Now: t0 + 24*hour})
		p.must(Done, "b", &Clock{Now: t0 + 24*hour})
	}
	require.Equal(t, t0, p.Now())
	require.Same(t, f, p.Get(f.ID))
	p.must(Done, "d", &Clock{Now: t0 - 24*hour})
	p.must(Done, "c", &Clock{Now: t0 + second})
	require.Equal(t, t0, p.Now(), "no stopwatch shows that second, and two dispute it")
	p.must(Done, "e", &Clock{Now: t0 + second})
	require.Equal(t, t0+second, p.Now())
	p.tick(-hour)
	require.Equal(t, t0+second, p.Now(), "it never goes back")
}

func TestOneClosedRegionRefusesTheWholeFlight(t *testing.T) {
	p := newPool(t)
	flying := p.fly("a", crossing("flying"))
	p.must(Done, "c", &Terms{Closures: []Closure{{Start: t0, End: t0 + 2*hour, BelowPriority: 50}}})
	p.reload()
	later := func(name string, by int64) *Commit { return &Commit{ID: idOf(name), Plan: flying.Plan.Shift(by)} }

	v := p.must(Refused, "a", later("f", hour))
	require.Equal(t, []string{"c"}, v.ClosedRegions)
	require.Nil(t, p.Get(idOf("f")))
	require.Equal(t, []string{"c"}, p.Check("a", later("f", hour)).ClosedRegions)
	p.file("c", later("own", 45*minute))
	p.file("a", later("urgent", 75*minute).priority(50))
	p.file("a", later("after", 115*minute))
	p.must(Done, "a", later("flying", second).over(flying))

	prepared := p.Prepare("a", Encode(later("prepared", 5*hour)))
	p.must(Done, "b", &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 1}}})
	require.Equal(t, []string{"b"}, p.Apply("a", prepared).(*Verdict).ClosedRegions)
	p.must(Done, "b", &Terms{})
	p.file("a", later("open", 5*hour))
}

func TestRemovedProvidersReservationsBlockUntilTheyExpire(t *testing.T) {
	p := newPool(t)
	f := p.file("d", flight("f", pad(0, hour)))
	p.must(Done, "d", &Close{ID: p.file("d", flight("g", pad(hour, 2*hour))).ID, State: Cancelled})
	remove := p.amendment(func(c *charter.Charter) { c.Providers = slices.Delete(c.Providers, 3, 4) })
	p.must(Done, "b", remove)
	p.must(Repeated, "b", remove)
	p.reload()
	p.must(Forbidden, "d", &Close{ID: f.ID, State: Cancelled})
	p.must(Refused, "a", flight("h", pad(0, hour)))
	p.tick(hour - 1)
	require.Equal(t, Accepted, p.Get(f.ID).State)
	p.tick(hour)
	both := []ID{idOf("g"), f.ID}
	require.Equal(t, both, ids(p.Tombstones("d", 0, 10)...), "it expires on time")
	held := p.Usage("d")
	held.StoredBytes = 0
	require.Equal(t, Usage{}, held, "and only tombstones are left")

	const month = 30 * 24 * hour
	p.tick(month - 1)
	p.reload()
	require.Equal(t, both, ids(p.Tombstones("d", 0, 10)...), "it may come back for them")
	p.tick(month + hour - 1)
	require.Equal(t, both[1:], ids(p.Tombstones("d", 0, 10)...), "each waits 30 days")
	p.tick(month + hour)
	require.Equal(t, Usage{}, p.Usage("d"), "and in the end they leave no tombstones")
}

func TestARemovedProvidersTermsWaitForItsReturn(t *testing.T) {
	p := newPool(t)
	card := *p.Charter().Provider("a")
	p.must(Done, "a", &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 1}}})
	p.must(Refused, "b", flight("before", pad(0, hour)))
	p.must(Done, "b", p.amendment(func(c *charter.Charter) { c.Remove("a") }))
	p.reload()
	p.file("b", flight("meanwhile", pad(0, hour)))
	admit := p.amendment(func(c *charter.Charter) { c.Providers = append(c.Providers, card) })
	admit.Amendment.Sign("d", keyOf("d"))
	p.must(Done, "b", admit)
	require.Equal(t, []string{"a"}, p.must(Refused, "b", flight("after", pad(2*hour, 3*hour))).ClosedRegions)
}

func TestCharterChangesApplyInLogOrder(t *testing.T) {
	p := newPool(t)
	admit := p.amendment(func(c *charter.Charter) { c.Providers = append(c.Providers, member("f")) })
	prepared := p.Prepare("a", Encode(admit))
	u := p.Charter().ProposeUpdate(p.Charter().Provider("c"))
	u.Key = member("new").Key
	p.must(Invalid, "c", &Update{Update: u})
	u.Sign(keyOf("c"))
	p.must(Done, "d", &Update{Update: u})
	require.Equal(t, Invalid, p.Apply("a", prepared).(*Verdict).Outcome, "one signature was by a retired key")
	admit.Amendment.Sign("c", keyOf("new"))
	p.must(Done, "a", admit)
	p.file("f", flight("f", pad(0, hour)))
}

func TestQuotas(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.HeldKm2Hours, c.Quotas.Hazards = 10, 1 })
	square := func(name string, xM float64, hours int64) *Commit {
		return flight(name, rectangle(xM, 0, 1000, 1000, 0, hours*hour))
	}
	big, small := p.fly("a", square("big", 0, 8)), p.fly("a", square("small", 2000, 1))
	p.must(OverQuota, "a", square("more", 4000, 2))
	p.file("b", square("more", 4000, 2))
	intricate := combs(1100, MaxHazardVolumes)
	p.must(Done, "a", stray(big, Contingent, intricate...))
	p.must(Done, "a", stray(big, Contingent, intricate...))
	p.must(OverQuota, "a", stray(small, Contingent, intricate...))
	p.must(Done, "a", stray(small, Contingent, disc(2500, 500, 30, 0, minute)))

	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Quotas.HeldKm2Hours = 1 }))
	p.must(Done, "a", square("big", 0, 7).over(big)) // Giving back is always allowed.
}

func TestTombstonesCountAsStored(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.StoredMiB = 1 })
	volumes := slices.Repeat([]geo.Volume{rectangle(0, 0, 10, 10, 0, hour)}, 4000)
	for i := range 2 {
		p.must(Done, "a", &Close{ID: p.file("a", flight(i, volumes...)).ID, State: Cancelled})
	}
	p.must(OverQuota, "a", flight(2, volumes...))
	p.must(Done, "a", &Forget{Through: p.Cursor()})
	p.file("a", flight(2, volumes...).with(func(c *Commit) { c.ArchivedThrough = p.Cursor() }))
}

func TestWriteRate(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.WritesPerSecond = 5 })
	next := int64(0)
	write := func(want Outcome, party string, times int) {
		for range times {
			next++
			p.must(want, party, flight(next, pad(next*minute, (next+1)*minute)))
		}
	}
	write(Created, "a", 10)
	write(TooFast, "a", 3)
	write(Created, "b", 1)
	p.must(Done, "a", &Close{ID: idOf(1), State: Cancelled})
	p.tick(second)
	write(Created, "a", 5)
	write(TooFast, "a", 1)
}

func TestInVersion4ADepartureAppliesOnlyToTheCharterThatItWasJudgedOn(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Edition, c.PoolVersion = 0, 0 }) // An upgraded pool needs no amendment.
	u := p.Charter().ProposeUpdate(p.Charter().Provider("c"))
	u.Nodes = member("successor").Nodes
	u.Sign(keyOf("c"))
	retire := &Update{u, p.Charter().Version}
	p.must(Done, "b", p.amendment(func(c *charter.Charter) { c.Providers = slices.Delete(c.Providers, 3, 4) }))
	p.must(WrongState, "c", retire)
	p.must(WrongState, "c", &Update{Update: u})
	p.must(Done, "c", &Update{u, p.Charter().Version})
}

func TestAProvidersUpdatesDoNotHoldOffItsRemoval(t *testing.T) {
	p := newPool(t)
	removal := p.amendment(func(c *charter.Charter) { c.Providers = slices.Delete(c.Providers, 2, 3) })
	u := p.Charter().ProposeUpdate(p.Charter().Provider("c"))
	u.Sign(keyOf("c"))
	p.must(Done, "c", &Update{u, p.Charter().Version})
	p.must(Done, "b", removal)
	require.Nil(t, p.Charter().Provider("c"))
}

func TestTwoDeparturesThatWereJudgedApartCannotLeaveTooFewSeats(t *testing.T) {
	p := newPool(t)
	seats, judgedOn := map[string]string{}, p.Charter().Version
	for _, provider := range p.Charter().Providers[:3] {
		seats[provider.ID] = provider.Nodes[0].Name
	}
	p.SetSeats([]map[string]string{seats}, nil)
	removal := p.amendment(func(c *charter.Charter) { c.Providers = slices.Delete(c.Providers, 1, 2) })
	u := p.Charter().ProposeUpdate(p.Charter().Provider("c"))
	u.Nodes = member("successor").Nodes
	u.Sign(keyOf("c"))
	p.must(Done, "c", &Update{u, judgedOn})
	p.must(WrongState, "a", removal)
}

func TestAWindowWaitsOutAClosedRegion(t *testing.T) {
	p := newPool(t)
	waiting := func(name string, window int64, v geo.Volume) *Commit {
		c := flight(name, v)
		c.Window = window
		return c
	}
	booked := p.file("b", flight("booked", disc(2000, 1000, 30, hour, hour+minute)))
	p.must(Done, "a", &Terms{Closures: []Closure{{t0, t0 + 2*hour, 1}, {t0 + 2*hour + 90*second, t0 + 3*hour, 1}}})
	stay := pad(hour, hour+minute)

	delay, found := p.Reader(t.Context()).EarliestDelay("b", flight("f", stay))
	require.Equal(t, []any{hour, true}, []any{delay, found})
	require.Equal(t, []string{"a"}, p.must(Refused, "b", waiting("f", hour-1, stay)).ClosedRegions)
	require.Equal(t, hour, p.Check("b", waiting("f", hour, stay)).Delay)
	require.Equal(t, hour, p.file("b", waiting("f", hour, stay)).Delay)
	require.Equal(t, 2*hour, p.file("b", waiting("behind", 3*hour, stay)).Delay, "the slot after the first runs into the next closure")
	require.Zero(t, p.file("a", waiting("own", hour, stay)).Delay)

	kept := p.must(Done, "b", waiting("booked", hour, disc(2000, 1000, 20, hour, hour+minute)).over(booked)).Entry
	require.Zero(t, kept.Delay, "it keeps what it held before the closure")
	moved := p.must(Done, "b", waiting("booked", hour, disc(2000, 1000, 20, 90*minute, 91*minute)).over(kept)).Entry
	require.Equal(t, 30*minute, moved.Delay)
}
