package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// Seats that have given up their disks for a term promise only that term. If it has committed
// nothing, its holders must still be able to open the next with those promises.
func TestALogCoversThePromiseOfItsLastTerm(t *testing.T) {
	var l log
	committed := ledger.NewEntry(ledger.Point{}, 1, ledger.KindPayload, nil)
	opening := ledger.NewEntry(committed.Point, 2, ledger.KindPayload, nil)
	l.append([]*ledger.Entry{committed, opening})
	require.True(t, l.covers(opening.Point, committed.Point, ledger.Point{Term: 2}))
	require.False(t, l.covers(opening.Point, committed.Point, ledger.Point{Term: 3}))
	require.False(t, l.covers(committed.Point, committed.Point, ledger.Point{Term: 2}))
	require.False(t, l.covers(opening.Point, committed.Point, ledger.Point{Term: 2, Index: 2}), "another branch of the term")
}
