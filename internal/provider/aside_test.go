package provider_test

import (
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/replica"
)

// withFolder restarts a node with a folder of its own, and returns the cuts that it keeps there.
func (w world) withFolder(n *node) *access.Cuts { return w.inFolder(n, w.TempDir()) }

func (w world) inFolder(n *node, folder string) *access.Cuts {
	cuts, err := access.OpenCuts(folder)
	require.NoError(w, err)
	n.Reconfigure(w, func(c *provider.Config) { c.Folder, c.Cuts = folder, cuts })
	return cuts
}

// loop is a network that hands each message to its listener.
type loop struct {
	replica.Network
	deliver func(from, provider string, message []byte)
}

func (l *loop) Post(_ string, message []byte) { l.deliver("", "", message) }

func (l *loop) Listen(onMessage func(string, string, []byte), _ func(string), _ func(string, net.Conn)) {
	l.deliver = onMessage
}

// post sends one of the book's messages from one node to another.
func (w world) post(from, to *access.Cuts) {
	wire, got := new(loop), ""
	to.Tell(wire, slog.Default()).Listen(func(_, _ string, message []byte) { got = string(message) }, nil, nil)
	from.Tell(wire, slog.Default()).Post("", []byte("a\x00message"))
	require.Equal(w, "a\x00message", got)
}

func TestASiblingThatHasHeardFromACutBookRefusesItsCredentials(t *testing.T) {
	for _, asks := range []string{"to write", "to read", "after a restart"} {
		inPool(t, options{Nodes: 3}, func(w world) {
			cut, second, third, folder := w.Node("alpha-1"), w.Node("alpha-2"), w.Node("alpha-3"), w.TempDir()
			cuts, passed, heard := w.withFolder(cut), w.withFolder(second), w.inFolder(third, folder)
			c, err := cut.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
			require.NoError(w, err)
			require.NoError(w, errorOf(third.Authenticate(w.ctx(), c.Token)))
			cut.Kill() // It does nothing about the cut, and nor does the node that passes it on.
			second.Kill()
			require.NoError(w, cuts.Note())
			w.post(cuts, passed)
			w.post(passed, heard)
			if asks == "after a restart" {
				heard = w.inFolder(third, folder)
			}
			if asks == "to read" {
				_, confirm, err := third.AuthenticateMeanwhile(w.ctx(), c.Token)
				require.NoError(w, err)
				w.fails(401, confirm(w.ctx()))
			}
			w.fails(401, errorOf(third.Authenticate(w.ctx(), c.Token)))

			require.NoError(w, third.Confirm(w.ctx(), admin, c.ID))
			w.post(cuts, heard)
			require.NoFileExists(w, filepath.Join(folder, "book-was-cut"), "the news must not go round for ever")
			cut.Restart(t)
			second.Restart(t)
			for _, n := range []*node{cut, second, third} {
				require.NoError(w, errorOf(n.Authenticate(w.ctx(), c.Token)), "one cut counts once")
			}
		})
	}
}

func TestACutBooksCredentialsAreRefusedUntilTheyAreConfirmed(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, sibling := w.Node("alpha-1"), w.Node("alpha-2")
		cuts := w.withFolder(a)
		var issued []*access.Credential
		for range 300 { // They take two transactions.
			c, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
			require.NoError(w, err)
			issued = append(issued, c)
		}
		require.NoError(w, a.Revoke(w.ctx(), admin, issued[1].ID))
		a.Kill()
		require.NoError(w, cuts.Note())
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
		cuts := w.withFolder(a)
		set := func(name string, suspended bool) {
			require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, name, client.OperatorSettings{Suspended: suspended, Limits: client.Limits{Flights: 7}})))
			w.wait(time.Second)
		}
		token := a.Credentials.Operator
		caller := func() provider.Caller {
			c, err := a.Authenticate(w.ctx(), token)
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
		token = w.rotate(a, "operator")
		require.True(w, caller().Suspended, "it is later than the backup")
		require.Equal(w, 7, caller().Limits.Flights)

		require.NoError(w, cuts.Note())
		restart(book.Txn{Puts: []book.Put{{Key: "o1@operator", Value: resumed}}})
		require.True(w, caller().Suspended, "the cut took it from the book")

		set("@operator", false)
		w.restore(a, backup)
		restart(book.Txn{Deletes: []string{"o1@operator"}})
		require.False(w, caller().Suspended)
	})
}

func TestANodeThatWasAwayUndoesNoResumption(t *testing.T) {
	for _, loss := range []string{"cut", "whole book"} {
		inPool(t, twoNodes, func(w world) {
			a, away := w.Node("alpha-1"), w.Node("alpha-2")
			cuts := w.withFolder(away)
			set := func(suspended bool) {
				require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, "@operator", client.OperatorSettings{Suspended: suspended})))
				w.wait(time.Second)
			}
			set(true)
			away.Kill()
			set(false)
			backup := w.backUp(a)
			if loss == "cut" {
				require.NoError(w, cuts.Note())
			} else {
				require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{book.Prefix("o1"), book.Prefix("v1s")}}))
			}
			away.Restart(t)
			w.wait(time.Second)
			if loss != "cut" {
				w.restore(a, backup)
			}
			c, err := away.Authenticate(w.ctx(), w.rotate(a, "operator"))
			require.NoError(w, err)
			require.False(w, c.Suspended, loss)
		})
	}
}

func TestASuspensionIsRecalledOverAnOlderBackupThatWasRestoredFirst(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, away := w.Node("alpha-1"), w.Node("alpha-2")
		w.withFolder(away)
		require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, "@operator", client.OperatorSettings{})))
		backup := w.backUp(a)
		require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, "@operator", client.OperatorSettings{Suspended: true})))
		w.wait(time.Second)
		away.Kill()
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{book.Prefix("o1"), book.Prefix("v1s")}}))
		w.restore(a, backup)
		away.Restart(t)
		c, err := away.Authenticate(w.ctx(), w.rotate(a, "operator"))
		require.NoError(w, err)
		require.True(w, c.Suspended)
	})
}
