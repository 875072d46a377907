package sim

// This file makes the load's requests as a program would that knows only HTTP and JSON.

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"sync/atomic"

	"github.com/airpact/airpact/client"
)

// The clients that can send a load.
const (
	// GoClient is the public client, with all that it does to be fast.
	GoClient = "go"
	// PlainClient sends each request as JSON to the provider's next node in turn, with no header of Airpact's own.
	PlainClient = "plain"
)

// plainTransport undoes the Go client's choice of node and its headers, and leaves it only its retries.
type plainTransport struct {
	*transport
	nodes []string
	turn  atomic.Uint64
}

func newPlainTransport(provider client.PoolProvider, next *transport) *plainTransport {
	t := &plainTransport{transport: next}
	for _, address := range provider.URLs() {
		if parsed, err := url.Parse(address); err == nil { // The client refuses any other.
			t.nodes = append(t.nodes, parsed.Host)
		}
	}
	return t
}

// RoundTrip changes the request, which the client makes anew for each attempt.
func (t *plainTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Del(client.BasisHeader)
	r.Header.Del("Accept")
	for range t.nodes {
		r.Host = t.nodes[t.turn.Add(1)%uint64(len(t.nodes))]
		if t.hosts[r.Host].RefusedLately() == nil {
			break
		}
	}
	r.URL.Host = r.Host
	return t.transport.RoundTrip(r)
}

// readPlainPage fetches a page of a query as JSON.
func readPlainPage(ctx context.Context, c *client.Client, query client.QueryRequest) (size int, next string, err error) {
	var page skimmer
	err = c.Do(ctx, client.Request{Method: http.MethodPost, Path: "/v1/query", Body: &query}, &page)
	return page.size, page.next, err
}

// skimmer takes a page in one Write, and leaves its reservations undecoded.
type skimmer struct {
	next string
	size int
}

func (s *skimmer) Write(page []byte) (_ int, err error) {
	s.size = len(page)
	s.next, err = nextPage(page)
	return len(page), err
}

// nextPage returns the member next of a page in JSON.
func nextPage(page []byte) (string, error) {
	if !bytes.Contains(page[bytes.LastIndexByte(page, ']')+1:], []byte(`"next"`)) {
		return "", nil
	}
	var read struct{ Next string }
	err := json.Unmarshal(page, &read)
	return read.Next, err
}
