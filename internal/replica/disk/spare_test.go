package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

// lastSync is a segment just before and just after a sync.
type lastSync struct {
	before, after []byte
	// log is all entries. The first earlier of them had been synced before.
	log     []Entry
	earlier int
	// The sectors that hold the new records, and those that hold their copy.
	records, copies []int
	receipt         []int // the spare's last page
}

// eachSync appends entries of many sizes and alignments, some of them after an unsynced one.
func eachSync(t *testing.T, try func(lastSync)) { eachSyncOf(t, false, try) }

func eachSyncOf(t *testing.T, onlyDisk bool, try func(lastSync)) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	s := open(t, fs, Options{})
	s.SetOnly(onlyDisk)
	fill(t, s, 1)
	log := []Entry{entryAt(1)}
	for i := range effort.Pick(12, 60, 400) {
		c, from := lastSync{before: contentsOf(t, fs, segmentName(1)), earlier: len(log)}, int(s.tail.end)
		for _, sync := range []bool{false, true}[min(i%3, 1):] {
			e := entryAt(uint64(len(log) + 1))
			e.Data = bytes.Repeat([]byte{byte(i % 2)}, random.IntN(800)) // Zeros look most like a tear.
			require.NoError(t, s.Append([]byte("state"), []Entry{e}, sync))
			log = append(log, e)
		}
		c.after, c.log = contentsOf(t, fs, segmentName(1)), log
		c.before = append(c.before, make([]byte, len(c.after)-len(c.before))...)
		for n := from / sectorBytes; n*sectorBytes < int(s.tail.end); n++ {
			c.records = append(c.records, n)
		}
		for n := 0; n*pieceBytes < int(s.tail.end)-from; n++ {
			c.copies = append(c.copies, int(s.tail.spare.from)/sectorBytes+n)
		}
		for at := s.tail.spare.receiptAt(); at < s.tail.spare.to; at += sectorBytes {
			c.receipt = append(c.receipt, int(at/sectorBytes))
		}
		try(c)
	}
}

func sector(data []byte, n int) []byte {
	return data[n*sectorBytes : min(len(data), (n+1)*sectorBytes)]
}

// harms are the ways in which a disk loses a sector.
func (c lastSync) harms() map[string]func(data []byte, n int) {
	return map[string]func([]byte, int){
		"stale":     func(data []byte, n int) { copy(sector(data, n), sector(c.before, n)) },
		"zeroed":    func(data []byte, n int) { clear(sector(data, n)) },
		"noise":     func(data []byte, n int) { _, _ = rand.NewChaCha8([32]byte{}).Read(sector(data, n)) },
		"misplaced": func(data []byte, n int) { copy(sector(data, n), sector(c.after, n-1)) },
		"flipped": func(data []byte, n int) {
			for i := 0; i < len(sector(data, n)); i += 3 {
				sector(data, n)[i] ^= 0x11
			}
		},
	}
}

func diskWith(t *testing.T, segment []byte) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	require.NoError(t, folder{fs, testDir}.create())
	overwrite(t, fs, segmentName(1), segment)
	return fs
}

// shown returns how many entries a segment opens with. A reader must see the same,
// and so must a start after another append and a loss of power.
func (c lastSync) shown(t *testing.T, segment []byte) (int, error) {
	fs := diskWith(t, segment)
	reader, err := OpenReadOnly(fs, testDir)
	if err != nil {
		_, err = Options{}.Open(fs, testDir)
		require.ErrorIs(t, err, ErrCorrupt)
		return 0, err
	}
	log := readAll(t, reader)
	require.True(t, slices.EqualFunc(log, c.log[:len(log)], sameEntry))
	s, err := Options{SegmentBytes: 1}.Open(fs, testDir)
	require.NoError(t, err)
	require.NoError(t, s.Append([]byte("later"), nil, true))
	s, err = Options{}.Open(fs.CrashClone(vfs.CrashCloneCfg{}), testDir)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(log, readAll(t, s), sameEntry))
	return len(log), nil
}

// requireNoSilentLoss demands so many entries, or else an error and a salvage that claims no earlier end.
func (c lastSync) requireNoSilentLoss(t *testing.T, segment []byte, confirmed int, what ...any) {
	count, err := c.shown(t, segment)
	if errors.Is(err, ErrCorrupt) {
		remains, _, err := Options{}.Salvage(diskWith(t, segment), testDir)
		require.NoError(t, err)
		if remains.Head == nil {
			return
		}
		count = int(remains.Head.Index)
	}
	require.GreaterOrEqual(t, count, confirmed, "%v", what)
}

