package provider_test

// These tests hold a restore to its rule: it fills a book that nobody has used, all or nothing, and trusts nothing from before.

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

var ofAcme = provider.Caller{Operator: "acme"}

// leak issues a credential to an operator, and returns it with a flight that it has read.
func (w world) leak(n *node) (*access.Credential, *provider.Flight) {
	issued, err := n.Issue(w.ctx(), admin, access.Credential{Operator: ofAcme.Operator})
	require.NoError(w, err)
	w.file(n, ofAcme, "f", w.request(inBravo))
	f, err := n.Activate(w.ctx(), ofAcme, "f", "")
	require.NoError(w, err)
	return issued, f
}

func (w world) endAtRival(f *provider.Flight) error {
	return errorOf(w.Node("bravo-1").EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret))
}

// rotate returns alpha's new credential for a role.
func (w world) rotate(n *node, role string) string {
	secret := sha256.Sum256([]byte("secret of alpha"))
	token, r := access.NewRotation("test", "alpha", role, secret[:], providertest.Key("alpha"))
	require.NoError(w, n.Rotate(w.ctx(), r, "test"))
	return token
}

// callersRecords returns the flights, credentials and operators in a book.
func (w world) callersRecords(n *node) map[string]string {
	all := map[string]string{}
	for _, prefix := range []string{"c1", "f1d", "f1l", "o1"} {
		require.NoError(w, n.Book.Scan(book.Prefix(prefix), func(key string, value []byte) bool { all[key] = string(value); return true }))
	}
	return all
}

func TestARestoreThatIsCutAtAnyWriteIsAllOrNothingAndBeginsAgain(t *testing.T) {
	for writes, cut := 0, true; cut; writes++ {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			_, stolen := w.leak(a)
			for i := range 8 { // They fill several batches.
				r := w.request(1 + float64(i))
				r.Details = fmt.Appendf(nil, `{"manifest":%q}`, strings.Repeat("x", 60_000))
				w.file(a, operator, fmt.Sprint("large-", i), r)
			}
			first := w.backUp(a)
			w.file(a, operator, "only-in-the-other", w.request(inCharlie))
			other := w.backUp(a)
			w.foundBook(a)
			w.restore(a, first)
			whole := w.callersRecords(a)
			w.foundBook(a)
			w.wait(time.Second)

			seal := func() uint64 { return a.Index.Get(stolen.Entry.ID).Seal }
			left, before := writes, seal()
			a.BookLog.Intercept(func([]byte) providertest.Fate {
				if left--; left < 0 {
					return providertest.Shed
				}
				return providertest.Deliver
			})
			_, err := w.tryRestore(a, other)
			a.BookLog.Intercept(nil)
			if cut = err != nil; !cut {
				require.Greater(w, writes, 6)
				return
			}
			require.ErrorIs(w, err, backup.ErrCutShort)
			a.Kill()
			a.Restart(t)
			w.wait(time.Minute) // No duty may judge a part of a book.
			if a.Backups.Closed() {
				require.Equal(w, before, seal(), "its drone keeps its pass")
				require.ErrorIs(w, a.Backups.Use(w.ctx()), backup.ErrClosed)
				w.fails(503, a.AdmitConstraint(w.ctx(), "anyone"))
			} else {
				require.NotEqual(w, before, seal(), "the duty has finished it")
				require.True(w, w.restore(a, other).Repeated)
				require.NoError(w, errorOf(a.Flight(w.ctx(), operator, "only-in-the-other")))
			}

			w.restore(a, first)
			require.False(w, a.Backups.Closed())
			require.True(w, maps.Equal(whole, w.callersRecords(a)), "after %d writes", writes)
			w.fails(401, w.endAtRival(stolen))
		})
	}
}

func TestARestoreThatAnotherHasOvertakenWritesNothingMore(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(a, operator, "in-both", w.request(inAlpha))
		wanted := w.backUp(a)
		w.file(a, operator, "in-one", w.request(inBravo))
		other := w.backUp(a)
		w.loseSharedBook(a, b)
		b.BookLog.Intercept(func(command []byte) (fate providertest.Fate) {
			if bytes.Contains(command, []byte("in-one")) {
				fate = providertest.Hold
			}
			return fate
		})
		overtaken := make(chan error)
		go func() { overtaken <- errorOf(w.tryRestore(b, other)) }()
		w.wait(time.Second)
		w.restore(a, wanted)
		b.BookLog.Release()
		require.ErrorIs(w, <-overtaken, backup.ErrOvertaken)
		require.Equal(w, []string{"in-both"}, w.listed(a))
		require.False(w, a.Backups.Closed())
	})
}

