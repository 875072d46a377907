package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

const testDir = "node/data/index"

// model is what a store should hold. It is immutable.
type model struct {
	state []byte
	after uint64
	log   []Entry // from after+1
}

func (m model) last() uint64 { return m.after + uint64(len(m.log)) }

// opened is m as Open shows it beside a snapshot.
func (m model) opened(snapshot uint64) model {
	if m.last() < snapshot {
		return model{state: m.state, after: snapshot}
	}
	return m
}

// shownBy reports whether s holds m, less any prefix before the snapshot.
func (m model) shownBy(t *testing.T, s *Store, snapshot uint64) bool {
	first, last := s.Bounds()
	if last != m.last() || first <= m.after || first > max(snapshot, m.after+1) || !bytes.Equal(s.State(), m.state) {
		return false
	}
	return slices.EqualFunc(readAll(t, s), m.log[first-m.after-1:], sameEntry)
}

func sameEntry(a, b Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && a.Kind == b.Kind && a.Chain == b.Chain && bytes.Equal(a.Data, b.Data)
}

func readAll(t *testing.T, s *Store) (all []Entry) {
	for next, last := s.Bounds(); next <= last; next = all[len(all)-1].Index + 1 {
		entries, err := s.Read(next, 3000)
		require.NoError(t, err)
		all = append(all, entries...)
	}
	return all
}

// schedule drives one store at random. Before each change to a file it may
// crash a copy of the disk and check what opens there, or fail the change.
type schedule struct {
	t       *testing.T
	random  *rand.Rand
	options Options
	disk    *vfs.MemFS
	store   *Store

	logs      []model  // those a crash may leave: the last synced, and all since
	snapshots []uint64 // likewise
	full      bool     // writes fail from now on
	crashed   *schedule
}

func (c *schedule) bytes(limit int) []byte {
	b := make([]byte, c.random.IntN(limit))
	_, _ = rand.NewChaCha8([32]byte{byte(c.random.Uint32()), byte(c.random.Uint32())}).Read(b)
	return b
}

func snapshotBody(index uint64) []byte { return bytes.Repeat(fmt.Append(nil, index), 3000) }

func (c *schedule) beforeOperation(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	if c.random.IntN(4) == 0 {
		c.crashed = c.crash()
		require.NoError(c.t, c.crashed.check(c.crashed.crash().disk).Close())
	}
	if c.full = c.full || c.random.IntN(150) == 0; c.full {
		return syscall.ENOSPC
	}
	return nil
}

// crash copies what a power loss leaves. MemFS draws for folder entries in map
// order, so a seed does not always replay.
func (c *schedule) crash() *schedule {
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * c.random.IntN(5), RNG: c.random}
	return &schedule{
		t: c.t, random: c.random, options: c.options, disk: c.disk.CrashClone(config),
		logs: slices.Clone(c.logs), snapshots: slices.Clone(c.snapshots),
	}
}

func (c *schedule) check(fs vfs.FS) *Store {
	s, err := c.options.Open(fs, testDir)
	require.NoError(c.t, err)
	c.match(s)
	return s
}

// match demands that s shows a permitted snapshot and log, and returns them.
func (c *schedule) match(s *Store) (model, uint64) {
	index, meta, body, err := s.OpenSnapshot()
	if !errors.Is(err, ErrNoSnapshot) {
		require.NoError(c.t, err)
		got, err := io.ReadAll(body)
		require.NoError(c.t, errors.Join(err, body.Close()))
		require.True(c.t, bytes.Equal(snapshotBody(index), got) && string(meta) == fmt.Sprint(index))
	}
	require.Contains(c.t, c.snapshots, index)
	for _, m := range slices.Backward(c.logs) {
		if m = m.opened(index); m.shownBy(c.t, s, index) {
			return m, index
		}
	}
	first, last := s.Bounds()
	require.FailNow(c.t, "the store shows no permitted log", "%d to %d, snapshot %d", first, last, index)
	return model{}, 0
}

// open retries while the disk is full. What it finds must be durable.
func (c *schedule) open() {
	for c.store = nil; c.store == nil; {
		var err error
		c.full = false
		c.store, err = c.options.Open(errorfs.Wrap(c.disk, errorfs.InjectorFunc(c.beforeOperation)), testDir)
		require.True(c.t, err == nil || c.full, "%v", err)
	}
	m, index := c.match(c.store)
	c.logs, c.snapshots = []model{m}, []uint64{index}
}

func (c *schedule) latest() model { return c.logs[len(c.logs)-1] }

func (c *schedule) append() error {
	m, sync := c.latest(), c.random.IntN(3) == 0
	var state []byte
	if c.random.IntN(2) == 0 {
		state = c.bytes(60)
		m.state = state
	}
	from := m.last() + 1
	if c.random.IntN(4) == 0 {
		from -= min(c.random.Uint64N(12), m.last()-c.snapshots[0])
	}
	entries := make([]Entry, c.random.IntN(4))
	for i := range entries {
		n := c.random.Uint64()
		entries[i] = Entry{Index: from + uint64(i), Term: n, Kind: uint8(n), Chain: [32]byte{31: byte(n >> 8)}, Data: c.bytes(2500)}
	}
	if len(entries) > 0 {
		m.log = slices.Concat(m.log[:from-m.after-1], entries)
	}
	c.logs = append(c.logs, m)
	err := c.store.Append(state, entries, sync)
	if err == nil && sync {
		c.logs = []model{m}
	}
	return err
}

func (c *schedule) snapshot(index uint64) error {
	c.snapshots = append(c.snapshots, index)
	err := c.store.SaveSnapshot(index, fmt.Append(nil, index), func(w io.Writer) error {
		_, err := w.Write(snapshotBody(index))
		return err
	})
	if err == nil {
		c.snapshots = []uint64{index}
	}
	return err
}

func (c *schedule) install(index uint64) error {
	if err := c.snapshot(index); err != nil {
		return err
	}
	m := model{state: c.latest().state, after: index}
	c.logs = append(c.logs, m)
	err := c.store.Restart(index)
	if err == nil {
		c.logs = []model{m}
	}
	return err
}

func (c *schedule) step() *schedule {
	var err error
	switch saved, roll := c.snapshots[0], c.random.IntN(100); {
	case roll < 80:
		err = c.append()
	case roll < 88:
		err = c.snapshot(saved + c.random.Uint64N(c.latest().last()-saved+1))
	case roll < 91:
		err = c.install(saved + 1 + c.random.Uint64N(20))
	case roll < 94:
		if c.store.Close() == nil {
			c.logs = []model{c.latest()}
		}
		c.open()
	case c.crashed != nil: // carry on from an earlier crash
		c = c.crashed
		c.open()
	}
	if err != nil {
		require.ErrorIs(c.t, err, syscall.ENOSPC)
		c.full = false
		require.ErrorIs(c.t, c.store.Append([]byte("x"), nil, true), ErrFailed)
		_ = c.store.Close()
		c.open()
	}
	require.True(c.t, c.latest().shownBy(c.t, c.store, c.snapshots[0]))
	return c
}

func TestCrashOrFullDiskAtAnyPoint(t *testing.T) {
	for seed := range effort.Pick[uint64](10, 60, 5000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			c := &schedule{
				t: t, random: random, disk: vfs.NewCrashableMem(), logs: []model{{}}, snapshots: []uint64{0},
				options: Options{SegmentBytes: 1 + random.IntN(40_000), KeepBytes: 1 + random.IntN(2)*10_000},
			}
			c.open()
			for range 200 {
				c = c.step()
			}
		})
	}
}