func TestNoTearOfASyncLooksLikeDamage(t *testing.T) {
	t.Parallel()
	eachSync(t, func(c lastSync) {
		written := slices.Concat(c.records, c.copies, []int{c.copies[len(c.copies)-1] + 1})
		for unwritten := range 1 << len(written) {
			data := slices.Clone(c.after)
			for i, n := range written {
				if unwritten>>i&1 == 1 {
					c.harms()["stale"](data, n)
				}
			}
			count, err := c.shown(t, data)
			require.NoError(t, err, "sectors %b of %v", unwritten, written)
			require.GreaterOrEqual(t, count, c.earlier)
		}
	})
}

func TestTheLastSyncOutlivesTheLossOfEitherCopy(t *testing.T) {
	t.Parallel()
	eachSync(t, func(c lastSync) {
		for _, lost := range [][]int{c.records, c.records[:1], c.records[len(c.records)-1:], c.copies} {
			data := slices.Clone(c.after)
			for _, n := range lost {
				c.harms()["stale"](data, n)
			}
			count, err := c.shown(t, data)
			require.NoError(t, err)
			require.Len(t, c.log, count)
		}
	})
}

// A stale sector of the copy is left out: beside a lost sector of the records, it is just what a tear leaves.
func TestHarmToBothCopiesIsNeverSilent(t *testing.T) {
	t.Parallel()
	eachSync(t, func(c lastSync) {
		first := c.copies[0]
		page := []int{first, first + 1, first + 2, first + 3, first + 4, first + 5, first + 6, first + 7}
		for name, harm := range c.harms() {
			for _, n := range c.records {
				for _, other := range []string{"zeroed", "misplaced", "flipped"} {
					for _, lost := range [][]int{c.copies[:1], c.copies[len(c.copies)-1:], page} {
						data := slices.Clone(c.after)
						harm(data, n)
						for _, m := range lost {
							c.harms()[other](data, m)
						}
						c.requireNoSilentLoss(t, data, len(c.log), name, n, other, lost)
					}
				}
			}
		}
	})
}

// A sync writes the partly filled sector again, and a failing disk may ruin the confirmed records in it.
func TestATearThatRuinsEarlierRecordsIsNeverSilent(t *testing.T) {
	t.Parallel()
	eachSync(t, func(c lastSync) {
		for name, harm := range c.harms() {
			for reached := range len(c.copies) + 1 {
				data := slices.Clone(c.before)
				for _, n := range c.copies[:reached] {
					copy(sector(data, n), sector(c.after, n))
				}
				harm(data, c.records[0])
				c.requireNoSilentLoss(t, data, c.earlier, name, reached)
			}
		}
	})
}

func TestAnAppendTakesOneSyncIfItFitsTheSpareAndIsVouchedForIfNot(t *testing.T) {
	fs, syncs := vfs.NewMem(), 0
	s := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			syncs++
		}
		if op.Kind == errorfs.OpFileWriteAt {
			require.GreaterOrEqual(t, op.Offset, int64(systemPageBytes), "the first page is written once")
		}
		return nil
	})), Options{})
	fill(t, s, 1)
	c := lastSync{log: []Entry{entryAt(1)}}
	const most = smallSpareBytes/sectorBytes*pieceBytes - bodyAt - entryHeadBytes
	for _, step := range []struct{ sizeBytes, syncs int }{{600, 1}, {most, 1}, {most + 1, 2}, {600, 1}} {
		e := entryAt(uint64(len(c.log) + 1))
		e.Data, syncs = bytes.Repeat([]byte{1}, step.sizeBytes), 0
		require.NoError(t, s.Append(nil, []Entry{e}, true))
		require.Equal(t, step.syncs, syncs, step.sizeBytes)

		c.log = append(c.log, e)
		data := contentsOf(t, fs, segmentName(1))
		clear(sector(data, int(s.tail.end-1)/sectorBytes))
		c.requireNoSilentLoss(t, data, len(c.log), step.sizeBytes)
	}
}

// without returns the segment with some sectors as they were before the sync.
func (c lastSync) without(sectors ...[]int) []byte {
	data := slices.Clone(c.after)
	for _, n := range slices.Concat(sectors...) {
		c.harms()["stale"](data, n)
	}
	return data
}

func TestAnOnlyDiskTellsALostSectorAndAStaleCopyFromATear(t *testing.T) {
	t.Parallel()
	eachSyncOf(t, true, func(c lastSync) {
		c.requireNoSilentLoss(t, c.without(c.records[:1], c.copies[:1]), len(c.log))
		c.requireNoSilentLoss(t, c.without(c.records, c.copies, c.receipt[1:]), len(c.log))
		for _, lost := range [][]int{c.records, c.copies, c.receipt, c.receipt[1:]} {
			count, err := c.shown(t, c.without(lost))
			require.NoError(t, err)
			require.Len(t, c.log, count)
		}
		count, err := c.shown(t, c.without(c.records[:1], c.copies[:1], c.receipt))
		require.NoError(t, err, "the power failed in the first sync")
		require.GreaterOrEqual(t, count, c.earlier)
	})
}
