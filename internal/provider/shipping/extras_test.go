package shipping_test

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/shipping"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func (w *world) countRecords(g got, prefix string) int {
	return len(slices.DeleteFunc(slices.Collect(maps.Keys(w.records(g.file))), func(key string) bool { return !strings.HasPrefix(key, prefix) }))
}

func (w *world) reserve(id index.ID) {
	_, _, err := w.a.Commit(w.ctx(), admin, id, &provider.Request{Plan: w.plan(-int(id[0]))})
	require.NoError(w, err)
}

func TestRawEntriesAndTermsAreShippedAsTheyChange(t *testing.T) {
	inWorld(t, func(w *world) {
		w.reserve(index.ID{1})
		w.ship(w.b)
		w.reserve(index.ID{2})
		require.NoError(w, w.a.PutTerms(w.ctx(), admin, []index.Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 1}}))
		g := w.requireCurrent()
		require.Equal(w, 2, w.countRecords(g, "z4"))
		require.Contains(w, w.records(g.file)["z5"], "terms")
		_, err := w.a.Remove(w.ctx(), admin, index.ID{1}, "")
		require.NoError(w, err)
		require.Equal(w, 1, w.countRecords(w.requireCurrent(), "z4"))
	})
}

func TestStepsAreShippedWhileTheBookHasYetToGetThem(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ship(w.b)
		w.wait(shipping.Interval - time.Second/2)
		w.Weaken() // A step waits a second to be certified.
		w.file()
		w.wait(time.Second / 2)
		require.Equal(w, 1, w.countRecords(w.fetch(), "z2"+records.StepPrefix))
		w.Certify()
		w.wait(time.Minute)
		require.Zero(w, w.countRecords(w.requireCurrent(), "z2"+records.StepPrefix))
	})
}

func TestWhatOnlyTheLogsHoldIsShippedWhileThePoolIsAway(t *testing.T) {
	inWorld(t, func(w *world) {
		var replays atomic.Int64
		w.b.Reconfigure(w, func(c *provider.Config) {
			c.ListStored = func(context.Context) (*backup.Listing, error) {
				replays.Add(1)
				return backup.List(w.a.Index, "alpha"), nil
			}
		})
		w.file()
		w.ship(w.b)
		w.b.IndexLog.Cut(true)
		w.file()
		w.wait(20 * time.Second)
		require.Zero(w, replays.Load(), "a failover costs no replay")
		w.wait(time.Minute)
		require.EqualValues(w, 1, replays.Load())
		var byHand bytes.Buffer
		require.NoError(w, w.b.Backups.Save(w.ctx(), "test", &byHand))
		g := w.fetch()
		require.Equal(w, 1, w.countRecords(g, "z6z1"))
		require.Equal(w, w.records(byHand.Bytes()), w.records(g.file))

		w.b.IndexLog.Cut(false)
		w.wait(shipping.MostLost)
		require.Zero(w, w.countRecords(w.requireCurrent(), "z6"))
	})
}
