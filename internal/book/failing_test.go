package book_test

import (
	"fmt"
	"io"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/book"
	"github.com/airpact/airpact/internal/book/booktest"
)

func TestAFailedWriteOrSyncOfTheCacheIsAnErrorAndNoPanic(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		t.Run(fmt.Sprint(int(kind)), func(t *testing.T) {
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind {
					return syscall.EIO
				}
				return nil
			}))
			m, err := book.OpenMachine(book.Options{Dir: "cache", FS: fs, Roster: booktest.Roster(1), Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
			require.NoError(t, err)
			defer m.Close()
			put(t, book.New(m, &booktest.Log{Machine: m}), "a", "1")
			write, release := m.Snapshot()
			defer release()
			require.ErrorIs(t, write(io.Discard), syscall.EIO)
		})
	}
}
