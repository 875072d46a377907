package history_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

var (
	operator = provider.Caller{Operator: "@operator"}
	names    = []string{"alpha-1", "bravo-1", "charlie-1"}
)

// world is three providers on a fake clock, whose first hour of history has just begun.
type world struct {
	*testing.T
	*providertest.Pool
	keepers   sync.Map // of *keeper, by node
	retention atomic.Int64
	dials     atomic.Int64
	// dialTakes is how long a connection takes to open.
	dialTakes atomic.Int64
	// maxBytes is for the keepers that start from now on.
	maxBytes int64
	// keySuffix gives those keepers other keys than the first charter lists.
	keySuffix string
}

type keeper struct {
	*history.History
	world     *world
	name, dir string
	serve     func(string, net.Conn)
	stop      func()
}

func (k *keeper) Listen(_ func(string, string, []byte), _ func(string), serve func(string, net.Conn)) {
	k.serve = serve
}

func (k *keeper) Dial(ctx context.Context, to string) (net.Conn, error) {
	k.world.dials.Add(1)
	if takes := k.world.dialTakes.Load(); takes > 0 {
		select {
		case <-time.After(time.Duration(takes)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	peer, up := k.world.keepers.Load(to)
	if !up {
		return nil, errors.New("down")
	}
	near, far := net.Pipe()
	go peer.(*keeper).serve(k.name, far)
	return near, nil
}

func inWorld(t *testing.T, test func(w *world)) { inWorldOf(t, 1, test) }

// inWorldOf lists so many nodes for each provider, and keeps history at the first.
func inWorldOf(t *testing.T, nodes int, test func(w *world)) {
	inWorldWith(t, providertest.Options{Nodes: nodes}, test)
}

func inWorldWith(t *testing.T, options providertest.Options, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - time.Second)
		w := &world{T: t, Pool: providertest.New(t, options)}
		w.retention.Store(int64(24 * time.Hour))
		for _, name := range names {
			w.start(name, t.TempDir())
		}
		w.wait(2 * time.Second)
		test(w)
	})
}

func (w *world) start(name, dir string) *keeper {
	k := &keeper{world: w, name: name, dir: dir}
	n := cmp.Or(w.Node(name), w.Node(names[0])) // One that the first charter lacks shares an index.
	k.History = history.New(history.Config{
		Node: name, Key: providertest.Key(name + w.keySuffix), Dir: dir, Index: n.Index, Network: k, MaxBytes: w.maxBytes,
		Retention: func() time.Duration { return time.Duration(w.retention.Load()) }, Logger: slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx, n.IndexLog.IsCertified) })
	k.stop = func() { w.keepers.CompareAndDelete(name, k); cancel(); running.Wait() }
	w.Cleanup(k.stop)
	w.keepers.Store(name, k)
	return k
}

func (w *world) keeper(name string) *keeper {
	k, _ := w.keepers.Load(name)
	return k.(*keeper)
}

