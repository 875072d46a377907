package provider_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/reports"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// How long each kind of round takes, on simulated time. A request's wait so shows which were in series.
const poolWrite, poolRead, bookWrite, bookRead = 45 * time.Millisecond, 31 * time.Millisecond, 4 * time.Millisecond, 100 * time.Microsecond

// rounds is a node at which rounds take time.
type rounds struct {
	world
	*node
}

func (w world) rounds(name string) rounds {
	n := w.Node(name)
	w.wait(5 * time.Second)
	n.IndexLog.SlowCommands(poolWrite)
	n.IndexLog.SlowBarriers(poolRead)
	n.BookLog.SlowCommands(bookWrite)
	n.BookLog.SlowBarriers(bookRead)
	return rounds{w, n}
}

func (w world) takes(want time.Duration, what string, request func() error) {
	w.Helper()
	began := time.Now()
	require.NoError(w, request(), what)
	require.Equal(w, want, time.Since(began), what)
}

// call is takes for a request that shows a credential.
func (r rounds) call(token string, want time.Duration, what string, request func(provider.Caller) error) {
	r.Helper()
	r.takes(want, what, func() error {
		c, err := r.Authenticate(r.ctx(), token)
		require.NoError(r.T, err)
		return request(c)
	})
}

func (w world) issue(n *node, operator string) (token string) {
	issued, err := n.Issue(w.ctx(), admin, access.Credential{Operator: operator})
	require.NoError(w, err)
	return issued.Token
}

func TestTheRoundsThatAClearanceWaitsFor(t *testing.T) {
	for _, name := range []string{"alpha-1", "alpha-2"} {
		inPool(t, twoNodes, func(w world) {
			const least = bookRead + poolWrite
			r := w.rounds(name)
			token := w.issue(r.node, "acme")
			var f *provider.Flight
			file := func(want time.Duration, what, id string, request *provider.Request) {
				w.Helper()
				r.call(token, want, what, func(c provider.Caller) (err error) {
					guard := r.GuardPass(c, token, id)
					f, _, err = r.File(w.ctx(), c, id, request)
					require.NoError(w, err)
					return guard.Check(w.ctx(), f, true)
				})
			}
			file(least+bookWrite, "an operator's first plan", "first", w.request(0.01))
			plan := w.request(0.02)
			file(least+bookWrite, "a new plan", "f", plan)
			file(least, "its repeat", "f", plan)
			file(least, "a change that leaves out the details", "f", replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, 0.03)}))
			file(least+bookWrite, "a change to other details", "f", replacing(f, w.request(0.04)))
			// This outlasts standing holds, first by their size and then by their age.
			for i := range 420 {
				request := w.request(0.04)
				request.Plan = w.plan(0, time.Hour+time.Duration(i+1)*time.Second, 0.04)
				file(least, fmt.Sprint("change ", i, " with the same details"), "f", replacing(f, request))
				if i >= 400 {
					w.wait(9 * time.Second)
				}
			}
			r.call(token, least, "an activation", func(c provider.Caller) error {
				guard := r.GuardPass(c, token, "f")
				f, err := r.Activate(w.ctx(), c, "f", "")
				require.NoError(w, err)
				return guard.Check(w.ctx(), f, true)
			})
			r.call(token, least, "a cancellation", func(c provider.Caller) error { return errorOf(r.Cancel(w.ctx(), c, "first", "")) })
			r.call(r.Credentials.Provider, least, "a raw reservation", func(c provider.Caller) error {
				return errorOf2(r.Commit(w.ctx(), c, index.ID{1}, &provider.Request{Plan: w.plan(0, time.Hour, 0.06)}))
			})
			for _, want := range []time.Duration{bookRead + bookWrite, bookRead} {
				w.takes(want, "what comes before a standard intent is proposed", func() error {
					return errorOf(r.CountIntent(w.ctx(), "uss", index.ID{2}, index.Accepted, 0, w.plan(0, time.Hour, 0.07)))
				})
			}
		})
	}
}

func TestAFilingWithASiblingsBasisWaitsOnlyUntilItsNodeIsAsFar(t *testing.T) {
	for _, c := range []struct{ lag, wait time.Duration }{
		{800 * time.Microsecond, time.Millisecond},
		{time.Second, poolRead}, // The read round brings the node up to date.
	} {
		inPool(t, twoNodes, func(w world) {
			r, ahead := w.rounds("alpha-2"), w.Node("alpha-1")
			r.IndexLog.Lag(true)
			w.file(ahead, operator, "earlier", w.request(0.01))
			var origin attempts.Origin
			origin.State(attempts.Newest(w.ctx(), ahead.Index, ahead.IndexLog), r.Index, r.IndexLog)
			require.Greater(w, origin.Basis, r.Index.Seq())
			defer time.AfterFunc(c.lag, func() { r.IndexLog.Lag(false) }).Stop()
			w.takes(c.wait+bookWrite+poolWrite, fmt.Sprint("at a node that lags by ", c.lag), func() error {
				return errorOf2(r.File(attempts.WithOrigin(w.ctx(), origin), operator, "f", w.request(0.02)))
			})
		})
	}
}

