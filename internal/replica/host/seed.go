package host

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Seed writes a snapshot, with no entries after it, into a folder that holds no log.
// Its node starts as after a loss of power, so it hears from the others before it votes.
func Seed(fs vfs.FS, dir string, head *wire.Snapshot, write func(io.Writer) error) (err error) {
	store, err := disk.Options{}.Open(fs, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	at := head.Certificate.Point
	if err := store.SaveSnapshot(at.Index, ledger.Encode(head), write); err != nil {
		return err
	}
	if err := store.Restart(at.Index); err != nil {
		return err
	}
	return store.Append(ledger.Encode(&wire.State{Version: wire.Version, Term: at.Term, Commit: at.Index, Certified: at.Index}), nil, true)
}
