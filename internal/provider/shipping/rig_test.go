package shipping_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/shipping"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	wholeEvery = time.Minute
	retention  = 5 * time.Minute
)

var (
	operator = provider.Caller{Operator: "@operator"}
	admin    = provider.Caller{Operator: "@provider", MaxPriority: 100, Provider: true}
	secret   = bytes.Repeat([]byte{7}, 32)
	errDown  = errors.New("the store is down")
)

// memory is a bucket on the simulated clock.
type memory struct {
	mu      sync.Mutex
	content map[string][]byte
	stored  map[string]time.Time
	// before runs before each put, which fails with its error.
	before func(ctx context.Context, name string) error
	// broken names the objects whose downloads break half way.
	broken func(name string) bool
}

func (m *memory) edit(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *memory) hinder(before func(context.Context, string) error) {
	m.edit(func() { m.before = before })
}

func (m *memory) Put(ctx context.Context, name string, r io.Reader) error {
	var before func(context.Context, string) error
	if m.edit(func() { before = m.before }); before != nil {
		if err := before(ctx, name); err != nil {
			return err
		}
	}
	content, err := io.ReadAll(r)
	if err == nil {
		m.edit(func() { m.content[name], m.stored[name] = content, time.Now() })
	}
	return err
}

func (m *memory) Get(_ context.Context, name string) (io.ReadCloser, error) {
	var content []byte
	if m.edit(func() { content = m.content[name] }); content == nil {
		return nil, fs.ErrNotExist
	}
	if m.broken != nil && m.broken(name) {
		return io.NopCloser(io.MultiReader(bytes.NewReader(content[:len(content)/2]), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
	}
	return io.NopCloser(bytes.NewReader(content)), nil
}

func (m *memory) Has(_ context.Context, name string) (has bool, _ error) {
	m.edit(func() { _, has = m.content[name] })
	return has, nil
}

func (m *memory) List(_ context.Context, folder string) (objects []bucket.Object, _ error) {
	m.edit(func() {
		for name, content := range m.content {
			if strings.HasPrefix(name, folder+"/") {
				objects = append(objects, bucket.Object{Name: name, SizeBytes: int64(len(content)), Stored: m.stored[name]})
			}
		}
	})
	return objects, nil
}

func (m *memory) Delete(_ context.Context, names []string) error {
	for _, name := range names {
		m.edit(func() { delete(m.content, name) })
	}
	return nil
}

// names lists a node's objects of one kind, each run's in order.
func (m *memory) names(node, kind string) (names []string) {
	m.edit(func() { names = slices.Sorted(maps.Keys(m.content)) })
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.Contains(name, "/"+node+"-") || !strings.HasSuffix(name, kind)
	})
}

// world is a pool on a simulated clock, whose provider alpha has two nodes and a store.
type world struct {
	*testing.T
	*providertest.Pool
	a, b   *providertest.Node
	bucket *memory
	store  *shipping.Store
	key    *age.HybridIdentity
	filed  int
}

func inWorld(t *testing.T, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, Pool: providertest.New(t, providertest.Options{Nodes: 2, Retention: retention})}
		w.a, w.b = w.Node("alpha-1"), w.Node("alpha-2")
		w.bucket = &memory{content: map[string][]byte{}, stored: map[string]time.Time{}}
		w.store = shipping.NewStore(w.bucket, w.Charter.Pool, "alpha", secret)
		w.key, _ = age.GenerateHybridIdentity()
		test(w)
	})
}

func (w *world) ctx() context.Context {
	ctx, cancel := context.WithTimeout(attempts.AsDuty(w.Context()), 4500*time.Millisecond)
	w.Cleanup(cancel)
	return ctx
}

