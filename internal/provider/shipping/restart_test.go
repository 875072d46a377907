package shipping_test

import (
	"context"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/shipping"
)

// restartBoth restarts each node's shipper twice, in turn, and sooner than any whole book or turn of changes.
// While a node is down, a flight that it knew closes.
func (w *world) restartBoth(a, b shipper) {
	for range 2 {
		for _, s := range []*shipper{&a, &b} {
			id := w.file()
			s.Finish(w.ctx())
			s.stop()
			w.cancel(id)
			w.wait(time.Second)
			if s == &a {
				a = w.ship(w.a)
			} else {
				b = w.ship(w.b)
			}
		}
	}
}

func TestARollingRestartLosesNothingWhileNoWholeBookArrives(t *testing.T) {
	for name, fault := range map[string]func(context.Context, string) error{"it is slow": hanging, "the store has no room for it": down} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.ship(w.a), w.ship(w.b)
				w.work(7 * time.Second)
				w.bucket.hinder(onlyWholes(fault))
				w.restartBoth(a, b)
				w.work(40 * time.Second)
				require.WithinDuration(w, time.Now(), w.fetch().Reach(), shipping.MostLost)
				require.Empty(w, w.requireCurrent().flaws)

				w.bucket.hinder(nil)
				w.wait(2 * time.Minute)
				require.Empty(w, w.bucket.names("alpha-1", ".opening"))
				require.Empty(w, w.requireCurrent().flaws)
			})
		})
	}
}

func TestRunsAreNotJoinedAcrossAGap(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ship(w.a).stop()
		w.bucket.hinder(onlyWholes(hanging))
		w.file()
		w.ship(w.b)
		later := w.file()
		w.wait(shipping.MostLost)
		g := w.fetch()
		require.Equal(w, []bool{true, false}, []bool{g.EndsEarly, g.has(later)})
		require.Contains(w, g.flaws, "had not finished sending it")
	})
}

// The later run's first changes would undo part of what the earlier run's book has.
func TestAJoinThatBreaksBeforeItHasCaughtUpIsNotUsed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.bucket.hinder(onlyWholes(hanging))
		w.ship(w.b)
		w.work(10 * time.Second)
		w.bucket.hinder(nil)
		a := w.ship(w.a)
		w.work(4 * time.Second)
		a.stop()
		w.work(4 * time.Second)
		for _, name := range []string{w.bucket.names("alpha-1", ".changes")[0], w.bucket.names("alpha-2", ".changes")[1]} {
			w.bucket.edit(func() { w.bucket.content[name][500]++ })
		}
		g := w.fetch()
		require.Equal(w, []any{"alpha-1", true, true}, []any{g.Node(), g.EndsEarly, g.has("flight-10")})
	})
}

func TestANodeThatIsToldToStopShipsItsLastWrites(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.ship(w.a)
		id := w.file()
		s.Finish(w.ctx())
		s.stop()
		require.True(w, w.fetch().has(id))
	})
}

// Under its old name, a cut book would hide and then delete the backup that has what it lost.
func TestACutBookIsNotShippedUntilItHasItsNewName(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ship(w.a).stop()
		before := w.bucket.names("alpha-1", "")
		cuts, err := access.OpenCuts(w.TempDir())
		require.NoError(w, err)
		require.NoError(w, cuts.Note())
		w.a.Reconfigure(w, func(c *provider.Config) { c.Folder, c.Cuts = w.TempDir(), cuts })
		w.ship(w.a)
		w.wait(shipping.MostLost)
		oldBook := path.Dir(path.Dir(before[0]))
		require.Equal(w, before, slices.DeleteFunc(w.bucket.names("alpha-1", ""), func(name string) bool { return !strings.HasPrefix(name, oldBook) }))
		require.ErrorContains(w, w.tryFetch("").err, "name one of the store's books")
	})
}

func TestABookThatNeverArrivedIsNotBlamedOnTheKey(t *testing.T) {
	inWorld(t, func(w *world) {
		w.bucket.hinder(onlyWholes(hanging))
		w.ship(w.a)
		require.ErrorContains(w, w.tryFetch("").err, "no whole book has reached")
	})
}