func TestARestoreThatWasHeldUpDoesNotReplaceALaterOne(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		wrong := w.backUp(a)
		w.file(a, operator, "f", w.request(inAlpha))
		wanted := w.backUp(a)
		w.loseSharedBook(a, b)
		file, sender := io.Pipe()
		heldUp := make(chan error)
		go func() { heldUp <- errorOf(b.Backups.RestoreFile(w.ctx(), "test", file)) }()
		require.NoError(w, errorOf(sender.Write(wrong)))
		w.restore(a, wanted)
		require.NoError(w, sender.Close())
		require.ErrorIs(w, <-heldUp, backup.ErrOvertaken)
		require.Equal(w, []string{"f"}, w.listed(a))
	})
}

func TestABookThatHasBeenUsedTakesNoOtherBackup(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		older := w.backUp(a)
		w.leak(a)
		newer := w.backUp(a)
		w.foundBook(a)
		w.restore(a, older)
		first := w.restore(a, newer)
		_, saved, err := book.VerifyBackup(bytes.NewReader(newer))
		require.NoError(w, err)
		require.Equal(w, saved, first.Added+first.LeftOut)

		require.NoError(w, a.Backups.Use(w.ctx()))
		w.file(a, operator, "since", w.request(inCharlie))
		drones, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		before := w.callersRecords(a)
		require.ErrorIs(w, errorOf(w.tryRestore(a, older)), backup.ErrInUse)
		require.ErrorIs(w, errorOf(w.tryRestore(a, w.backUp(a))), backup.ErrInUse)
		first.Repeated = true
		require.Equal(w, first, w.restore(a, newer))
		require.Equal(w, before, w.callersRecords(a))
		require.NoError(w, w.endAtRival(drones))
	})
}

func TestABookOfAReleaseWithoutSettingsIsInUse(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		empty := w.backUp(a)
		w.file(a, operator, "f", w.request(inAlpha))
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{book.Prefix("g1")}}))
		require.NoError(w, a.CheckSettings(w.ctx()))
		require.ErrorIs(w, errorOf(w.tryRestore(a, empty)), backup.ErrInUse)
	})
}

func TestABackupOfAClosedBookIsRefused(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		w.foundBook(a)
		require.ErrorIs(w, errorOf(w.tryRestore(a, w.backUp(a))), book.ErrBadBackup)
	})
}

func TestNoPassOutlivesARestoreWhateverTheLostBooksKnew(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, before := w.leak(a)
		older := w.backUp(a)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		newer := w.backUp(a)
		w.file(a, operator, "unnamed", w.request(inCharlie))
		w.foundBook(a)
		w.restore(a, older)
		require.NoError(w, a.Confirm(w.ctx(), admin, issued.ID)) // by mistake
		stolen, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		unnamed, err := a.Activate(w.ctx(), operator, "unnamed", "")
		require.NoError(w, err)
		w.foundBook(a)
		w.restore(a, newer)

		for _, f := range []*provider.Flight{before, stolen, unnamed} {
			w.fails(401, w.endAtRival(f))
		}
		w.fails(404, a.Confirm(w.ctx(), admin, issued.ID))
		drones, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		w.wait(time.Minute)
		require.NoError(w, w.endAtRival(drones))
	})
}

func TestARestoreSucceedsOnlyOnceThePoolHasReplacedThePasses(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		_, stolen := w.leak(a)
		saved := w.backUp(a)
		w.foundBook(a)
		a.IndexLog.Intercept(on(always[*index.Reseal](providertest.Shed)))
		for range 2 {
			require.ErrorIs(w, errorOf(w.tryRestore(a, saved)), backup.ErrCutShort)
		}
		a.IndexLog.Intercept(nil)
		w.wait(5 * time.Second)
		w.fails(401, w.endAtRival(stolen))
		require.Equal(w, []string{"emergency", "operator", "provider"}, w.restore(a, saved).Retired)
	})
}

