package e2e

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

const bulkyBytes = 60_000

// bulky returns details that hardly compress.
func bulky(number int) string {
	noise := make([]byte, bulkyBytes*3/4)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8), byte(number >> 16)}).Read(noise)
	return `{"manifest":"` + base64.StdEncoding.EncodeToString(noise) + `"}`
}

// The book takes several of S3's parts. AIRPACT_BOOK_MB=2000 tries gigabytes, and needs five times that on disk.
func TestALargeBookComesBackFromS3(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	megabytes, err := strconv.Atoi(cmp.Or(os.Getenv("AIRPACT_BOOK_MB"), "40"))
	require.NoError(t, err)
	s3 := startS3(t)
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	n, dir, flights := p.Node("corvid-1"), filepath.Join(p.Dir, "corvid"), megabytes*1e6/bulkyBytes
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s took %v", what, time.Since(began).Round(time.Millisecond))
	}
	run := func(args ...string) string { // Its time grows with the book.
		command := exec.CommandContext(t.Context(), binary(t), append(args, "--dir", dir)...)
		command.Env = s3.readersEnv()
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	each := func(do func(c *client.Client, number int) error) {
		c := operator(t, memberOf(t, dir))
		var group errgroup.Group
		var next atomic.Int64
		for range 4 {
			group.Go(func() (err error) {
				for number := int(next.Add(1)); number <= flights && err == nil; number = int(next.Add(1)) {
					err = do(c, number)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
	}
	timed("filing", func() {
		each(func(c *client.Client, number int) error {
			start := time.Now().Add(24 * time.Hour)
			centre := [2]float64{float64(number%200) / 1000, float64(number/200) / 1000}
			place := client.Volume{Circle: &client.Circle{Center: centre, RadiusM: 10}, FloorM: 100, CeilingM: 110, Start: start, End: start.Add(time.Minute)}
			return errOf(c.File(t.Context(), fmt.Sprint("bulky-", number), client.FlightRequest{Volumes: []client.Volume{place}, Details: []byte(bulky(number))}))
		})
	})
	n.Stop()
	key := shipTo(t, s3.writer, n)
	require.NoError(t, n.Start())
	awaitNode(t, n, "is ready", func(s *client.Status) bool { return s.Ready })
	timed("shipping", func() {
		for began := time.Now(); strings.Contains(scrape(t, n), "\nairpact_backup_age_seconds +Inf"); {
			require.Less(t, time.Since(began), patience*time.Duration(1+megabytes/200))
			time.Sleep(200 * time.Millisecond)
		}
	})
	n.Kill()
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(n.Dir, node.DataDir)), node.RemoveMarks(n.Dir), n.Start()))

	backup := filepath.Join(t.TempDir(), "book.backup")
	timed("fetching", func() { run("fetch-backup", "--store", s3.reader.Store, "--key", key, backup) })
	timed("proving", func() {
		require.Contains(t, run("verify-backup", backup), fmt.Sprint(" ", flights, "  open flights"))
	})
	awaitNode(t, n, "waits only for its book", func(s *client.Status) bool { return s.Index.Ready && s.Book.Waiting != "" })
	airpact(t, "charter", "found-book", "--dir", dir)
	require.NoError(t, s3.Kill()) // The restored book would take as much room there again.
	timed("restoring", func() { run("restore", backup) })
	each(func(c *client.Client, number int) error {
		f, err := c.Flight(t.Context(), fmt.Sprint("bulky-", number))
		if err == nil && string(f.Details) != bulky(number) {
			err = fmt.Errorf("flight %d has other details", number)
		}
		return err
	})
}
