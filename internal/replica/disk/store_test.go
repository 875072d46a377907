package disk

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/disk/checked"
)

func entryAt(index uint64) Entry {
	return Entry{Index: index, Term: index / 3, Kind: 1, Chain: [32]byte{byte(index)}, Data: bytes.Repeat([]byte{byte(index)}, 10)}
}

func open(t testing.TB, fs vfs.FS, options Options) *Store {
	s, err := options.Open(fs, testDir)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func fill(t testing.TB, s *Store, n int) {
	for range n {
		_, last := s.Bounds()
		require.NoError(t, s.Append([]byte{byte(last + 1)}, []Entry{entryAt(last + 1)}, true))
	}
}

func save(s *Store, index uint64) error {
	return s.SaveSnapshot(index, []byte("meta"), func(w io.Writer) error {
		_, err := io.WriteString(w, "body")
		return err
	})
}

func contentsOf(t testing.TB, fs vfs.FS, name string) []byte {
	l := loader{Store: &Store{folder: folder{fs, testDir}}}
	require.NoError(t, l.readFile(name))
	return l.data
}

func overwrite(t testing.TB, fs vfs.FS, name string, data []byte) {
	require.NoError(t, folder{fs, testDir}.writeFile(name, slices.Clone(data)))
}

// In a closed store every flipped bit is reported, or is in bytes that hold nothing.
func TestEveryFlippedBit(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	s := open(t, fs, Options{SegmentBytes: 300})
	fill(t, s, 8)
	require.NoError(t, errors.Join(save(s, 2), s.Close()))
	names, err := fs.List(testDir)
	require.NoError(t, err)
	reported := 0
	for _, name := range names {
		data := contentsOf(t, fs, name)
		for bit := range len(data) * 8 {
			damaged, flipped := fs.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(data)
			flipped[bit/8] ^= 1 << (bit % 8)
			overwrite(t, damaged, name, flipped)
			s, err := Options{}.Open(damaged, testDir)
			if err == nil {
				if found, _ := s.Scrub(unpaced); slices.Equal(found, []string{name}) {
					err = ErrCorrupt
				}
			}
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
				reported++
				continue
			}
			require.NotEqual(t, snapshotName, name)
			all := readAll(t, s)
			require.Len(t, all, 8)
			for i, e := range all {
				require.True(t, sameEntry(entryAt(uint64(i+1)), e))
			}
			require.Equal(t, []byte{8}, s.State())
		}
	}
	require.Greater(t, reported, 8*8*entryHeadBytes)
}

func TestAfterACrashEvenTheLastAppendIsNotTakenForTorn(t *testing.T) {
	fs := vfs.NewCrashableMem()
	fill(t, open(t, fs, Options{}), 5)
	for index := range uint64(5) {
		damaged, data := fs.CrashClone(vfs.CrashCloneCfg{}), contentsOf(t, fs, segmentName(1))
		inRecord, inCopy := bytes.LastIndex(data, entryAt(index+1).Data), bytes.Index(data, entryAt(index+1).Data) // Only the last has a copy.
		data[inRecord]++
		data[inCopy]++
		overwrite(t, damaged, segmentName(1), data)
		_, err := Options{}.Open(damaged, testDir)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestDamageAfterOpenIsFoundByRead(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, Options{})
	fill(t, s, 3)
	data := contentsOf(t, fs, segmentName(1))
	data[bytes.Index(data, entryAt(2).Data)]++
	overwrite(t, fs, segmentName(1), data)
	_, err := s.Read(1, 1000)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestMissingFileIsCorruptAndDiscardRecovers(t *testing.T) {
	fs := vfs.NewMem()
	for _, name := range []string{segmentName(4), segmentName(6), snapshotName} {
		s := open(t, fs, Options{SegmentBytes: 1, KeepBytes: 1})
		require.Nil(t, s.State())
		fill(t, s, 8)
		require.NoError(t, errors.Join(save(s, 3), s.Close(), fs.Remove(s.path(name))))
		_, err := Options{}.Open(fs, testDir)
		require.ErrorIs(t, err, ErrCorrupt, name)
		require.NoError(t, Discard(fs, testDir+"/"))
	}
	names, err := fs.List(fs.PathDir(testDir))
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"index", "index.damaged", "index.damaged-2", "index.damaged-3"}, names)
}

func TestNewerFormatIsNotDamage(t *testing.T) {
	for name, format := range map[string]checked.Format{segmentName(1): segmentFormat, snapshotName: snapshotFormat} {
		fs := vfs.NewMem()
		require.NoError(t, open(t, fs, Options{}).Close())
		format.Version++
		overwrite(t, fs, name, format.Header())
		_, err := Options{}.Open(fs, testDir)
		require.ErrorIs(t, err, ErrNewerFormat)
		require.NotErrorIs(t, err, ErrCorrupt)
	}
}

func TestMisuseChangesNothing(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, Options{})
	fill(t, s, 5)
	require.NoError(t, save(s, 4))

	_, err := Options{}.Open(fs, testDir)
	require.ErrorContains(t, err, "another node")
	require.Error(t, s.Append(nil, []Entry{entryAt(7)}, true))
	require.Error(t, s.Append(nil, []Entry{entryAt(6), entryAt(8)}, true))
	require.Error(t, s.Restart(9))
	require.NoError(t, save(s, 3))
	require.ErrorIs(t, s.SaveSnapshot(5, nil, func(io.Writer) error { return io.ErrClosedPipe }), io.ErrClosedPipe)

	index, _, body, err := s.OpenSnapshot()
	require.NoError(t, err)
	require.NoError(t, body.Close())
	require.EqualValues(t, 4, index)
	fill(t, s, 1)
	names, err := fs.List(testDir)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{lockName, snapshotName, segmentName(1)}, names)
}

