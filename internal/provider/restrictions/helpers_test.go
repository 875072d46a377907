package restrictions_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/restrictions"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

type options = providertest.Options

var admin = provider.Caller{Operator: "@provider", MaxPriority: 100, Provider: true}

// world is a pool on a fake clock. near and far are two nodes of the authority's provider.
type world struct {
	*testing.T
	*providertest.Pool
	start     time.Time
	near, far *providertest.Node
}

func inPool(t *testing.T, o options, test func(w world)) {
	t.Helper()
	o.Nodes = 3
	synctest.Test(t, func(t *testing.T) {
		pool := providertest.New(t, o)
		w := world{t, pool, time.Now(), pool.Node("alpha-2"), pool.Node("alpha-1")}
		w.wait(2 * time.Second)
		test(w)
	})
}

func (w world) wait(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// ctx is that of a request that is never late.
func (w world) ctx() context.Context { return attempts.AsDuty(w.Context()) }

// plain is the context of a request with no basis that has just reached its machine.
func (w world) plain() context.Context {
	return attempts.WithOrigin(w.Context(), attempts.Origin{Arrived: time.Now()})
}

// try is the context of a try of a named call that is sent now, with the newest basis.
func (w world) try(call string, repeats uint64) context.Context {
	return attempts.WithOrigin(w.Context(), attempts.Origin{Basis: w.far.Index.Seq(), Stated: true, Call: call, Repeats: repeats})
}

// plan closes a circle on the equator for an hour.
func (w world) plan(lng float64) *geo.Plan {
	plan, err := geo.NewPlan([]geo.Volume{{
		Center: geo.LngLat{Lng: lng}, RadiusM: 100, FloorM: 100, CeilingM: 150, Start: w.start.UnixMicro(), End: w.start.Add(time.Hour).UnixMicro(),
	}})
	require.NoError(w, err)
	return plan
}

// edition has the longitude of each zone, by its name.
type edition map[string]float64

func (w world) file(e edition) *geozone.File {
	file := new(geozone.File)
	for _, name := range slices.Sorted(maps.Keys(e)) {
		file.Zones = append(file.Zones, geozone.Zone{Name: name, Plan: w.plan(e[name])})
	}
	return file
}

// inForce names the present edition of the set "land".
func inForce(n *providertest.Node) string {
	authority := n.Index.Charter().Authorities[0].ID
	return n.Index.EditionName(authority, "land", n.Index.SetEdition(authority, "land").Until)
}

// send makes one try of an import that replaces the present edition. upload, if it is not nil, runs while the file arrives.
func send(ctx context.Context, n *providertest.Node, file *geozone.File, upload func()) (*client.Imported, error) {
	return sendFor(ctx, n, inForce(n), file, upload)
}

func sendFor(ctx context.Context, n *providertest.Node, replaces string, file *geozone.File, upload func()) (*client.Imported, error) {
	m, err := n.BeginImport(ctx, admin, "land", replaces)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	if upload != nil {
		upload()
	}
	return m.Run(ctx, always(admin), file)
}

func always(c provider.Caller) restrictions.Standing {
	return func() (provider.Caller, error) { return c, nil }
}

// imports puts an edition in force at the far node.
func (w world) imports(e edition) *client.Imported {
	w.Helper()
	done, err := send(w.ctx(), w.far, w.file(e), nil)
	require.NoError(w, err)
	return done
}

// zone returns the restriction of a zone of "land", as a rival sees it.
func (w world) zone(name string) *index.Entry {
	entries, _ := w.Node("bravo-1").Index.All()
	for e := range entries {
		if e.Notice != nil && e.Notice.Zone == "land/"+name {
			return e
		}
	}
	return nil
}

// holds demands that a rival sees an edition, and no other restriction.
func (w world) holds(want edition) {
	w.Helper()
	synctest.Wait()
	require.EqualValues(w, len(want), w.Node("bravo-1").Index.Usage("alpha").Entries)
	for name, lng := range want {
		require.NotNil(w, w.zone(name), name)
		require.Equal(w, w.plan(lng).Volumes(), w.zone(name).Plan.Volumes(), name)
	}
}

// before runs meanwhile once, just before the near node proposes a command of type C, and gives that command a fate.
func before[C index.Command](w world, fate providertest.Fate, meanwhile func()) {
	var once sync.Once
	w.near.IndexLog.Intercept(func(data []byte) providertest.Fate {
		given := providertest.Deliver
		if command, _ := index.Decode(data, false, nil); command != nil {
			if _, ok := command.(C); ok {
				once.Do(func() { meanwhile(); given = fate })
			}
		}
		return given
	})
}

func (w world) fails(status int, err error) {
	w.Helper()
	e, ok := errors.AsType[*provider.Error](err)
	require.True(w, ok, "wanted %d, got %v", status, err)
	require.Equal(w, status, e.Status, e.Message)
}

func errorOf[T any](_ T, err error) error { return err }
