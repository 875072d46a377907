package book_test

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
	"github.com/airpact/airpact/internal/replica"
)

func TestASnapshotUndoesWhatWasFlushedAfterItsMoment(t *testing.T) {
	b, log := booktest.New(t)
	for i := range 60 {
		put(t, b, fmt.Sprint("k", i), strings.Repeat("old", 100+i))
	}
	want := records(t, b, book.Range{})
	take, release := log.Machine.SnapshotFiles()
	defer release()

	require.NoError(t, b.Do(t.Context(), book.Txn{DeleteRanges: []book.Range{book.Prefix("k2")}, Deletes: []string{"k3", "absent"}}))
	for i := range 120 { // Three memtables' worth, of both old and new keys.
		put(t, b, fmt.Sprint("k", 50+i), strings.Repeat("n", 100<<10))
	}
	body, tables, err := take()
	require.NoError(t, err)
	require.NoError(t, log.Machine.Restore(&replica.Stored{Reader: bytes.NewReader(body), Files: tables}, [32]byte{}))
	require.True(t, maps.Equal(want, records(t, b, book.Range{})))
}