func TestTheRoundsThatASubscriptionWaitsFor(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		r, acme := w.rounds("alpha-2"), provider.Caller{Operator: "acme", Limits: access.DefaultLimits}
		f := feed.New(feed.Config{Index: r.IndexLog, Book: r.Book, Now: r.Index.Now, Logger: slog.New(slog.DiscardHandler)})
		w.Cleanup(f.Follow(r.Index))
		const least = poolRead + bookWrite
		write := r.SubscriptionWriter(acme, feed.KeysOf("acme"))
		put := func(lng float64) func() error {
			return func() error {
				return errorOf2(f.Put(w.ctx(), write, "acme", "s", w.plan(0, time.Hour, lng), w.start.Add(time.Hour).UnixMicro()))
			}
		}
		w.takes(least, "a new subscription", put(0.01))
		w.takes(least, "a move", put(0.02))
		w.takes(least, "a deletion", func() error { return f.Delete(w.ctx(), write, "acme", "s") })
		w.takes(least, "a new one after a deletion", put(0.01))
	})
}

func TestTheRoundsThatAReportWaitsFor(t *testing.T) {
	for _, way := range []string{"credential", "giving back", "alpha-2", "charlie-1"} {
		inPool(t, twoNodes, func(w world) {
			home, third := w.rounds("alpha-2"), w.rounds("charlie-1")
			f := w.launch(home.node, w.plan(0, time.Hour, inAlpha))
			report := func() error {
				at := reports.Position{Point: geo.LngLat{Lng: inAlpha}, AltitudeM: 120, Time: time.Now().UnixMicro()}
				switch way {
				case "credential":
					return errorOf(home.Reports.Report(w.ctx(), operator, "f", at))
				case "giving back":
					return errorOf(home.Reports.GiveBack(w.ctx(), operator, "f", at, 0))
				case "alpha-2":
					return errorOf(home.Reports.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at))
				}
				return errorOf(third.Reports.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at))
			}
			w.takes(poolWrite, way+": the first report", report)
			w.takes(poolRead, way+": one that changes nothing", report)
			w.wait(20 * time.Second)
			w.takes(poolWrite, way+": one that renews its place", report)
		})
	}
}

func TestALaggingNodeBelievesNoReportUnderARevokedPass(t *testing.T) {
	for _, name := range []string{"alpha-2", "charlie-2"} {
		inPool(t, twoNodes, func(w world) {
			a, lagging := w.Node("alpha-1"), w.Node(name)
			w.wait(5 * time.Second)
			issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
			require.NoError(w, err)
			acme := provider.Caller{Operator: "acme"}
			w.file(a, acme, "f", w.request(inAlpha))
			f, err := a.Activate(w.ctx(), acme, "f", "")
			require.NoError(w, err)
			lagging.IndexLog.Lag(true)
			require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))

			at := reports.Position{Point: geo.LngLat{Lng: inAlpha}, AltitudeM: 120, Time: time.Now().UnixMicro()}
			w.fails(401, errorOf(lagging.Reports.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at)))
			require.Nil(w, a.Index.Get(f.Entry.ID).Places.Newest(), "it may keep a place, but is not believed")
		})
	}
}

func TestALaggingNodeDoubtsAJumpFromAPlaceThatItHadNotHeardOf(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, lagging := w.Node("alpha-1"), w.Node("alpha-2")
		w.wait(5 * time.Second)
		w.launch(a, w.plan(0, time.Hour, inAlpha))
		lagging.IndexLog.Lag(true)
		at := reports.Position{Point: geo.LngLat{Lng: inAlpha}, AltitudeM: 120, Time: time.Now().UnixMicro()}
		require.NoError(w, errorOf(a.Reports.Report(w.ctx(), operator, "f", at)))

		at.Point.Lng, at.Time = inAlpha+0.03, at.Time+1
		tracking, err := lagging.Reports.Report(w.ctx(), operator, "f", at)
		require.NoError(w, err)
		require.NotEmpty(w, tracking.Doubt)
	})
}

func TestAChangeOfAnyVersionTakesOneBarrierOfThePool(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		r := w.rounds("alpha-1")
		w.file(r.node, operator, "f", w.request(0.01))
		began := time.Now()
		w.file(r.node, operator, "f", &provider.Request{Plan: w.plan(0, time.Hour, 0.03), IfMatch: "*"})
		require.Less(w, time.Since(began), 2*poolRead+poolWrite)
	})
}
