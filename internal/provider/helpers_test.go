package provider_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

type (
	options = providertest.Options
	node    = providertest.Node
)

var (
	operator  = provider.Caller{Operator: "@operator"}
	emergency = provider.Caller{Operator: "@emergency", MaxPriority: 100}
	admin     = provider.Caller{Operator: "@provider", MaxPriority: 100, Provider: true}
)

// The longitudes of the regions' middles.
const inAlpha, inBravo, inCharlie = 0.05, 0.15, 0.25

// world is a pool on a fake clock.
type world struct {
	*testing.T
	*providertest.Pool
	start time.Time
}

func inPool(t *testing.T, o options, test func(w world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(world{t, providertest.New(t, o), time.Now()}) })
}

// outrankFreely is for tests that make costly searches, or many flags, with one huge emergency.
func outrankFreely(c *charter.Charter) {
	c.Quotas.RivalQuotas = charter.RivalQuotas{OutrankingKm2: 1e6, OutrankingMinutes: 1e6, OutrankedFlights: 1e6}
}

// ctx has a request's deadline, and is never late.
func (w world) ctx() context.Context {
	ctx, cancel := context.WithTimeout(attempts.AsDuty(w.Context()), 4500*time.Millisecond)
	w.Cleanup(cancel)
	return ctx
}

func (w world) wait(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (w world) until(sinceStart time.Duration) { w.wait(time.Until(w.start.Add(sinceStart))) }

// plan hops between circles on the equator, staying for stay at each, from a time after the start.
func (w world) plan(from, stay time.Duration, lngs ...float64) *geo.Plan {
	var volumes []geo.Volume
	for i, lng := range lngs {
		start := w.start.Add(from + time.Duration(i)*stay)
		volumes = append(volumes, geo.Volume{
			Center: geo.LngLat{Lng: lng}, RadiusM: 100, FloorM: 100, CeilingM: 150,
			Start: start.UnixMicro(), End: start.Add(stay).UnixMicro(),
		})
	}
	plan, err := geo.NewPlan(volumes)
	require.NoError(w, err)
	return plan
}

// request is for an hour at one place, with details that name it.
func (w world) request(lng float64) *provider.Request {
	return &provider.Request{Plan: w.plan(0, time.Hour, lng), Details: fmt.Appendf(nil, `{"at":%v}`, lng)}
}

func replacing(f *provider.Flight, r *provider.Request) *provider.Request {
	r.IfMatch = f.Entry.Token.String()
	return r
}

func (w world) file(n *node, c provider.Caller, id string, r *provider.Request) *provider.Flight {
	w.Helper()
	f, _, err := n.File(w.ctx(), c, id, r)
	require.NoError(w, err)
	return f
}

func (w world) refused(status int, n *node, c provider.Caller, id string, r *provider.Request) provider.Error {
	w.Helper()
	_, _, err := n.File(w.ctx(), c, id, r)
	return w.fails(status, err)
}

// launch files and activates the operator's flight "f".
func (w world) launch(n *node, plan *geo.Plan) *provider.Flight {
	w.Helper()
	w.file(n, operator, "f", &provider.Request{Plan: plan})
	f, err := n.Activate(w.ctx(), operator, "f", "")
	require.NoError(w, err)
	return f
}

func (w world) read(n *node, id string) *provider.Flight {
	w.Helper()
	f, err := n.Flight(w.ctx(), operator, id)
	require.NoError(w, err)
	return f
}

func (w world) cancel(n *node, c provider.Caller, id string) *provider.Flight {
	w.Helper()
	f, err := n.Cancel(w.ctx(), c, id, "")
	require.NoError(w, err)
	return f
}

func (w world) fails(status int, err error) provider.Error {
	w.Helper()
	e, ok := errors.AsType[*provider.Error](err)
	require.True(w, ok, "wanted %d, got %v", status, err)
	require.Equal(w, status, e.Status, e.Message)
	return *e
}

func (w world) watch(n *node, c provider.Caller) *news.Watcher {
	watcher := n.News.Watch(c)
	w.Cleanup(watcher.Close)
	return watcher
}

// news returns the one piece of news that is waiting, with no time having to pass.
func (w world) news(watcher *news.Watcher) news.News {
	w.Helper()
	synctest.Wait()
	require.Len(w, watcher.Ready(), 1)
	<-watcher.Ready()
	news := watcher.Take()
	require.Len(w, news, 1)
	return news[0]
}

// records counts the keys in a node's book that start with prefix.
func (w world) records(n *node, prefix string) (count int) {
	require.NoError(w, n.Book.Scan(book.Prefix(prefix), func(string, []byte) bool { count++; return true }))
	return count
}

// on gives commands of type C a fate, and delivers all others.
func on[C index.Command](fate func(C) providertest.Fate) func([]byte) providertest.Fate {
	return func(data []byte) providertest.Fate {
		command, _ := index.Decode(data, false, nil)
		if c, ok := command.(C); ok {
			return fate(c)
		}
		return providertest.Deliver
	}
}

func always[T any](fate providertest.Fate) func(T) providertest.Fate {
	return func(T) providertest.Fate { return fate }
}

func ids(entries []*index.Entry) (list []index.ID) {
	for _, e := range entries {
		list = append(list, e.ID)
	}
	return list
}

func errorOf[T any](_ T, err error) error { return err }

func (w world) timeline(n *node) (steps []client.Step, events []string) {
	w.Helper()
	for page := (&client.Timeline{}); page.Steps == nil || page.Next != ""; {
		var err error
		page, err = n.Timeline(w.ctx(), operator, "f", page.Next)
		require.NoError(w, err)
		steps = append(steps, page.Steps...)
	}
	for _, s := range steps {
		events = append(events, s.Event)
	}
	return steps, events
}
