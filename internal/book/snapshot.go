package book

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk/checked"
)

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot() (write func(io.Writer) error, release func()) {
	v, err := m.view(Range{})
	if err != nil {
		return func(io.Writer) error { return err }, func() {}
	}
	roster := m.Roster()
	return func(w io.Writer) error {
		return v.writeStream(w, snapshotFormat, appendRoster(nil, roster))
	}, sync.OnceFunc(v.close)
}

// Restore implements replica.Machine. It writes the records straight into
// sorted tables and swaps them in at once, so a reader sees the old book or
// the new one, and a bad stream changes nothing.
func (m *Machine) Restore(r io.Reader, _ [32]byte) error {
	if err := m.enter(); err != nil {
		return err
	}
	defer m.leave()
	records, err := newRecordReader(r, snapshotFormat)
	if err != nil {
		return err
	}
	roster, err := decodeRoster(records.preamble)
	if err != nil {
		return fmt.Errorf("%w: %w", checked.ErrCorrupt, err)
	}
	t := tables{m: m}
	defer t.discard()
	if err := records.each(t.add); err != nil {
		return err
	}
	if err := t.finish(); err != nil {
		return err
	}
	return m.replace(t.paths, roster)
}

// Reset implements replica.Machine.
func (m *Machine) Reset() {
	if m.enter() != nil {
		return
	}
	defer m.leave()
	_ = m.replace(nil, m.options.Roster) // a failure stops the machine
}

// replace makes the tables at paths the whole of the book.
func (m *Machine) replace(paths []string, roster *replica.Roster) (err error) {
	m.order.Lock()
	defer m.order.Unlock()
	all := pebble.KeyRange{Start: []byte(keysStart), End: []byte(keysEnd)}
	m.swapping.Lock()
	if len(paths) == 0 {
		err = m.db.Excise(context.Background(), all)
	} else {
		_, err = m.db.IngestAndExcise(context.Background(), paths, nil, nil, all)
	}
	m.swapping.Unlock()
	if err != nil {
		return m.fail(err)
	}
	m.roster.Store(roster)
	m.announce([]op{{kind: opDeleteRange, key: all.Start, value: all.End}})
	return nil
}

// tables writes records, given in key order, as tables for Pebble to ingest.
type tables struct {
	m         *Machine
	paths     []string
	open      *sstable.Writer // nil between tables
	openBytes int
}

func (t *tables) add(key, value []byte) error {
	if t.open == nil {
		fs := t.m.store.FS
		path := fs.PathJoin(t.m.options.Dir, fmt.Sprintf("restore-%d", len(t.paths)))
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return t.m.fail(err)
		}
		t.paths = append(t.paths, path)
		options := t.m.store.MakeWriterOptions(len(t.m.store.Levels)-1, t.m.db.TableFormat())
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: t.m.store.BytesPerSync})
		t.open = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	if err := t.open.Set(key, value); err != nil {
		return t.m.fail(err)
	}
	if t.openBytes += len(key) + len(value); t.openBytes >= tableBytes {
		return t.finish()
	}
	return nil
}

func (t *tables) finish() error {
	if t.open == nil {
		return nil
	}
	err := t.open.Close()
	t.open, t.openBytes = nil, 0
	if err != nil {
		return t.m.fail(err)
	}
	return nil
}

// discard removes whatever was not ingested.
func (t *tables) discard() {
	err := t.finish()
	for _, path := range t.paths {
		err = errors.Join(err, t.m.store.FS.RemoveAll(path))
	}
	if err != nil {
		t.m.options.Logger.Warn("book: scratch tables stay until the next start", "error", err)
	}
}
