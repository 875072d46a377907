package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func (p pool) keyed(c *Commit) *Commit { return c.with(func(c *Commit) { c.Key = p.Key(c) }) }

func TestAPlanThatOutranksOthersHasLimits(t *testing.T) {
	p := newPool(t)
	for i := range 101 {
		p.file("b", flight(i, disc(5000+20*float64(i), 5000, 5, 0, hour)))
	}
	for limit, c := range map[string]*Commit{
		"outranking_km2":     flight("wide", disc(5000, 5000, 4000, 0, minute)).priority(100),
		"outranking_minutes": flight("long", disc(5000, 5000, 5, 0, 3*hour), pad(4*hour, 4*hour+1)).priority(100),
		"outranked_flights":  flight("thin", rectangle(4000, 5000, 4000, 1, 0, minute)).priority(99),
	} {
		require.Contains(t, p.must(OverQuota, "a", p.keyed(c)).Reason, limit)
		require.Equal(t, OverQuota, p.Check("a", c).Outcome)
		p.must(OverQuota, "a", c)
		require.Zero(t, p.state.Load().claims.Len(), "without its key, it holds nobody off")
	}
	require.Empty(t, p.Outrankings("a"))
	p.file("a", flight("alone", disc(50_000, 50_000, 10_000, 0, 8*hour)).priority(1))
	p.file("a", p.keyed(flight("rescue", disc(6000, 5000, 3900, 0, 4*hour)).priority(100)))
	p.reload()
	require.Equal(t, []Outranking{{Of: "b", Plans: 1, Flights: 101, Latest: idOf("rescue"), LatestAt: t0}}, p.Outrankings("a"))
}

func TestAChangeIsLimitedAndCountedOnlyForWhatItAdds(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.OutrankingKm2 = 1000 })
	p.file("b", flight("under", disc(50_000, 50_000, 30, 0, hour)))
	p.file("c", flight("beside", pad(0, hour)))
	search := disc(50_000, 50_000, 10_000, 0, hour)
	f := p.file("a", p.keyed(flight("f", search).priority(50)))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Quotas.OutrankingKm2 = 0 }))

	p.must(OverQuota, "a", p.keyed(flight("f", search, disc(1000, 1000, 5000, 0, hour)).priority(50).over(f)))
	f = p.must(Done, "a", p.keyed(flight("f", search, pad(0, minute)).priority(50).over(f))).Entry
	p.must(Done, "a", p.keyed(flight("f", search, pad(minute, 2*minute)).priority(50).over(f)))
	once := Outranking{Of: "b", Plans: 1, Flights: 1, Latest: f.ID, LatestAt: t0}
	other := once
	other.Of = "c"
	require.Equal(t, []Outranking{once, other}, p.Outrankings("a"))
}

func TestAPlanCannotGrowPastTheLimitsOverAFlightThatItOutranksAlready(t *testing.T) {
	p := newPool(t)
	p.file("b", flight("patrol", disc(50_000, 50_000, 100, 0, 48*hour)))
	f := p.file("a", p.keyed(flight("f", disc(50_000, 50_000, 5, 0, minute)).priority(1)))
	p.must(OverQuota, "a", p.keyed(flight("f", disc(50_000, 50_000, 100, 0, 48*hour)).priority(1).over(f)))
	p.must(OverQuota, "a", p.keyed(flight("f", disc(50_000, 50_000, 9000, 0, minute)).priority(1).over(f)))
}

func TestChangesDoNotAddUpPastTheLimitsOnOutranking(t *testing.T) {
	for limit, parts := range map[string][2]geo.Volume{
		"outranking_minutes": {disc(50_000, 50_000, 5, 0, 3*hour), disc(50_000, 50_000, 5, 3*hour, 6*hour)},
		"outranking_km2":     {disc(50_000, 53_000, 3000, 0, hour), disc(50_000, 47_000, 3000, 0, hour)},
		"outranked_flights":  {disc(50_500, 50_000, 510, 0, hour), disc(51_500, 50_000, 510, 0, hour)},
	} {
		p := newPool(t)
		for i := range 101 {
			p.file("b", flight(i, rectangle(50_000+20*float64(i), 49_900, 5, 200, 0, 48*hour)))
		}
		require.Contains(t, p.must(OverQuota, "a", p.keyed(flight("f", parts[:]...).priority(1))).Reason, limit)
		f := p.file("a", p.keyed(flight("f", parts[0]).priority(1)))
		require.Contains(t, p.must(OverQuota, "a", p.keyed(flight("f", parts[:]...).priority(1).over(f))).Reason, limit)
		p.must(Done, "a", p.keyed(flight("f", parts[1]).priority(1).over(f)))
	}
}

