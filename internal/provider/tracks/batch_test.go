package tracks

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// afterCrash returns what a new run would find on a disk.
func afterCrash(t *testing.T, disk vfs.FS) (entries []entry) {
	s := openSpool(disk, "reports")
	for _, p := range s.parcels {
		some, err := s.read(p)
		require.NoError(t, err)
		entries = append(entries, some...)
	}
	return entries
}

func beforeWrites(disk vfs.FS, act func() error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite {
			return nil
		}
		return act()
	}))
}

func TestReportsThatComeDuringAWriteShareTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, writes := vfs.NewMem(), 0
		s := openSpool(beforeWrites(disk, func() error {
			writes++
			time.Sleep(10 * time.Millisecond)
			return nil
		}), "reports")
		s.add("a", someEntry(0)).Begin()
		synctest.Wait()
		var answers sync.WaitGroup
		for i := range 99 {
			answers.Go(func() { s.add("a", someEntry(1+i)).Wait() })
		}
		answers.Wait()
		require.Len(t, afterCrash(t, disk), 100)
		require.Equal(t, 2, writes)
	})
}

func TestAHungDiskDelaysOnlyTheFirstAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, mended := vfs.NewMem(), make(chan struct{})
		s := openSpool(beforeWrites(disk, func() error { <-mended; return nil }), "reports")
		for i, want := range []time.Duration{writePatience, writePatience, 0, 0} {
			began := time.Now()
			s.add("a", someEntry(i)).Wait()
			require.Equal(t, want, time.Since(began))
		}
		close(mended)
		synctest.Wait()
		s.add("a", someEntry(4)).Wait()
		require.Len(t, afterCrash(t, disk), 5)
	})
}

func TestAFullDiskDelaysNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := openSpool(beforeWrites(vfs.NewMem(), func() error { return syscall.ENOSPC }), "reports"), time.Now()
		for i := range 3 {
			s.add("a", someEntry(i)).Wait()
		}
		require.Zero(t, time.Since(began))
		got, err := s.read(s.parcels[0])
		require.NoError(t, err)
		require.Len(t, got, 3)
	})
}

func TestOnlyOwnReportsThatTheDiskLacksAreLentAndEachOnce(t *testing.T) {
	for name, c := range map[string]struct {
		write func() error
		lent  int
	}{
		"sound": {func() error { return nil }, 0},
		"full":  {func() error { return syscall.ENOSPC }, 3},
		"slow":  {func() error { time.Sleep(time.Minute); return nil }, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, lent := openSpool(beforeWrites(vfs.NewMem(), c.write), "reports"), 0
			s.lend = func(reports []taken) { lent += len(reports) }
			for i := range 3 {
				s.addBorrowed("a", []entry{someEntry(10 + i)})
				b := s.add("a", someEntry(i))
				b.Wait()
				b.Wait()
			}
			require.Equal(t, c.lent, lent, name)
			s.unwrittenBytes += maxUnwrittenBytes
			s.add("a", someEntry(4)).Wait()
			require.Equal(t, c.lent+1, lent, "%s, with no memory left", name)
			time.Sleep(time.Hour)
		})
	}
}

func TestAParcelThatWasDeliveredBeforeItsWriteLeavesNoFile(t *testing.T) {
	disk := vfs.NewMem()
	s := openSpool(disk, "reports")
	s.add("a", someEntry(0))
	s.remove(s.parcels[0], false)
	s.write()
	require.Empty(t, afterCrash(t, disk))
	require.Zero(t, s.unwrittenBytes)
}

// BenchmarkSpool takes 2,500 single reports a second on a real disk. Its cost is the difference between the two cases.
func BenchmarkSpool(b *testing.B) {
	const interval = time.Second / 2500
	for _, name := range []string{"answered-first", "written-first"} {
		b.Run(name, func(b *testing.B) {
			s := openSpool(vfs.Default, b.TempDir())
			defer s.closeFiles()
			var answers sync.WaitGroup
			var waited atomic.Int64
			began, used := time.Now(), processorTime(b)
			for i := range b.N {
				time.Sleep(time.Until(began.Add(time.Duration(i) * interval)))
				answers.Go(func() {
					came := time.Now()
					if batch := s.add("a", someEntry(i)); name == "written-first" {
						batch.Wait()
					}
					waited.Add(int64(time.Since(came)))
				})
				if i%int(writeInterval/interval) == 0 {
					answers.Go(s.write)
				}
			}
			answers.Wait()
			b.ReportMetric(float64(processorTime(b)-used)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(waited.Load())/float64(b.N), "wait-ns/op")
		})
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
