package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/check"
)

// awaitSeries waits until a node has a series whose value passes a test.
func awaitSeries(t *testing.T, n *pool.Node, series string, holds func(float64) bool) {
	t.Helper()
	eventually(t, n.Name+" has "+series, func() error {
		_, rest, _ := strings.Cut(scrape(t, n), "\n"+series+" ")
		text, _, _ := strings.Cut(rest, "\n")
		if value, err := strconv.ParseFloat(text, 64); err != nil || !holds(value) {
			return fmt.Errorf("it is %q", text)
		}
		return nil
	})
}

func exactly(want float64) func(float64) bool { return func(v float64) bool { return v == want } }

// awaitShipped waits until each node has shipped all that was acknowledged before the call.
func awaitShipped(t *testing.T, nodes ...*pool.Node) {
	t.Helper()
	began := time.Now()
	for _, n := range nodes {
		beforeScrape := time.Since(began)
		awaitSeries(t, n, "airpact_backup_age_seconds", func(age float64) bool {
			defer func() { beforeScrape = time.Since(began) }()
			return age < beforeScrape.Seconds()
		})
	}
}

// The steps are those of docs/runbooks/backups.md. The simulation holds the loss to 10 s; this test holds the restore to the time that it names.
func TestAProviderThatLosesEveryDiskUnderLoadComesBackFromS3(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	s3 := startS3(t)
	p := newPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:3]})
	nodes, dir := p.NodesOf("corvid"), filepath.Join(p.Dir, "corvid")
	key := shipTo(t, s3.writer, nodes...)
	require.NoError(t, p.Start(patient(t)))
	rivals := startJudgedLoad(t, p, "corvid")
	own := startFiling(t, rivals.recorder, memberOf(t, dir))
	acme := operator(t, memberOf(t, dir)).WithToken(strings.TrimSpace(airpact(t, "credentials", "issue", "acme", "--dir", p.Dir, "--provider", "corvid")))
	awaitShipped(t, nodes...)

	// Flights are cleared while the store is frozen, and shipping goes on afterwards without one node.
	require.NoError(t, s3.Signal(syscall.SIGSTOP))
	awaitSeries(t, nodes[0], "airpact_backup_age_seconds", func(age float64) bool { return age > 4 })
	own.awaitMore(t, 20)
	nodes[0].Kill()
	require.NoError(t, s3.Signal(syscall.SIGCONT))
	surelyShipped := own.awaitMore(t, 20)
	awaitShipped(t, nodes[1:]...)
	own.awaitMore(t, 40)

	lostAt := time.Now()
	for _, n := range nodes {
		n.Kill()
	}
	own.stop()
	for _, n := range nodes {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(n.Dir, node.DataDir)), node.RemoveMarks(n.Dir)))
	}
	rivals.awaitMore(t, 5)

	backup := filepath.Join(t.TempDir(), "book.backup")
	said, err := s3.read(t, "fetch-backup", "--dir", dir, "--key", key, backup)
	require.NoError(t, err, said)
	proof, err := s3.read(t, "verify-backup", "--dir", dir, "--key", key)
	require.NoError(t, err, proof)
	require.Regexp(t, `(?s)is whole.* [1-9]\d+  open flights\n.* 1  credentials\n`, proof)
	require.Equal(t, regexp.MustCompile(`, which is .* ago`).ReplaceAllString(proof, ""),
		regexp.MustCompile(`, which is .* ago`).ReplaceAllString(airpact(t, "verify-backup", "--dir", dir, backup), ""))
	refused(t, "another pool or provider", "verify-backup", "--dir", filepath.Join(p.Dir, "skyledger"), backup)
	reached := regexp.MustCompile(`acknowledged before (\S+Z)`).FindStringSubmatch(said)
	reach, err := time.Parse(time.RFC3339, reached[1])
	require.NoError(t, err)
	for _, n := range nodes {
		require.NoError(t, n.Start())
	}
	for _, n := range nodes {
		awaitNode(t, n, "waits only for its book", func(s *client.Status) bool { return s.Index.Ready && s.Book.Waiting != "" })
	}
	airpact(t, "charter", "found-book", "--dir", dir)
	require.Contains(t, airpact(t, "restore", "--dir", dir, backup), reached[0])
	_, err = acme.Flight(patient(t), "none")
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(err))
	airpact(t, "credentials", "confirm", "--dir", p.Dir, "--provider", "corvid", "--all")
	_, err = acme.Flight(patient(t), "none")
	require.Equal(t, http.StatusNotFound, client.StatusOf(err))

	restored, lost := recordedOperator(t, rivals.recorder, memberOf(t, dir)), 0
	for i, f := range own.filed {
		if i >= surelyShipped && !f.at.Before(reach) {
			lost++
			continue
		}
		got, err := restored.Flight(patient(t), f.ID)
		require.NoError(t, err)
		require.Equal(t, []any{f.Token, string(f.Details)}, []any{got.Token, string(got.Details)})
	}
	t.Logf("the backup ends %v before the loss, with %d of %d flights after it", lostAt.Sub(reach), lost, len(own.filed))
	for round := range int64(8) {
		require.NoError(t, compete(patient(t), restored, "corvid", round))
	}
	rivals.judge(t)
	awaitShipped(t, nodes...)
	requireHealthy(t, p.Nodes...)
}

