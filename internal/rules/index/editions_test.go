package index

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

// recording is seeded traffic of every kind as d9a5d0e wrote it, with the hash that it reached.
type recording struct {
	Charter []byte
	Log     []logged
	Hash    [32]byte
}

func replayRecording(t *testing.T, path string) (*Index, recording) {
	packed, err := os.ReadFile(path)
	require.NoError(t, err)
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	var r recording
	require.NoError(t, gob.NewDecoder(unpacked).Decode(&r))
	first := new(charter.Charter)
	require.NoError(t, charter.Decode(r.Charter, first))
	x, err := New(first)
	require.NoError(t, err)
	for _, c := range r.Log {
		x.Apply(c.Party, x.Prepare(c.Party, c.Command))
	}
	return x, r
}

func requireSnapshotRestores(t *testing.T, x *Index) {
	var saved bytes.Buffer
	write, release := x.Snapshot()
	defer release()
	require.NoError(t, write(&saved))
	y, err := New(x.Charter())
	require.NoError(t, err)
	require.NoError(t, y.Restore(&saved, x.Hash()))
	require.Equal(t, x.Legacy(), y.Legacy())
}

func TestAnEarlierReleasesLogReachesItsHashAndThenTakesThePresentRules(t *testing.T) {
	paths, err := filepath.Glob("testdata/edition*.log.gz")
	require.NoError(t, err)
	require.Len(t, paths, 2)
	for _, path := range paths {
		x, r := replayRecording(t, path)
		require.Equal(t, r.Hash, x.Hash(), path)
		require.True(t, x.Legacy())
		requireSnapshotRestores(t, x)

		x.Apply("a", x.Prepare("a", Encode(&Forget{})))
		require.False(t, x.Legacy())
		requireSnapshotRestores(t, x)
		require.Equal(t, Invalid, x.Apply("a", x.Prepare("a", r.Log[0].Command)).(*Verdict).Outcome)
	}
}