func TestReadHonoursItsLimit(t *testing.T) {
	s := open(t, vfs.NewMem(), Options{})
	require.NoError(t, s.Append(nil, []Entry{entryAt(1), entryAt(2), entryAt(3), entryAt(4)}, false))
	for maxBytes, want := range map[int]int{0: 1, 19: 1, 20: 2, 1000: 3} {
		entries, err := s.Read(2, maxBytes)
		require.NoError(t, err)
		require.Equal(t, []Entry{entryAt(2), entryAt(3), entryAt(4)}[:want], entries)
	}
	entries, err := s.Read(5, 100)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestReadersAndSnapshotsBesideAppendsOnARealDisk(t *testing.T) {
	dir := t.TempDir()
	s, err := Options{SegmentBytes: 4000, KeepBytes: 4000}.Open(vfs.Default, dir)
	require.NoError(t, err)
	defer s.Close()
	done, failures := make(chan struct{}), make(chan error, 2)
	var group sync.WaitGroup
	for _, work := range []func(first, last uint64) error{
		func(_, last uint64) error { return save(s, last) },
		func(first, _ uint64) error {
			entries, err := s.Read(first, 500)
			if errors.Is(err, ErrCompacted) {
				return nil
			}
			for i, e := range entries {
				if !sameEntry(entryAt(first+uint64(i)), e) {
					return errors.New("wrong entry")
				}
			}
			return err
		},
	} {
		group.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				if err := work(s.Bounds()); err != nil {
					failures <- err
					return
				}
			}
		})
	}
	for index := range uint64(1000) {
		require.NoError(t, s.Append(nil, []Entry{entryAt(index + 1)}, index%20 == 0))
	}
	close(done)
	group.Wait()
	close(failures)
	require.NoError(t, <-failures)

	require.NoError(t, save(s, 1000))
	names, err := vfs.Default.List(dir)
	require.NoError(t, err)
	require.LessOrEqual(t, len(names), 5, "disk use is bounded")

	audit, err := OpenReadOnly(vfs.Default, dir)
	require.NoError(t, err)
	require.Equal(t, readAll(t, s), readAll(t, audit))
	require.ErrorIs(t, audit.Append([]byte("x"), nil, true), ErrClosed)
	require.NoError(t, audit.Close())
}

// FuzzSegment repairs the checksum, so that the fuzzer gets past it.
func FuzzSegment(f *testing.F) {
	entries, seg := []Entry{entryAt(1), entryAt(2)}, &segment{number: 1, spare: newSpare(1, false)}
	f.Add(record{sizeBytes: uint32(recordBytes([]byte("s"), entries)), state: []byte("s"), entries: entries}.append(nil, seg.spare.to, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = slices.Clone(data)
		for rest := data; len(rest) >= recordHeadBytes && le.Uint32(rest[8:]) >= 4 && holds(rest, le.Uint32(rest[8:])); {
			le.PutUint32(rest[4:], seg.spare.to+uint32(len(data)-len(rest)))
			le.PutUint32(rest, checked.Sum(0, rest[4:le.Uint32(rest[8:])]))
			rest = rest[le.Uint32(rest[8:]):]
		}
		fs := vfs.NewMem()
		require.NoError(t, fs.MkdirAll(testDir, 0o700))
		overwrite(t, fs, segmentName(1), append(seg.appendFront(nil, 0), data...))
		s, err := Options{}.Open(fs, testDir)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		first, last := s.Bounds()
		require.Len(t, readAll(t, s), int(last+1-first))
	})
}

func BenchmarkOpenInMemory(b *testing.B) {
	fs := vfs.NewCrashableMem()
	s := open(b, fs, Options{})
	fill(b, s, 100)
	require.NoError(b, s.Close())
	for b.Loop() {
		s, err := Options{}.Open(fs, testDir)
		require.NoError(b, err)
		require.NoError(b, s.Close())
	}
}

func TestReplacedSnapshotStaysWholeForAReaderOrALink(t *testing.T) {
	s, err := Options{}.Open(vfs.Default, t.TempDir())
	require.NoError(t, err)
	defer s.Close()
	want := bytes.Repeat([]byte("large"), 1<<20)
	replace := func() {
		require.NoError(t, s.SaveSnapshot(1, nil, func(w io.Writer) error { _, err := w.Write(want); return err }))
	}
	replace()
	_, _, body, err := s.OpenSnapshot()
	require.NoError(t, err)
	defer body.Close()
	replace()
	got, err := io.ReadAll(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got))

	require.NoError(t, s.fs.Link(s.path(snapshotName), s.path("copy")))
	replace()
	info, err := s.fs.Stat(s.path("copy"))
	require.NoError(t, err)
	require.Greater(t, info.Size(), int64(len(want)))
}

func TestOnlyALongLogThatTheSnapshotCoversOutweighsIt(t *testing.T) {
	s := open(t, vfs.NewMem(), Options{})
	fill(t, s, 20)
	require.False(t, s.Outweighs(1, 100), "there is no snapshot")
	require.NoError(t, save(s, 10))
	require.True(t, s.Outweighs(1, 100))
	require.True(t, s.Outweighs(10, 100))
	require.False(t, s.Outweighs(11, 100), "the reader has passed the snapshot")
	require.False(t, s.Outweighs(1, 1<<20))
}
