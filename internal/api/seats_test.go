package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/replica"
)

// seated is a log whose seats a test chooses.
type seated struct {
	*providertest.Log
	seats []replica.Peer
}

func (l *seated) Status() replica.Status { return replica.Status{Ready: true, Peers: l.seats} }

func TestANodeStaysUntilItsSuccessorHasTheBook(t *testing.T) {
	n := providertest.New(t, providertest.Options{Nodes: 2}).Node("alpha-1")
	book := &seated{n.BookLog, []replica.Peer{{Node: "alpha-1"}}}
	s := New(Config{Node: "alpha-1", Provider: n.Provider, Index: n.Index, IndexLog: &seated{Log: n.IndexLog}, BookLog: book})
	present := n.Index.Charter()
	next := present.Clone()
	next.Provider("alpha").Nodes = next.Provider("alpha").Nodes[1:]
	err := s.checkSeats(present, next)
	require.ErrorContains(t, err, "successor")
	require.Equal(t, http.StatusBadRequest, Problem(err).Status)
	book.seats = append(book.seats, replica.Peer{Node: "alpha-2"})
	require.NoError(t, s.checkSeats(present, next))
}
