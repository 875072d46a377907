package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
)

// withFolder restarts a node with a folder of its own, and returns that.
func (w world) withFolder(n *node) string {
	folder := w.TempDir()
	n.Reconfigure(w, func(c *provider.Config) { c.Folder = folder })
	return folder
}

func TestACutBooksCredentialsAreRefusedUntilTheyAreConfirmed(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, sibling := w.Node("alpha-1"), w.Node("alpha-2")
		folder := w.withFolder(a)
		var issued []*provider.Credential
		for range 300 { // They take two transactions.
			c, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
			require.NoError(w, err)
			issued = append(issued, c)
		}
		require.NoError(w, a.Revoke(w.ctx(), admin, issued[1].ID))
		a.Kill()
		require.NoError(w, provider.NoteCut(folder))
		a.Restart(t)
		for _, n := range []*node{a, sibling} {
			for _, c := range issued {
				w.fails(401, errorOf(n.Authenticate(w.ctx(), c.Token)))
			}
		}
		require.NoError(w, errorOf(a.Authenticate(w.ctx(), a.Credentials.Provider)))

		require.NoError(w, a.Confirm(w.ctx(), admin, issued[0].ID))
		w.fails(404, a.Confirm(w.ctx(), admin, issued[1].ID))
		a.Kill()
		a.Restart(t)
		require.NoError(w, errorOf(a.Authenticate(w.ctx(), issued[0].Token)), "one cut counts once")
	})
}

func TestASuspensionOutlastsTheLossOfTheBook(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		folder := w.withFolder(a)
		set := func(name string, suspended bool) {
			require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, name, client.OperatorSettings{Suspended: suspended, Limits: client.Limits{Flights: 7}})))
			w.wait(time.Second)
		}
		caller := func() provider.Caller {
			c, err := a.Authenticate(w.ctx(), a.Credentials.Operator)
			require.NoError(w, err)
			return c
		}
		restart := func(txn book.Txn) {
			a.Kill()
			a.BookLog.Cut(false)
			require.NoError(w, a.Book.Do(w.ctx(), txn))
			a.Restart(t)
		}
		set("@operator", false)
		set("f3548:rogue", true)
		set("f3548:pardoned", true)
		set("f3548:pardoned", false)
		resumed, _, err := a.Book.Get("o1@operator")
		require.NoError(w, err)
		backup := w.backUp(a)
		set("@operator", true)

		restart(book.Txn{DeleteRanges: []book.Range{{}}})
		w.fails(403, a.AdmitConstraint(w.ctx(), "rogue"))
		require.NoError(w, a.AdmitConstraint(w.ctx(), "pardoned"))
		require.True(w, caller().Suspended)
		w.restore(a, backup)
		require.True(w, caller().Suspended, "it is later than the backup")
		require.Equal(w, 7, caller().Limits.Flights)

		require.NoError(w, provider.NoteCut(folder))
		restart(book.Txn{Puts: []book.Put{{Key: "o1@operator", Value: resumed}}})
		require.True(w, caller().Suspended, "the cut took it from the book")

		set("@operator", false)
		w.restore(a, backup)
		restart(book.Txn{Deletes: []string{"o1@operator"}})
		require.False(w, caller().Suspended)
	})
}
