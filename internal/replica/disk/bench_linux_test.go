package disk

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkSharedDisk puts the 30 stores of a 15-node pool at peak on one
// disk for ten seconds, and times the synced appends. Use -benchtime 1x.
func BenchmarkSharedDisk(b *testing.B) {
	for _, snapshotBytes := range []int{0, 200 << 20} {
		b.Run(fmt.Sprintf("snapshot=%dMB", snapshotBytes>>20), func(b *testing.B) {
			logs := make([]*Store, 30)
			for i := range logs {
				log, err := Options{}.Open(vfs.Default, b.TempDir())
				require.NoError(b, err)
				defer log.Close()
				logs[i] = log
			}
			runPeak(b, logs, snapshotBytes)
		})
	}
}

func runPeak(b *testing.B, logs []*Store, snapshotBytes int) {
	end, cpuBefore := time.Now().Add(10*time.Second), cpuTime(b)
	waits := make([][]time.Duration, len(logs))
	var group sync.WaitGroup
	for i, log := range logs {
		switch {
		case i < 5: // seats
			group.Go(func() { waits[i] = feed(b, log, end, 1500, 600, true) })
		case i < 15: // mirrors
			group.Go(func() { feed(b, log, end, 1500, 600, false) })
		default: // books
			group.Go(func() { waits[i] = feed(b, log, end, 300, 1500, true) })
		}
	}
	if snapshotBytes > 0 {
		group.Go(func() { saveSnapshots(b, logs[:2], end, snapshotBytes) })
	}
	group.Wait()
	all := slices.Concat(waits...)
	slices.Sort(all)
	for name, at := range map[string]float64{"p50": .5, "p99": .99, "p999": .999, "max": 1} {
		b.ReportMetric(float64(all[int(at*float64(len(all)-1))].Microseconds()), name+"-µs")
	}
	b.ReportMetric((cpuTime(b)-cpuBefore).Seconds()/10, "cores")
	b.ReportMetric(0, "ns/op")
}

// feed appends entries as they arrive, in batches if it falls behind, and
// returns each entry's wait from when the disk could first have taken it.
func feed(b *testing.B, log *Store, end time.Time, perSecond float64, entryBytes int, sync bool) (waits []time.Duration) {
	data, state, index := randomBytes(entryBytes), randomBytes(50), uint64(0)
	for next := time.Now(); next.Before(end); {
		idle := time.Until(next) > 0
		time.Sleep(time.Until(next))
		var entries []Entry
		var arrivals []time.Time
		for now := time.Now(); !next.After(now); next = next.Add(time.Duration(rand.ExpFloat64() / perSecond * 1e9)) {
			index++
			entries = append(entries, Entry{Index: index, Term: 1, Data: data})
			if arrivals = append(arrivals, next); idle {
				arrivals[len(arrivals)-1] = now // a late timer is not the disk's doing
			}
		}
		if err := log.Append(state, entries, sync); err != nil {
			b.Error(err)
			break
		}
		for _, arrival := range arrivals {
			waits = append(waits, time.Since(arrival))
		}
	}
	return waits
}

// saveSnapshots starts a snapshot each second, or as soon as the last is done.
func saveSnapshots(b *testing.B, logs []*Store, end time.Time, sizeBytes int) {
	chunk, saved, busy := randomBytes(64<<10), 0, time.Duration(0)
	for ; time.Now().Before(end); saved++ {
		start, log := time.Now(), logs[saved%len(logs)]
		_, last := log.Bounds()
		err := log.SaveSnapshot(last, nil, func(w io.Writer) (err error) {
			for n := 0; n < sizeBytes && err == nil; n += len(chunk) {
				_, err = w.Write(chunk)
			}
			return err
		})
		if err != nil {
			b.Error(err)
		}
		busy += time.Since(start)
		time.Sleep(time.Until(start.Add(time.Second)))
	}
	b.ReportMetric(busy.Seconds()/float64(saved), "s/snapshot")
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(rand.Uint32())
	}
	return b
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSyncedAppend gives the wait and the processor time of one append, alone on its disk.
func BenchmarkSyncedAppend(b *testing.B) {
	for _, sizeBytes := range []int{1500, 32 << 10} {
		b.Run(fmt.Sprint(sizeBytes), func(b *testing.B) {
			log, err := Options{}.Open(vfs.Default, b.TempDir())
			require.NoError(b, err)
			defer log.Close()
			state, entries, cpuBefore := randomBytes(50), []Entry{{Data: randomBytes(sizeBytes)}}, cpuTime(b)
			for b.Loop() {
				entries[0].Index++
				require.NoError(b, log.Append(state, entries, true))
			}
			b.ReportMetric(float64((cpuTime(b)-cpuBefore).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
