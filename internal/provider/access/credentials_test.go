package access_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/records"
)

func TestBuiltInCredentials(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		for token, want := range map[string]provider.Caller{
			a.Credentials.Operator: operator, a.Credentials.Emergency: emergency, a.Credentials.Provider: admin,
		} {
			a.BookLog.Cut(false)
			caller, err := a.Authenticate(w.ctx(), token)
			require.NoError(w, err)
			require.True(w, caller.HasRightsOf(want), "%+v", caller)

			a.BookLog.Cut(true) // Its siblings may now rotate the credential.
			w.fails(503, errorOf(a.Authenticate(w.ctx(), token)))
			_, confirm, err := a.AuthenticateMeanwhile(w.ctx(), token)
			require.NoError(w, err)
			w.fails(503, confirm(w.ctx()))
			_, _, err = a.AuthenticateWithoutBook(w.ctx(), token, "")
			w.fails(503, err)
		}
		for _, token := range []string{"", ".", "junk.junk", w.Node("bravo-1").Credentials.Provider} {
			w.fails(401, errorOf(a.Authenticate(w.ctx(), token)))
		}
	})
}

func TestIssueAndRevoke(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, stale := w.Node("alpha-1"), w.Node("alpha-2")
		stale.BookLog.Lag(true)
		want := access.Credential{Operator: "acme", MaxPriority: 20, Authority: providertest.Authority}
		w.fails(403, errorOf(a.Issue(w.ctx(), emergency, want)))
		w.fails(403, errorOf(w.Node("bravo-1").Issue(w.ctx(), admin, want)))
		w.fails(403, errorOf(a.Issue(w.ctx(), admin, access.Credential{Operator: "acme", MaxPriority: 101})))
		w.fails(400, errorOf(a.Issue(w.ctx(), admin, access.Credential{Operator: "@provider"})))
		issued, err := a.Issue(w.ctx(), admin, want)
		require.NoError(w, err)

		caller, err := stale.Authenticate(w.ctx(), issued.Token)
		require.NoError(w, err)
		require.True(w, caller.HasRightsOf(provider.Caller{Operator: "acme", MaxPriority: 20, Authority: providertest.Authority, Limits: access.DefaultLimits}), "%+v", caller)
		w.fails(401, errorOf(w.Node("bravo-1").Authenticate(w.ctx(), issued.Token)))
		require.NoError(w, a.Book.Scan(book.Range{}, func(_ string, value []byte) bool {
			require.False(w, bytes.Contains(value, []byte(issued.Token)))
			return true
		}))

		w.fails(403, a.Revoke(w.ctx(), caller, issued.ID))
		w.fails(404, a.Revoke(w.ctx(), admin, "unknown"))
		for range 2 {
			require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		}
		w.fails(401, errorOf(stale.Authenticate(w.ctx(), issued.Token)))
		stale.BookLog.Cut(true)
		w.fails(503, errorOf(stale.Authenticate(w.ctx(), issued.Token)))
	})
}

func TestARevocationNeedsNoPoolAndRivalsSeeNothingOfIt(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, stale := w.Node("alpha-1"), w.Node("alpha-2")
		issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		require.NoError(w, errorOf(stale.Authenticate(w.ctx(), issued.Token)))
		stale.BookLog.Lag(true)
		a.IndexLog.Cut(true)
		before := stale.Index.Seq()
		w.passesPending(a.Revoke(w.ctx(), admin, issued.ID))
		w.fails(401, errorOf(stale.Authenticate(w.ctx(), issued.Token)))
		require.Equal(w, before, stale.Index.Seq())
	})
}

func TestCredentialsArePaged(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, live := w.Node("alpha-1"), map[string]bool{}
		for i := range records.PageSize + 3 {
			issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
			require.NoError(w, err)
			if i == 0 {
				require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
			} else {
				live[issued.ID] = true
			}
		}
		first, next, err := a.Access.Credentials(w.ctx(), admin, "")
		require.NoError(w, err)
		rest, next, err := a.Access.Credentials(w.ctx(), admin, next)
		require.NoError(w, err)
		require.Empty(w, next)
		require.Len(w, rest, 2)
		for _, c := range append(first, rest...) {
			require.Empty(w, c.Token)
			delete(live, c.ID)
		}
		require.Empty(w, live)
	})
}

func TestRevocationsDoNotHoldUpAnotherOperatorsCredential(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		b.BookLog.Intercept(func([]byte) providertest.Fate {
			old, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "old"})
			require.NoError(w, err)
			require.NoError(w, a.Revoke(w.ctx(), admin, old.ID))
			return providertest.Deliver
		})
		require.NoError(w, errorOf(b.Issue(w.ctx(), admin, access.Credential{Operator: "new"})))
	})
}

func TestARevocationAtANodeThatLagsFencesALateIssue(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, stale := w.Node("alpha-1"), w.Node("alpha-2")
		late := attempts.WithOrigin(w.ctx(), attempts.Origin{Basis: a.Index.Seq(), Stated: true})
		stale.BookLog.Lag(true)
		issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		require.NoError(w, stale.Revoke(w.ctx(), admin, issued.ID))
		w.fails(425, errorOf(a.Issue(late, admin, access.Credential{Operator: "acme"})))
	})
}

func TestACutOffNodeWithAWrongClockCallsNoCredentialExpired(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme", Expires: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		a.IndexLog.Cut(true)
		a.SetClock(24 * time.Hour)
		w.fails(503, errorOf(a.Authenticate(w.ctx(), issued.Token)))
		a.IndexLog.Cut(false)
		require.NoError(t, errorOf(a.Authenticate(w.ctx(), issued.Token)))
	})
}

func TestADoubtThatEndsWhileACredentialIsJudgedGivesNo401(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, err := a.Access.Issue(w.ctx(), admin, access.Credential{Operator: "acme", Expires: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		a.IndexLog.Cut(true)
		a.SetClock(24 * time.Hour)
		w.wait(0)
		a.AtNextClockReading(func() { a.IndexLog.Cut(false) })
		w.fails(503, errorOf(a.Access.Authenticate(w.ctx(), issued.Token)))
		require.NoError(t, errorOf(a.Access.Authenticate(w.ctx(), issued.Token)))
	})
}
