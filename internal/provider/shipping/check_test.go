package shipping_test

import (
	"errors"
	"maps"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/shipping"
)

// requireHonestAge compares the age that a node gives with what a fetch gets.
func (w *world) requireHonestAge(s shipper) {
	w.Helper()
	if g := w.tryFetch(""); g.err != nil {
		require.Greater(w, w.age(s), time.Hour.Seconds(), "%v", g.err)
	} else {
		require.GreaterOrEqual(w, w.age(s)+1, time.Since(g.Reach()).Seconds())
	}
}

func TestAHoleInTheStoreShowsInTheAgeAndIsMended(t *testing.T) {
	for name, c := range map[string]struct {
		harm       func(w *world)
		seenWithin time.Duration
	}{
		"it was unmounted": {func(w *world) {
			var mounted map[string][]byte
			w.bucket.edit(func() { mounted, w.bucket.content = w.bucket.content, map[string][]byte{} })
			w.bucket.hinder(nil)
			w.work(8 * time.Second)
			w.bucket.edit(func() { w.bucket.content = mounted })
			w.bucket.hinder(onlyWholes(down))
		}, shipping.Interval},
		"it was emptied": {func(w *world) { w.bucket.edit(func() { clear(w.bucket.content) }) }, shipping.Interval},
		"an old object was deleted": {func(w *world) {
			require.NoError(w, w.bucket.Delete(w.ctx(), w.bucket.names("alpha-1", ".changes")[1:2]))
		}, time.Minute},
		"the whole book was deleted": {func(w *world) {
			require.NoError(w, w.bucket.Delete(w.ctx(), w.bucket.names("alpha-1", ".whole")))
		}, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.shipWholeEvery(w.a, time.Hour)
				w.work(20 * time.Second)
				w.bucket.hinder(onlyWholes(down))
				c.harm(w)
				w.wait(c.seenWithin)
				w.requireHonestAge(s)
				w.bucket.hinder(nil)
				w.work(20 * time.Second)
				w.requireCurrent()
				require.LessOrEqual(w, w.age(s), shipping.Interval.Seconds())
			})
		})
	}
}

func TestASoundRunIsNeverBegunAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.ship(w.a)
		w.ship(w.b)
		runs := map[string]bool{}
		for range 200 {
			w.work(time.Second)
			require.LessOrEqual(w, w.age(s), shipping.Interval.Seconds())
			for _, name := range w.bucket.names("alpha-1", "") {
				runs[name[:strings.LastIndex(name, "/")]] = true
			}
		}
		require.Len(w, runs, 1)
	})
}

func TestABookThatHasGoneBackIsShippedUnderANewName(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ship(w.a).stop()
		// The store is as a book with a far longer log left it.
		position := regexp.MustCompile(`(/\d{10})-\d+-`)
		w.bucket.edit(func() {
			for name, content := range maps.Clone(w.bucket.content) {
				delete(w.bucket.content, name)
				w.bucket.content[position.ReplaceAllString(name, "$1-1000000-")] = content
			}
		})
		w.ship(w.a)
		w.ship(w.b)
		w.wait(shipping.MostLost)
		id := w.file()
		w.wait(shipping.Interval)
		several, _ := errors.AsType[*shipping.SeveralBooksError](w.tryFetch("").err)
		require.NotNil(w, several)
		require.Equal(w, 2, strings.Count(several.Error(), "--book"))
		require.True(w, w.tryFetch(several.Latest).has(id))
	})
}

func TestABrokenDownloadIsNotTakenForDamage(t *testing.T) {
	for _, kind := range []string{".whole", ".changes"} {
		inWorld(t, func(w *world) {
			w.ship(w.a)
			w.ship(w.b)
			w.work(10 * time.Second)
			w.bucket.broken = func(name string) bool { return strings.HasSuffix(name, kind) }
			require.ErrorContains(w, w.tryFetch("").err, "may be sound, so try again")
			w.bucket.broken = func(name string) bool { return strings.HasSuffix(name, kind) && strings.Contains(name, "/alpha-2-") }
			w.requireCurrent()
		})
	}
}
