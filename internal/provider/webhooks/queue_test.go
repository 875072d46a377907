package webhooks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAQueueHoldsEachFlightOnceAndGivesUpPastItsLimit(t *testing.T) {
	q := newQueue("acme", nil)
	for i := range 3 * maxBacklog {
		n := i % maxBacklog
		q.add(waiting{id: index.ID{0, byte(n), byte(n >> 8)}, why: inTheIndex})
		q.add(waiting{id: index.ID{1, byte(i), byte(i >> 8)}, why: catchingUp})
	}
	require.Len(t, q.places, 4*maxBacklog, "a fleet's live flights all fit")
	q.add(waiting{id: index.ID{2}, why: inTheNews})
	q.add(waiting{id: index.ID{3}, why: inTheNews})
	require.Zero(t, len(q.places)+q.lines[urgentLine].Len()+q.lines[ordinaryLine].Len())
	_, _, err := q.take()
	require.ErrorIs(t, err, errLost)
}

func TestFlightsWithManyFlagsAreSpreadOverMessages(t *testing.T) {
	with := func(flags int) client.FlightNews { return client.FlightNews{Flags: make([]client.Flag, flags)} }
	require.Equal(t, 2, fitting([]client.FlightNews{with(200), with(200), with(200)}))
	require.Equal(t, 1, fitting([]client.FlightNews{with(900), with(0)}))
}

// This is all that webhooks add to applying a change, and only at the node that delivers.
func BenchmarkChanged(b *testing.B) {
	r := newRouter(New(Config{Proposer: &attempts.Proposer{Provider: "alpha"}}))
	change := index.Change{New: &index.Entry{Owner: "alpha", Source: index.FromFlight, Kind: index.Reservation}}
	for b.Loop() {
		r.Changed(change)
	}
}
