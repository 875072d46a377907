package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

// cutShort imports a at 0.01 and b at 0.02, and then an edition that moves them. That never
// gets to change b, nor a unless it is told to. It returns a's id.
func (w world) cutShort(aTo, bTo float64, changesA bool) index.ID {
	n := w.Node("alpha-1")
	w.importNamed(n, map[string]float64{"a": 0.01, "b": 0.02})
	a, b := w.closers(0.01)[0].ID, w.closers(0.02)[0].ID
	n.IndexLog.Intercept(func(command []byte) providertest.Fate {
		decoded, _ := index.Decode(command, false, nil)
		if c, ok := decoded.(*index.Commit); ok && c.Import != (index.Import{}) && (c.ID == b || c.ID == a && !changesA) {
			return providertest.Hold
		}
		return providertest.Deliver
	})
	m, err := n.BeginImport(w.ctx(), admin, "land")
	require.NoError(w, err)
	_, err = m.Run(attempts.AsDuty(w.Context()), &geozone.File{Zones: []geozone.Zone{
		{Name: "a", Plan: w.plan(0, time.Hour, aTo)}, {Name: "b", Plan: w.plan(0, time.Hour, bTo)},
	}}, false)
	require.ErrorContains(w, err, "part done")
	n.IndexLog.Intercept(func([]byte) providertest.Fate { return providertest.Deliver })
	return a
}

func TestAChangeByHandOpensAZoneAfterAnImportWasCutShort(t *testing.T) {
	for name, cut := range map[string]func(world) index.ID{
		"no sky passes":             func(w world) index.ID { return w.cutShort(0.0101, 0.0201, true) },
		"it has given up none, yet": func(w world) index.ID { return w.cutShort(0.03, 0.01, false) },
	} {
		for _, lifts := range []bool{false, true} {
			inPool(t, options{}, func(w world) {
				n, a := w.Node("alpha-1"), cut(w)
				if lifts {
					require.NoError(w, errorOf(n.Lift(w.ctx(), admin, a, "")))
				} else {
					_, _, err := n.Restrict(w.ctx(), admin, a, "*", w.plan(0, time.Hour, 0.05), index.Notice{})
					require.NoError(w, err)
				}
				require.Empty(w, w.closers(0.01), name)
			})
		}
	}
}

func TestAStandInKeepsANeighboursSkyAndFollowsItsZonesAdmissions(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, a := w.Node("alpha-1"), w.cutShort(0.03, 0.01, true)
		first, second, own := index.ID{1}, index.ID{2}, index.ID{3}
		admitted := func() []index.ID {
			require.Len(w, w.closers(0.01), 1, "both editions close that")
			return w.closers(0.01)[0].Notice.Admits
		}
		require.Empty(w, admitted())
		require.NoError(w, errorOf(n.Admit(w.ctx(), admin, w.closers(0.01)[0].ID, own, "", true)))
		require.NoError(w, errorOf(n.Admit(w.ctx(), admin, a, first, "", true)))
		require.Equal(w, []index.ID{first, own}, admitted())
		_, _, err := n.Restrict(w.ctx(), admin, a, "*", w.plan(0, time.Hour, 0.05), index.Notice{Admits: []index.ID{second}})
		require.NoError(w, err)
		require.Equal(w, []index.ID{second, own}, admitted())
		require.NoError(w, errorOf(n.Admit(w.ctx(), admin, a, second, "", false)))
		require.NoError(w, errorOf(n.Lift(w.ctx(), admin, a, "")))
		require.Equal(w, []index.ID{own}, admitted())
	})
}

// The edition gives b only the eastern edge of what a closed.
func TestKnownIssueAStandInKeepsMoreThanTheNeighboursSky(t *testing.T) {
	opened := false
	inPool(t, options{}, func(w world) {
		a := w.cutShort(0.0099, 0.0115, true)
		require.NoError(w, errorOf(w.Node("alpha-1").Lift(w.ctx(), admin, a, "")))
		require.NotEmpty(w, w.closers(0.0115))
		opened = len(w.closers(0.009)) == 0
	})
	known.Issue(t, opened, "the zone was lifted, and its stand-in closes sky that no neighbour is to take")
}
