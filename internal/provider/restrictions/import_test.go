package restrictions_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

var (
	first  = edition{"a": 0.01, "b": 0.02, "gone": 0.03}
	second = edition{"a": 0.02, "b": 0.01, "new": 0.04}
)

func TestAnImportThatIsCutShortChangesNothing(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.imports(first)
		cursor := w.far.Index.Cursor()
		before[*index.Stage](w, providertest.Hold, func() {})
		w.fails(http.StatusServiceUnavailable, errorOf(send(w.try("call", 0), w.near, w.file(second), nil)))
		w.near.IndexLog.Release()
		w.wait(time.Second)
		require.Equal(w, cursor, w.far.Index.Cursor())

		require.NoError(w, errorOf(send(w.try("call", 0), w.near, w.file(second), nil)))
		w.holds(second)
	})
}

func TestTheRepeatOfAnImportGetsItsFirstAnswer(t *testing.T) {
	for _, landed := range []bool{false, true} {
		inPool(t, options{}, func(w world) {
			w.imports(first)
			basis := w.far.Index.Seq()
			before[*index.Switch](w, providertest.Hold, func() {})
			w.fails(http.StatusGatewayTimeout, errorOf(send(w.try("call", 0), w.near, w.file(second), nil)))
			w.holds(first)
			if landed {
				w.near.IndexLog.Release()
				w.holds(second)
			}
			done, err := send(w.try("call", basis), w.far, w.file(second), nil)
			require.NoError(w, err)
			var changes []string
			for _, zone := range done.Zones {
				changes = append(changes, zone.Zone+" "+zone.Change)
			}
			require.Equal(w, []string{"land/a changed", "land/b changed", "land/gone lifted", "land/new added"}, changes)

			w.imports(first)
			w.near.IndexLog.Release()
			again, err := send(w.try("call", basis), w.far, w.file(second), nil)
			require.NoError(w, err)
			require.Equal(w, done, again)
			w.holds(first)
		})
	}
}

func TestAnImportMayOutlastTheFence(t *testing.T) {
	inPool(t, options{}, func(w world) {
		zones := edition{}
		for i := range 64 * 6 {
			zones[fmt.Sprint(i)] = 0.05
		}
		w.near.IndexLog.Intercept(func(command []byte) providertest.Fate {
			if decoded, _ := index.Decode(command, false, nil); decoded != nil {
				if _, ok := decoded.(*index.Stage); ok {
					time.Sleep(3 * time.Second)
				}
			}
			return providertest.Deliver
		})
		require.NoError(w, errorOf(send(w.try("call", 0), w.near, w.file(zones), func() { w.wait(time.Minute) })))
		require.Greater(w, time.Since(w.start), 75*time.Second)
		w.holds(zones)
	})
}

func TestALargeImportWaitsOutItsProvidersRest(t *testing.T) {
	inPool(t, options{}, func(w world) {
		large := &index.Switch{Abandons: true, Zones: index.MaxSheafZones}
		provider.WriterOf(w.far.Provider).Announce(large)
		w.wait(time.Second)
		require.Greater(w, w.near.Index.RestBefore("alpha", large), 5*time.Second)
		zones := edition{}
		for i := range 300 {
			zones[fmt.Sprint(i)] = 0.05
		}
		require.NoError(w, errorOf(send(w.try("call", 0), w.near, w.file(zones), nil)))
		w.holds(zones)
	})
}

func TestAnImportThatMeetsAQuotaChangesNothingAndLeavesNoSheaf(t *testing.T) {
	inPool(t, options{Charter: func(c *charter.Charter) { c.Quotas.StoredMiB = 1 }}, func(w world) {
		var volumes []geo.Volume
		for i := range 500 {
			volumes = append(volumes, w.plan(float64(i)/1e4).Volumes()...)
		}
		plan, err := geo.NewPlan(volumes)
		require.NoError(w, err)
		fileOf := func(zones int64) *geozone.File {
			file := new(geozone.File)
			for i := range zones {
				file.Zones = append(file.Zones, geozone.Zone{Name: fmt.Sprint(i), Plan: plan})
			}
			return file
		}
		fit := 1 << 20 / (index.Stored(plan) + 100)
		w.imports(first)
		w.fails(http.StatusForbidden, errorOf(send(w.ctx(), w.near, fileOf(2*fit), nil)))
		w.holds(first)
		require.NoError(w, errorOf(send(w.ctx(), w.near, fileOf(fit/2), nil)))
	})
}

func TestAnImportGoesAtItsProvidersRateOfWrites(t *testing.T) {
	inPool(t, options{Charter: func(c *charter.Charter) { c.Quotas.WritesPerSecond = 10 }}, func(w world) {
		zones := edition{}
		for i := range 200 { // So many wait at once that some wait for longer than a request may.
			zones[fmt.Sprint(i)] = 0.05
		}
		require.NoError(w, errorOf(send(w.try("call", 0), w.near, w.file(zones), nil)))
		w.holds(zones)
	})
}

