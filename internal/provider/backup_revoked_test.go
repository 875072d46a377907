package provider_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
)

var ofAcme = provider.Caller{Operator: "acme"}

// leak issues a credential to an operator, and returns it with a flight that it has read.
func (w world) leak(n *node) (*provider.Credential, *provider.Flight) {
	issued, err := n.Issue(w.ctx(), admin, provider.Credential{Operator: ofAcme.Operator})
	require.NoError(w, err)
	w.file(n, ofAcme, "f", w.request(inBravo))
	f, err := n.Activate(w.ctx(), ofAcme, "f", "")
	require.NoError(w, err)
	return issued, f
}

func (w world) endAtRival(f *provider.Flight) error {
	return errorOf(w.Node("bravo-1").EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret))
}

func TestARevocationReachesAFlightThatARestoreHasNamedAndNotYetListed(t *testing.T) {
	for _, lacked := range [][]string{{"f1l"}, {"f1l", "c1"}} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			issued, stolen := w.leak(a)
			others := w.file(a, operator, "named", w.request(inCharlie))
			for _, prefix := range lacked {
				require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{book.Prefix(prefix)}}))
			}
			require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
			w.fails(401, w.endAtRival(stolen))
			require.Equal(w, others.EndSecret, w.read(a, "named").EndSecret)
		})
	}
}

func TestARevocationThatWasPendingIsNotTakenForDoneAfterARestoreIsCutShort(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, stolen := w.leak(a)
		a.IndexLog.Cut(true)
		w.passesPending(a.Revoke(w.ctx(), admin, issued.ID))
		backup := w.backUp(a)
		w.loseBook(a, "")
		a.IndexLog.Cut(false)
		a.BookLog.Intercept(func(command []byte) (fate providertest.Fate) {
			if bytes.Contains(command, []byte("v1pacme")) {
				fate = providertest.Shed
			}
			return fate
		})
		w.fails(504, errorOf(a.Restore(w.ctx(), admin, "test", bytes.NewReader(backup))))
		a.BookLog.Intercept(nil)

		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		w.fails(401, w.endAtRival(stolen))
	})
}

func TestANewerBackupTakesBackWhatACredentialCouldReadOnceItWasConfirmed(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			issued, _ := w.leak(a)
			older := w.backUp(a)
			require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
			newer := w.backUp(a)
			w.loseBook(a, "")
			w.restore(a, older)
			if confirmed {
				require.NoError(w, a.Confirm(w.ctx(), admin, issued.ID))
			}
			f, err := a.Flight(w.ctx(), ofAcme, "f")
			require.NoError(w, err)
			w.restore(a, newer)
			w.wait(5 * time.Second)

			w.fails(404, a.Confirm(w.ctx(), admin, issued.ID))
			if confirmed {
				w.fails(401, w.endAtRival(f))
			} else {
				require.NoError(w, w.endAtRival(f))
			}
		})
	}
}

func TestConfirmingLoginsDoesNotHideANewerBackupButSettingThemDoes(t *testing.T) {
	for _, set := range []bool{false, true} {
		n, _, issuer, token := twoNodesAndALogin(t)
		ctx := attempts.AsDuty(t.Context())
		setAndBackUp := func(l client.Logins) []byte {
			require.NoError(t, errorOf(n.SetLogins(ctx, admin, l)))
			var backup bytes.Buffer
			require.NoError(t, n.Backup(ctx, admin, "test", &backup))
			return backup.Bytes()
		}
		restore := func(backup []byte) {
			require.NoError(t, errorOf(n.Restore(ctx, admin, "test", bytes.NewReader(backup))))
		}
		older, newer := setAndBackUp(client.Logins{Issuer: issuer.Issuer(), Audience: "airpact"}), setAndBackUp(client.Logins{})
		require.NoError(t, n.Book.Do(ctx, book.Txn{Deletes: []string{"l1"}, DeleteRanges: []book.Range{book.Prefix("v1s")}}))
		restore(older)
		sent, err := n.Logins(ctx, admin)
		require.NoError(t, err)
		sent.Unconfirmed = sent.Unconfirmed && !set
		for range 2 {
			require.NoError(t, errorOf(n.SetLogins(ctx, admin, sent)))
		}
		restore(older)
		require.NoError(t, errorOf(n.Authenticate(ctx, token)))

		restore(newer)
		require.Equal(t, set, errorOf(n.Authenticate(ctx, token)) == nil)
	}
}

