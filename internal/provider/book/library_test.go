package book

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openStore relies on this, which Pebble does not promise.
func TestPebbleOpensWithoutCompactingWhileItsLowerBoundIsZero(t *testing.T) {
	for lower, compacts := range []bool{false, true} {
		fs := vfs.NewMem()
		db, err := pebble.Open("", &pebble.Options{FS: fs, DisableAutomaticCompactions: true})
		require.NoError(t, err)
		for range 8 {
			require.NoError(t, errors.Join(db.Set([]byte("key"), []byte("value"), pebble.NoSync), db.Flush()))
		}
		require.NoError(t, db.Close())
		db, err = pebble.Open("", &pebble.Options{FS: fs, CompactionConcurrencyRange: func() (int, int) { return lower, 1 }})
		require.NoError(t, err)
		require.Equal(t, compacts, db.Metrics().Compact.Count > 0)
		require.NoError(t, db.Close())
	}
}