func TestAnAdmissionDuringAnImportIsKept(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.imports(first)
		id, withdrawn, admitted := w.zone("a").ID, index.ID{1}, index.ID{2}
		require.NoError(w, errorOf(w.far.Admit(w.ctx(), admin, id, withdrawn, "", true)))
		before[*index.Switch](w, providertest.Deliver, func() {
			assert.NoError(w, errorOf(w.far.Admit(w.ctx(), admin, id, withdrawn, "", false)))
			assert.NoError(w, errorOf(w.far.Admit(w.ctx(), admin, id, admitted, "", true)))
		})
		require.NoError(w, errorOf(send(w.ctx(), w.near, w.file(second), nil)))
		w.holds(second)
		require.Equal(w, []index.ID{admitted}, w.zone("a").Notice.Admits)
	})
}

func TestAnAdmissionThatAnImportOvertakesBringsBackNoZone(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.imports(first)
		before[*index.Commit](w, providertest.Deliver, func() { w.imports(second) })
		w.fails(http.StatusNotFound, errorOf(w.near.Admit(w.ctx(), admin, w.zone("gone").ID, index.ID{1}, "", false)))
		w.holds(second)
	})
}

func TestAZoneThatEndsWhileItIsStagedIsNotAdded(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.wait(time.Until(w.start.Add(time.Hour - time.Second)))
		var switched atomic.Bool
		before[*index.Switch](w, providertest.Deliver, func() { time.Sleep(2 * time.Second); switched.Store(true) })
		require.NoError(w, errorOf(send(w.ctx(), w.near, w.file(first), nil)))
		require.True(w, switched.Load())
		require.Zero(w, w.far.Index.Cursor())
	})
}

func TestANamesakeOfAnEarlierReleasePassesOnNoAdmission(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.imports(edition{"R12": 0.01, "R12#2": 0.03})
		require.NoError(t, errorOf(w.far.Admit(w.ctx(), admin, w.zone("R12").ID, index.ID{1}, "", true)))
		w.imports(edition{"R12": 0.03})
		require.Empty(t, w.zone("R12").Notice.Admits)
	})
}

func TestAZoneIsUnchangedAfterAFlightThatItAdmittedHasClosed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		f, _, err := w.far.File(w.ctx(), admin, "f", &provider.Request{Plan: w.plan(0.01)})
		require.NoError(t, err)
		w.imports(first)
		require.NoError(t, errorOf(w.far.Admit(w.ctx(), admin, w.zone("a").ID, f.Entry.ID, "", true)))
		require.NoError(t, errorOf(w.far.Cancel(w.ctx(), admin, "f", "")))
		require.Equal(t, client.ZoneUnchanged, w.imports(first).Zones[0].Change)
	})
}

// A stand-in of an earlier release has a zone's name and another id.
func TestAStandInStaysUntilTheNextImport(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.imports(first)
		zone, standIn := w.zone("a"), index.BrandOf("alpha").On(index.ID{9})
		_, _, err := w.far.Restrict(w.ctx(), admin, standIn, "", w.plan(0.07), index.Notice{Zone: "land/a"})
		require.NoError(w, err)
		require.NoError(w, errorOf(w.far.Lift(w.ctx(), admin, zone.ID, zone.Token.String())))
		w.holds(edition{"a": 0.07, "b": 0.02, "gone": 0.03})
		require.Len(w, w.imports(first).Zones, len(first))
		w.holds(first)
	})
}

func TestAMovedAuthorityTakesItsZonesWithIt(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.imports(edition{"kept": 0.01, "old": 0.02})
		b, older := w.Node("bravo-1"), inForce(w.far)
		moved := b.Index.Charter().Propose()
		moved.Charter.Authorities[0].Provider = "bravo"
		for _, member := range w.Charter.Providers {
			moved.Sign(member.ID, providertest.Key(member.ID))
		}
		require.NoError(w, errorOf(b.Amend(w.ctx(), admin, moved, b.Index.Charter().Version)))
		id, flight := w.zone("kept").ID, index.ID{1}
		require.NoError(w, errorOf(b.Admit(w.ctx(), admin, id, flight, "", true)))
		require.NoError(w, errorOf(send(w.ctx(), b, w.file(edition{"kept": 0.03, "new": 0.02}), nil)))
		w.fails(http.StatusPreconditionFailed, errorOf(sendFor(w.ctx(), b, older, w.file(first), nil)))
		require.Nil(w, w.zone("old"))
		require.NotNil(w, w.zone("new"))
		require.Equal(w, id, w.zone("kept").ID)
		require.True(w, w.zone("kept").Admits(flight))
	})
}
