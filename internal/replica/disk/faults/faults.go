// Package faults makes a file system misbehave on demand, for tests and fault
// runs. It only fails or delays calls, and never changes what is stored.
package faults

import (
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The faults. Any other text is a sound disk.
const (
	ReadError  = "read-error"  // reading a file fails
	WriteError = "write-error" // writing to a file fails
	SyncError  = "sync-error"  // writes succeed, and syncs fail
	Hang       = "hang"        // writes and syncs wait until the fault ends
	Slow       = "slow "       // followed by a duration, which each sync takes
)

// Wrap returns a file system that asks before each call which fault it has.
func Wrap(sound vfs.FS, fault func() string) vfs.FS {
	return errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
		reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
		writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
		syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		for (writes || syncs) && fault() == Hang {
			time.Sleep(10 * time.Millisecond)
		}
		now := fault()
		if text, slow := strings.CutPrefix(now, Slow); slow && syncs {
			delay, _ := time.ParseDuration(text)
			time.Sleep(delay)
		}
		if (now == ReadError && reads) || (now == WriteError && writes) || (now == SyncError && syncs) {
			return &fs.PathError{Op: now, Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
}
