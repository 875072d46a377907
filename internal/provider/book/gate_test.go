package book_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
)

func TestSiblingsHashesDifferOnceTheyDecideDifferently(t *testing.T) {
	a, aLog := booktest.New(t)
	b, bLog := booktest.New(t)
	put(t, a, "k", "1")
	require.NoError(t, bLog.Machine.Restore(bytes.NewReader(snapshot(t, aLog.Machine)), aLog.Machine.Hash()))

	// A put of x as 280435f wrote it. Siblings replay those from different snapshots, none of which has a hash.
	aLog.Machine.Apply("0", aLog.Machine.Prepare("0", []byte{1, 1, 6, 1, 'x', 1, '1'}))
	put(t, a, "k", "2")
	put(t, b, "k", "2")
	require.Equal(t, aLog.Machine.Hash(), bLog.Machine.Hash())

	for _, each := range []*book.Book{a, b} {
		require.NoError(t, each.Do(t.Context(), book.Txn{Puts: []book.Put{{Key: "x", Value: []byte("2"), IfAbsent: true}}}))
		put(t, each, "x", "3")
	}
	require.NotEqual(t, aLog.Machine.Hash(), bLog.Machine.Hash())
}

func TestABookStopsAtAGateThatItCannotPass(t *testing.T) {
	b, log := booktest.New(t)
	require.NoError(t, b.PassGate(t.Context(), versions.Newest))
	tooNew := versions.TooNewError{Needs: versions.Newest + 1}
	require.Equal(t, tooNew, b.PassGate(t.Context(), tooNew.Needs))
	require.Equal(t, tooNew, log.Machine.Outdated())
	require.Equal(t, versions.Newest, b.PoolVersion())
}
