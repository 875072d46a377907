package book_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
	"github.com/airpact/airpact/internal/replica/disk"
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
	random := rand.New(rand.NewPCG(1, 0))
	want, n := map[string]int{}, 0
	for round := range rounds {
		for range writesPerRound {
			var txn book.Txn
			key := &keys[random.IntN(slots)]
			if *key != "" && random.IntN(2) == 0 {
				txn.Deletes = []string{*key}
				delete(want, *key)
				*key = ""
			}
			if *key == "" {
				*key = fmt.Sprintf("%016x", random.Uint64())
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
	for _, path := range tablesIn(t, dir, "*") {
		if info, err := os.Stat(path); err == nil { // else compacted since the listing
			total += info.Size()
		}
	}
	require.Positive(t, total)
	return total
}

func tablesIn(t *testing.T, dir, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, "*", pattern))
	require.NoError(t, err)
	return paths
}

// Nothing here reads a value, so only the rewriting of a blob file can meet the damage.
func TestADamagedBlobFileThatIsRewrittenIsAnErrorAndNoPanic(t *testing.T) {
	dir, failed := t.TempDir(), make(chan error, 1)
	m, err := book.OpenMachine(book.Options{Dir: dir, Roster: booktest.Roster(1), Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { failed <- err }})
	require.NoError(t, err)
	defer m.Close()
	b := book.New(m, &booktest.Log{Machine: m})
	write := func(key int) error {
		return b.Do(t.Context(), book.Txn{Puts: []book.Put{{Key: fmt.Sprint(key), Value: make([]byte, 1500)}}})
	}
	for key := range 1000 {
		require.NoError(t, write(key))
	}
	snapshot(t, m) // It flushes them.
	for _, path := range tablesIn(t, dir, "*.blob") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[100] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	// Keys 0 to 9 stay in the damaged block, and the rest of its file becomes garbage.
	for n := 0; err == nil; n++ {
		require.Less(t, n, 200_000, "the file was never rewritten")
		err = write(10 + n%990)
	}
	require.ErrorIs(t, <-failed, disk.ErrCorrupt)
}

// Pebble searches a damaged block for its flipped bit at every read, which takes tens of milliseconds.
// A snapshot that read it for each later write kept its node from closing, and so from mending the table.
func TestASnapshotStopsAtTheFirstDamageThatItMeets(t *testing.T) {
	dir := t.TempDir()
	m, err := book.OpenMachine(book.Options{Dir: dir, Roster: booktest.Roster(1), Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
	require.NoError(t, err)
	defer m.Close()
	writeAll := func() {
		for key := range 20 {
			put(t, book.New(m, &booktest.Log{Machine: m}), fmt.Sprint(key), "short")
		}
	}
	writeAll()
	snapshot(t, m) // It flushes them.
	for _, path := range tablesIn(t, dir, "*.sst") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[50] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	take, release := m.SnapshotFiles()
	defer release()
	writeAll()
	_, _, err = take()
	require.ErrorIs(t, err, book.ErrStoreFailed)
	require.LessOrEqual(t, strings.Count(err.Error(), "checksum mismatch"), 2, "once for the read, and once for closing")
}
