package disk

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// testdata/format1 was written by the first release. Never regenerate it.
func TestOpensFormat1(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/format1")))
	s, err := Options{}.Open(vfs.Default, dir)
	require.NoError(t, err)
	defer s.Close()
	require.Equal(t, []byte{8}, s.State())
	fill(t, s, 1)
	all := readAll(t, s)
	require.Len(t, all, 9)
	for i, e := range all {
		require.Equal(t, entryAt(uint64(i+1)), e)
	}

	index, meta, body, err := s.OpenSnapshot()
	require.NoError(t, err)
	defer body.Close()
	got, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Equal(t, []any{uint64(4), "meta", "body"}, []any{index, string(meta), string(got)})
}

// testdata/format3 was written by 280435f, and not closed. Never regenerate it.
func TestOpensFormat3AndHeedsHowFarItWasSynced(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/format3")))
	s, err := Options{}.Open(vfs.Default, dir)
	require.NoError(t, err)
	fill(t, s, 1)
	require.Len(t, readAll(t, s), 13)
	damaged, err := s.Scrub(unpaced)
	require.NoError(t, errors.Join(err, s.Close(), os.Remove(s.path(segmentName(3)))))
	require.Empty(t, damaged)

	require.NoError(t, os.Truncate(s.path(segmentName(2)), sectorBytes))
	_, err = Options{}.Open(vfs.Default, dir)
	require.ErrorIs(t, err, ErrCorrupt)
}
