package provider_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

// tryImport makes one try of an edition whose only zone, "a", is at 0.01. upload runs while its file arrives.
func (w world) tryImport(ctx context.Context, n *node, upload func()) error {
	m, err := n.BeginImport(ctx, admin, "land")
	require.NoError(w, err)
	stop, err := m.Arrive(ctx)
	require.NoError(w, err)
	defer stop()
	upload()
	return errorOf(m.Run(ctx, &geozone.File{Zones: []geozone.Zone{{Name: "a", Plan: w.plan(0, time.Hour, 0.01)}}}, false))
}

func TestAnImportBeginsWithATryThatWasSentBackForABasis(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.importNamed(n, map[string]float64{"a": 0.01})
		w.fails(http.StatusTooEarly, w.tryImport(attempts.WithOrigin(w.ctx(), attempts.Origin{Stated: true, Call: "import"}), n, func() {
			_, _, err := n.Restrict(w.ctx(), admin, w.closers(0.01)[0].ID, "*", w.plan(0, time.Hour, 0.03), index.Notice{})
			require.NoError(w, err)
		}))
		require.NoError(w, w.tryImport(w.try(n, "import", 0), n, func() {}))
		require.Len(w, w.closers(0.03), 1)
	})
}

func TestARepeatUndoesNoNewerEditionWhoseTurnIsForgotten(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		first := n.Index.Seq()
		require.NoError(w, w.tryImport(w.try(n, "import", 0), n, func() {}))
		w.importNamed(n, map[string]float64{"a": 0.03})
		for i := range uint64(1<<20 + 1) { // Two generations of echoes.
			n.Index.NoteEcho("alpha", index.Echo{Request: i}, 1)
		}
		w.fails(http.StatusPreconditionFailed, w.tryImport(w.try(n, "import", first), n, func() {}))
		require.Len(w, w.closers(0.03), 1)
	})
}
