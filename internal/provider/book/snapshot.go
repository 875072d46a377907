package book

// A snapshot is Pebble's tables as they stand, and a short body. Saving one costs
// what has been written since the last, and restoring one is a link for each table.
//
// The book applies commands while the tables are flushed and listed, so they may hold
// some changes from after the moment of the snapshot. The body undoes those: for each
// key that changed meanwhile, it has the record that the key had at that moment.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/disk/checked"
)

var bodyFormat = checked.Format{Magic: "APBOOKTB", Version: versions.BookSnapshot}

// body is a snapshot without its tables' content.
type body struct {
	Roster []byte      `json:"roster"`
	Tables []disk.File `json:"tables"`
	// Manifest has Pebble's other files, by name.
	Manifest map[string][]byte `json:"manifest"`
	// Undo is a batch of Pebble's.
	Undo []byte `json:"undo"`
	// PoolVersion is zero until the book has passed a gate.
	PoolVersion uint32 `json:"pool_version,omitzero"`
}

// capture is a snapshot that is being taken.
type capture struct {
	m       *Machine
	store   *store
	roster  *replica.Roster
	version uint32
	moment  *pebble.Snapshot
	dir     string
	// changed has every write since the moment. Machine.order guards it.
	changed []op
}

// SnapshotFiles implements replica.Filer.
func (m *Machine) SnapshotFiles() (take func() ([]byte, []disk.File, error), release func()) {
	m.order.Lock()
	defer m.order.Unlock()
	s, err := m.enter()
	if err != nil {
		return func() ([]byte, []disk.File, error) { return nil, nil, err }, func() {}
	}
	c := &capture{m: m, store: s, roster: m.Roster(), version: m.version.Load(), moment: s.db.NewSnapshot(), dir: m.newDir("snapshot")}
	m.captures = append(m.captures, c)
	return c.take, sync.OnceFunc(c.release)
}

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot() (write func(io.Writer) error, release func()) {
	take, release := m.SnapshotFiles()
	return func(w io.Writer) error {
		body, tables, err := take()
		if err != nil {
			return err
		}
		if _, err := w.Write(body); err != nil {
			return err
		}
		return disk.WriteFiles(w, m.options.FS, tables)
	}, release
}

