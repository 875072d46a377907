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

func TestARestoreLeavesAloneARevocationThatHasFinished(t *testing.T) {
	for _, lost := range []bool{false, true} {
		require.Equal(t, []bool{true, true, true}, passesOutliveRestores(t, lost))
	}
}

func TestARestoreFromACutOffNodesBackupFinishesAPendingRevocation(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		require.False(w, w.worksAfterTwoRevocationsAndARestore(func(n *node, revocations func()) []byte {
			n.IndexLog.Cut(true)
			revocations()
			return w.backUp(n)
		}))
	})
}

func TestARestoreFinishesARevocationForAFlightThatItsBackupsNodeNeverSawAndThatHasChanged(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b, acme := w.Node("alpha-1"), w.Node("alpha-2"), provider.Caller{Operator: "acme"}
		issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		w.file(a, operator, "seen", w.request(inAlpha))
		w.wait(time.Second)
		b.IndexLog.Cut(true)
		f := w.file(a, acme, "f", w.request(inBravo))
		a.IndexLog.Cut(true)
		w.passesPending(a.Revoke(w.ctx(), admin, issued.ID))
		backup := w.backUp(b)
		a.IndexLog.Intercept(on(always[*index.Reseal](providertest.GiveUp)))
		a.IndexLog.Cut(false)
		require.Equal(w, f.Pass, w.file(a, acme, "f", replacing(f, w.request(inBravo+0.01))).Pass)
		w.loseSharedBook(a, b)
		a.IndexLog.Intercept(nil)
		w.restore(a, backup)
		w.wait(5 * time.Second)
		now, err := a.Flight(w.ctx(), acme, "f")
		require.NoError(w, err)
		require.NotEqual(w, f.Pass, now.Pass)
	})
}

func TestARestoreTakesBackTheSecretOfACancelledDroneOnlyIfItIsFromBeforeTheRevocation(t *testing.T) {
	for _, finished := range []bool{false, true} {
		inPool(t, twoNodes, func(w world) {
			a, b, acme := w.Node("alpha-1"), w.Node("alpha-2"), provider.Caller{Operator: "acme"}
			var ids []string
			for range 2 {
				issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
				require.NoError(w, err)
				ids = append(ids, issued.ID)
			}
			w.file(a, acme, "f", w.request(0.01))
			require.NoError(w, errorOf(a.Activate(w.ctx(), acme, "f", "")))
			w.wait(time.Second)
			b.IndexLog.Cut(true)
			require.NoError(w, a.Revoke(w.ctx(), admin, ids[0]))
			a.IndexLog.Cut(true)
			w.passesPending(a.Revoke(w.ctx(), admin, ids[1]))
			backup := w.backUp(b)
			a.IndexLog.Intercept(on(always[*index.Reseal](providertest.GiveUp)))
			a.IndexLog.Cut(false)
			if finished {
				a.IndexLog.Intercept(nil)
				require.NoError(w, a.Revoke(w.ctx(), admin, ids[1]))
			}
			f, err := a.Flight(w.ctx(), acme, "f")
			require.NoError(w, err)
			require.NoError(w, errorOf(a.Report(w.ctx(), acme, "f", at(0.01))))
			w.cancel(a, acme, "f")
			w.wait(30 * time.Second) // Its tombstone goes.
			w.loseSharedBook(a, b)
			a.IndexLog.Intercept(nil)
			w.restore(a, backup)
			w.wait(5 * time.Second)

			require.NotEmpty(w, a.Index.Hazards(f.Entry.ID))
			w.fails(410, errorOf(w.Node("bravo-1").EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)))
			w.wait(time.Second)
			require.Equal(w, finished, len(a.Index.Hazards(f.Entry.ID)) == 0)
		})
	}
}

func TestTwoRevocationsThatCoverOneUnnamedFlightBothFinish(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inBravo))
		w.loseBook(a, "")
		a.Kill()
		a.Restart(t)
		var ids []string
		for _, name := range []string{"acme", "zeta"} {
			issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: name})
			require.NoError(w, err)
			ids = append(ids, issued.ID)
		}
		a.IndexLog.Cut(true)
		for _, id := range ids {
			w.passesPending(a.Revoke(w.ctx(), admin, id))
		}
		a.IndexLog.Intercept(func([]byte) providertest.Fate { time.Sleep(10 * time.Millisecond); return providertest.Deliver })
		a.IndexLog.Cut(false)
		w.wait(10 * time.Second)
		require.Zero(w, w.records(a, "v1p"))
	})
}

func TestTwoRevocationsOfOneOperatorOfWhichOneIsLostBothFinish(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, acme := w.Node("alpha-1"), provider.Caller{Operator: "acme"}
		known, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		stolen := w.file(a, acme, "f", w.request(inBravo))
		backup := w.backUp(a)
		lost, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		w.loseBook(a, "")
		w.restore(a, backup)
		a.IndexLog.Cut(true)
		w.passesPending(a.Revoke(w.ctx(), admin, lost.ID))
		w.passesPending(a.Revoke(w.ctx(), admin, known.ID))
		a.IndexLog.Intercept(func([]byte) providertest.Fate { time.Sleep(10 * time.Millisecond); return providertest.Deliver })
		a.IndexLog.Cut(false)
		w.wait(10 * time.Second)
		require.Zero(w, w.records(a, "v1p"))
		w.fails(401, errorOf(w.Node("bravo-1").EndWithSecret(w.ctx(), stolen.Entry.ID, stolen.Pass, stolen.EndSecret)))
	})
}

func TestKnownIssueARestoreResealsAFlightThatWasFirstGrantedSinceTheLoss(t *testing.T) {
	var kept bool
	inPool(t, options{}, func(w world) {
		a, acme := w.Node("alpha-1"), provider.Caller{Operator: "acme"}
		issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		w.file(a, operator, "other", w.request(inAlpha))
		a.IndexLog.Intercept(on(always[*index.Commit](providertest.GiveUp)))
		w.refused(504, a, acme, "f", w.request(inBravo))
		a.IndexLog.Intercept(nil)
		a.IndexLog.Cut(true)
		w.passesPending(a.Revoke(w.ctx(), admin, issued.ID))
		backup := w.backUp(a)
		a.IndexLog.Cut(false)
		w.loseBook(a, "")
		before := w.file(a, acme, "f", w.request(inBravo))
		w.restore(a, backup)
		w.wait(5 * time.Second)
		after, err := a.Flight(w.ctx(), acme, "f")
		require.NoError(w, err)
		kept = after.Pass == before.Pass
	})
	known.Issue(t, kept, "the restore replaced a pass that no revoked credential had read")
}
