package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

// site is a provider whose way to S3 can hold up whole books, or be full.
type site struct {
	*testing.T
	pool              *pool.Pool
	nodes             []*pool.Node
	dir, key, backup  string
	s3                s3Server
	holdsWholes, full atomic.Bool
	openings          atomic.Int64
	filed             int
}

func startSite(t *testing.T) *site {
	s := &site{T: t, s3: startS3(t), pool: newPool(t, pool.Options{Regions: pool.Larkmoor()[:3]}), backup: filepath.Join(t.TempDir(), "book.backup")}
	s.nodes, s.dir = s.pool.NodesOf("corvid"), filepath.Join(s.pool.Dir, "corvid")
	store := s.s3.writer
	behind, err := url.Parse(store.Store)
	require.NoError(t, err)
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: behind.Scheme, Host: behind.Host})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".opening") && s.holdsWholes.Load() {
			s.openings.Add(1)
		}
		switch {
		case s.full.Load() && r.Method == http.MethodPut:
			w.WriteHeader(http.StatusInsufficientStorage)
		case s.holdsWholes.Load() && strings.HasSuffix(r.URL.Path, ".whole"):
			_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice that the node has gone.
			<-r.Context().Done()
		default:
			relay.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() { s.kill(); front.Close() })
	store.Store = front.URL + behind.Path
	s.key = shipTo(t, store, s.nodes...)
	require.NoError(t, s.pool.Start(patient(t)))
	awaitShipped(t, s.nodes...)
	return s
}

func parcel(number int) string { return fmt.Sprintf(`{"parcel":"number %d."}`, number) }

func (s *site) file() {
	s.filed++
	request := plan(s.filed)
	request.Details = []byte(parcel(s.filed))
	require.NoError(s, errOf(operator(s.T, memberOf(s.T, s.dir)).File(patient(s), fmt.Sprint("flight-", s.filed), request)))
}

func (s *site) fetch(more ...string) (said string, _ error) {
	return s.s3.read(s.T, append([]string{"fetch-backup", "--dir", s.dir, "--key", s.key, s.backup}, more...)...)
}

// fetchLatest fetches until the backup has the last flight.
func (s *site) fetchLatest(more ...string) {
	eventually(s.T, "the last flight has been shipped", func() error {
		said, err := s.fetch(more...)
		if err != nil || !strings.Contains(string(contentsOf(s.T, s.backup)), parcel(s.filed)) {
			return errors.New(said)
		}
		return nil
	})
}

func (s *site) kill() {
	for _, n := range s.nodes {
		n.Kill()
	}
}

// loseAndRestore destroys every disk, restores the last fetch, and reads every flight back.
func (s *site) loseAndRestore() {
	s.kill()
	for _, n := range s.nodes {
		require.NoError(s, errors.Join(os.RemoveAll(filepath.Join(n.Dir, node.DataDir)), node.RemoveMarks(n.Dir), n.Start()))
	}
	for _, n := range s.nodes {
		awaitNode(s.T, n, "waits only for its book", func(status *client.Status) bool { return status.Index.Ready && status.Book.Waiting != "" })
	}
	airpact(s.T, "charter", "found-book", "--dir", s.dir)
	airpact(s.T, "restore", "--dir", s.dir, s.backup)
	c := operator(s.T, memberOf(s.T, s.dir))
	for number := 1; number <= s.filed; number++ {
		require.JSONEq(s, parcel(number), string(mustRead(s.T, c, fmt.Sprint("flight-", number)).Details))
	}
}

func TestASiteIsLostJustAfterARollingRestartAndThenAgain(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	s := startSite(t)
	s.holdsWholes.Store(true)
	for i, n := range s.nodes {
		if i == len(s.nodes)-1 { // On a slow machine it may ship nothing in its last second. The simulation tests that second.
			require.Eventually(t, func() bool { return s.openings.Load() > 0 }, patience, 10*time.Millisecond)
			awaitShipped(t, n)
			awaitShipped(t, n)
		}
		n.Stop()
		s.file()
		require.NoError(t, n.Start())
		awaitNode(t, n, "is ready", func(status *client.Status) bool { return status.Ready })
	}
	s.file()
	s.fetchLatest()
	s.holdsWholes.Store(false)
	s.loseAndRestore()

	s.full.Store(true)
	s.file()
	awaitSeries(t, s.nodes[0], `airpact_backup_failing{step="changes"}`, exactly(1))
	s.full.Store(false)
	awaitShipped(t, s.nodes...)
	said, err := s.fetch()
	require.Error(t, err)
	books := regexp.MustCompile(`--book \w+`).FindAllString(said, -1)
	require.Len(t, books, 2, said)
	s.fetchLatest(strings.Fields(books[1])...)
	s.loseAndRestore()
}
