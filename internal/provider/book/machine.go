package book

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk/checked"
)

// Options configures a Machine.
type Options struct {
	// Dir is scratch space for this machine alone. OpenMachine empties it. It should
	// be on the log's file system, or else each snapshot and start copies the tables.
	Dir string
	// FS defaults to the operating system's.
	FS vfs.FS
	// Roster is the book's first roster, the same at every node.
	Roster *replica.Roster
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// OnFailure is called once, on any goroutine, when local storage fails or
	// the log holds a command from a newer release. The machine answers only
	// with errors from then on. It must not wait long for
	// Close, which a write stuck on a full disk can hold up. The default panics.
	OnFailure func(error)
}

// Machine is the book's replica.Machine. Its records are in tables on disk, which it
// shares with the replica's snapshot. That snapshot and the log are the durable copy:
// each start begins from the snapshot's tables, and applies the log since.
type Machine struct {
	options Options
	fs      *tableFS
	dirs    atomic.Int64 // counts the folders made
	roster  atomic.Pointer[replica.Roster]
	// pins has the prefixes of the records that are kept in memory. It is replaced under order.
	pins atomic.Pointer[[]string]
	// version is that of the last gate that the book has passed, and lastGate of the last that it has reached. Either may be zero.
	version, lastGate atomic.Uint32

	// order is held from a change until its watchers have been told.
	order    sync.Mutex
	watchers []*watcher
	captures []*capture
	tails    []*Tail
	hash     [32]byte

	mu       sync.Mutex
	store    *store        // it is replaced under both order and mu
	stopped  error         // once set, enter admits no one
	halted   chan struct{} // closed when stopped is set
	retiring sync.WaitGroup
	closing  sync.Once
}

var (
	_ replica.Machine = (*Machine)(nil)
	_ replica.Filer   = (*Machine)(nil)
)

// ErrStoreFailed marks a failure of this node's tables, which may be damaged.
var ErrStoreFailed = errors.New("this node's copy of the book failed")

// outcome is the result of Apply.
type outcome struct{ err error }

// OpenMachine returns an empty machine.
func OpenMachine(o Options) (*Machine, error) {
	if o.Dir == "" || o.Roster == nil {
		return nil, errors.New("book: Options needs a Dir and a Roster")
	}
	if _, err := decodeRoster(appendRoster(nil, o.Roster)); err != nil {
		return nil, err
	}
	return openMachine(o)
}

func openMachine(o Options) (*Machine, error) {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Logger == nil {
		o.Logger = slog.Default()
	}
	if o.OnFailure == nil {
		o.OnFailure = func(err error) { panic(err) }
	}
	m := &Machine{options: o, fs: &tableFS{FS: vfs.NewMem(), disk: o.FS}, halted: make(chan struct{})}
	m.fs.fail = func(err error) { _ = m.fail(err) }
	m.roster.Store(o.Roster)
	err := o.FS.RemoveAll(o.Dir)
	if err == nil {
		m.store, err = m.openStore(m.newDir("store"))
	}
	if err != nil {
		return nil, fmt.Errorf("book: open %s: %w", o.Dir, err)
	}
	return m, nil
}

// Close waits for running reads and snapshots, and releases the store.
func (m *Machine) Close() error {
	m.closing.Do(func() {
		m.stop(ErrClosed)
		for closed := (*store)(nil); closed != m.current(); { // A Restore that is under way may replace it.
			closed = m.current()
			closed.users.Wait()
		}
		m.fs.halted.Store(true)
		m.retire(m.current())
		m.retiring.Wait()
	})
	return nil
}

func (m *Machine) current() *store {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.store
}

// enter returns the store, and keeps it open until its leave is called.
func (m *Machine) enter() (*store, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stopped != nil {
		return nil, m.stopped
	}
	m.store.users.Add(1)
	return m.store, nil
}

func (m *Machine) stop(why error) (first bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stopped != nil {
		return false
	}
	m.stopped = why
	close(m.halted)
	return true
}

// fail stops the machine for good: it may no longer match the other nodes.
func (m *Machine) fail(cause error) error {
	err := fmt.Errorf("%w in %s: %w", ErrStoreFailed, m.options.Dir, cause)
	if m.stop(err) {
		m.options.Logger.Error("book stopped", "error", err)
		m.options.OnFailure(err)
	}
	return err
}

// Roster is for replica.Config.Roster.
func (m *Machine) Roster() *replica.Roster { return m.roster.Load() }

// Prepare implements replica.Machine.
func (m *Machine) Prepare(_ string, encoded []byte) any {
	c, err := decodeCommand(encoded)
	if err != nil {
		return err
	}
	return c
}

// Apply implements replica.Machine.
func (m *Machine) Apply(_ string, prepared any) any {
	c, ok := prepared.(*command)
	if !ok {
		err, _ := prepared.(error)
		if errors.Is(err, checked.ErrNewerFormat) {
			err = m.fail(err) // newer nodes apply it, so to skip it is to diverge
		}
		return outcome{err: err}
	}
	m.order.Lock()
	defer m.order.Unlock()
	s, err := m.enter()
	if err != nil {
		return outcome{err: err}
	}
	defer s.leave()
	if c.gate != 0 {
		return outcome{err: m.reachGate(c.gate)}
	}
	if c.roster == nil {
		return m.transact(s, c)
	}
	if c.roster.Version > m.Roster().Version {
		m.roster.Store(c.roster)
	}
	return outcome{}
}

func (m *Machine) transact(s *store, txn *command) outcome {
	writes, err := m.decide(s, txn.ops)
	if err != nil {
		return outcome{err: err}
	}
	if err := m.recount(s, writes); err != nil {
		return outcome{err: err}
	}
	batch := s.db.NewBatch()
	for _, o := range writes {
		switch o.kind {
		case opDeleteRange:
			err = errors.Join(err, batch.DeleteRange(o.key, o.value, nil))
		case opDelete:
			err = errors.Join(err, batch.Delete(o.key, nil))
		default:
			err = errors.Join(err, batch.Set(o.key, o.value, nil))
		}
	}
	if err != nil {
		return outcome{err: m.fail(err)}
	}
	if err := m.commitPinned(s, batch, writes); err != nil {
		return outcome{err: err}
	}
	if !txn.unhashed {
		m.hashWrites(writes)
	}
	for _, c := range m.captures {
		c.changed = append(c.changed, writes...)
	}
	for _, t := range m.tails {
		t.note(writes)
	}
	m.announce(writes)
	return outcome{}
}

// decide tests the conditions and returns the writes that take effect.
func (m *Machine) decide(s *store, ops []op) ([]op, error) {
	writes := make([]op, 0, len(ops))
	for i, o := range ops {
		if o.kind == opPut || o.kind == opDelete || o.kind == opDeleteRange {
			writes = append(writes, o)
			continue
		}
		if o.kind == opFewer {
			if n, err := m.count(s, string(o.key)); err != nil {
				return nil, err
			} else if int64(n) >= int64(binary.BigEndian.Uint32(o.value)) {
				return nil, &ConditionError{Index: i}
			}
			continue
		}
		current, found, err := m.lookUp(s, o.key)
		switch {
		case err != nil:
			return nil, err
		case o.kind == opPutIfAbsent:
			if !found {
				writes = append(writes, o)
			}
		case found == (o.kind == opAbsent), o.kind == opEquals && !bytes.Equal(current, o.value):
			return nil, &ConditionError{Index: i, Found: found, Current: current}
		}
	}
	return writes, nil
}
