package provider_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/book"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestBuiltInCredentials(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		a.BookLog.Cut(true)
		for token, want := range map[string]provider.Caller{
			a.Credentials.Operator: operator, a.Credentials.Emergency: emergency, a.Credentials.Provider: admin,
		} {
			caller, err := a.Authenticate(w.ctx(), token)
			require.NoError(w, err)
			require.Equal(w, want, caller)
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
		want := provider.Credential{Operator: "acme", MaxPriority: 20, Authority: providertest.Authority}
		w.fails(403, errorOf(a.Issue(w.ctx(), emergency, want)))
		w.fails(403, errorOf(w.Node("bravo-1").Issue(w.ctx(), admin, want)))
		w.fails(403, errorOf(a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme", MaxPriority: 101})))
		w.fails(400, errorOf(a.Issue(w.ctx(), admin, provider.Credential{Operator: "@provider"})))
		issued, err := a.Issue(w.ctx(), admin, want)
		require.NoError(w, err)

		caller, err := stale.Authenticate(w.ctx(), issued.Token)
		require.NoError(w, err)
		require.Equal(w, provider.Caller{Operator: "acme", MaxPriority: 20, Authority: providertest.Authority}, caller)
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

func TestAWriteWithNoVerdictIsNever401(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, slow := w.Node("alpha-1"), w.Node("alpha-2")
		issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		require.NoError(w, errorOf(slow.Authenticate(w.ctx(), issued.Token)))
		slow.IndexLog.Intercept(on(always[*index.Presuming](providertest.LoseAnswer)))
		ctx, caller, err := slow.Presume(w.ctx(), issued.Token)
		require.NoError(w, err)
		_, _, err = slow.File(ctx, caller, "f", w.request(inAlpha))
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		w.fails(504, slow.Settle(ctx, err))
	})
}

func TestABookThatWentBackIsNotPresumedOn(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		require.NoError(w, errorOf(a.Authenticate(w.ctx(), issued.Token)))
		ctx, _, err := a.Presume(w.ctx(), issued.Token)
		require.NoError(w, err)
		// Watchers hear of this as they do of a snapshot.
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
		w.fails(401, a.Fresh(ctx))
	})
}

func TestCredentialsArePaged(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, live := w.Node("alpha-1"), map[string]bool{}
		for i := range provider.PageSize + 3 {
			issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
			require.NoError(w, err)
			if i == 0 {
				require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
			} else {
				live[issued.ID] = true
			}
		}
		first, next, err := a.Provider.Credentials(w.ctx(), admin, "")
		require.NoError(w, err)
		rest, next, err := a.Provider.Credentials(w.ctx(), admin, next)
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

// presumedAtStale returns a credential that alpha-2 takes without asking the book, whose copy there then lags.
func (w world) presumedAtStale() (issued *provider.Credential, use func() error) {
	stale := w.Node("alpha-2")
	issued, err := w.Node("alpha-1").Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
	require.NoError(w, err)
	require.NoError(w, errorOf(stale.Authenticate(w.ctx(), issued.Token)))
	stale.BookLog.Lag(true)
	return issued, func() error {
		ctx, _, err := stale.Presume(w.ctx(), issued.Token)
		if err != nil {
			return err
		}
		return stale.Fresh(ctx)
	}
}

func TestARevocationWithoutThePoolIsFinishedUnasked(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, stale := w.Node("alpha-1"), w.Node("alpha-2")
		issued, use := w.presumedAtStale()
		a.IndexLog.Cut(true)
		stale.IndexLog.Cut(true)
		w.fails(504, a.Revoke(w.ctx(), admin, issued.ID))
		w.fails(401, errorOf(a.Authenticate(w.ctx(), issued.Token)))
		w.fails(503, use())

		a.IndexLog.Cut(false)
		stale.IndexLog.Cut(false)
		w.wait(time.Second)
		w.fails(401, use())
	})
}

// whenAwaited runs do as soon as someone waits with the context.
type whenAwaited struct {
	context.Context
	do func()
}

func (c whenAwaited) Done() <-chan struct{} { c.do(); return c.Context.Done() }

func TestARevocationReachesTheIndexThoughTheBookGoesBack(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a := w.Node("alpha-1")
		issued, use := w.presumedAtStale()
		a.BookLog.Intercept(always[[]byte](providertest.Hold))
		require.NoError(w, a.Revoke(whenAwaited{w.ctx(), sync.OnceFunc(func() {
			a.BookLog.Intercept(nil)
			a.BookLog.Release()
			// So the book looks while it is rebuilt.
			require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
		})}, admin, issued.ID))
		w.fails(401, use())
	})
}

func TestARevokedCredentialIsNotShownWhatBlocksAHugePlan(t *testing.T) {
	inPool(t, options{Providers: 1, Nodes: 2}, func(w world) {
		a, stale := w.Node("alpha-1"), w.Node("alpha-2")
		_, blanket := w.fill(a)
		issued, _ := w.presumedAtStale()
		stale.IndexLog.Lag(true)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		ctx, caller, err := stale.Presume(w.ctx(), issued.Token)
		require.NoError(w, err)
		_, _, err = stale.File(ctx, caller, "f", blanket)
		w.fails(401, stale.Settle(ctx, err))
	})
}

func TestRevocationsDoNotHoldUpAnotherOperatorsCredential(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		b.BookLog.Intercept(func([]byte) providertest.Fate {
			old, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "old"})
			require.NoError(w, err)
			require.NoError(w, a.Revoke(w.ctx(), admin, old.ID))
			return providertest.Deliver
		})
		require.NoError(w, errorOf(b.Issue(w.ctx(), admin, provider.Credential{Operator: "new"})))
	})
}

func TestARevocationAtANodeThatLagsFencesALateIssue(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, stale := w.Node("alpha-1"), w.Node("alpha-2")
		late := provider.WithOrigin(w.ctx(), &provider.Origin{Basis: a.Index.Seq(), Stated: true})
		stale.BookLog.Lag(true)
		issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
		require.NoError(w, err)
		require.NoError(w, stale.Revoke(w.ctx(), admin, issued.ID))
		w.fails(425, errorOf(a.Issue(late, admin, provider.Credential{Operator: "acme"})))
	})
}
