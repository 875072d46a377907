package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueALoginThatWasShutOutBeforeTheGateKeepsItsPasses(t *testing.T) {
	t.Parallel()
	s := newStay(t, 4)
	s.token = withLogin(s)
	left := s.leaveBehind()
	shutOut := byLogins(func(l *client.Logins) { l.Roles = l.Roles[:1] })
	shutOut(s)
	require.NoError(t, s.Book.PassGate(t.Context(), 5))
	shutOut(s) // It changes nothing, but waits for any order of new passes.
	known.Issue(t, !left["a pass"](), "a login that had lost its role still had a good pass after the gate")
}