func TestNoBuiltInCredentialOutlivesARestore(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		inBackup := w.rotate(a, "provider")
		saved := w.backUp(a)
		since := w.rotate(a, "provider")
		w.foundBook(a) // Its folder is from before both rotations.
		require.Equal(w, []string{"emergency", "operator", "provider"}, w.restore(a, saved).Retired)
		for _, token := range []string{a.Credentials.Provider, a.Credentials.Operator, a.Credentials.Emergency, inBackup, since, ""} {
			w.fails(401, errorOf(a.Authenticate(w.ctx(), token)))
		}
		require.NoError(w, errorOf(a.Authenticate(w.ctx(), w.rotate(a, "provider"))))
		require.Equal(w, []string{"emergency", "operator"}, w.restore(a, saved).Retired)
		a.Reconfigure(w, func(c *provider.Config) { c.Credentials.Provider = inBackup })
		require.NoError(w, a.Ready(), "a node may start from any folder that the backup knows of")
	})
}

func TestAChangeOfAnOperatorBeforeARestoreIsMadeOnTheBackupsSettings(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.withFolder(a)
		edit := func(name string, change client.OperatorChange) error {
			return errorOf(a.EditOperator(w.ctx(), admin, name, change))
		}
		get := func(name string) client.OperatorSettings {
			w.wait(time.Second)
			o, err := a.Operator(w.ctx(), admin, name)
			require.NoError(w, err)
			return client.OperatorSettings{Limits: o.Chosen, Suspended: o.Suspended}
		}
		for _, name := range []string{"acme", "rogue", "pardoned"} {
			require.NoError(w, edit(name, client.OperatorChange{Limits: client.LimitsChange{VolumeKm2: new(1), Streams: new(3)}}))
		}
		saved := w.backUp(a)
		for _, name := range []string{"rogue", "pardoned"} { // Only the node's folder knows of these.
			require.NoError(w, edit(name, client.OperatorChange{Suspended: new(true)}))
		}
		w.foundBook(a)
		w.fails(503, edit("other", client.OperatorChange{Suspended: new(true)}))
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{ // As a sibling that runs 89deb96 writes them.
			{Key: "g1eacme", Value: []byte(`{"limits":{"flights":500,"streams":0},"suspended":true}`)},
			{Key: "g1erogue", Value: []byte(`{"limits":{"flights":9}}`)},
			{Key: "g1epardoned", Value: []byte(`{"suspended":false}`)},
		}}))
		w.wait(time.Second)

		a.BookLog.Intercept(func(command []byte) (fate providertest.Fate) {
			if bytes.Contains(command, []byte("volume_km2")) {
				fate = providertest.Shed
			}
			return fate
		})
		require.Error(w, errorOf(w.tryRestore(a, saved)))
		a.BookLog.Intercept(nil)
		w.fails(503, edit("acme", client.OperatorChange{Suspended: new(false)}))
		w.wait(time.Second)

		require.Equal(w, []string{"acme", "pardoned", "rogue"}, w.restore(a, saved).Changed)
		require.Equal(w, client.OperatorSettings{Limits: client.Limits{VolumeKm2: 1, Flights: 500}, Suspended: true}, get("acme"))
		require.Equal(w, client.OperatorSettings{Limits: client.Limits{VolumeKm2: 1, Streams: 3, Flights: 9}, Suspended: true}, get("rogue"))
		require.Equal(w, client.OperatorSettings{Limits: client.Limits{VolumeKm2: 1, Streams: 3}}, get("pardoned"))
	})
}

func TestAFlightThatClosesWhileTheBookWaitsIsRecorded(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		_, f := w.leak(a)
		saved := w.backUp(a)
		w.foundBook(a)
		require.NoError(w, w.endAtRival(f))
		w.wait(time.Minute)
		w.restore(a, saved)
		w.wait(time.Minute)
		got, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		require.Equal(w, []any{index.Ended, false, w.request(inBravo).Details}, []any{got.Entry.State, got.Unrecorded, got.Details})
	})
}
