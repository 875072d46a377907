package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/vitals"
)

// Each log outlasts a full or failing disk by itself. The book's store cannot, and
// neither can a start, so then the node closes, says why, and waits to open again.
const (
	startRoomBytes  = 1 << 20
	returnRoomBytes = 16 << 20 // more, so that it does not come and go
	roomInterval    = time.Second
	roomFile        = DataDir + "/room.tmp"
)

var errRoomAgain = errors.New("the disk takes writes again")

// mayPass reports whether an error is that of a full or failing disk, of too many open files, or of damaged tables.
func mayPass(err error) bool {
	return isFull(err) || replica.Passing(err) || errors.Is(err, book.ErrStoreFailed) && !errors.Is(err, disk.ErrNewerFormat)
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// checkRoom writes a file, since a count of free blocks knows nothing of quotas.
func (n *node) checkRoom(sizeBytes int) error {
	defer os.Remove(n.path(roomFile))
	return os.WriteFile(n.path(roomFile), make([]byte, sizeBytes), 0o600)
}

// awaitRoom answers for the node until its disk has room, or ctx ends.
func (n *node) awaitRoom(ctx context.Context, cause error) error {
	n.log.Error("the disk is full or failing; waiting for it", "cause", cause)
	why := fmt.Sprintf("%d MiB of room on the disk, which is full: %v", returnRoomBytes>>20, cause)
	if !isFull(cause) {
		why = "the disk, which fails: " + cause.Error()
	}
	return n.standBy(ctx, why, []replica.Alarm{{Kind: core.AlarmDisk}}, func() error {
		if err := n.checkRoom(returnRoomBytes); !mayPass(err) {
			return cmp.Or(err, errRoomAgain)
		}
		return nil
	})
}

// standBy answers that the node waits for something, until ctx ends or over gives a reason to stop waiting.
func (n *node) standBy(ctx context.Context, why string, alarms []replica.Alarm, over func() error) error {
	listener, secure, err := n.listenAPI()
	if err != nil {
		return fmt.Errorf("cannot wait for %s: %w", why, err)
	}
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	server := &http.Server{Handler: n.standIn(why, alarms), ReadTimeout: 5 * time.Second, WriteTimeout: 5 * time.Second}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(roomInterval):
		}
		if err := over(); err != nil {
			return err
		}
	}
}

// standIn is the API of a node that has closed its logs.
func (n *node) standIn(why string, alarms []replica.Alarm) http.Handler {
	answer := func(status int, body any) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if status == http.StatusServiceUnavailable {
				w.Header().Set("Retry-After", "1")
			}
			w.WriteHeader(status)
			_ = json.NewEncoder(w).Encode(body) // only the client's going can fail it
		}
	}
	stopped := func() replica.Status {
		return replica.Status{Waiting: why, Alarms: alarms}
	}
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(n.vitals(stopped, stopped))
	log := client.LogStatus{Waiting: why}
	refusal := "this node waits for " + why
	for _, alarm := range alarms {
		log.Alarms, refusal = append(log.Alarms, client.Alarm{Kind: alarm.Kind, Message: why}), "this node's disk is full or failing"
	}

	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	routes.Handle("GET /healthz", answer(http.StatusOK, struct{}{}))
	routes.Handle("GET /v1/status", answer(http.StatusOK, client.Status{
		Node: n.config.Name, Provider: n.config.Provider, Version: Version(), Index: log, Book: log,
	}))
	routes.Handle("/", answer(http.StatusServiceUnavailable, map[string]client.Problem{
		"error": {Code: "not_ready", Message: refusal + "; nothing was proposed, so use another node"},
	}))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		api.NameAnswer(w)
		routes.ServeHTTP(w, r)
	})
}

func (n *node) vitals(index, book func() replica.Status) vitals.Collector {
	return vitals.Collector{
		Version: Version(), Provider: n.config.Provider, Node: n.config.Name, Dir: n.path(DataDir),
		Logs: map[string]func() replica.Status{"index": index, "book": book}, Index: n.index, Now: n.now, Synced: n.clockIsSynced,
	}
}
