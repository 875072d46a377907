package book

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk/checked"
)

var fuzzRoster = &replica.Roster{Version: 1, Parties: []replica.Party{{ID: "0", Nodes: []replica.Node{{Name: "a"}}}}}

func fuzzMachine(f *testing.F) *Machine {
	m, err := OpenMachine(Options{Dir: "book", FS: vfs.NewMem(), Roster: fuzzRoster})
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, m.Close()) })
	return m
}

// Whatever a command does, the book can still be saved and restored.
func FuzzCommand(f *testing.F) {
	m := fuzzMachine(f)
	txn, err := Txn{
		Conditions: []Condition{Absent("a")}, DeleteRanges: []Range{Prefix("b")},
		Deletes: []string{"c"}, Puts: []Put{{Key: "d", Value: []byte("e")}},
	}.encode(unhashedFormat)
	require.NoError(f, err)
	f.Add(txn[1:])
	f.Add(appendRoster([]byte{commandRoster}, fuzzRoster))
	f.Fuzz(func(t *testing.T, data []byte) {
		m.Reset()
		m.Apply("0", m.Prepare("0", append([]byte{versions.Newest.Formats().Book}, data...)))
		write, release := m.Snapshot()
		defer release()
		var stream bytes.Buffer
		require.NoError(t, write(&stream))
		require.NoError(t, m.Restore(&stream, [32]byte{}))
	})
}

// The records are framed here, so that the fuzzer gets past the checksums.
func FuzzRestore(f *testing.F) {
	m := fuzzMachine(f)
	roster := appendRoster(nil, fuzzRoster)
	f.Add(append(append([]byte{0, 0, byte(len(roster)), 0, 0, 0}, roster...), 1, 0, 1, 0, 0, 0, 'k', 'v'))
	f.Fuzz(func(t *testing.T, data []byte) {
		var stream bytes.Buffer
		w := snapshotFormat.NewWriter(&stream)
		_, _ = w.Write(data) // Close repeats any error
		require.NoError(t, w.Close())
		if err := m.Restore(&stream, [32]byte{}); err != nil {
			require.ErrorIs(t, err, checked.ErrCorrupt)
		}
	})
}