func (w *world) wait(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// skip moves every clock on at once.
func (w *world) skip(total time.Duration) {
	for _, name := range names {
		w.Node(name).SetClock(total)
	}
	w.wait(time.Second)
}

func (w *world) now() int64 { return w.Node(names[0]).Index.Present() }

func (w *world) area(at int64) *geo.Plan {
	area, err := geo.NewArea(geo.Volume{Center: geo.LngLat{Lng: 0.1}, RadiusM: 8000, CeilingM: 1000, Start: at, End: at + 1})
	require.NoError(w, err)
	return area
}

// file files or changes a flight, which has a place of its own.
func (w *world) file(flight int, after, lasts time.Duration) {
	start := w.now() + after.Microseconds()
	plan, err := geo.NewPlan([]geo.Volume{{
		Center: geo.LngLat{Lng: 0.01 * float64(flight%20), Lat: 0.01 * float64(flight/20%4)}, RadiusM: 100, FloorM: 100, CeilingM: 150,
		Start: start, End: start + lasts.Microseconds(),
	}})
	require.NoError(w, err)
	n := w.Node(names[flight%3])
	if _, _, err := n.File(attempts.AsDuty(w.Context()), operator, fmt.Sprint(flight), &provider.Request{Plan: plan}); err != nil {
		_, _, _ = n.File(attempts.AsDuty(w.Context()), operator, fmt.Sprint(flight), &provider.Request{Plan: plan, IfMatch: "*"})
	}
}

// sample is what a query showed.
type sample struct {
	at   int64
	held []string
}

func (w *world) sample() sample {
	synctest.Wait()
	s := sample{at: w.now()}
	var page index.Page
	_ = w.Node(names[0]).Index.QueryInto(context.Background(), &page, w.area(s.at), index.ID{}, 1000) // It has no deadline to miss.
	for _, m := range page.Matches {
		s.held = append(s.held, fmt.Sprint(m.Entry.ID, m.Entry.Token, m.Entry.State, m.Entry.Custodian))
	}
	return s
}

func (w *world) ask(name string, at int64) (*client.History, error) {
	answer, _, err := w.keeper(name).At(w.Context(), at, w.area(at), 0)
	return answer, err
}

func (w *world) requireShows(name string, s sample) *client.History {
	w.Helper()
	answer, err := w.ask(name, s.at)
	require.NoError(w, err)
	var held []string
	for _, h := range answer.Holdings {
		held = append(held, h.ID+" "+h.Token+" "+h.State+h.Custodian)
	}
	require.ElementsMatch(w, s.held, held, "at %v", answer.At)
	require.True(w, answer.Proved)
	_, err = history.Verify(answer, w.Charter)
	require.NoError(w, err)
	return answer
}

func TestHistoryShowsWhatQueriesShowed(t *testing.T) {
	inWorld(t, func(w *world) {
		random := rand.New(rand.NewPCG(1, 2))
		var samples []sample
		most := 0
		for step := range 400 {
			flight := step/10 + random.IntN(20)
			switch n, id := w.Node(names[flight%3]), fmt.Sprint(flight); random.IntN(8) {
			case 0:
				_, _ = n.Cancel(attempts.AsDuty(w.Context()), operator, id, "")
			case 1:
				_, _ = n.Activate(attempts.AsDuty(w.Context()), operator, id, "")
			default:
				w.file(flight, time.Duration(random.IntN(60)-20)*time.Second, time.Duration(30+random.IntN(1<<random.IntN(14)))*time.Second)
			}
			samples = append(samples, w.sample())
			most = max(most, len(samples[step].held))
			w.wait(time.Duration(1+random.IntN(2)) * time.Second)
			if step == 250 {
				w.skip(61 * time.Minute)
			}
		}
		require.Greater(t, most, 8)
		_, err := w.ask(names[0], w.now())
		require.ErrorIs(t, err, history.ErrTooRecent)
		w.wait(time.Minute + 5*time.Second)
		for i, s := range samples {
			w.requireShows(names[i%3], s)
		}
	})
}

func TestHistoryIsProvedOverSlowLinks(t *testing.T) {
	inWorldWith(t, providertest.Options{Nodes: 1, Charter: func(c *charter.Charter) { c.RoundTripMS = 1400 }}, func(w *world) {
		w.dialTakes.Store(int64(2 * w.Charter.RoundTrip())) // TCP and TLS
		w.file(8, 0, time.Hour)
		w.wait(time.Second)
		s := w.sample()
		w.wait(time.Minute + 5*time.Second)
		w.requireShows(names[0], s)
	})
}

func TestAnAlteredAnswerDoesNotVerify(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file(8, 0, time.Hour)
		w.file(9, 0, time.Hour)
		w.wait(time.Second)
		s := w.sample()
		w.wait(time.Minute + 5*time.Second)
		for what, alter := range map[string]func(*client.History){
			"owner":      func(h *client.History) { h.Holdings[0].Provider = "delta" },
			"ceiling":    func(h *client.History) { h.Holdings[1].Volumes[0].CeilingM++ },
			"datum":      func(h *client.History) { h.Holdings[1].Volumes[0].Datum = &client.Datum{Above: "takeoff"} },
			"time":       func(h *client.History) { h.At = h.At.Add(time.Minute) },
			"early time": func(h *client.History) { h.At = h.Proof.From },
			"root":       func(h *client.History) { h.Proof.Root[0]++ },
			"caveat":     func(h *client.History) { h.Proof.Incomplete = []string{"alpha"} },
			"one signer": func(h *client.History) { h.Proof.Signatures = append(h.Proof.Signatures[:1], h.Proof.Signatures[0]) },
		} {
			answer := w.requireShows(names[0], s)
			alter(answer)
			_, err := history.Verify(answer, w.Charter)
			require.Error(t, err, what)
		}
	})
}

