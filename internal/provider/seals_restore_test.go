package provider_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestARevocationTakesBackThePassOfAFlightWhoseNameIsLost(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, rival, acme := w.Node("alpha-1"), w.Node("bravo-1"), provider.Caller{Operator: "acme"}
		issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		others := w.file(a, operator, "named", w.request(inCharlie))
		backup := w.backUp(a)
		w.file(a, acme, "f", w.request(inBravo))
		f, err := a.Activate(w.ctx(), acme, "f", "")
		require.NoError(w, err)
		w.loseBook(a, "")
		a.Kill()
		a.Restart(t)
		w.restore(a, backup)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		w.wait(5 * time.Second)

		w.fails(401, errorOf(rival.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)))
		require.Zero(w, w.records(a, "v1p"))
		require.Equal(w, others.EndSecret, w.read(a, "named").EndSecret)
		f, err = a.Flight(w.ctx(), acme, "f")
		require.NoError(w, err)
		require.NoError(w, errorOf(rival.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)))
	})
}

func TestARevocationReachesTheHazardOfACancelledFlightWhoseNameIsLost(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, rival, acme := w.Node("alpha-1"), w.Node("bravo-1"), provider.Caller{Operator: "acme"}
		issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		backup := w.backUp(a)
		w.file(a, acme, "f", w.request(0.01))
		f, err := a.Activate(w.ctx(), acme, "f", "")
		require.NoError(w, err)
		require.NoError(w, errorOf(a.Report(w.ctx(), acme, "f", at(0.01))))
		w.cancel(a, acme, "f")
		w.loseBook(a, "")
		a.Kill()
		a.Restart(t)
		w.restore(a, backup)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		w.wait(5 * time.Second)
		require.Zero(w, w.records(a, "v1p"))

		w.fails(410, errorOf(rival.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)))
		w.wait(time.Second)
		require.True(w, w.hazardHolds(rival, f, 0.01))
	})
}

func TestACredentialThatTheBookHasLostCanBeRevoked(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, rival, zenith := w.Node("alpha-1"), w.Node("bravo-1"), provider.Caller{Operator: "zenith"}
		others := w.file(a, operator, "named", w.request(inCharlie))
		w.file(a, zenith, "f", w.request(inBravo))
		f, err := a.Activate(w.ctx(), zenith, "f", "")
		require.NoError(w, err)
		backup := w.backUp(a)
		issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "zenith"})
		require.NoError(w, err)
		later := w.backUp(a)
		w.loseBook(a, "")
		w.restore(a, backup)

		w.fails(404, a.Revoke(w.ctx(), admin, strings.Repeat("A", len(issued.ID))))
		w.fails(404, rival.Revoke(w.ctx(), admin, issued.ID))
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		w.fails(401, errorOf(rival.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)))
		require.Zero(w, w.records(a, "v1p"))
		require.Equal(w, others.EndSecret, w.read(a, "named").EndSecret)
		w.restore(a, later)
		w.fails(404, a.Confirm(w.ctx(), admin, issued.ID))
	})
}

func TestARestoreFinishesARevocationAndUndoesNoLaterOne(t *testing.T) {
	for _, c := range []struct{ finished, lost bool }{{true, false}, {true, true}, {false, true}} {
		inPool(t, options{}, func(w world) {
			a, rival, acme := w.Node("alpha-1"), w.Node("bravo-1"), provider.Caller{Operator: "acme"}
			var ids []string
			for range 2 {
				issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
				require.NoError(w, err)
				ids = append(ids, issued.ID)
			}
			read := func() *provider.Flight {
				f, err := a.Flight(w.ctx(), acme, "f")
				require.NoError(w, err)
				return f
			}
			others := w.file(a, operator, "named", w.request(inCharlie))
			w.file(a, acme, "f", w.request(inBravo))
			stolen, err := a.Activate(w.ctx(), acme, "f", "")
			require.NoError(w, err)
			a.IndexLog.Cut(true)
			w.passesPending(a.Revoke(w.ctx(), admin, ids[0]))
			backup := w.backUp(a)
			var drones *provider.Flight
			if c.finished {
				a.IndexLog.Cut(false)
				w.wait(3 * time.Second)
				stolen = read()
				require.NoError(w, a.Revoke(w.ctx(), admin, ids[1]))
				drones = read()
			}
			if c.lost {
				w.loseBook(a, "")
				a.IndexLog.Cut(false)
			}
			w.restore(a, backup)
			w.wait(5 * time.Second)

			w.fails(401, errorOf(rival.EndWithSecret(w.ctx(), stolen.Entry.ID, stolen.Pass, stolen.EndSecret)))
			require.Equal(w, others.EndSecret, w.read(a, "named").EndSecret)
			if drones == nil {
				drones = read()
			}
			w.restore(a, backup)
			w.wait(5 * time.Second)
			require.NoError(w, errorOf(rival.EndWithSecret(w.ctx(), drones.Entry.ID, drones.Pass, drones.EndSecret)), "%+v", c)
		})
	}
}

// passesOutliveRestores makes a backup while a filing and a revocation wait for the pool. Both finish, and so
// does a second revocation. It reports whether another flight's pass is the same after each of three restores.
func passesOutliveRestores(t *testing.T, lost bool) (kept []bool) {
	inPool(t, options{}, func(w world) {
		a, acme := w.Node("alpha-1"), provider.Caller{Operator: "acme"}
		var ids []string
		for range 2 {
			issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
			require.NoError(w, err)
			ids = append(ids, issued.ID)
		}
		pass := func() string {
			f, err := a.Flight(w.ctx(), acme, "f")
			require.NoError(w, err)
			require.NotEmpty(w, f.Pass)
			return f.Pass
		}
		w.file(a, acme, "f", w.request(inBravo))
		require.NoError(w, errorOf(a.Activate(w.ctx(), acme, "f", "")))
		a.IndexLog.Intercept(on(always[*index.Commit](providertest.GiveUp)))
		w.refused(504, a, acme, "late", w.request(inCharlie))
		a.IndexLog.Intercept(nil)
		a.IndexLog.Cut(true)
		w.passesPending(a.Revoke(w.ctx(), admin, ids[0]))
		backup := w.backUp(a)
		a.IndexLog.Release()
		a.IndexLog.Cut(false)
		w.wait(3 * time.Second)
		require.NoError(w, errorOf(a.Flight(w.ctx(), acme, "late")))
		require.NoError(w, a.Revoke(w.ctx(), admin, ids[1]))
		before := pass()
		if lost {
			w.loseBook(a, "")
		}
		for range 3 {
			w.restore(a, backup)
			w.wait(5 * time.Second)
			after := pass()
			kept, before = append(kept, after == before), after
		}
	})
	return kept
}

func TestARestoreLeavesAloneARevocationThatTheBookHasTakenOn(t *testing.T) {
	require.Equal(t, []bool{true, true, true}, passesOutliveRestores(t, false))
	require.Equal(t, []bool{true, true}, passesOutliveRestores(t, true)[1:])
}

func TestKnownIssueALostBooksRestoreRepeatsAFinishedRevocation(t *testing.T) {
	known.Issue(t, passesOutliveRestores(t, true)[0], "the restore replaced a pass that no revoked credential had read")
}
