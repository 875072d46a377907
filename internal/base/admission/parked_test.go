package admission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/crew"
)

func TestARequestWithNoGoroutineHearsOfItsTurnOrItsRefusal(t *testing.T) {
	s := New(1)
	s.sweeping = true // Only this test refuses anyone.
	outcomes := make(chan error, 1)
	goOn := func(ticket *Ticket) crew.Job { return func(*crew.Worker) { outcomes <- ticket.Work() } }
	inLine := func() *Ticket {
		ticket := enter(t, s, Caller{Name: "one"}, Read)
		require.False(t, ticket.AskForTurn())
		return ticket
	}
	first := enter(t, s, Caller{Name: "one"}, Read)
	require.True(t, first.AskForTurn())
	require.NoError(t, first.Work())

	second, third := inLine(), inLine()
	second.WhenAnswered(goOn(second))
	require.Empty(t, outcomes)
	first.Leave()
	require.NoError(t, <-outcomes)

	second.Leave() // The third has its turn before it has been parked.
	third.WhenAnswered(goOn(third))
	require.NoError(t, <-outcomes)

	soon, cancel := context.WithTimeout(t.Context(), leastTimeLeft)
	defer cancel()
	late := &Ticket{Context: soon}
	require.NoError(t, late.Enter(s, Caller{Name: "one"}, Read))
	require.False(t, late.AskForTurn())
	late.WhenAnswered(goOn(late))
	time.Sleep(time.Millisecond)
	s.sweep()
	require.ErrorContains(t, <-outcomes, "whole share")
	late.Leave()
	third.Leave()
	require.Zero(t, s.gates[shortTurns].inUse)
	require.Zero(t, s.gates[shortTurns].waiting.Len())
}
