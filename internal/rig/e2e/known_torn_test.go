package e2e

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/disk"
)

func TestKnownIssueALostSectorAtTheEndOfAV040LogPassesForATornWrite(t *testing.T) {
	archive, err := zip.OpenReader("testdata/pool-v0.4.0.zip")
	require.NoError(t, err)
	defer archive.Close()
	book, err := fs.Sub(archive, "provider1/provider1-1/data/book")
	require.NoError(t, err)
	lastEntry := func(harm func(segment []byte)) (uint64, error) {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, book))
		segments, err := filepath.Glob(filepath.Join(dir, "log-*"))
		require.NoError(t, err)
		newest := segments[len(segments)-1]
		data, err := os.ReadFile(newest)
		require.NoError(t, err)
		harm(bytes.TrimRight(data, "\x00"))
		require.NoError(t, os.WriteFile(newest, data, 0o600))
		store, err := disk.Options{}.Open(vfs.Default, dir)
		if err != nil {
			return 0, err
		}
		_, last := store.Bounds()
		return last, store.Close()
	}
	whole, err := lastEntry(func([]byte) {})
	require.NoError(t, err)
	left, err := lastEntry(func(segment []byte) { clear(segment[(len(segment)-1)/512*512:]) })
	if err != nil {
		require.ErrorIs(t, err, disk.ErrCorrupt)
	}
	known.Issue(t, err != nil || left == whole, "a book of %d synced entries opened with %d, and no error", whole, left)
}
