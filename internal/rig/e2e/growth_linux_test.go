package e2e

import (
	"bytes"
	"cmp"
	"crypto/rand"
	encoding "encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
)

var (
	closedFlights = flag.Int("closed-flights", 2_000_000, "how many BenchmarkRestart puts in the book")
	otherProgram  = flag.String("program", "", "another build of airpact, for BenchmarkRestart to run")
)

// recordsPerFlight are a closed flight's entry, its details, its row in a list and its expiry.
const recordsPerFlight = 4

// restoreClosedFlights fills an unused book with made-up records, in the shape of closed flights
// with 1 KiB of details. It returns the provider's new credential.
func restoreClosedFlights(t testing.TB, n *pool.Node, count int) (token string) {
	var records []book.Put
	expiry := encoding.BigEndian.AppendUint64([]byte("f1x"), uint64(time.Now().UnixMicro()))
	for range count {
		random := make([]byte, 32+512+1024)
		_, _ = rand.Read(random)
		id := string(random[:16])
		records = append(records,
			book.Put{Key: "f1a" + id, Value: random[32:][:512]},
			// A restore would check a real kept record against the provider's secret.
			book.Put{Key: "f1K" + string(random[:32]), Value: random[32+512:]},
			book.Put{Key: fmt.Sprintf("f1loperator\x00%x\x00", id)},
			book.Put{Key: string(expiry) + id})
	}
	charters, err := node.ReadCharters(n.Dir)
	require.NoError(t, err)
	var saved bytes.Buffer
	empty, _ := booktest.New(t)
	require.NoError(t, empty.Backup(t.Context(), backup.Owner(charters.First.Pool, n.Provider), func() []book.Put { return records }, &saved))
	member, err := pool.OpenMember(filepath.Dir(n.Dir))
	require.NoError(t, err)
	// At full speed the disk may stall, and a restore is safe to repeat.
	for began := time.Now(); ; time.Sleep(time.Second) {
		if _, err := member.Restore(t.Context(), bytes.NewReader(saved.Bytes())); err == nil || time.Since(began) > patience {
			require.NoError(t, err)
			return member.Credentials.Provider
		}
	}
}

// BenchmarkRestart kills a node with a large book, and reports the worst of five returns. Use -benchtime 1x.
func BenchmarkRestart(b *testing.B) {
	program := cmp.Or(*otherProgram, binary(b))
	p, err := pool.CreateBy(b.Context(), program, pool.Options{Dir: filepath.Join(b.TempDir(), "pool"), Nodes: 1})
	require.NoError(b, err)
	adopt(b, p, program)
	require.NoError(b, p.Start(patient(b)))
	n := p.Nodes[0]
	figure := func(file, name string) float64 {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", n.PID(), file))
		require.NoError(b, err)
		number, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + `:\s*(\d+)`).FindSubmatch(text)[1]), 64)
		require.NoError(b, err)
		return number
	}
	c, err := n.Client(restoreClosedFlights(b, n, *closedFlights))
	require.NoError(b, err)
	details := fmt.Appendf(nil, `{"manifest":"%060000d"}`, 0)
	b.ReportMetric(figure("io", "write_bytes")/1e3/float64(*closedFlights), "written-kB/flight")
	b.ReportMetric(figure("status", "VmHWM")/1e3, "filling-MB")
	var seconds, megabytes float64
	for turn := range 5 {
		for i := range 160 { // Each start finds another length of log.
			request := plan(160*turn + i)
			request.Details = details
			require.NoError(b, errOf(c.File(b.Context(), fmt.Sprint(turn, "-", i), request)))
		}
		n.Kill()
		began := time.Now()
		require.NoError(b, n.Start())
		require.NoError(b, pool.WaitReady(b.Context(), n))
		seconds = max(seconds, time.Since(began).Seconds())
		time.Sleep(time.Second)
		megabytes = max(megabytes, figure("status", "VmHWM")/1e3)
	}
	b.ReportMetric(seconds, "s/restart")
	b.ReportMetric(megabytes, "restart-MB")
	b.ReportMetric(0, "ns/op")
}

func TestABooksTablesAreMendedOrFetchedFromASibling(t *testing.T) {
	effort.NeedsFull(t)
	t.Setenv("AIRPACT_SNAPSHOT_BYTES", "262144")
	const flights = 6000
	p := startPool(t, pool.Options{Regions: pool.Larkmoor()[:1]})
	token := restoreClosedFlights(t, p.Nodes[0], flights)
	tables := func(n *pool.Node) []string {
		paths, err := filepath.Glob(filepath.Join(n.Dir, node.BookDir, "file-*.blob"))
		require.NoError(t, err)
		return paths
	}
	garble := func(n *pool.Node, sizeBytes int) {
		for _, path := range tables(n) {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			_, _ = rand.Read(data[len(data)/8:][:min(sizeBytes, len(data)*3/4)])
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	// A backup reads every record at the node that gives it.
	requireWhole := func() {
		for _, n := range p.Nodes {
			c, err := n.Client(token)
			require.NoError(t, err)
			var backup bytes.Buffer
			require.Eventually(t, func() bool {
				backup.Reset()
				return c.Backup(patient(t), &backup) == nil
			}, patience, 100*time.Millisecond)
			_, records, err := book.VerifyBackup(&backup)
			require.NoError(t, err)
			require.InDelta(t, flights*recordsPerFlight+50, records, 50, "all, and a few of the provider's own")
		}
	}
	for _, n := range p.Nodes {
		require.Eventually(t, func() bool {
			_, err := os.Stat(filepath.Join(n.Dir, node.BookDir, "snapshot"))
			return err == nil && len(tables(n)) > 1
		}, patience, 50*time.Millisecond)
	}

	// No node has a whole copy of any table.
	for _, n := range p.Nodes {
		n.Kill()
	}
	for _, n := range p.Nodes {
		garble(n, 512)
		require.NoError(t, n.Start())
	}
	requireWhole()

	// One node's are beyond their parity.
	n := p.Nodes[1]
	n.Kill()
	garble(n, 1<<20)
	require.NoError(t, n.Start())
	requireWhole()
	require.DirExists(t, filepath.Join(n.Dir, node.BookDir+".damaged"))
}