func (w *world) wait(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

type shipper struct {
	*shipping.Shipper
	stop func()
}

func (w *world) ship(n *providertest.Node) shipper { return w.shipWholeEvery(n, wholeEvery) }

func (w *world) shipWholeEvery(n *providertest.Node, d time.Duration) shipper {
	s := shipping.New(shipping.Config{
		Store: w.store, Recipients: []age.Recipient{w.key.Recipient()}, Node: n.Name, Keeper: n.Backups, Ready: n.MayShip,
		Retention: n.Retention, Logger: slog.New(slog.DiscardHandler),
	})
	s.ShipWholeEvery(d)
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	stop := func() { cancel(); running.Wait() }
	w.Cleanup(stop)
	w.wait(time.Second / 10) // So that no later wait of whole seconds ends at the instant of a turn.
	return shipper{s, stop}
}

// age reads airpact_backup_age_seconds.
func (w *world) age(s shipper) float64 {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(s.Shipper)
	families, err := registry.Gather()
	require.NoError(w, err)
	require.Equal(w, "airpact_backup_age_seconds", families[0].GetName())
	return families[0].GetMetric()[0].GetGauge().GetValue()
}

func detailsOf(id string) []byte { return fmt.Appendf(nil, `{"cargo":"cargo of %s."}`, id) }

func (w *world) plan(place int) *geo.Plan {
	now := time.Now()
	plan, err := geo.NewPlan([]geo.Volume{{
		Center: geo.LngLat{Lng: 0.05, Lat: 0.001 * float64(place)}, RadiusM: 10, FloorM: 100, CeilingM: 150, Start: now.UnixMicro(), End: now.Add(time.Hour).UnixMicro(),
	}})
	require.NoError(w, err)
	return plan
}

// file files a flight in a place of its own, and returns its id.
func (w *world) file() string {
	w.filed++
	id := fmt.Sprint("flight-", w.filed)
	_, _, err := w.a.File(w.ctx(), operator, id, &provider.Request{Plan: w.plan(w.filed), Details: detailsOf(id)})
	require.NoError(w, err)
	return id
}

func (w *world) cancel(id string) {
	_, err := w.a.Cancel(w.ctx(), operator, id, "")
	require.NoError(w, err)
}

// work files a flight each second, and cancels every other one.
func (w *world) work(d time.Duration) {
	for i := range d / time.Second {
		if id := w.file(); i%2 == 0 {
			w.cancel(id)
		}
		w.wait(time.Second)
	}
}

// got is the outcome of a fetch.
type got struct {
	*shipping.Fetched
	file  []byte
	flaws string
	err   error
}

func (g got) has(id string) bool { return bytes.Contains(g.file, detailsOf(id)) }

func (w *world) tryFetch(name string) (g got) {
	g.Fetched, g.err = w.store.Fetch(w.Context(), shipping.Request{
		Keys: []age.Identity{w.key}, Book: name, Flawed: func(flaw error) { g.flaws += flaw.Error() + "\n" },
	})
	if g.err == nil {
		defer g.Close()
		var file bytes.Buffer
		require.NoError(w, g.Save(&file))
		g.file = file.Bytes()
	}
	return g
}

func (w *world) fetch() got {
	w.Helper()
	g := w.tryFetch("")
	require.NoError(w, g.err)
	return g
}

// records leaves out what differs between two backups of a book that is still: their own events, and the index's ticks.
func (w *world) records(file []byte) map[string]string {
	records := map[string]string{}
	_, err := book.ReadBackup(bytes.NewReader(file), func(key string, value []byte) error {
		if key == "z5" || key == "z6z5" {
			value = regexp.MustCompile(`"(seq|reach)":\d+`).ReplaceAll(value, nil)
		}
		if strings.HasPrefix(key, "z2k1w") { // Like the reach, the time that a node has listened for reports moves while the book is still.
			key = "z2k1w"
		}
		if !strings.HasPrefix(key, "e1backup") {
			records[key] = string(value)
		}
		return nil
	})
	require.NoError(w, err)
	return records
}

// requireCurrent waits for the book to be still, and compares what has been shipped with a backup by hand.
func (w *world) requireCurrent() got {
	w.Helper()
	byHand := func() map[string]string {
		var file bytes.Buffer
		require.NoError(w, w.a.Backups.Save(w.ctx(), "test", &file))
		return w.records(file.Bytes())
	}
	var was map[string]string
	for now := byHand(); !maps.Equal(was, now); was, now = now, byHand() {
		w.wait(shipping.Interval)
	}
	g := w.fetch()
	require.False(w, g.EndsEarly)
	require.Equal(w, was, w.records(g.file))
	return g
}

// loseBook leaves the book empty.
func (w *world) loseBook() {
	require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
	_ = w.b.CheckSettings(w.ctx()) // It has no seconder yet.
	require.NoError(w, errors.Join(w.a.CheckSettings(w.ctx()), w.b.CheckSettings(w.ctx())))
}

func (w *world) restoreEmpty() {
	var empty bytes.Buffer
	require.NoError(w, book.WriteEmptyBackup(&empty, w.a.Backups.Owner()))
	_, err := w.a.Backups.RestoreFile(w.ctx(), "test", &empty)
	require.NoError(w, err)
}
