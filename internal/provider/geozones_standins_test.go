package provider_test

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

// importWhile imports an edition, and runs meanwhile just before the first of its commits that when picks.
func (w world) importWhile(lngs map[string]float64, when func(*index.Commit) bool, meanwhile func()) *client.Imported {
	n, file := w.Node("alpha-1"), new(geozone.File)
	for _, name := range slices.Sorted(maps.Keys(lngs)) {
		file.Zones = append(file.Zones, geozone.Zone{Name: name, Plan: w.plan(0, time.Hour, lngs[name])})
	}
	var ran atomic.Bool
	n.IndexLog.Intercept(func(command []byte) providertest.Fate {
		decoded, _ := index.Decode(command, false, nil)
		if c, ok := decoded.(*index.Commit); ok && c.Import != (index.Import{}) && when(c) && !ran.Swap(true) {
			meanwhile()
		}
		return providertest.Deliver
	})
	m, err := n.BeginImport(w.ctx(), admin, "land")
	require.NoError(w, err)
	done, err := m.Run(attempts.AsDuty(w.Context()), file, false)
	require.NoError(w, err)
	require.True(w, ran.Load())
	return done
}

// closers returns the restrictions over a place.
func (w world) closers(lng float64) (over []*index.Entry) {
	entries, _ := w.Node("alpha-1").Index.All()
	for e := range entries {
		if geo.Overlap(e.Plan, 0, w.plan(0, time.Hour, lng), 0) {
			over = append(over, e)
		}
	}
	return over
}

// An edition gives b's sky to a, and a colleague changes a by hand just before the import does.
func TestSkyThatWasToPassToAZoneChangedByHandStaysClosed(t *testing.T) {
	for name, edition := range map[string]map[string]float64{"b goes": {"a": 0.02}, "b moves": {"a": 0.02, "b": 0.03}} {
		for _, lifts := range []bool{false, true} {
			inPool(t, options{}, func(w world) {
				n := w.Node("alpha-1")
				w.importNamed(n, map[string]float64{"a": 0.01, "b": 0.02, "far": 0.06})
				a := w.closers(0.01)[0].ID
				done := w.importWhile(edition, func(c *index.Commit) bool { return c.ID == a }, func() {
					if lifts {
						assert.NoError(w, errorOf(n.Lift(w.ctx(), admin, a, "")))
						return
					}
					_, _, err := n.Restrict(w.ctx(), admin, a, "*", w.plan(0, time.Hour, 0.05), index.Notice{})
					assert.NoError(w, err)
				})
				require.Len(w, w.closers(0.02), 1, name)
				require.Contains(w, done.Zones[1].Notes[0], w.closers(0.02)[0].ID.String())
				require.NotEqual(w, client.ZoneLifted, done.Zones[1].Change)
				require.Empty(w, w.closers(0.01), "the colleague opened that")
				require.Empty(w, w.closers(0.06), "the edition opens that")

				w.importNamed(n, edition)
				require.Len(w, zonesAt(n), len(edition))
				require.Equal(w, a, w.closers(0.02)[0].ID)
			})
		}
	}
}

func TestAFlightThatIsAdmittedDuringAnImportIsAdmittedByTheStandInToo(t *testing.T) {
	for name, when := range map[string]func(*index.Commit) bool{
		"before it is published": func(c *index.Commit) bool { return c.Notice.Zone == "land/new" },
		"as it is published":     func(c *index.Commit) bool { return c.Notice.Zone == "land/a" },
		"after it is published":  func(c *index.Commit) bool { return c.IfMatch != index.Token{} },
	} {
		inPool(t, options{}, func(w world) {
			n, flight := w.Node("alpha-1"), index.NewID(make([]byte, 32))
			w.importNamed(n, map[string]float64{"a": 0.01, "b": 0.02})
			a, b, seen := w.closers(0.01)[0].ID, w.closers(0.02)[0].ID, 0
			w.importWhile(map[string]float64{"a": 0.0101, "b": 0.0115, "new": 0.04}, func(c *index.Commit) bool {
				if c.ID == b && seen == 0 {
					defer func() {
						time.Sleep(time.Second)
						for _, e := range w.closers(0.01) {
							seen++
							assert.True(w, e.Admits(flight), name)
						}
					}()
					return false
				}
				return when(c)
			}, func() { assert.NoError(w, errorOf(n.Admit(w.ctx(), admin, a, flight, "", true))) })
			require.Equal(w, 2, seen)
		})
	}
}

func TestAZoneThatEndsDuringAnImportNeedsNoStandIn(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		m, err := n.BeginImport(w.ctx(), admin, "land")
		require.NoError(w, err)
		brief := w.plan(0, time.Since(w.start)+2*time.Second, 0.01)
		_, err = m.Run(attempts.AsDuty(w.Context()), &geozone.File{Zones: []geozone.Zone{{Name: "a", Plan: brief}, {Name: "b", Plan: brief}}}, false)
		require.NoError(w, err)
		w.importWhile(map[string]float64{"a": 0.01, "b": 0.02}, func(*index.Commit) bool { return true }, func() { time.Sleep(3500 * time.Millisecond) })
		require.ElementsMatch(w, []string{"land/a", "land/b"}, zonesAt(n))
	})
}

// standInAdmissions notes whether each version of a zone's stand-ins admits a flight.
type standInAdmissions struct {
	zone   *index.Entry
	flight index.ID
	admits []bool
}

func (s *standInAdmissions) Changed(c index.Change) {
	if e := c.New; e != nil && e.ID != s.zone.ID && e.Notice.Zone == s.zone.Notice.Zone {
		s.admits = append(s.admits, e.Admits(s.flight))
	}
}

func (*standInAdmissions) Reset(index.Position) {}

func TestAStandInNeverLacksAnAdmissionThatOvertookIt(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.importNamed(n, map[string]float64{"a": 0.01, "b": 0.02})
		seen := &standInAdmissions{zone: w.closers(0.01)[0], flight: index.NewID(make([]byte, 32))}
		stop := n.Index.Observe(seen)
		w.importWhile(map[string]float64{"a": 0.0101, "b": 0.0115}, func(c *index.Commit) bool { return c.Notice.Zone == "land/a" },
			func() { assert.NoError(w, errorOf(n.Admit(w.ctx(), admin, seen.zone.ID, seen.flight, "", true))) })
		stop()
		require.Equal(w, []bool{true}, seen.admits)
	})
}