func (c *capture) take() ([]byte, []disk.File, error) {
	b := body{Roster: appendRoster(nil, c.roster), Manifest: map[string][]byte{}, PoolVersion: c.version}
	err := c.m.guard(func() (err error) {
		if err = c.listFiles(&b); err == nil {
			b.Undo, err = c.undo(c.stopNoting())
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	var encoded bytes.Buffer
	out := bodyFormat.NewWriter(&encoded)
	err = errors.Join(json.NewEncoder(out).Encode(b), out.Close())
	return encoded.Bytes(), b.Tables, err
}

func (c *capture) listFiles(b *body) error {
	flushed, err := c.store.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-c.m.halted: // Pebble would try a failing flush for ever.
		return c.m.stopped
	}
	if err := c.store.db.Checkpoint(c.dir); err != nil {
		return err
	}
	names, err := c.m.fs.List(c.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(c.dir, name)
		if table, ok := c.m.fs.tables.Load(path); ok {
			b.Tables = append(b.Tables, table.(disk.File))
			continue
		}
		b.Manifest[name], err = c.m.fs.readFile(path)
		if err != nil {
			return err
		}
	}
	return nil
}

// stopNoting returns the writes since the moment.
func (c *capture) stopNoting() []op {
	c.m.order.Lock()
	defer c.m.order.Unlock()
	c.m.captures = slices.DeleteFunc(c.m.captures, func(other *capture) bool { return other == c })
	return c.changed
}

// undo returns the batch that puts the keys of some writes back as they were at the moment.
func (c *capture) undo(writes []op) ([]byte, error) {
	var batch pebble.Batch
	iter, err := c.moment.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for _, o := range writes {
		end := o.value
		if o.kind == opDeleteRange {
			err = errors.Join(err, batch.DeleteRange(o.key, end, nil))
		} else {
			end = append(bytes.Clone(o.key), 0)
			err = errors.Join(err, batch.Delete(o.key, nil))
		}
		iter.SetBounds(o.key, end)
		for ok := iter.First(); ok; ok = iter.Next() {
			value, readErr := iter.ValueAndErr()
			err = errors.Join(err, readErr, batch.Set(iter.Key(), value, nil))
		}
		err = errors.Join(err, iter.Error())
		if err != nil { // Each read of a damaged block is slow, and closing waits for this.
			break
		}
	}
	return batch.Repr(), errors.Join(err, iter.Close())
}

func (c *capture) release() {
	c.stopNoting()
	c.m.discard(c.dir, c.moment.Close())
	c.store.leave()
}

// Restore implements replica.Machine. It opens a new store and swaps that in at
// once, so a reader sees the old book or the new one, and a bad stream changes nothing.
// The hash is of past writes, so the records cannot show it. The book goes on from the one that it is given.
func (m *Machine) Restore(r io.Reader, hash [32]byte) error {
	old, err := m.enter()
	if err != nil {
		return err
	}
	defer old.leave()
	in := bufio.NewReader(r)
	if magic, _ := in.Peek(len(snapshotFormat.Magic)); string(magic) == snapshotFormat.Magic {
		return m.restoreRecords(in)
	}
	b, roster, err := readBody(in)
	if err != nil {
		return err
	}
	dir := m.newDir("store")
	stored, _ := r.(*replica.Stored)
	if err := m.placeFiles(dir, b, stored, in); err != nil {
		m.discard(dir, nil)
		return err
	}
	return m.replace(dir, head{roster, b.PoolVersion, hash}, func(db *pebble.DB) error {
		undo := db.NewBatch()
		if err := undo.SetRepr(b.Undo); err != nil {
			return m.fail(err)
		}
		return m.commit(undo)
	})
}

func readBody(r io.Reader) (b body, roster *replica.Roster, err error) {
	in, err := bodyFormat.NewReader(r)
	if err != nil {
		return b, nil, err
	}
	encoded, err := io.ReadAll(in)
	if err != nil {
		return b, nil, err
	}
	err = json.Unmarshal(encoded, &b)
	if err == nil {
		roster, err = decodeRoster(b.Roster)
	}
	if err != nil {
		return b, nil, fmt.Errorf("%w: %w", checked.ErrCorrupt, err)
	}
	return b, roster, versions.Pool(b.PoolVersion).Check()
}

// placeFiles fills dir for Pebble to open. The tables come from a stored snapshot, or else from in.
func (m *Machine) placeFiles(dir string, b body, stored *replica.Stored, in io.Reader) error {
	err := m.fs.MkdirAll(dir, 0o700)
	for name, content := range b.Manifest {
		err = errors.Join(err, m.fs.writeFile(filepath.Join(dir, filepath.Base(name)), func(w io.Writer) error {
			_, err := w.Write(content)
			return err
		}))
	}
	if stored != nil {
		b.Tables = stored.Files
	}
	for i := 0; i < len(b.Tables) && err == nil; i++ {
		table := b.Tables[i]
		path := filepath.Join(dir, filepath.Base(table.Name))
		if stored != nil {
			err = m.fs.link(table, path)
			continue
		}
		var badStream error
		err = m.fs.writeFile(path, func(w io.Writer) error {
			out := &spool{file: w}
			badStream = table.Copy(out, in)
			return out.err
		})
		if err == nil && badStream != nil {
			return badStream
		}
	}
	if err != nil {
		return m.fail(err)
	}
	return nil
}

// restoreRecords restores a snapshot of an earlier release, which has every record.
func (m *Machine) restoreRecords(r io.Reader) error {
	records, err := newRecordReader(r, snapshotFormat)
	if err != nil {
		return err
	}
	roster, err := decodeRoster(records.preamble)
	if err != nil {
		return fmt.Errorf("%w: %w", checked.ErrCorrupt, err)
	}
	return m.replace(m.newDir("store"), head{roster: roster}, func(db *pebble.DB) error {
		batch := db.NewBatch()
		err := records.each(func(key, value []byte) error {
			if err := batch.Set(key, value, nil); err != nil || batch.Len() < loadBatchBytes {
				return err
			}
			full := batch
			batch = db.NewBatch()
			return m.commit(full)
		})
		return errors.Join(err, m.commit(batch))
	})
}

// Reset implements replica.Machine.
func (m *Machine) Reset() {
	if old, err := m.enter(); err == nil {
		defer old.leave()
		_ = m.replace(m.newDir("store"), head{roster: m.options.Roster}, func(*pebble.DB) error { return nil }) // A failure stops the machine.
	}
}

// head is the part of the book that is not in its tables.
type head struct {
	roster  *replica.Roster
	version uint32
	hash    [32]byte
}

// replace opens the store in dir, has fill complete it, and makes it the whole of the book.
func (m *Machine) replace(dir string, h head, fill func(*pebble.DB) error) error {
	var s *store
	if err := m.guard(func() (err error) { s, err = m.openStore(dir); return err }); err != nil {
		return err
	}
	if err := fill(s.db); err != nil {
		m.retire(s)
		return err
	}
	m.order.Lock()
	defer m.order.Unlock()
	m.mu.Lock()
	old := m.store
	m.store = s
	m.mu.Unlock()
	m.retire(old)
	m.roster.Store(h.roster)
	m.version.Store(h.version)
	m.lastGate.Store(0)
	m.hash = h.hash
	for _, t := range m.tails {
		t.lose()
	}
	m.announce([]op{{kind: opDeleteRange, key: []byte(keysStart), value: []byte(keysEnd)}})
	return nil
}

// loadBatchBytes is how much of an earlier release's snapshot goes into the store at once.
const loadBatchBytes = 128 << 10
