package provider_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

// importZone makes a set hold one zone, which is always over the same place.
func (w world) importZone(at *node, set, name string) error {
	m, err := at.BeginImport(w.ctx(), admin, set)
	if err == nil {
		_, err = m.Run(attempts.AsDuty(w.Context()), &geozone.File{Zones: []geozone.Zone{{Name: name, Plan: w.plan(0, time.Hour, inAlpha)}}}, false)
	}
	return err
}

func zonesAt(n *node) (zones []string) {
	entries, _ := n.Index.All()
	for e := range entries {
		zones = append(zones, e.Notice.Zone)
	}
	return zones
}

// One import renames a zone. Before it lifts the old name, another puts that back and lifts the new one.
func TestAnOvertakenImportLiftsNothing(t *testing.T) {
	for set, want := range map[string][]string{"land": {"land/old"}, "sea": {"land/new", "sea/old"}} {
		inPool(t, options{Nodes: 3}, func(w world) {
			first, second := w.Node("alpha-1"), w.Node("alpha-2")
			require.NoError(t, w.importZone(first, "land", "old"))
			var overtake sync.Once
			first.IndexLog.Intercept(func(command []byte) providertest.Fate {
				decoded, _ := index.Decode(command, false, nil)
				if lift, ok := decoded.(*index.Close); ok && first.Index.Get(lift.ID) != nil {
					overtake.Do(func() { assert.NoError(t, w.importZone(second, set, "old")) })
				}
				return providertest.Deliver
			})
			err := w.importZone(first, "land", "new")
			require.ElementsMatch(t, want, zonesAt(first))
			if set == "land" {
				var refused *provider.Error
				require.ErrorAs(t, err, &refused)
				require.Equal(t, http.StatusPreconditionFailed, refused.Status)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

// A file may take longer to arrive than a basis lasts, and is refused only if another import has passed it.
func TestASlowImportKeepsItsBasis(t *testing.T) {
	for other, want := range map[string][]string{"land": {"land/newer"}, "sea": {"land/slow", "sea/newer"}} {
		inPool(t, options{Nodes: 2}, func(w world) {
			n := w.Node("alpha-1")
			ctx := attempts.WithOrigin(w.Context(), attempts.Origin{Basis: n.Index.Seq(), Stated: true})
			m, err := n.BeginImport(ctx, admin, "land")
			require.NoError(t, err)
			defer m.KeepBasis(ctx)()
			w.wait(30 * time.Second)
			require.NoError(t, w.importZone(w.Node("alpha-2"), other, "newer"))
			w.wait(30 * time.Second)
			_, err = m.Run(ctx, &geozone.File{Zones: []geozone.Zone{{Name: "slow", Plan: w.plan(0, time.Hour, inAlpha)}}}, false)
			if other == "land" {
				w.fails(http.StatusTooEarly, err)
			}
			require.ElementsMatch(t, want, zonesAt(n))
		})
	}
}

func TestAnImportMayOutlastTheFence(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, file := w.Node("alpha-1"), new(geozone.File)
		for i := range 64 * 6 {
			file.Zones = append(file.Zones, geozone.Zone{Name: time.Duration(i).String(), Plan: w.plan(0, time.Hour, inAlpha)})
		}
		n.IndexLog.Intercept(func(command []byte) providertest.Fate {
			decoded, _ := index.Decode(command, false, nil)
			if _, ok := decoded.(*index.Commit); ok {
				time.Sleep(3 * time.Second)
			}
			return providertest.Deliver
		})
		m, err := n.BeginImport(w.ctx(), admin, "land")
		require.NoError(t, err)
		_, err = m.Run(attempts.AsDuty(w.Context()), file, false)
		require.NoError(t, err)
		require.Len(t, zonesAt(n), len(file.Zones))
		require.Greater(t, time.Since(w.start), 15*time.Second)
	})
}

func TestAnImportThatMeetsAQuotaDoesNotSayThatNothingChanged(t *testing.T) {
	inPool(t, options{Charter: func(c *charter.Charter) { c.Quotas.StoredMiB = 1 }}, func(w world) {
		n, file := w.Node("alpha-1"), &geozone.File{}
		lngs := make([]float64, 500)
		for i := range lngs {
			lngs[i] = float64(i) / 1e4
		}
		plan := w.plan(0, time.Minute, lngs...)
		for i := range 200 {
			file.Zones = append(file.Zones, geozone.Zone{Name: fmt.Sprint(i), Plan: plan})
		}
		require.NoError(w, errorOf(n.Present(w.ctx())))
		m, err := n.BeginImport(w.ctx(), admin, "land")
		require.NoError(w, err)
		stopped := w.fails(http.StatusPreconditionFailed, errorOf(m.Run(attempts.AsDuty(w.Context()), file, false)))
		require.Contains(w, stopped.Message, "part done")
		require.NotEmpty(w, zonesAt(n))
	})
}

// importNamed makes the set "land" hold a zone at each longitude, and returns what it was told of the first.
func (w world) importNamed(at *node, lngs map[string]float64) client.ImportedZone {
	file := new(geozone.File)
	for name, lng := range lngs {
		file.Zones = append(file.Zones, geozone.Zone{Name: name, Plan: w.plan(0, time.Hour, lng)})
	}
	m, err := at.BeginImport(w.ctx(), admin, "land")
	require.NoError(w, err)
	done, err := m.Run(attempts.AsDuty(w.Context()), file, false)
	require.NoError(w, err)
	return done.Zones[0]
}

func TestANamesakeOfAnEarlierReleasePassesOnNoAdmission(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		fair, err := index.ParseID(w.importNamed(a, map[string]float64{"R12": 0.01, "R12#2": 0.03}).Restriction)
		require.NoError(t, err)
		require.NoError(t, errorOf(a.Admit(w.ctx(), admin, fair, index.ID{1}, "", true)))
		prison, err := index.ParseID(w.importNamed(a, map[string]float64{"R12": 0.03}).Restriction)
		require.NoError(t, err)
		require.Empty(t, a.Index.Get(prison).Notice.Admits)
	})
}

func TestAZoneIsUnchangedAfterAFlightThatItAdmittedHasClosed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, zones := w.Node("alpha-1"), map[string]float64{"R12": 0.01}
		f := w.file(a, operator, "f", w.request(0.01))
		id, err := index.ParseID(w.importNamed(a, zones).Restriction)
		require.NoError(t, err)
		require.NoError(t, errorOf(a.Admit(w.ctx(), admin, id, f.Entry.ID, "", true)))
		w.cancel(a, operator, "f")
		require.Equal(t, client.ZoneUnchanged, w.importNamed(a, zones).Change)
	})
}