func recordedOperator(t *testing.T, recorder *check.Recorder, p client.PoolProvider) *client.Client {
	connections := new(http.Transport)
	t.Cleanup(connections.CloseIdleConnections)
	c, err := client.New(client.Config{
		URLs: p.URLs(), Token: p.Credentials.Operator, RetryFor: patience,
		Transport: recorder.Transport(connections, func(r *http.Request) check.Caller {
			return check.Caller{Provider: p.ID, Operator: "operator", Node: r.URL.Host}
		}),
	})
	require.NoError(t, err)
	return c
}

// filing is an operator that files one flight after another.
type filing struct {
	stop  func()
	mu    sync.Mutex
	filed []acknowledgedFlight
}

type acknowledgedFlight struct {
	*client.Flight
	at time.Time
}

func startFiling(t *testing.T, recorder *check.Recorder, p client.PoolProvider) *filing {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	c, f := recordedOperator(t, recorder, p), &filing{stop: func() { cancel(); running.Wait() }}
	t.Cleanup(f.stop)
	running.Go(func() {
		for number := 3; ctx.Err() == nil; number++ {
			request := plan(number)
			request.Details = fmt.Appendf(nil, `{"payload":"%s%d"}`, check.Marker(p.ID), number)
			if flight, err := c.File(ctx, fmt.Sprint("kept-", number), request); err == nil {
				flight.Details = request.Details
				f.mu.Lock()
				f.filed = append(f.filed, acknowledgedFlight{flight, time.Now()})
				f.mu.Unlock()
			} else if client.Refusal(err) == nil && ctx.Err() == nil {
				t.Errorf("a filing failed: %v", err)
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	return f
}

// awaitMore returns how many flights have been filed.
func (f *filing) awaitMore(t *testing.T, more int) int {
	count := func() int {
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.filed)
	}
	want := count() + more
	require.Eventually(t, func() bool { return count() >= want }, patience, 10*time.Millisecond)
	return want
}

func TestAStoreThatFailsRaisesAlertsAndAGapInItStopsAFetch(t *testing.T) {
	effort.NeedsFull(t)
	p := newWatched(t, 1, 1)
	n, store := p.Nodes[0], filepath.Join(t.TempDir(), "unmounted")
	key := shipTo(t, bucket.Address{Store: store}, n)
	refused(t, "exists already", "backup-key", key)
	require.NoError(t, p.Start(patient(t)))
	watcher{t, n}.require(func() {}, "AirpactBackupOld", "AirpactBackupFailing")
	require.NoError(t, os.Mkdir(store, 0o700))
	for range 3 {
		awaitShipped(t, n)
	}
	watcher{t, n}.requireQuiet()
	shipping := samples(t, n)
	n.Kill()

	config, err := node.ReadConfig(n.Dir)
	require.NoError(t, err)
	config.Backup = nil
	require.NoError(t, config.Write(n.Dir))
	require.NoError(t, n.Start())
	require.NoError(t, pool.WaitReady(patient(t), n))
	require.NoError(t, judgeAlerts(t, shipping, samples(t, n), "AirpactBackupStopped", 1))

	backup := filepath.Join(t.TempDir(), "book.backup")
	fetch := []string{"fetch-backup", "--dir", filepath.Dir(n.Dir), "--store", store, "--key", key, backup}
	changes, err := filepath.Glob(filepath.Join(store, "*/*/*/*.changes"))
	require.NoError(t, err)
	cut := changes[len(changes)-2]
	require.NoError(t, os.Truncate(cut, 100))
	refused(t, filepath.Base(cut)+": it was cut", fetch...)
	require.NoFileExists(t, backup)
	require.Contains(t, airpact(t, append(fetch, "--accept-loss")...), "acknowledged before")
}
