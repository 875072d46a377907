package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/disk/checked"
)

func TestNoFailedReadIsTakenForDamage(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, Options{SegmentBytes: 300})
	fill(t, s, 8)
	require.NoError(t, errors.Join(save(s, 2), s.Close()))
	use := func(fs vfs.FS) error {
		s, err := Options{}.Open(fs, testDir)
		if err != nil {
			return err
		}
		defer s.Close()
		damaged, err := s.Scrub(unpaced)
		require.Empty(t, damaged)
		_, readErr := s.Read(1, 1<<20)
		return errors.Join(err, readErr)
	}
	for failing := 0; ; failing++ {
		reads := 0
		err := use(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt {
				reads++
				if reads > failing {
					return syscall.EIO
				}
			}
			return nil
		})))
		if reads <= failing {
			require.NoError(t, err)
			require.Greater(t, failing, 10)
			return
		}
		require.ErrorIs(t, err, syscall.EIO)
		require.NotErrorIs(t, err, ErrCorrupt)
	}
}

// A mirror does not sync, so no record vouches for those before it.
func TestDamageToAnUnsyncedLogIsNotATornTail(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs, Options{})
	for index := range uint64(40) {
		require.NoError(t, s.Append([]byte("state"), []Entry{entryAt(index + 1)}, false))
	}
	reopen := func(harm func(data []byte)) (*Store, error) {
		clone, data := fs.CrashClone(vfs.CrashCloneCfg{}), contentsOf(t, fs, segmentName(1))
		harm(data[s.tail.spare.to:])
		overwrite(t, clone, segmentName(1), data)
		return Options{}.Open(clone, testDir)
	}
	_, err := reopen(func(data []byte) { data[len(data)/2] ^= 1 })
	require.ErrorIs(t, err, ErrCorrupt)

	torn, err := reopen(func(data []byte) { clear(data[2*sectorBytes : 3*sectorBytes]) })
	require.NoError(t, err)
	require.Len(t, readAll(t, torn), 10)
}

// lastWritten returns a log whose last record was written just before a loss of power, and where
// that record lies. If it was synced, its copy in the spare is damaged.
func lastWritten(t *testing.T, content []byte, sync bool) (reopen func(harm func(record []byte)) (*Store, error), sizeBytes int) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs, Options{})
	fill(t, s, 2)
	from, e := s.tail.end, entryAt(3)
	e.Data = content
	require.NoError(t, s.Append([]byte("state"), []Entry{e}, sync))
	return func(harm func([]byte)) (*Store, error) {
		clone, data := fs.CrashClone(vfs.CrashCloneCfg{}), contentsOf(t, fs, segmentName(1))
		harm(data[from:s.tail.end])
		for n := uint32(0); sync && n*pieceBytes < s.tail.end-from; n++ {
			data[s.tail.spare.from+n*sectorBytes]++
		}
		overwrite(t, clone, segmentName(1), data)
		return Options{}.Open(clone, testDir)
	}, int(s.tail.end - from)
}

func TestNoFlippedBitInTheLastRecordPassesForATornWrite(t *testing.T) {
	t.Parallel()
	for _, content := range [][]byte{[]byte("a clearance"), make([]byte, 2*sectorBytes)} {
		for _, sync := range []bool{true, false} {
			reopen, sizeBytes := lastWritten(t, content, sync)
			for bit := range 8 * sizeBytes {
				_, err := reopen(func(record []byte) { record[bit/8] ^= 1 << (bit % 8) })
				require.ErrorIs(t, err, ErrCorrupt, "bit %d", bit)
			}
		}
	}
}

// A loss of power during the write leaves the same record. Only the spare tells the two apart.
func TestNoLostSectorOfTheLastRecordPassesForATornWrite(t *testing.T) {
	reopen, sizeBytes := lastWritten(t, bytes.Repeat([]byte("a clearance"), 200), true)
	for from := 0; from < sizeBytes; from += sectorBytes / 2 {
		for _, to := range []int{min(from+2*sectorBytes, sizeBytes), sizeBytes} {
			_, err := reopen(func(record []byte) { clear(record[from:to]) })
			require.ErrorIs(t, err, ErrCorrupt, "bytes %d to %d", from, to)
		}
	}
}

