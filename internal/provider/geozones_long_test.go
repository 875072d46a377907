package provider_test

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

// importBesideAColleague runs an edition that adds zones, and then changes "a" and lifts "b". A colleague replaces
// both as it begins. each runs before every addition. It demands that the colleague's versions stay.
func (w world) importBesideAColleague(adds int, each func()) (*client.Imported, error) {
	n := w.Node("alpha-1")
	w.importNamed(n, map[string]float64{"a": 0.01, "b": 0.02})
	var zones []index.ID
	entries, _ := n.Index.All()
	for e := range entries {
		zones = append(zones, e.ID)
	}
	file := &geozone.File{Zones: []geozone.Zone{{Name: "a", Plan: w.plan(0, time.Hour, 0.03)}}}
	for i := range adds {
		file.Zones = append(file.Zones, geozone.Zone{Name: fmt.Sprint("new", i), Plan: w.plan(0, time.Hour, 0.04)})
	}
	var colleague sync.Once
	byHand := map[index.ID]index.Token{}
	n.IndexLog.Intercept(func(command []byte) providertest.Fate {
		decoded, _ := index.Decode(command, false, nil)
		if c, ok := decoded.(*index.Commit); ok && c.Import != (index.Import{}) {
			colleague.Do(func() {
				for _, id := range zones {
					e, _, err := n.Restrict(w.ctx(), admin, id, "*", w.plan(0, time.Hour, 0.05), index.Notice{})
					if assert.NoError(w, err) {
						byHand[id] = e.Token
					}
				}
			})
			each()
		}
		return providertest.Deliver
	})
	m, err := n.BeginImport(w.ctx(), admin, "land")
	require.NoError(w, err)
	done, err := m.Run(attempts.AsDuty(w.Context()), file, false)
	require.Len(w, byHand, 2)
	for id, token := range byHand {
		require.NotNil(w, n.Index.Get(id))
		require.Equal(w, token, n.Index.Get(id).Token)
	}
	return done, err
}

func TestAnImportThatOutlastsTheMemoryOfCallsLeavesWhatWasChangedByHand(t *testing.T) {
	effort.NeedsFull(t)
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		var others sync.WaitGroup
		others.Go(func() {
			for i := range 28 {
				time.Sleep(5 * time.Second)
				assert.NoError(w, n.PutTerms(w.try(n, fmt.Sprint("call", i), 0), admin, nil))
			}
		})
		defer others.Wait()
		done, err := w.importBesideAColleague(64*48, func() { time.Sleep(3 * time.Second) })
		require.NoError(w, err)
		require.Greater(w, time.Since(w.start), 140*time.Second)
		for _, told := range done.Zones[:2] {
			require.Len(w, told.Notes, 1)
			require.Contains(w, told.Notes[0], "by hand")
		}
	})
}

func TestAnImportLeavesWhatWasChangedByHandWhileItsFileArrived(t *testing.T) {
	for _, cutShort := range []bool{false, true} {
		inPool(t, options{Nodes: 2}, func(w world) {
			n := w.Node("alpha-1")
			w.importNamed(n, map[string]float64{"a": 0.01, "b": 0.02})
			byHand := func(from, to float64) {
				_, _, err := n.Restrict(w.ctx(), admin, w.closers(from)[0].ID, "*", w.plan(0, time.Hour, to), index.Notice{})
				require.NoError(w, err)
			}
			arrive := func(at *node, repeats uint64) (run func() error) {
				ctx := w.try(at, "import", repeats)
				m, err := at.BeginImport(ctx, admin, "land")
				require.NoError(w, err)
				stop, err := m.Arrive(ctx)
				require.NoError(w, err)
				return func() error {
					defer stop()
					return errorOf(m.Run(ctx, &geozone.File{Zones: []geozone.Zone{
						{Name: "a", Plan: w.plan(0, time.Hour, 0.01)}, {Name: "b", Plan: w.plan(0, time.Hour, 0.02)},
					}}, false))
				}
			}
			byHand(0.02, 0.04)
			basis := n.Index.Seq()
			run := arrive(n, 0)
			byHand(0.01, 0.03)
			if cutShort {
				run = arrive(w.Node("alpha-2"), basis)
			}
			require.NoError(w, run())
			require.NoError(w, n.Fresh(w.ctx()))
			require.Len(w, w.closers(0.03), 1)
			require.Empty(w, w.closers(0.04), "that change came before the import")
		})
	}
}

func TestAThirdTryDoesNotTakeTheSecondForTheFirst(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.importNamed(n, map[string]float64{"a": 0.01})
		send := func(repeats uint64) error {
			ctx := w.try(n, "import", repeats)
			m, err := n.BeginImport(ctx, admin, "land")
			require.NoError(w, err)
			stop, err := m.Arrive(ctx)
			defer stop()
			require.NoError(w, err)
			return errorOf(m.Run(ctx, &geozone.File{Zones: []geozone.Zone{{Name: "a", Plan: w.plan(0, time.Hour, 0.01)}}}, false))
		}
		require.NoError(w, send(0))
		_, _, err := n.Restrict(w.ctx(), admin, w.closers(0.01)[0].ID, "*", w.plan(0, time.Hour, 0.03), index.Notice{})
		require.NoError(w, err)
		var saved bytes.Buffer
		write, release := n.Index.Snapshot()
		defer release()
		require.NoError(w, write(&saved))
		require.NoError(w, n.Index.Restore(&saved, n.Index.Hash()))

		second := n.Index.Seq() // It stands for a node that knows of a second try, and not of the first.
		w.fails(http.StatusGatewayTimeout, send(second))
		w.fails(http.StatusGatewayTimeout, send(second))
		require.Len(w, w.closers(0.03), 1)
	})
}

func TestAnImportStopsIfItsNodeCatchesUpFromASnapshot(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.fails(http.StatusGatewayTimeout, errorOf(w.importBesideAColleague(1, sync.OnceFunc(func() {
			var saved bytes.Buffer
			write, release := n.Index.Snapshot()
			defer release()
			assert.NoError(w, write(&saved))
			assert.NoError(w, n.Index.Restore(&saved, n.Index.Hash()))
		}))))
	})
}
