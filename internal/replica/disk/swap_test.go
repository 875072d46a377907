package disk

import (
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// mounted is a file system on which testDir is a disk of its own.
type mounted struct{ vfs.FS }

func onMount(path string) bool { return strings.HasPrefix(path, testDir+"/") }

func (m mounted) Rename(from, to string) error {
	if from == testDir || to == testDir {
		return syscall.EBUSY
	}
	if onMount(from) != onMount(to) {
		return syscall.EXDEV
	}
	return m.FS.Rename(from, to)
}

func (m mounted) Link(from, to string) error {
	if onMount(from) != onMount(to) {
		return syscall.EXDEV
	}
	return m.FS.Link(from, to)
}

// Each entry has a segment of its own, so that half a swap would look like a shorter log, or like damage.
func TestACrashWhileAMountedFolderIsSwappedLeavesTheOldOrTheNew(t *testing.T) {
	options := Options{SegmentBytes: 1}
	for _, newEntries := range []int{0, 6} {
		mem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		old := open(t, mounted{mem}, options)
		fill(t, old, 4)
		require.NoError(t, old.Close())
		require.NoError(t, mem.MkdirAll(testDir+"/lost+found", 0o700))
		swap := Discard
		if newEntries > 0 {
			_, mended, err := options.Salvage(mounted{mem}, testDir)
			require.NoError(t, err)
			fill(t, mended, newEntries)
			require.NoError(t, mended.Close())
			swap = Replace
		}
		var lengths []int
		check := func(errorfs.Op) error {
			for _, percent := range []int{0, 50, 100} {
				crashed := mounted{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})}
				length := len(readAll(t, open(t, crashed, options)))
				if lengths = append(lengths, length); length == newEntries {
					kept, err := OpenReadOnly(crashed, testDir+damagedSuffix)
					require.NoError(t, err)
					require.Len(t, readAll(t, kept), 4)
				}
			}
			return nil
		}
		require.NoError(t, swap(mounted{errorfs.Wrap(mem, errorfs.InjectorFunc(check))}, testDir))
		require.Equal(t, newEntries, lengths[len(lengths)-1])
		require.ElementsMatch(t, []int{4, newEntries}, slices.Compact(slices.Sorted(slices.Values(lengths))))
		_, err := mem.Stat(testDir + "/lost+found")
		require.NoError(t, err)
	}
}
