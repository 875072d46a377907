package provider_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func (w world) outrank(n *node, lng float64) *provider.Flight {
	r := w.request(lng)
	r.Priority = 50
	return w.file(n, emergency, "e", r)
}

func TestAnOutrankedFlightIsFlaggedAndGrounded(t *testing.T) {
	for name, resolve := range map[string]func(w world, f *provider.Flight){
		"the conflict goes": func(w world, _ *provider.Flight) { w.cancel(w.Node("bravo-1"), emergency, "e") },
		"the flight is moved": func(w world, f *provider.Flight) {
			w.file(w.Node("alpha-1"), operator, "f", replacing(f, w.request(0.02)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{Nodes: 2}, func(w world) {
				a := w.Node("alpha-1")
				mine, others := w.watch(w.Node("alpha-2"), operator), w.watch(a, emergency)
				f := w.file(a, operator, "f", w.request(0.01))
				e := w.outrank(w.Node("bravo-1"), 0.01)
				require.Equal(w, []index.ID{f.Entry.ID}, ids(e.Outranks))

				told := w.news(mine)
				require.Equal(w, "f", told.Flight)
				require.Equal(w, []index.ID{e.Entry.ID}, ids(told.Flags))
				require.Equal(w, "outranked", news.FlagReason(told.Flags[0]))
				require.Empty(w, others.Take())
				require.Equal(w, f.Entry.Token, w.read(a, "f").Entry.Token)
				require.Equal(w, ids(told.Flags), ids(w.file(a, operator, "f", w.request(0.01)).Flags), "a repeat shows the flags")
				refusal := w.fails(409, errorOf(a.Activate(w.ctx(), operator, "f", "")))
				require.Equal(w, ids(told.Flags), ids(refusal.Obstacles.Conflicts))

				resolve(w, f)
				w.wait(250 * time.Millisecond)
				require.Empty(w, w.news(mine).Flags)
				require.NoError(w, errorOf(a.Activate(w.ctx(), operator, "f", "")))
				w.wait(time.Second)
				require.Empty(w, mine.Take())
			})
		})
	}
}

func TestAProviderThatWasDownFindsItsFlags(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(0.01))
		a.Kill()
		e := w.outrank(w.Node("bravo-1"), 0.01)
		a.Restart(w)
		w.wait(0)
		late := w.watch(a, operator)
		require.Equal(w, []index.ID{e.Entry.ID}, ids(w.news(late).Flags))
		w.cancel(a, operator, "f")
		w.wait(250 * time.Millisecond)
		require.Equal(w, index.Cancelled, w.news(late).Entry.State)
		require.Empty(w, w.watch(a, operator).Take())
	})
}

func TestNewsWaitsForALaggingBook(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		b := w.Node("alpha-2")
		watcher := w.watch(b, operator)
		b.BookLog.Lag(true)
		w.file(w.Node("alpha-1"), operator, "f", w.request(0.01))
		w.outrank(w.Node("bravo-1"), 0.01)
		w.wait(0)
		b.BookLog.Lag(false)
		w.wait(250 * time.Millisecond)
		require.Equal(w, "f", w.news(watcher).Flight)
	})
}

func TestRestrictions(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, b, id := w.Node("alpha-1"), w.Node("bravo-1"), index.ID{1}
		watcher := w.watch(b, operator)
		w.file(b, operator, "f", w.request(0.01))
		area := &provider.Request{Plan: w.plan(0, time.Minute, 0.01, 0.02)}
		_, _, err := a.Restrict(w.ctx(), emergency, id, "", area.Plan, index.Notice{})
		w.fails(403, err)
		_, _, err = b.Restrict(w.ctx(), admin, id, "", area.Plan, index.Notice{})
		w.fails(403, err)
		_, created, err := a.Restrict(w.ctx(), provider.Caller{Operator: "fire", Authority: providertest.Authority}, id, "", area.Plan, index.Notice{})
		require.NoError(w, err)
		require.True(w, created)

		require.Equal(w, "restriction", news.FlagReason(w.news(watcher).Flags[0]))
		urgent := w.request(0.02)
		urgent.Priority = 100
		w.refused(409, b, emergency, "e", urgent)
		require.NoError(w, errorOf(a.Lift(w.ctx(), admin, id, "")))
		require.Empty(w, w.news(watcher).Flags)
	})
}

func TestTermsRefuseTheWholeFlight(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("bravo-1")
		closed := []index.Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 50}}
		w.fails(403, b.PutTerms(w.ctx(), operator, closed))
		w.fails(400, b.PutTerms(w.ctx(), admin, []index.Closure{{Start: 2, End: 1, BelowPriority: 1}}))
		require.NoError(w, b.PutTerms(w.ctx(), admin, closed))
		b.Kill()
		terms, err := a.Terms(w.ctx())
		require.NoError(w, err)
		require.Equal(w, provider.Terms{Region: "bravo", Closures: closed}, terms[1])

		r := &provider.Request{Plan: w.plan(0, time.Minute, inAlpha, inBravo, inCharlie)}
		refusal := w.refused(409, a, operator, "f", r)
		require.Equal(w, []string{"bravo"}, refusal.Obstacles.ClosedRegions)
		require.Nil(w, refusal.Obstacles.EarliestDelayUS)
		require.Zero(w, a.Index.Cursor())
		r.Priority = 50
		require.Len(w, w.file(a, emergency, "f", r).Legs, 3)
	})
}

