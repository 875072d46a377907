package provider_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

func (w world) backUp(n *node) []byte {
	var backup bytes.Buffer
	require.NoError(w, n.Backups.Save(w.ctx(), "test", &backup))
	return backup.Bytes()
}

// loseBook waits until the index has forgotten the flights that have closed, and empties the book but for some prefix.
func (w world) loseBook(n *node, spared string) {
	w.wait(5 * time.Second)
	lost := []book.Range{{}}
	if spared != "" {
		lost = []book.Range{{End: spared}, {Start: book.Prefix(spared).End}}
	}
	require.NoError(w, n.Book.Do(w.ctx(), book.Txn{DeleteRanges: lost}))
	require.NoError(w, n.CheckSettings(w.ctx()))
}

// cutBook is loseBook for a book that goes on, as after --accept-loss. It keeps only what its first settings wrote.
func (w world) cutBook(n *node, spared ...string) {
	w.wait(5 * time.Second)
	lost := []book.Range{{}}
	for _, prefix := range slices.Sorted(slices.Values(append(spared, "g1"))) {
		lost[len(lost)-1].End = prefix
		lost = append(lost, book.Range{Start: book.Prefix(prefix).End})
	}
	require.NoError(w, n.Book.Do(w.ctx(), book.Txn{DeleteRanges: lost}))
	require.NoError(w, n.CheckSettings(w.ctx()))
	require.False(w, n.Backups.Closed())
}

// foundBook is loseBook as 'airpact charter found-book' leaves it: closed, at a node that has restarted.
func (w world) foundBook(n *node) {
	w.wait(5 * time.Second)
	n.Kill()
	n.BookLog.Cut(false)
	require.NoError(w, n.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
	n.Reconfigure(w, func(c *provider.Config) { c.ReplacesABook = true })
}

func (w world) tryRestore(n *node, backup []byte) (client.Restored, error) {
	return n.Backups.RestoreFile(w.ctx(), "test", bytes.NewReader(backup))
}

func (w world) restore(n *node, backup []byte) client.Restored {
	w.Helper()
	done, err := w.tryRestore(n, backup)
	require.NoError(w, err)
	return done
}

func (w world) listed(n *node) (names []string) {
	flights, _, err := n.Flights(w.ctx(), operator, provider.Listing{})
	require.NoError(w, err)
	for _, f := range flights {
		names = append(names, f.ID)
	}
	return names
}

func TestARestoredCredentialIsRefusedUntilItIsConfirmed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issue := func(name string) *access.Credential {
			c, err := a.Issue(w.ctx(), admin, access.Credential{Operator: name})
			require.NoError(w, err)
			return c
		}
		use := func(c *access.Credential) error { return errorOf(a.Authenticate(w.ctx(), c.Token)) }
		before, since, good := issue("before"), issue("since"), issue("good")
		require.NoError(w, a.Revoke(w.ctx(), admin, before.ID))
		backup := w.backUp(a)
		require.NoError(w, a.Revoke(w.ctx(), admin, since.ID))
		w.loseBook(a, "")
		w.restore(a, backup)
		for _, c := range []*access.Credential{before, since, good} {
			w.fails(401, use(c))
		}
		list, _, err := a.Access.Credentials(w.ctx(), admin, "")
		require.NoError(w, err)
		require.Equal(w, []any{2, true, true}, []any{len(list), list[0].Unconfirmed, list[1].Unconfirmed})

		require.NoError(w, a.Revoke(w.ctx(), admin, since.ID))
		w.fails(403, a.Confirm(w.ctx(), operator, good.ID))
		for range 2 {
			w.fails(404, a.Confirm(w.ctx(), admin, before.ID))
			w.fails(404, a.Confirm(w.ctx(), admin, since.ID))
			require.NoError(w, a.Confirm(w.ctx(), admin, good.ID))
			w.restore(a, backup)
			require.NoError(w, use(good))
			w.fails(401, use(since))
		}
	})
}

// The index's cursor goes back when its log is cut short, and the book's watermark does not.
func TestAFlightIsArchivedAlthoughTheWatermarkIsPastIt(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		require.NoError(w, a.Book.Do(w.ctx(), records.MoveWatermark(0, 1000)))
		w.file(a, operator, "f", w.request(inAlpha))
		w.cancel(a, operator, "f")
		w.wait(time.Minute)
		require.Empty(w, a.Index.Tombstones("alpha", 0, 1))
		require.Equal(w, w.request(inAlpha).Details, w.read(a, "f").Details)
		w.refused(410, a, operator, "f", w.request(inAlpha))
	})
}

func TestANodeWhoseIndexIsBehindItsBookMakesNoBackup(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, behind := w.Node("alpha-1"), w.Node("alpha-2")
		behind.IndexLog.Cut(true)
		w.file(a, operator, "f", w.request(inAlpha))
		w.cancel(a, operator, "f")
		w.wait(5 * time.Second)
		w.fails(503, behind.Backups.Save(w.ctx(), "test", io.Discard))
		a.IndexLog.Cut(true)
		w.backUp(a)
	})
}

