package provider_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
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

// foundBook is loseBook with the change to the charter that founds the next one.
func (w world) foundBook(n *node) {
	w.loseBook(n, "")
	pact := n.Index.Charter()
	u := pact.ProposeUpdate(pact.Provider("alpha"))
	u.FoundBook = true
	u.Sign(providertest.Key("alpha"))
	require.NoError(w, n.ChangeCharter(w.ctx(), charter.Change{Update: u}, pact.Version))
}

// confirmInALostBook revokes a credential, and confirms it in a later book, which leaves no backup.
// It returns a backup with the revocation, and a flight that the credential could read.
func (w world) confirmInALostBook(n *node, lose func()) (id string, backup []byte, stolen *provider.Flight) {
	issued, _ := w.leak(n)
	older := w.backUp(n)
	require.NoError(w, n.Revoke(w.ctx(), admin, issued.ID))
	backup = w.backUp(n)
	lose()
	w.restore(n, older)
	require.NoError(w, n.Confirm(w.ctx(), admin, issued.ID))
	stolen, err := n.Flight(w.ctx(), ofAcme, "f")
	require.NoError(w, err)
	lose()
	return issued.ID, backup, stolen
}

func TestALostBookDoesNotHideThatARevokedCredentialWasConfirmed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		others := w.file(a, operator, "named", w.request(inCharlie))
		_, backup, stolen := w.confirmInALostBook(a, func() { w.foundBook(a) })
		w.restore(a, backup)
		w.wait(5 * time.Second)
		w.fails(401, w.endAtRival(stolen))
		require.Equal(w, others.EndSecret, w.read(a, "named").EndSecret)

		drones, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		w.restore(a, backup)
		backup = w.backUp(a)
		w.foundBook(a) // No book comes between this one and its backup's.
		w.restore(a, backup)
		w.wait(5 * time.Second)
		require.NoError(w, w.endAtRival(drones))
	})
}

func TestRepeatingARevocationThatCameFromABackupReplacesPassesOnce(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		id, backup, stolen := w.confirmInALostBook(a, func() { w.loseBook(a, "") })
		w.restore(a, backup)
		require.NoError(w, a.Revoke(w.ctx(), admin, id))
		w.fails(401, w.endAtRival(stolen))

		drones, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		w.restore(a, backup)
		require.NoError(w, a.Revoke(w.ctx(), admin, id))
		require.NoError(w, w.endAtRival(drones))
	})
}

// restoreInPart cuts a restore short at the write that has some text.
func (w world) restoreInPart(n *node, backup []byte, text string) {
	n.BookLog.Intercept(func(command []byte) (fate providertest.Fate) {
		if bytes.Contains(command, []byte(text)) {
			fate = providertest.Shed
		}
		return fate
	})
	w.fails(504, errorOf(n.Restore(w.ctx(), admin, "test", bytes.NewReader(backup))))
	n.BookLog.Intercept(nil)
}

func TestARestoreThatIsCutShortLeavesNoRevokedCredentialToConfirm(t *testing.T) {
	for _, olderFirst := range []bool{true, false} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			revoked, _ := w.leak(a)
			good, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "zenith"})
			require.NoError(w, err)
			older := w.backUp(a)
			require.NoError(w, a.Revoke(w.ctx(), admin, revoked.ID))
			w.file(a, operator, "later-flight", w.request(inAlpha))
			newer := w.backUp(a)
			w.loseBook(a, "")
			if olderFirst {
				w.restore(a, older)
			}
			w.restoreInPart(a, newer, "later-flight")
			w.restore(a, older)

			w.fails(404, a.Confirm(w.ctx(), admin, revoked.ID))
			w.fails(401, errorOf(a.Authenticate(w.ctx(), revoked.Token)))
			listed, _, err := a.Provider.Credentials(w.ctx(), admin, "")
			require.NoError(w, err)
			require.Len(w, listed, 1)
			require.Equal(w, good.ID, listed[0].ID)
			require.NoError(w, a.Confirm(w.ctx(), admin, good.ID))
		})
	}
}

func TestARestoreThatIsCutShortLeavesNoReplacedLoginsToConfirm(t *testing.T) {
	n, _, issuer, _ := twoNodesAndALogin(t)
	ctx := attempts.AsDuty(t.Context())
	setAndBackUp := func(l client.Logins) *bytes.Buffer {
		require.NoError(t, errorOf(n.SetLogins(ctx, admin, l)))
		var backup bytes.Buffer
		require.NoError(t, n.Backup(ctx, admin, "test", &backup))
		return &backup
	}
	older := setAndBackUp(client.Logins{Issuer: issuer.Issuer(), Audience: "airpact"})
	later, err := n.Issue(ctx, admin, provider.Credential{Operator: "zenith"})
	require.NoError(t, err)
	newer := setAndBackUp(client.Logins{})
	require.NoError(t, n.Book.Do(ctx, book.Txn{Deletes: []string{"l1", "c1" + later.ID}, DeleteRanges: []book.Range{book.Prefix("v1s")}}))
	require.NoError(t, errorOf(n.Restore(ctx, admin, "test", older)))
	n.BookLog.Intercept(func(command []byte) (fate providertest.Fate) {
		if bytes.Contains(command, []byte(later.ID)) {
			fate = providertest.Shed
		}
		return fate
	})
	require.Error(t, errorOf(n.Restore(ctx, admin, "test", newer)))

	logins, err := n.Logins(ctx, admin)
	require.NoError(t, err)
	require.Empty(t, logins.Issuer)
}

