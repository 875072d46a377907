package book_test

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
)

func TestAFailedWriteOrSyncOfTheCacheIsAnErrorAndNoPanic(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		for _, suffix := range []string{".sst", ".blob"} {
			t.Run(fmt.Sprint(int(kind), suffix), func(t *testing.T) {
				fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == kind && strings.HasSuffix(op.Path, suffix) {
						return syscall.EIO
					}
					return nil
				}))
				m, err := book.OpenMachine(book.Options{Dir: "cache", FS: fs, Roster: booktest.Roster(1), Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
				require.NoError(t, err)
				defer m.Close()
				put(t, book.New(m, &booktest.Log{Machine: m}), "a", strings.Repeat("long enough for a blob file", 20))
				write, release := m.Snapshot()
				defer release()
				require.ErrorIs(t, write(io.Discard), syscall.EIO)
			})
		}
	}
}