func TestASnapshotMendsItself(t *testing.T) {
	for _, sizeBytes := range []int{10, 3 * pageBytes, 3*stripeBytes + 1000} {
		fs, body := vfs.NewMem(), make([]byte, sizeBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(body)
		s := open(t, fs, Options{})
		require.NoError(t, s.SaveSnapshot(1, []byte("meta"), func(w io.Writer) error { _, err := w.Write(body); return err }))
		require.NoError(t, s.Close())
		good := contentsOf(t, fs, snapshotName)
		salvage := func(harm func(data []byte)) ([]byte, error) {
			data := slices.Clone(good)
			harm(data)
			overwrite(t, fs, snapshotName, data)
			_, mended, err := Options{}.Salvage(fs, testDir)
			require.NoError(t, err)
			defer mended.Close()
			_, _, in, err := mended.OpenSnapshot()
			if err != nil {
				return nil, err
			}
			defer in.Close()
			return io.ReadAll(in)
		}
		for _, harm := range []func([]byte){
			func(data []byte) { data[0] ^= 1 },
			func(data []byte) { data[len(data)-1] ^= 1 },
			func(data []byte) { data[sizeBytes/3]++; data[sizeBytes/2]++ },
			func(data []byte) { clear(data[sizeBytes/5:][:min(sizeBytes/2, stripeBytes-pageBytes)]) },
		} {
			got, err := salvage(harm)
			require.NoError(t, err)
			require.True(t, bytes.Equal(body, got))
		}
		_, err := salvage(func(data []byte) { clear(data[:len(data)*9/10]) })
		require.ErrorIs(t, err, ErrNoSnapshot)
	}
}

func TestScrubFindsEveryFlippedByteAndTheFileIsKept(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, Options{SegmentBytes: 300})
	fill(t, s, 8)
	require.NoError(t, save(s, 2))
	used := map[string]int{snapshotName: len(contentsOf(t, fs, snapshotName))}
	for i, seg := range s.segments {
		used[segmentName(seg.number)] = int(s.endBytes)
		if i+1 < len(s.segments) {
			used[segmentName(seg.number)] = int(s.segments[i+1].previousBytes)
		}
	}
	for name, sizeBytes := range used {
		data := contentsOf(t, fs, name)
		for at := range sizeBytes {
			data[at] ^= 4
			overwrite(t, fs, name, data)
			damaged, err := s.Scrub(unpaced)
			require.NoError(t, err)
			require.Equal(t, []string{name}, damaged, "byte %d", at)
			data[at] ^= 4
		}
		overwrite(t, fs, name, data)
	}

	kept, err := s.Keep([]string{segmentName(1)})
	require.NoError(t, errors.Join(err, s.Condemn(), save(s, 7)))
	require.True(t, s.Condemned(), "the snapshot does not cover entry 8")
	require.NoError(t, errors.Join(save(s, 8), s.Close()))
	require.False(t, s.Condemned())
	_, err = fs.Stat(fs.PathJoin(kept, segmentName(1)))
	require.NoError(t, err)
	first, last := open(t, fs, Options{}).Bounds()
	require.Equal(t, []uint64{9, 8}, []uint64{first, last})
}

func TestACrashWhileAFolderIsReplacedLeavesTheOldOrTheNew(t *testing.T) {
	fs := vfs.NewCrashableMem()
	old := open(t, fs, Options{})
	fill(t, old, 1)
	require.NoError(t, old.Close())
	_, mended, err := Options{}.Salvage(fs, testDir)
	require.NoError(t, err)
	fill(t, mended, 2)
	require.NoError(t, mended.Close())
	var lengths []int
	check := func(errorfs.Op) error {
		lengths = append(lengths, len(readAll(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{}))))
		return nil
	}
	require.NoError(t, Replace(errorfs.Wrap(fs, errorfs.InjectorFunc(check)), testDir))
	require.Equal(t, []int{1, 2}, slices.Compact(lengths))
}

// About one tear in 100,000 changes the checksum just as some one bit would. This record is made so that its tear does.
func TestATearThatOneChecksumTakesForAFlippedBitIsCutOff(t *testing.T) {
	lost := []byte("a clearance")
	lost = le.AppendUint32(lost, ^checked.Sum(^uint32(0), lost)) // These bytes now add nothing to a checksum.
	lost = append(lost, 1)
	reopen, sizeBytes := lastWritten(t, append(make([]byte, 2*sectorBytes), lost...), false)
	s, err := reopen(func(record []byte) { clear(record[sizeBytes-len(lost):]) })
	require.NoError(t, err)
	require.Len(t, readAll(t, s), 2)
}

func TestATearThatLosesOnlyOneBitIsCutOff(t *testing.T) {
	content := append(make([]byte, 2*sectorBytes), 1)
	tear := func(record []byte) { record[len(record)-1] = 0 }
	reopen, _ := lastWritten(t, content, false)
	s, err := reopen(tear)
	require.NoError(t, err)
	require.Len(t, readAll(t, s), 2)

	reopen, _ = lastWritten(t, content, true)
	_, err = reopen(tear)
	require.ErrorIs(t, err, ErrCorrupt, "it was confirmed")
}

func TestNoFlippedBitInASegmentsHeadLosesItsRecords(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs, Options{})
	fill(t, s, 2)
	require.NoError(t, s.Append([]byte("state"), []Entry{entryAt(3)}, true))
	for bit := range 8 * segmentHeadBytes {
		clone, data := fs.CrashClone(vfs.CrashCloneCfg{}), contentsOf(t, fs, segmentName(1))
		data[bit/8] ^= 1 << (bit % 8)
		overwrite(t, clone, segmentName(1), data)
		remains, replacement, err := Options{}.Salvage(clone, testDir)
		require.NoError(t, err)
		require.NoError(t, replacement.Close())
		require.Len(t, remains.Entries, 3, "bit %d", bit)
		require.Equal(t, new(s.Head()), remains.Head, "bit %d", bit)
	}
}
