package book_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
)

// Enough is written, replaced and deleted here to go through flushes and compactions.
func TestChurnKeepsRecordsRightAndDiskBounded(t *testing.T) {
	const slots, valueBytes, writesPerRound = 10_000, 1500, 40_000
	rounds := 4
	if effort.Long() {
		rounds = 60
	}
	dir := t.TempDir()
	m, err := book.OpenMachine(book.Options{Dir: dir, Roster: booktest.Roster(1)})
	require.NoError(t, err)
	defer m.Close()
	b := book.New(m, &booktest.Log{Machine: m})
	valueOf := func(n int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%10d", n), valueBytes/10) }

	var keys [slots]string
	want, n := map[string]int{}, 0
	for round := range rounds {
		for range writesPerRound {
			var txn book.Txn
			key := &keys[rand.IntN(slots)]
			if *key != "" && rand.IntN(2) == 0 {
				txn.Deletes = []string{*key}
				delete(want, *key)
				*key = ""
			}
			if *key == "" {
				*key = fmt.Sprintf("%016x", rand.Uint64())
			}
			n++
			txn.Puts, want[*key] = []book.Put{{Key: *key, Value: valueOf(n)}}, n
			require.NoError(t, b.Do(t.Context(), txn))
		}
		if round == 1 {
			require.NoError(t, restore(m, snapshot(t, m)))
		}
		seen := 0
		require.NoError(t, b.Scan(book.Range{}, func(key string, value []byte) bool {
			seen++
			require.True(t, bytes.Equal(valueOf(want[key]), value))
			return true
		}))
		require.Len(t, want, seen)
		require.Less(t, folderBytes(t, dir), int64(128<<20))
	}
}

func folderBytes(t *testing.T, dir string) (total int64) {
	files, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, file := range files {
		if info, err := file.Info(); err == nil { // else compacted since the listing
			total += info.Size()
		}
	}
	return total
}
