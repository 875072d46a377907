package restrictions_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestASuspendedAuthoritysRepeatOfAFinishedImportGetsItsAnswer(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, suspended := w.Node("alpha-1"), admin
		suspended.Suspended = true
		send := func(c provider.Caller, call string, repeats uint64, radiusM int) (*client.Imported, error) {
			file, err := geozone.Read(fmt.Appendf(nil, `[{"identifier": "Z", "restriction": "PROHIBITED", "geometry": [{"uomDimensions": "M",
				"horizontalProjection": {"type": "Circle", "center": [0.05, 0], "radius": %d}}]}]`, radiusM), &heights.Site{}, w.start)
			require.NoError(w, err)
			ctx := w.try(call, repeats)
			m, err := n.BeginImport(ctx, admin, "land", "") // Its suspension comes while the file arrives.
			require.NoError(w, err)
			defer m.Close()
			return m.Run(ctx, always(c), file)
		}
		basis := n.Index.Seq()
		first, err := send(admin, "call", 0, 300)
		require.NoError(w, err)
		require.Equal(w, client.ZoneAdded, first.Zones[0].Change)
		cursor := n.Index.Cursor()

		again, err := send(suspended, "call", basis, 300)
		require.NoError(w, err)
		require.Equal(w, first, again)
		w.fails(400, errorOf(send(suspended, "call", basis, 900))) // That file is not in force, and never will be.
		w.fails(403, errorOf(send(suspended, "another", basis, 300)))
		require.Equal(w, cursor, n.Index.Cursor())
	})
}

func TestASuspendedAuthoritysRepeatOfAnAdmissionHeedsItsToken(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, suspended, flight := w.Node("alpha-1"), admin, index.NewID(make([]byte, 32))
		suspended.Suspended = true
		w.imports(edition{"a": 0.01})
		outdated := w.zone("a")
		e, _, err := n.Restrict(w.ctx(), admin, outdated.ID, outdated.Token.String(), w.plan(0.02), index.Notice{})
		require.NoError(w, err)
		require.NoError(w, errorOf(n.Admit(w.ctx(), admin, e.ID, flight, e.Token.String(), true)))
		require.NoError(w, errorOf(n.Admit(w.ctx(), suspended, e.ID, flight, e.Token.String(), true)))
		w.fails(403, errorOf(n.Admit(w.ctx(), suspended, e.ID, flight, outdated.Token.String(), true)))
	})
}
