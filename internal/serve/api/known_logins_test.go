package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/book"
)

func TestKnownIssueALoginThatV040ShutOutKeepsItsPasses(t *testing.T) {
	t.Parallel()
	s := newStay(t, 4)
	s.token = withLogin(s)
	left := s.leaveBehind()
	off := book.Put{Key: "l1", Value: []byte("{}")} // This is all that v0.4.0 writes.
	require.NoError(t, s.Book.Do(t.Context(), book.Txn{Puts: []book.Put{off}}))
	require.NoError(t, s.Book.PassGate(t.Context(), 5))
	s.setLogins(func(l *client.Logins) { *l = client.Logins{} }) // It changes nothing, but waits for any order of new passes.
	known.Issue(t, !left["a pass"](), "a login that had been shut out still had a good pass after the gate")
}