func TestCharterChanges(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		amendment := w.Charter.Propose()
		amendment.Charter.Provider("alpha").MaxPriority = 10
		amendment.Sign("bravo", providertest.Key("bravo"))
		require.Error(w, errorOf(a.Amend(w.ctx(), admin, amendment, 0)))
		amendment.Sign("charlie", providertest.Key("charlie"))
		w.fails(403, errorOf(a.Amend(w.ctx(), operator, amendment, 0)))
		amended, err := a.Amend(w.ctx(), admin, amendment, 0)
		require.NoError(w, err)
		urgent := w.request(0.01)
		urgent.Priority = 11
		w.refused(403, a, emergency, "e", urgent)

		update := amended.ProposeUpdate(amended.Provider("alpha"))
		update.Nodes[0].URL = "http://127.0.0.1:9"
		update.Sign(providertest.Key("alpha"))
		updated, err := a.Update(w.ctx(), admin, update, 0)
		require.NoError(w, err)
		require.EqualValues(w, 3, updated.Version)
	})
}

func TestFlagsAreToldAlthoughTheirSearchIsSlow(t *testing.T) {
	provider.MissEveryDeadline(t)
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		mine := w.watch(a, operator)
		w.file(a, operator, "f", w.request(0.01))
		e := w.outrank(w.Node("bravo-1"), 0.01)
		require.Equal(w, []index.ID{e.Entry.ID}, ids(w.news(mine).Flags))
		w.cancel(w.Node("bravo-1"), emergency, "e")
		w.wait(250 * time.Millisecond)
		require.Empty(w, w.news(mine).Flags)
	})
}

func TestAFlagThatLapsesWithTimeIsNews(t *testing.T) {
	for name, emergencyStays := range map[string]time.Duration{"the flight's volume ends": time.Hour, "the other's does": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{Charter: outrankFreely}, func(w world) {
				a := w.Node("alpha-1")
				mine := w.watch(a, operator)
				w.file(a, operator, "f", &provider.Request{Plan: w.plan(time.Minute, time.Minute, 0.01, 0.02, 0.02, 0.02)})
				w.file(a, emergency, "e", &provider.Request{Plan: w.plan(time.Minute, emergencyStays, 0.01, 0.05, 0.05, 0.05, 0.05, 0.05), Priority: 50})
				require.Len(w, w.news(mine).Flags, 1)
				w.until(time.Minute + min(time.Minute, emergencyStays) - time.Second)
				require.Empty(w, mine.Take())
				w.wait(3 * time.Second)
				require.Empty(w, w.read(a, "f").Flags)
				require.Empty(w, w.news(mine).Flags)
			})
		})
	}
}

func TestFlagsCountTowardTheSizeOfAPageOfFlights(t *testing.T) {
	inPool(t, options{}, func(w world) {
		const each = 70
		details := []byte(`{"note":"` + strings.Repeat("x", records.PageBytes/each-3000) + `"}`) // With no flags, all would fit.
		a := w.Node("alpha-1")
		file := func(c provider.Caller, i int, edit func(*geo.Volume)) {
			v := geo.Volume{Center: geo.LngLat{Lng: inAlpha}, RadiusM: 10, CeilingM: 2 * each, Start: w.start.Add(time.Hour).UnixMicro()}
			v.End = v.Start + each*time.Second.Microseconds()
			edit(&v)
			plan, err := geo.NewPlan([]geo.Volume{v})
			require.NoError(w, err)
			w.file(a, c, strconv.Itoa(i), &provider.Request{Plan: plan, Priority: c.MaxPriority, Details: details})
			w.wait(10 * time.Millisecond)
		}
		for i := range each {
			file(operator, i, func(layer *geo.Volume) { layer.FloorM, layer.CeilingM = float64(2*i), float64(2*i+1) })
		}
		for i := range each {
			file(emergency, i, func(slot *geo.Volume) {
				slot.Start += int64(i) * time.Second.Microseconds()
				slot.End = slot.Start + time.Second.Microseconds()
			})
		}
		first, next, err := a.Flights(w.ctx(), operator, provider.Listing{Live: true})
		require.NoError(w, err)
		require.Len(w, first[0].Flags, each)
		require.NotEmpty(w, next)
		rest, _, err := a.Flights(w.ctx(), operator, provider.Listing{Live: true, Page: next})
		require.NoError(w, err)
		require.Equal(w, each, len(first)+len(rest))
	})
}