func TestARestoreThatHasBarredACredentialDoesNotSayThatNothingChanged(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, _ := w.leak(a)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		backup := w.backUp(a)
		w.loseBook(a, "")
		w.restoreInPart(a, backup, "g1s")
		require.Equal(w, 1, w.records(a, "v1b"))
	})
}

func TestARestoreWithdrawsLoginsBeforeItBringsAnyFlight(t *testing.T) {
	n, _, issuer, token := twoNodesAndALogin(t)
	ctx, logins := attempts.AsDuty(t.Context()), client.Logins{Issuer: issuer.Issuer(), Audience: "airpact"}
	require.NoError(t, errorOf(n.SetLogins(ctx, admin, logins)))
	var older, newer bytes.Buffer
	require.NoError(t, n.Backup(ctx, admin, "test", &older))
	require.NoError(t, errorOf(n.SetLogins(ctx, admin, client.Logins{})))
	require.NoError(t, n.Book.Do(ctx, book.Txn{Puts: []book.Put{{Key: "f1~later-flight", Value: []byte{1}}}}))
	require.NoError(t, n.Backup(ctx, admin, "test", &newer))
	require.NoError(t, n.Book.Do(ctx, book.Txn{Deletes: []string{"l1", "f1~later-flight"}, DeleteRanges: []book.Range{book.Prefix("v1s")}}))
	require.NoError(t, errorOf(n.Restore(ctx, admin, "test", &older)))
	logins, err := n.Logins(ctx, admin)
	require.NoError(t, err)
	require.NoError(t, errorOf(n.SetLogins(ctx, admin, logins)))
	require.NoError(t, errorOf(n.Authenticate(ctx, token)))
	n.BookLog.Intercept(func(command []byte) (fate providertest.Fate) {
		if bytes.Contains(command, []byte("later-flight")) {
			fate = providertest.Shed
		}
		return fate
	})
	require.Error(t, errorOf(n.Restore(ctx, admin, "test", &newer)))
	require.ErrorContains(t, errorOf(n.Authenticate(ctx, token)), "takes no logins")
}

func TestARestoreThatIsCutShortListsTheCredentialsThatStillWork(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, _ := w.leak(a)
		older := w.backUp(a)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		newer := w.backUp(a)
		w.loseBook(a, "")
		w.restore(a, older)
		require.NoError(w, a.Confirm(w.ctx(), admin, issued.ID))
		w.restoreInPart(a, newer, "c1"+issued.ID)

		require.NoError(w, errorOf(a.Authenticate(w.ctx(), issued.Token)))
		listed, _, err := a.Provider.Credentials(w.ctx(), admin, "")
		require.NoError(w, err)
		require.Len(w, listed, 1)
		require.NoError(w, a.Revoke(w.ctx(), admin, listed[0].ID))
		w.fails(401, errorOf(a.Authenticate(w.ctx(), issued.Token)))
	})
}

func TestALostBookDoesNotHideThatACredentialThatV040RevokedWasConfirmed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		others := w.file(a, operator, "named", w.request(inCharlie))
		issued, _ := w.leak(a)
		older := w.backUp(a)
		w.revokeAsV040(a, issued.ID)
		newer := w.backUp(a)
		w.foundBook(a)
		w.restore(a, older)
		require.NoError(w, a.Confirm(w.ctx(), admin, issued.ID))
		stolen, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		w.foundBook(a)
		w.restore(a, newer)
		w.wait(5 * time.Second)
		w.fails(401, w.endAtRival(stolen))
		require.Equal(w, others.EndSecret, w.read(a, "named").EndSecret)

		drones, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		w.restore(a, newer)
		w.wait(5 * time.Second)
		require.NoError(w, w.endAtRival(drones))
	})
}

// backUpAsV040 makes a backup that names no generation.
func (w world) backUpAsV040(n *node) []byte {
	var backup bytes.Buffer
	require.NoError(w, n.Book.Backup(w.ctx(), "test/alpha", func() []book.Put { return nil }, &backup))
	return backup.Bytes()
}

// revokeAsV040 revokes a credential of acme, with a note and no order for new seals.
func (w world) revokeAsV040(n *node, id string) {
	require.NoError(w, n.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "c1" + id}, {Key: "v1oacme", Value: make([]byte, 16)}}}))
}

func TestAnOrdinaryRestoreOfAV040BackupKeepsPasses(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.foundBook(a)
		issued, _ := w.leak(a)
		w.revokeAsV040(a, issued.ID)
		drones, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		backup := w.backUpAsV040(a)
		w.foundBook(a)
		w.restore(a, backup)
		w.wait(5 * time.Second)
		require.NoError(w, w.endAtRival(drones))
	})
}
