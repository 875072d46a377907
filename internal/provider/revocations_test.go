package provider_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

// keepRevocations restarts a node with the revocations that a folder has.
func (w world) keepRevocations(n *node, folder string) *access.Revocations {
	kept, err := access.OpenRevocations(folder)
	require.NoError(w, err)
	n.Reconfigure(w, func(c *provider.Config) { c.Revocations = kept })
	return kept
}

func TestACredentialThatWasRevokedSinceItsBackupCannotBeConfirmed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, folder := w.Node("alpha-1"), w.TempDir()
		w.keepRevocations(a, folder)
		leaked, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		saved := w.backUp(a)
		require.NoError(w, a.Revoke(w.ctx(), admin, leaked.ID))
		require.FileExists(w, filepath.Join(folder, "revoked-credentials"), "the book may be lost just after the answer")
		w.foundBook(a)
		w.keepRevocations(a, folder)
		w.restore(a, saved)
		w.fails(404, a.Confirm(w.ctx(), admin, leaked.ID))
		listed, _, err := a.Access.Credentials(w.ctx(), admin, "")
		require.NoError(w, err)
		require.Empty(w, listed)

		w.wait(time.Second)
		w.keepRevocations(a, w.TempDir())
		w.fails(404, a.Confirm(w.ctx(), admin, leaked.ID)) // The book has it again.
	})
}

func TestAFolderThatRevokesACredentialAgainReplacesWhatItHasReadSince(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		inPool(t, options{}, func(w world) {
			a, folder := w.Node("alpha-1"), w.TempDir()
			w.keepRevocations(a, folder)
			leaked, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
			require.NoError(w, err)
			acme, err := a.Authenticate(w.ctx(), leaked.Token)
			require.NoError(w, err)
			saved := w.backUp(a)
			require.NoError(w, a.Revoke(w.ctx(), admin, leaked.ID))
			w.foundBook(a)
			w.keepRevocations(a, w.TempDir())
			w.restore(a, saved)
			if confirmed {
				require.NoError(w, a.Confirm(w.ctx(), admin, leaked.ID))
			}
			read := w.file(a, acme, "f", w.request(inBravo))

			w.keepRevocations(a, folder)
			w.wait(5 * time.Second)
			_, err = w.Node("bravo-1").EndWithSecret(w.ctx(), read.Entry.ID, read.Pass, read.EndSecret)
			if confirmed {
				w.fails(401, err)
			} else {
				require.NoError(w, err, "it could read nothing, so drones keep their passes")
			}
		})
	}
}

func TestASuspensionIsInTheFolderBeforeItsAnswer(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, folder := w.Node("alpha-1"), w.TempDir()
		w.inFolder(a, folder)
		w.wait(time.Second)
		require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, "acme", client.OperatorSettings{Suspended: true})))
		listed, err := os.ReadFile(filepath.Join(folder, "suspended.json"))
		require.NoError(w, err)
		require.Contains(w, string(listed), "acme")
	})
}

func TestARevocationHoldsAtEveryNodeWhileTheBookTakesNoWrite(t *testing.T) {
	for _, version := range []versions.Pool{4, 5} {
		inPool(t, twoNodes, func(w world) {
			a, b, rival := w.Node("alpha-1"), w.Node("alpha-2"), w.Node("bravo-1")
			require.NoError(w, a.Book.PassGate(w.ctx(), version))
			wire := new(loop)
			from := w.keepRevocations(a, w.TempDir()).Tell(wire, a.Book.PoolVersion, slog.Default())
			w.keepRevocations(b, w.TempDir()).Tell(wire, b.Book.PoolVersion, slog.Default()).Listen(func(_, _ string, message []byte) {
				require.Equal(w, "a\x00barrier", string(message))
			}, nil, nil)
			w.wait(3 * time.Second)
			leaked, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
			require.NoError(w, err)
			thief, err := b.Authenticate(w.ctx(), leaked.Token)
			require.NoError(w, err)
			stolen := w.file(b, thief, "f", w.request(inBravo))

			for _, n := range []*node{a, b} {
				n.IndexLog.Cut(true)
				n.BookLog.Intercept(always[[]byte](providertest.Shed))
			}
			err = a.Revoke(w.ctx(), admin, leaked.ID)
			from.Post("", []byte("a\x00barrier"))
			if version == 4 {
				w.fails(429, err)
				require.NoError(w, errorOf(b.Authenticate(w.ctx(), leaked.Token)), "nothing has changed")
				return
			}
			w.passesPending(err)
			w.fails(401, errorOf(a.Authenticate(w.ctx(), leaked.Token)))
			w.fails(401, errorOf(b.Authenticate(w.ctx(), leaked.Token)))

			for _, n := range []*node{a, b} {
				n.IndexLog.Cut(false)
				n.BookLog.Intercept(nil)
			}
			w.wait(5 * time.Second)
			w.fails(401, errorOf(rival.EndWithSecret(w.ctx(), stolen.Entry.ID, stolen.Pass, stolen.EndSecret)))
		})
	}
}

func TestADamagedListOfSuspensionsSuspendsNobodyElse(t *testing.T) {
	for _, damage := range []string{"fleet-3", "\x00\x00\x00"} {
		inPool(t, options{}, func(w world) {
			a, folder := w.Node("alpha-1"), w.TempDir()
			path := filepath.Join(folder, "suspended.json")
			w.inFolder(a, folder)
			require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, "fleet-1", client.OperatorSettings{Suspended: true})))
			w.wait(time.Second)
			require.NoError(w, a.Backups.Use(w.ctx()))
			sound, err := os.ReadFile(path)
			require.NoError(w, err)
			require.NoError(w, os.WriteFile(path, bytes.Replace(sound, []byte("fleet-1"), []byte(damage), 1), 0o600))
			w.inFolder(a, folder)
			w.wait(time.Second)
			other, err := a.LocalOperator("fleet-3")
			require.NoError(w, err)
			require.False(w, other.Suspended)
			mended, err := os.ReadFile(path)
			require.NoError(w, err)
			require.Equal(w, sound, mended)
		})
	}
}

func TestTheBookOfANewPoolServesNobodyByEarlierRules(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		a.Reconfigure(w, func(c *provider.Config) { c.FirstVersion = versions.Newest })
		w.loseBook(a, "")
		require.Equal(w, versions.Newest, a.Book.PoolVersion())
	})
}

// In version 4 it may be one that 89deb96 has rewritten. After the gate it can only be damaged.
func TestAListThatFailsItsSumOutlastsARestoreOnlyBeforeTheGate(t *testing.T) {
	for _, version := range []versions.Pool{4, 5} {
		inPool(t, options{Charter: func(c *charter.Charter) { c.SetInForce(version) }}, func(w world) {
			a, folder := w.Node("alpha-1"), w.TempDir()
			saved := w.backUp(a)
			w.foundBook(a)
			require.NoError(w, os.WriteFile(filepath.Join(folder, "suspended.json"), []byte(`{"acme":9}`), 0o600))
			require.NoError(w, os.WriteFile(filepath.Join(folder, "suspended.sum"), []byte("sha256:stale"), 0o600))
			w.inFolder(a, folder)
			w.restore(a, saved)
			w.wait(time.Second)
			acme, err := a.LocalOperator("acme")
			require.NoError(w, err)
			require.Equal(w, version == 4, acme.Suspended)
		})
	}
}
