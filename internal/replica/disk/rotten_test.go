package disk

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestADamagedSnapshotIsReadThroughItsParityUntilItIsReplaced(t *testing.T) {
	fs, want := vfs.NewMem(), bytes.Repeat([]byte("sky"), 5000)
	s, err := Options{}.Open(fs, "/log")
	require.NoError(t, err)
	defer s.Close()
	require.NoError(t, s.SaveSnapshot(7, nil, func(w io.Writer) error {
		_, err := w.Write(want)
		return err
	}))
	file, err := fs.OpenReadWrite("/log/"+snapshotName, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0}, 2000)
	require.NoError(t, err)

	damaged, err := s.Scrub(unpaced)
	require.NoError(t, err)
	require.Equal(t, []string{snapshotName}, damaged)
	require.NoError(t, s.Condemn())
	_, _, body, err := s.OpenSnapshot()
	require.NoError(t, err)
	defer body.Close()
	got, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Equal(t, want, got)
}
