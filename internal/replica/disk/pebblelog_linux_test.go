package disk

import (
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleLog is the write path of a log kept in Pebble, one key for each entry,
// to measure against segment files. Snapshots are the same files in both.
type pebbleLog struct {
	db        *pebble.DB
	snapshots *Store
	last      atomic.Uint64
	buffer    []byte
}

func openPebbleLog(dir string) (benchLog, error) {
	snapshots, err := Open(vfs.Default, dir+"-snapshots")
	if err != nil {
		return nil, err
	}
	options := &pebble.Options{FormatMajorVersion: pebble.FormatNewest, MemTableSize: 4 << 20, Logger: quiet{pebble.DefaultLogger}}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db, err := pebble.Open(dir, options)
	return &pebbleLog{db: db, snapshots: snapshots}, err
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, index) }

func (l *pebbleLog) Append(state []byte, entries []Entry, sync bool) error {
	batch := l.db.NewBatch()
	defer batch.Close()
	err := batch.Set([]byte{'s'}, state, nil)
	if len(entries) > 0 && entries[0].Index <= l.last.Load() {
		err = errors.Join(err, batch.DeleteRange(entryKey(entries[0].Index), []byte{'f'}, nil))
	}
	for _, e := range entries {
		l.buffer = append(append(append(le.AppendUint64(l.buffer[:0], e.Term), e.Kind), e.Chain[:]...), e.Data...)
		err = errors.Join(err, batch.Set(entryKey(e.Index), l.buffer, nil))
		l.last.Store(e.Index)
	}
	return errors.Join(err, batch.Commit(&pebble.WriteOptions{Sync: sync}))
}

func (l *pebbleLog) SaveSnapshot(index uint64, meta []byte, write func(io.Writer) error) error {
	if err := l.snapshots.SaveSnapshot(index, meta, write); err != nil {
		return err
	}
	return l.db.DeleteRange(entryKey(0), entryKey(index/2+1), pebble.NoSync)
}

func (l *pebbleLog) Bounds() (first, last uint64) { return 1, l.last.Load() }

func (l *pebbleLog) Close() error { return errors.Join(l.db.Close(), l.snapshots.Close()) }