func TestARestoreTakesBackWhatABuiltInCredentialThatItRetiresCouldRead(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inBravo))
		require.NoError(w, errorOf(a.Activate(w.ctx(), operator, "f", "")))
		_, rotation := provider.NewRotation(a.Index.Charter().Pool, "alpha", "operator", []byte("secret"), providertest.Key("alpha"))
		require.NoError(w, a.Rotate(w.ctx(), rotation, "test"))
		backup := w.backUp(a)
		w.loseBook(a, "")
		a.Kill()
		a.Restart(t) // Its folder is from before the rotation.
		require.NoError(w, a.CheckSettings(w.ctx()))
		stolen := w.read(a, "f")
		w.restore(a, backup)
		w.wait(5 * time.Second)
		w.fails(401, w.endAtRival(stolen))

		drones := w.read(a, "f")
		w.restore(a, backup)
		w.wait(5 * time.Second)
		require.NoError(w, w.endAtRival(drones))
	})
}

func TestARestoreRefusesWhatItsBackupTookAwayBeforeItBringsAnything(t *testing.T) {
	for _, repeat := range []string{"restore", "requests"} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			issued, _ := w.leak(a)
			older := w.backUp(a)
			w.file(a, operator, "g", w.request(inCharlie))
			require.NoError(w, errorOf(a.Activate(w.ctx(), operator, "g", "")))
			require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
			token, rotation := provider.NewRotation(a.Index.Charter().Pool, "alpha", "operator", []byte("secret"), providertest.Key("alpha"))
			require.NoError(w, a.Rotate(w.ctx(), rotation, "test"))
			w.file(a, operator, "later-flight", w.request(inAlpha))
			newer := w.backUp(a)
			w.loseBook(a, "")
			a.Kill()
			a.Restart(t) // Its folder is from before the rotation.
			require.NoError(w, a.CheckSettings(w.ctx()))
			w.restore(a, older)
			require.NoError(w, a.Confirm(w.ctx(), admin, issued.ID))
			f, err := a.Flight(w.ctx(), ofAcme, "f")
			require.NoError(w, err)
			g := w.read(a, "g")

			a.BookLog.Intercept(func(command []byte) (fate providertest.Fate) {
				if bytes.Contains(command, []byte("later-flight")) {
					fate = providertest.Shed
				}
				return fate
			})
			w.fails(504, errorOf(a.Restore(w.ctx(), admin, "test", bytes.NewReader(newer))))
			a.BookLog.Intercept(nil)
			w.fails(401, errorOf(a.Authenticate(w.ctx(), issued.Token)))
			require.NoError(w, errorOf(a.Authenticate(w.ctx(), token)), "it has taken the old one's place")

			if repeat == "restore" {
				w.restore(a, newer)
				w.wait(5 * time.Second)
			} else {
				require.NoError(w, a.Rotate(w.ctx(), rotation, "test"))
				w.fails(401, w.endAtRival(g))
				require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
			}
			w.fails(401, w.endAtRival(f))
			w.fails(401, w.endAtRival(g))
		})
	}
}

func TestASecondLossOfTheBookDoesNotHideThatARevokedCredentialWasConfirmed(t *testing.T) {
	for _, revocationFirst := range []bool{false, true} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			issued, _ := w.leak(a)
			older := w.backUp(a)
			require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
			newer := w.backUp(a)
			w.loseBook(a, "")
			w.restore(a, older)
			require.NoError(w, a.Confirm(w.ctx(), admin, issued.ID))
			stolen, err := a.Flight(w.ctx(), ofAcme, "f")
			require.NoError(w, err)
			backups := [][]byte{w.backUp(a), newer}
			if revocationFirst {
				slices.Reverse(backups)
			}
			w.loseBook(a, "")
			restore := func() {
				for _, backup := range backups {
					w.restore(a, backup)
				}
				require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
			}
			restore()
			w.fails(401, w.endAtRival(stolen))

			drones, err := a.Flight(w.ctx(), ofAcme, "f")
			require.NoError(w, err)
			restore()
			require.NoError(w, w.endAtRival(drones))
		})
	}
}

func TestKnownIssueALostBookHidesThatARevokedCredentialWasConfirmed(t *testing.T) {
	var kept bool
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, _ := w.leak(a)
		older := w.backUp(a)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		newer := w.backUp(a)
		w.loseBook(a, "")
		w.restore(a, older)
		require.NoError(w, a.Confirm(w.ctx(), admin, issued.ID))
		stolen, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		w.loseBook(a, "")
		w.restore(a, newer)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		kept = w.endAtRival(stolen) != nil
	})
	known.Issue(t, kept, "a pass that a revoked credential had read ended its flight")
}
