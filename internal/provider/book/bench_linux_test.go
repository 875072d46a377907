package book_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
)

// BenchmarkLargeBook writes 200,000 records of 1.5 KB under random keys, reads
// some, saves a snapshot and restores it. Use -benchtime 1x.
func BenchmarkLargeBook(b *testing.B) {
	const count, valueBytes = 200_000, 1500
	m, err := book.OpenMachine(book.Options{Dir: b.TempDir(), Roster: booktest.Roster(1)})
	require.NoError(b, err)
	defer m.Close()
	k := book.New(m, &booktest.Log{Machine: m})

	var keys []string
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	value, slowest := make([]byte, valueBytes), time.Duration(0)
	for i := range count {
		key := "f" + rand.Text()
		if i%20 == 0 {
			keys = append(keys, key)
			time.Sleep(time.Millisecond) // compaction keeps up, as it does at real rates
		}
		_, _ = rand.Read(value[:valueBytes/2])
		start := time.Now()
		require.NoError(b, k.Do(b.Context(), book.Txn{Puts: []book.Put{{Key: key, Value: value}}}))
		slowest = max(slowest, time.Since(start))
	}
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/count, "cpu-µs/put")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/(count*valueBytes), "writes/byte")
	b.ReportMetric(slowest.Seconds()*1e3, "slowest-put-ms")

	timed := func(unit string, scale float64, work func()) {
		start := time.Now()
		work()
		b.ReportMetric(time.Since(start).Seconds()*scale, unit)
	}
	get := func() {
		for _, key := range keys {
			_, found, err := k.Get(key)
			require.True(b, found, "%v", err)
		}
	}
	timed("µs/get", 1e6/float64(len(keys)), get)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")

	file, err := os.Create(filepath.Join(b.TempDir(), "snapshot"))
	require.NoError(b, err)
	defer file.Close()
	timed("s/snapshot", 1, func() {
		write, release := m.Snapshot()
		defer release()
		require.NoError(b, write(file))
	})
	_, err = file.Seek(0, 0)
	require.NoError(b, err)
	m.Reset()
	timed("s/restore", 1, func() { require.NoError(b, m.Restore(file, [32]byte{})) })
	get()
	b.ReportMetric(0, "ns/op")
}
