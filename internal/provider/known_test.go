package provider_test

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
)

// rivalIsRefused asks for a place, from now for a minute.
func (w world) rivalIsRefused(lng float64) bool {
	_, _, err := w.Node("bravo-1").File(w.ctx(), operator, "rival", &provider.Request{Plan: w.plan(time.Since(w.start), time.Minute, lng)})
	if err != nil {
		w.fails(http.StatusConflict, err)
	}
	return err != nil
}

func TestKnownIssueASuspendedOperatorsFalseReportClosesSky(t *testing.T) {
	closed := false
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		acme := func() provider.Caller {
			c, err := a.Authenticate(w.ctx(), issued.Token)
			require.NoError(w, err)
			return c
		}
		w.file(a, acme(), "f", &provider.Request{Plan: w.plan(20*time.Hour, time.Minute, 0.01)})
		require.NoError(w, errorOf(a.Activate(w.ctx(), acme(), "f", "")))
		require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, "acme", client.OperatorSettings{Suspended: true})))
		w.refused(http.StatusForbidden, a, acme(), "g", w.request(0.04))
		_, _ = a.Report(w.ctx(), acme(), "f", at(0.04)) // A fix may refuse it.
		closed = w.rivalIsRefused(0.04)
	})
	known.Issue(t, !closed, "a suspended operator closed sky 3 km from a plan that begins in 20 hours")
}

func TestKnownIssueARestoreBringsBackASubscriptionThatWasRemovedSinceItsBackup(t *testing.T) {
	const key = "sacme\x00pad"
	back := false
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		require.NoError(w, errorOf(a.WriteRecord(w.ctx(), key, []byte("area"))))
		backup := w.backUp(a)
		require.NoError(w, errorOf(a.WriteRecord(w.ctx(), key, nil)))
		require.Zero(w, w.records(a, key))
		w.loseBook(a, "")
		w.restore(a, backup)
		back = w.records(a, key) > 0
	})
	known.Issue(t, !back, "a subscription whose removal was acknowledged is in force again")
}

func TestKnownIssueABookThatIsLostUncountedHidesThatARevokedCredentialWasConfirmed(t *testing.T) {
	ended := false
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		_, backup, stolen := w.confirmInALostBook(a, func() { w.loseBook(a, "") }) // As after a cut, its generation stays.
		w.restore(a, backup)
		w.wait(5 * time.Second)
		err := w.endAtRival(stolen)
		if ended = err == nil; !ended {
			w.fails(http.StatusUnauthorized, err)
		}
	})
	known.Issue(t, !ended, "what a revoked credential read ends a flight after its revocation has been restored")
}

// editAcme changes some of an operator's settings.
func (w world) editAcme(n *node, edit func(*client.OperatorSettings)) {
	require.NoError(w, errorOf(n.EditOperator(w.ctx(), admin, "acme", func(s client.OperatorSettings) client.OperatorSettings { edit(&s); return s })))
	w.wait(time.Second)
}

func TestKnownIssueAfterAnEditAnOlderV040BackupHidesANewerOnesSettings(t *testing.T) {
	suspended := false
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		var backups [][]byte
		for _, record := range []string{`{"limits": {"flights": 500}}`, `{"limits": {"flights": 1}, "suspended": true}`} {
			w.editAcme(a, func(*client.OperatorSettings) {}) // This stamps the record, as v0.4.0 did.
			require.NoError(w, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "o1acme", Value: []byte(record)}}}))
			backups = append(backups, w.backUp(a))
		}
		w.foundBook(a)
		w.editAcme(a, func(s *client.OperatorSettings) { s.Limits.Streams = 7 })
		for _, backup := range backups {
			w.restore(a, backup)
		}
		got, err := a.Operator(w.ctx(), admin, "acme")
		require.NoError(w, err)
		require.NotZero(w, got.Chosen.Flights)
		suspended = got.Suspended
	})
	known.Issue(t, suspended, "the newest backup's suspension is not restored")
}

func TestKnownIssueAnEditInACutBookHidesABackupsOtherSettings(t *testing.T) {
	flights := 0
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.editAcme(a, func(s *client.OperatorSettings) { s.Limits.Flights = 500 })
		kept, _, err := a.Book.Get("o1acme")
		require.NoError(w, err)
		w.editAcme(a, func(s *client.OperatorSettings) { s.Limits.Flights = 1 })
		backup := w.backUp(a)
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "o1acme", Value: kept}}})) // The cut loses that change.
		w.editAcme(a, func(s *client.OperatorSettings) { s.Limits.Streams = 7 })
		w.restore(a, backup)
		got, err := a.Operator(w.ctx(), admin, "acme")
		require.NoError(w, err)
		flights = got.Chosen.Flights
	})
	known.Issue(t, flights == 1, "a limit that only the backup has is not restored")
}

// endsAfterRestore restores a backup, and reports whether a flight's pass and end secret still end it.
func (w world) endsAfterRestore(n *node, backup []byte, stolen *provider.Flight) bool {
	w.restore(n, backup)
	w.wait(5 * time.Second)
	err := w.endAtRival(stolen)
	if err != nil {
		w.fails(http.StatusUnauthorized, err)
	}
	return err == nil
}

func TestKnownIssueAV040BackupHidesThatABookWasSkipped(t *testing.T) {
	ended := false
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, _ := w.leak(a)
		older := w.backUpAsV040(a)
		w.revokeAsV040(a, issued.ID)
		newer := w.backUpAsV040(a)
		w.foundBook(a)
		w.restore(a, older)
		require.NoError(w, a.Confirm(w.ctx(), admin, issued.ID))
		stolen, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		w.foundBook(a)
		ended = w.endsAfterRestore(a, newer, stolen)
	})
	known.Issue(t, !ended, "what a revoked credential read ends a flight after its revocation has been restored")
}

func TestKnownIssueARestoreThatSkipsABookIgnoresARotationByV040(t *testing.T) {
	ended := false
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		record, _, err := a.Book.Get("g1s")
		require.NoError(w, err)
		var settings map[string]any
		require.NoError(w, json.Unmarshal(record, &settings))
		leaked := settings["credentials"].(map[string]any)["operator"]
		settings["credentials"].(map[string]any)["operator"] = "sha256:" + strings.Repeat("ab", 32)
		settings["retired"] = []any{leaked} // This is all that a rotation by v0.4.0 left.
		record, err = json.Marshal(settings)
		require.NoError(w, err)
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "g1s", Value: record}}}))
		w.file(a, operator, "f", w.request(inBravo))
		require.NoError(w, errorOf(a.Activate(w.ctx(), operator, "f", "")))
		backup := w.backUp(a)
		w.foundBook(a) // It takes its credentials from the older folder.
		stolen := w.read(a, "f")
		w.foundBook(a)
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "g1s", Value: record}}})) // As from the newer folder.
		ended = w.endsAfterRestore(a, backup, stolen)
	})
	known.Issue(t, !ended, "what a rotated credential read ends a flight after its rotation has been restored")
}
