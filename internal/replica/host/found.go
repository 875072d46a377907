package host

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// ErrHoldsLog is why Found leaves a folder as it is.
var ErrHoldsLog = errors.New("already holds a log")

// Found writes a genesis record into a folder that holds no log, which lets its
// node help to found the log with that origin.
func Found(fs vfs.FS, dir string, origin uint64) (err error) {
	store, err := disk.Options{}.Open(fs, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if _, last := store.Bounds(); last > 0 {
		return fmt.Errorf("%s %w", dir, ErrHoldsLog)
	}
	return store.Append(ledger.Encode(core.Genesis(origin)), nil, true)
}
