package provider_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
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

func TestAnImportWhoseFileIsOvertakenUndoesNoNewerEdition(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		first := n.Index.Seq()
		w.fails(http.StatusPreconditionFailed, w.tryImport(w.try(n, "older", 0), n, func() {
			w.wait(time.Second)
			w.importNamed(n, map[string]float64{"a": 0.03})
		}))
		for _, repeats := range []uint64{0, first} {
			w.fails(http.StatusPreconditionFailed, w.tryImport(w.try(n, "older", repeats), n, func() {}))
		}
		require.Len(w, w.closers(0.03), 1)
		require.NoError(w, w.tryImport(w.try(n, "anew", 0), n, func() {}))
		require.Len(w, w.closers(0.01), 1)
	})
}

func TestAnImportIsNotEndedByAnOlderOneThatFinishesFirst(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		older, err := n.BeginImport(w.ctx(), admin, "land")
		require.NoError(w, err)
		stop, err := older.Arrive(w.ctx())
		require.NoError(w, err)
		defer stop()
		w.wait(time.Second)
		w.fails(http.StatusTooEarly, w.tryImport(w.try(n, "newer", 0), n, func() {
			require.NoError(w, errorOf(older.Run(w.ctx(), &geozone.File{Zones: []geozone.Zone{{Name: "a", Plan: w.plan(0, time.Hour, 0.03)}}}, false)))
		}))
		require.NoError(w, w.tryImport(w.try(n, "newer", 0), n, func() {}))
		require.Len(w, w.closers(0.01), 1)
	})
}

func TestAPlainImportUndoesNoEditionThatCameWhileItWasHeld(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		w.wait(time.Second)
		older := make(chan error)
		go func() {
			older <- w.tryImport(attempts.WithOrigin(w.ctx(), attempts.Origin{Arrived: time.Now()}), n, func() {})
		}()
		w.wait(600 * time.Millisecond)
		w.file(n, operator, "g", w.request(0.07))
		w.importNamed(n, map[string]float64{"a": 0.03})
		w.fails(http.StatusPreconditionFailed, <-older)
		require.Len(w, w.closers(0.03), 1)
	})
}

func TestALateTryOfAnImportEndsNoOther(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		late := w.try(n, "given up", 0)
		w.importNamed(n, map[string]float64{"a": 0.03})
		require.NoError(w, w.tryImport(w.try(n, "newest", 0), n, func() {
			w.wait(time.Second)
			w.fails(http.StatusTooEarly, w.tryImport(late, n, func() {}))
		}))
		require.Len(w, w.closers(0.01), 1)
	})
}

func TestAnOlderImportYieldsToOneThatIsTakingItsTurn(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		newer := make(chan error, 1)
		w.fails(http.StatusPreconditionFailed, w.tryImport(w.try(n, "older", 0), n, func() {
			w.wait(time.Second)
			n.IndexLog.Intercept(on(always[*index.Close](providertest.Hold)))
			go func() { newer <- w.tryImport(w.try(n, "newer", 0), n, func() {}) }()
			w.wait(100 * time.Millisecond)
			n.IndexLog.Intercept(nil)
		}))
		n.IndexLog.Release()
		require.NoError(w, <-newer)
	})
}

func TestKnownIssueAnImportThatIsHeldUpOnItsWayUndoesANewerEdition(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		sent := w.try(n, "older", 0)
		w.wait(time.Second)
		w.importNamed(n, map[string]float64{"a": 0.03})
		require.Error(w, w.tryImport(sent, n, func() {}))
		_ = w.tryImport(w.try(n, "older", 0), n, func() {}) // A client sends it again after 425.
		known.Issue(w, len(w.closers(0.03)) == 1, "an import that was sent first, and reached its node last, lifted the newer edition's zone")
	})
}

func TestKnownIssueALateTryEndsAnImportInTheMomentOfItsRefusal(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		late, refusal := w.try(n, "given up", 0), make(chan error, 1)
		w.importNamed(n, map[string]float64{"a": 0.03})
		err := w.tryImport(w.try(n, "newest", 0), n, func() {
			w.wait(time.Second)
			n.IndexLog.Intercept(on(always[*index.Close](providertest.Hold)))
			go func() { refusal <- w.tryImport(late, n, func() {}) }()
			w.wait(100 * time.Millisecond)
			n.IndexLog.Intercept(nil)
		})
		n.IndexLog.Release()
		w.fails(http.StatusTooEarly, <-refusal)
		known.Issue(w, err == nil, "a try that got 425 ended the newest import: %v", err)
	})
}

func TestAnImportYieldsToOneThatCameAsItTookItsTurn(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		n.IndexLog.Intercept(on(always[*index.Close](providertest.Hold)))
		older, newer := make(chan error, 1), make(chan error, 1)
		go func() { older <- w.tryImport(w.try(n, "older", 0), n, func() {}) }()
		w.wait(time.Second) // It has found no later import, and its turn is on its way.
		n.IndexLog.Intercept(on(func(*index.Close) providertest.Fate { time.Sleep(time.Second); return providertest.Deliver }))
		go func() { newer <- w.tryImport(w.try(n, "newer", 0), n, func() {}) }()
		w.wait(100 * time.Millisecond) // This one has left its note, and its turn comes second.
		n.IndexLog.Intercept(nil)
		n.IndexLog.Release()
		w.fails(http.StatusTooEarly, <-newer)
		w.fails(http.StatusPreconditionFailed, <-older)
		require.Empty(w, w.closers(0.01))
		require.NoError(w, w.tryImport(w.try(n, "newer", 0), n, func() {}))
	})
}

func TestKnownIssueAnImportThatBeganAMomentEarlierUndoesANewerEdition(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		w.wait(2 * time.Second)
		_ = w.tryImport(attempts.WithOrigin(w.ctx(), attempts.Origin{Arrived: time.Now()}), n, func() {
			w.importNamed(n, map[string]float64{"a": 0.03}) // The log gained no entry between the two arrivals.
			require.Len(w, w.closers(0.03), 1)
		})
		known.Issue(w, len(w.closers(0.03)) == 1, "an import that arrived first, and whose file came last, lifted the newer edition's zone")
	})
}

func TestKnownIssueAPlainImportThatLosesARaceIsToldToRepeat(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.request(0.05))
		w.wait(2 * time.Second)
		plain := func() error {
			return w.tryImport(attempts.WithOrigin(w.ctx(), attempts.Origin{Arrived: time.Now()}), n, func() {})
		}
		n.IndexLog.Intercept(on(always[*index.Close](providertest.Hold)))
		older := make(chan error, 1)
		go func() { older <- plain() }()
		w.wait(1500 * time.Millisecond) // It has found no later import, and its turn is on its way.
		n.IndexLog.Intercept(nil)
		w.importNamed(n, map[string]float64{"a": 0.03})
		n.IndexLog.Release()
		var refusal *provider.Error
		require.ErrorAs(w, <-older, &refusal)
		require.Len(w, w.closers(0.03), 1)
		if refusal.Status == http.StatusGatewayTimeout {
			_ = plain()
		}
		known.Issue(w, len(w.closers(0.03)) == 1, "an overtaken import got %d, and its repeat lifted the newer edition's zone", refusal.Status)
	})
}