func TestVolumesThatOutrankNobodyDoNotAddUp(t *testing.T) {
	p := newPool(t)
	p.file("b", flight("patrol", pad(0, 48*hour)))
	search, onward := disc(50_000, 50_000, 3000, 0, 4*hour), disc(50_000, 50_000, 3000, 6*hour, 10*hour)
	f := p.file("a", flight("f", search).priority(1))
	f = p.must(Done, "a", p.keyed(flight("f", search, pad(4*hour, 6*hour)).priority(1).over(f))).Entry
	p.must(Done, "a", p.keyed(flight("f", search, pad(4*hour, 6*hour), onward).priority(1).over(f)))
}

func TestTermsNeverRefuseTheEmergencyPriority(t *testing.T) {
	for emergency, edit := range map[int]func(*charter.Charter){
		100: func(c *charter.Charter) { c.Providers[3].MaxPriority = 1000 },
		20:  func(c *charter.Charter) { c.EmergencyPriority = 20 },
		50: func(c *charter.Charter) {
			for i := range c.Providers {
				c.Providers[i].MaxPriority = 50
			}
		},
	} {
		p := newPool(t, edit)
		p.must(Done, "a", &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: charter.MaxPriority + 1}}})
		p.must(Refused, "b", flight("lesser", pad(0, hour)).priority(emergency-1))
		p.file("b", flight("medical", pad(0, hour)).priority(emergency))
	}
}

func TestPadsAndTheLimitsOnOutrankingWaitForTheGate(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.SetInForce(5) })
	wide := func(name string, priority int) *Commit {
		return p.keyed(flight(name, disc(50_000, 50_000, 10_000, 0, hour)).priority(priority))
	}
	p.file("b", wide("first", 0))
	p.file("c", wide("second", 1))
	p.putPad(Invalid, "a", padAt("hub", 1000, 1000))
	require.Empty(t, p.Outrankings("c"))

	gate := p.amendment(func(c *charter.Charter) { c.SetInForce(6) })
	gate.Amendment.Sign("d", keyOf("d"))
	p.must(Done, "a", gate)
	p.putPad(Created, "a", padAt("hub", 1000, 1000))
	p.must(OverQuota, "d", wide("third", 2))
	p.must(Done, "c", &Activate{ID: idOf("second")})
}

// tightQuotas are within the reach of the traffic's plans.
func tightQuotas(c *charter.Charter) { c.Quotas.OutrankedFlights = 1 }

// displaces returns the reservations that a plan would outrank, and the one that it replaces does not.
func (m model) displaces(p pool, c *Commit, whole *geo.Plan) []*Entry {
	if _, end := whole.Span(); end <= p.Now() {
		return nil
	}
	old := m[c.ID]
	return m.overlapping(c.ID, withoutPast(whole, p.Now()), func(e *Entry) bool {
		already := old != nil && old.Priority > e.Priority && bruteOverlap(old.Plan, e.Plan)
		return e.Kind == Reservation && e.Priority < c.Priority && !already
	})
}

// checkOutranking comes before a commit, and returns the check of its verdict.
func (m model) checkOutranking(t require.TestingT, p pool, party string, c *Commit, want *Verdict) func(got *Verdict) {
	counted := func() (flights int) {
		for _, o := range p.Outrankings(party) {
			flights += int(o.Flights)
		}
		return flights
	}
	before, displaced := counted(), len(m.displaces(p, c, c.Plan.Shift(want.Delay)))
	outranked := 0
	if displaced > 0 {
		isLower := func(e *Entry) bool { return e.Kind == Reservation && e.Priority < c.Priority }
		outranked = len(m.overlapping(c.ID, withoutPast(c.Plan.Shift(want.Delay), p.Now()), isLower))
	}
	tooMany := int64(outranked) > p.Charter().RivalQuotasOf(p.Charter().Provider(party)).OutrankedFlights
	isOver := tooMany && c.Priority < 100 && len(want.Conflicts)+len(want.ClosedRegions) == 0
	return func(got *Verdict) {
		if slices.Contains([]Outcome{Created, Done, Refused, Deferred, OverQuota}, got.Outcome) {
			require.Equal(t, isOver, got.Outcome == OverQuota, got.Reason)
		}
		if got.Outcome != Created && got.Outcome != Done {
			displaced = 0
		}
		require.Equal(t, before+displaced, counted())
	}
}
