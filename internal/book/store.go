package book

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/disk"
)

const (
	memTableBytes = 4 << 20
	// cacheBytes includes the memtables, which Pebble charges to the cache.
	cacheBytes = 12 << 20
	tableBytes = 8 << 20
)

func (m *Machine) openStore() (err error) {
	fs, dir := m.options.FS, m.options.Dir
	if err := fs.RemoveAll(dir); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	m.store = &pebble.Options{
		FS:                 gentleFS{fs},
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatNewest,
		MemTableSize:       memTableBytes,
		CacheSize:          cacheBytes,
		MaxOpenFiles:       256,
		Logger:             storeLogger{m},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = m.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = m.fail(info.Details) },
		},
	}
	m.store.Levels[0] = pebble.LevelOptions{
		BlockSize:    16 << 10,
		FilterPolicy: bloom.FilterPolicy(10),
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	// Keys are random, so compaction would otherwise rewrite each value many times.
	m.store.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 0.3}
	}
	m.store.EnsureDefaults()
	m.db, err = pebble.Open(dir, m.store)
	return err
}

// gentleFS keeps the removal of compacted tables from delaying the logs' syncs. It also
// drops what Pebble writes only in order to open the store again, which never happens:
// Pebble would end the process over a failure to write that.
type gentleFS struct{ vfs.FS }

func (fs gentleFS) Remove(path string) error { return disk.RemoveGently(fs.FS, path) }

func (fs gentleFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if name := fs.PathBase(path); err == nil && (strings.HasPrefix(name, "MANIFEST-") || strings.HasPrefix(name, "marker.")) {
		file = needlessFile{file}
	}
	return file, err
}

func (fs gentleFS) OpenDir(path string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return needlessFile{dir}, nil
}

// needlessFile is never read, so it is never written or synced.
type needlessFile struct{ vfs.File }

func (needlessFile) Write(p []byte) (int, error) { return len(p), nil }
func (needlessFile) Sync() error                 { return nil }

// storeLogger drops Pebble's chatter, which may quote keys.
type storeLogger struct{ m *Machine }

func (storeLogger) Infof(string, ...any)  {}
func (storeLogger) Errorf(string, ...any) {}

// Fatalf must not return.
func (l storeLogger) Fatalf(format string, args ...any) {
	panic(l.m.fail(fmt.Errorf(format, args...)))
}

func (m *Machine) get(key string) ([]byte, bool, error) {
	if err := m.enter(); err != nil {
		return nil, false, err
	}
	defer m.leave()
	m.swapping.RLock()
	defer m.swapping.RUnlock()
	return m.lookUp([]byte(key))
}

func (m *Machine) lookUp(key []byte) ([]byte, bool, error) {
	value, closer, err := m.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err == nil {
		value = bytes.Clone(value)
		err = closer.Close()
	}
	if err != nil {
		return nil, false, m.fail(err)
	}
	return value, true, nil
}

func (m *Machine) scan(r Range, visit func(key string, value []byte) bool) error {
	v, err := m.view(r)
	if err != nil {
		return err
	}
	defer v.close()
	return v.each(func(key, value []byte) bool { return visit(string(key), value) })
}

// view is a range of records as of one moment, whatever is applied or restored
// later.
type view struct {
	m    *Machine
	iter *pebble.Iterator
}

func (m *Machine) view(r Range) (view, error) {
	if err := m.enter(); err != nil {
		return view{}, err
	}
	start, end := r.bounds()
	m.swapping.RLock()
	iter, err := m.db.NewIter(&pebble.IterOptions{LowerBound: []byte(start), UpperBound: []byte(end)})
	m.swapping.RUnlock()
	if err != nil {
		m.leave()
		return view{}, m.fail(err)
	}
	return view{m, iter}, nil
}

func (v view) each(visit func(key, value []byte) bool) error {
	for ok := v.iter.First(); ok; ok = v.iter.Next() {
		value, err := v.iter.ValueAndErr()
		if err != nil {
			return v.m.fail(err)
		}
		if !visit(v.iter.Key(), value) {
			break
		}
	}
	if err := v.iter.Error(); err != nil {
		return v.m.fail(err)
	}
	return nil
}

func (v view) close() {
	_ = v.iter.Close() // it repeats the error that each has reported
	v.m.leave()
}