func TestMissedAndDamagedPagesAreFetchedAndNeverGuessed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file(8, 0, time.Hour)
		w.wait(70 * time.Second)
		away := w.keeper("alpha-1")
		away.stop()
		w.file(9, 0, time.Hour)
		w.wait(2 * time.Minute)
		missed := w.sample()
		require.Len(t, missed.held, 2)
		w.wait(3 * time.Minute)

		w.start("alpha-1", away.dir)
		_, err := w.ask("alpha-1", missed.at)
		require.ErrorIs(t, err, history.ErrMissing)
		w.wait(2 * time.Second)
		w.requireShows("alpha-1", missed)

		w.wait(time.Minute) // The node no longer has that answer in memory.

		// The hour's first page is the only one that has flight 8.
		files, err := filepath.Glob(filepath.Join(away.dir, "0*"))
		require.NoError(t, err)
		data, err := os.ReadFile(files[0])
		require.NoError(t, err)
		data[len(data)/2] ^= 4
		require.NoError(t, os.WriteFile(files[0], data, 0o600))
		_, err = w.ask("alpha-1", missed.at)
		require.ErrorIs(t, err, history.ErrMissing)
		w.wait(time.Minute)
		w.requireShows("alpha-1", missed)
	})
}

func TestOneRivalCannotSupplyAPageOnItsWordAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.keeper("alpha-1").stop()
		w.keeper("charlie-1").stop()
		w.file(8, 0, time.Hour)
		w.wait(time.Second)
		at := w.now()
		w.wait(2 * time.Minute)
		answer, err := w.ask("bravo-1", at)
		require.NoError(t, err)
		require.Len(t, answer.Holdings, 1)
		require.False(t, answer.Proved)

		w.start("alpha-1", t.TempDir())
		w.wait(time.Minute)
		_, err = w.ask("alpha-1", at)
		require.ErrorIs(t, err, history.ErrMissing)
	})
}

func TestAPageStaysForTheRetentionPeriodAndGoesWithItsHour(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retention.Store(int64(5 * time.Minute))
		w.file(8, 0, time.Minute)
		w.wait(time.Second)
		s := w.sample()
		w.wait(4*time.Minute + 50*time.Second)
		w.requireShows("alpha-1", s)
		pages := func() []string {
			files, err := filepath.Glob(filepath.Join(w.keeper("alpha-1").dir, "0*"))
			require.NoError(t, err)
			return files
		}
		early := pages()
		require.GreaterOrEqual(t, len(early), 4)

		w.skip(55 * time.Minute) // The next hour begins in a few seconds.
		w.wait(4*time.Minute + 30*time.Second)
		require.Subset(t, pages(), early)
		w.wait(time.Minute)
		require.Len(t, pages(), 5)
		require.NotContains(t, pages(), early[len(early)-1])
	})
}

func TestAMissedPageShorterThanAMinuteIsAskedForAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file(8, 0, time.Hour)
		w.wait(20 * time.Second)
		w.skip(10 * time.Second) // The next page begins in mid-minute.
		w.wait(3 * time.Second)
		away := w.keeper("alpha-1")
		away.stop()
		w.start("alpha-1", away.dir)
		missed := w.sample()
		w.wait(time.Minute - time.Duration(w.now())*time.Microsecond%time.Minute - time.Second)

		peers := []*keeper{w.keeper("bravo-1"), w.keeper("charlie-1")}
		for _, k := range peers {
			w.keepers.Delete(k.name)
		}
		w.wait(3 * time.Second)
		_, err := w.ask("alpha-1", missed.at)
		require.Error(t, err)
		for _, k := range peers {
			w.keepers.Store(k.name, k)
		}
		w.wait(10 * time.Second)
		_, err = w.ask("alpha-1", missed.at)
		require.NoError(t, err)
	})
}

func TestAQuestionReachesNoPeerAndOldPagesGo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file(8, 0, time.Minute)
		w.wait(time.Second)
		s := w.sample()
		w.wait(90 * time.Second)
		dials := w.dials.Load()
		w.requireShows("alpha-1", s)
		synctest.Wait()
		require.Equal(t, dials, w.dials.Load())

		w.retention.Store(int64(2 * time.Minute))
		w.skip(3 * time.Hour)
		w.wait(4 * time.Minute)
		_, err := w.ask("alpha-1", s.at)
		require.ErrorIs(t, err, history.ErrTooOld)
		var files []string
		require.NoError(t, filepath.WalkDir(w.keeper("alpha-1").dir, func(path string, entry os.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files = append(files, path)
			}
			return err
		}))
		require.NotEmpty(t, files)
		for _, path := range files {
			require.Greater(t, filepath.Base(path), fmt.Sprintf("%017d", w.now()-(10*time.Minute).Microseconds()))
		}
	})
}