func TestAFlightThatClosedSinceItsBackupSaysWhatIsUnknown(t *testing.T) {
	for spared, want := range map[string][]string{
		"":    {"filed", "unrecorded"},
		"f1s": {"filed", "activated", "ended"}, // as if the nodes had replayed its steps
	} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			w.file(a, operator, "f", w.request(inAlpha))
			w.file(a, operator, "known", w.request(inBravo))
			w.cancel(a, operator, "known")
			w.wait(time.Second)
			backup := w.backUp(a)
			require.NoError(w, errorOf(a.Activate(w.ctx(), operator, "f", "")))
			require.NoError(w, errorOf(a.End(w.ctx(), operator, "f", "")))
			w.loseBook(a, spared)
			w.restore(a, backup)
			timeline, err := a.Timeline(w.ctx(), operator, "f", "")
			require.NoError(w, err)
			var events []string
			for _, step := range timeline.Steps {
				events = append(events, step.Event)
			}
			require.Equal(w, want, events)
			require.True(w, w.read(a, "f").Unrecorded)
			require.False(w, w.read(a, "known").Unrecorded)
			if spared != "" {
				require.Equal(w, index.Ended, w.read(a, "f").Entry.State)
			}
		})
	}
}

func TestASecondRestoreRemembersFlightsWhoseDetailsTheFirstHadLost(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		first := w.backUp(a)
		flights := map[string]float64{"named": inAlpha, "unnamed": inBravo}
		for name, lng := range flights {
			w.file(a, operator, name, w.request(lng))
		}
		w.loseBook(a, "")
		w.restore(a, first)
		w.read(a, "named")
		second := w.backUp(a)
		for name := range flights {
			w.cancel(a, operator, name)
		}
		w.loseBook(a, "")
		w.restore(a, second)
		require.Equal(w, []string{"named"}, w.listed(a))
		for name, lng := range flights {
			require.Equal(w, index.Cancelled, w.read(a, name).Entry.State)
			w.refused(410, a, operator, name, w.request(lng))
		}
	})
}

func TestAChangeIsNotProposedUntilItsDetailsAreSaved(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		filed := w.file(a, operator, "f", w.request(inAlpha))
		b.BookLog.Intercept(always[[]byte](providertest.Hold))
		require.Error(w, errorOf2(b.File(w.ctx(), operator, "f", replacing(filed, w.request(inBravo)))))
		b.Kill()
		w.wait(time.Minute)
		f := w.read(a, "f")
		require.Equal(w, []any{filed.Entry.Token, w.request(inAlpha).Details}, []any{f.Entry.Token, f.Details})
	})
}

func errorOf2[T, U any](_ T, _ U, err error) error { return err }

// An earlier release's crash could leave a flight so, and a restore can.
func TestTheSweepKeepsTheNameOfAFlightWhoseDetailsAreLost(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		for name, lng := range map[string]float64{"live": 1, "closed": 2} {
			filed := w.file(a, operator, name, w.request(lng))
			e := w.file(a, operator, name, replacing(filed, w.request(lng+10))).Entry
			lost := []book.Range{book.Prefix(drafts + string(e.ID[:]) + string(e.Fingerprint[:])), book.Prefix("f1l@operator\x00" + name + "\x00" + string(e.Fingerprint[:]))}
			require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: lost}))
		}
		w.cancel(a, operator, "closed")
		w.wait(time.Minute)
		require.Zero(w, w.records(a, drafts), "the replaced details are gone")
		require.Equal(w, []string{"closed", "live"}, w.listed(a))
	})
}

func TestAFilingWhoseHoldIsSavedAndWhoseDraftIsNotTakesNoSky(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.wait(time.Second)
		a.BookLog.Intercept(func(command []byte) providertest.Fate {
			if bytes.Contains(command, []byte("f1d")) { // A draft.
				return providertest.Hold
			}
			return providertest.Deliver
		})
		w.refused(503, a, provider.Caller{Operator: "acme", Limits: access.DefaultLimits}, "f", w.request(inAlpha))
		w.wait(10 * time.Second)
		w.file(w.Node("bravo-1"), operator, "g", w.request(inAlpha))
	})
}

func TestAFirstBookIsClosedIfThePoolShowsThatThereWasAnother(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		foundsAClosedBook := func() bool {
			w.wait(5 * time.Second)
			require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
			require.NoError(w, a.CheckSettings(w.ctx()))
			return a.Backups.Closed()
		}
		require.False(w, foundsAClosedBook())
		w.file(a, operator, "f", w.request(inAlpha))
		require.True(w, foundsAClosedBook())
	})
}
