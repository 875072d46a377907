package records

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFullShelfStillFencesWhatItDropped(t *testing.T) {
	var shelf Shelf
	var value []byte
	for name := range uint64(100) {
		var err error
		value = shelf.With(Stamp{Name: name, Basis: 10 + name})
		shelf, err = DecodeShelf(value, math.MaxUint64)
		require.NoError(t, err)
		for earlier := range name + 1 {
			stamp, _ := shelf.Get(earlier)
			require.GreaterOrEqual(t, stamp.Basis, 10+earlier)
		}
	}
	require.Less(t, len(value)*shelves, 3_000_000)
	latest, _ := shelf.Get(99)
	require.NotEqual(t, value, shelf.With(latest), "a transaction that saw the old value must fail")

	shelf, err := DecodeShelf(value, 5)
	require.NoError(t, err)
	latest, _ = shelf.Get(99)
	require.Zero(t, latest.Basis, "an index that began again would be held up")

	_, err = DecodeShelf(value[1:], math.MaxUint64)
	require.ErrorIs(t, err, ErrDamaged)
}
