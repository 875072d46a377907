package api_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/receipt"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/console"
	"github.com/airpact/airpact/internal/serve/f3548"
)

// noMesh is the network of a node that relays nothing.
type noMesh struct{ replica.Network }

func (noMesh) Send(string, []byte) {}

func (noMesh) Listen(func(string, string, []byte), func(string), func(string, net.Conn)) {}

// wholeNode has the routes of the API, the standard and the console.
type wholeNode struct {
	*api.Server
	token string
}

// eachRoute runs a test on every route, on a fake clock.
func eachRoute(t *testing.T, test func(t *testing.T, n wholeNode, pattern string)) {
	synctest.Test(t, func(t *testing.T) {
		n := newWholeNode(t)
		require.Subset(t, n.Patterns(), []string{"POST /console/held", "GET /console/", "POST /dss/v1/subscriptions/query", "GET /metrics"})
		for _, pattern := range n.Patterns() {
			test(t, n, pattern)
		}
	})
}

func newWholeNode(t *testing.T) wholeNode {
	n, logger := providertest.New(t, providertest.Options{}).Node("alpha-1"), slog.New(slog.DiscardHandler)
	server := api.New(api.Config{
		Provider: n.Provider, Index: n.Index, Book: n.Book, IndexLog: n.IndexLog, BookLog: n.BookLog, Logger: logger,
		Feed:     feed.New(feed.Config{Index: n.IndexLog, Book: n.Book, Now: n.Index.Now, Logger: logger}),
		Receipts: receipt.New(receipt.Config{Index: n.Index, Barrier: n.IndexLog.Barrier, Network: noMesh{}}),
	})
	require.NoError(t, console.Mount(server, console.Config{Provider: n.Provider, Index: n.Index, Book: n.Book, Now: time.Now}))
	f3548.New(f3548.Config{
		Provider: "alpha", Registry: registry.New(n.Index, "alpha"), Log: n.IndexLog, Network: noMesh{}, Proposer: n.Proposer(),
		Now: time.Now, Logger: logger,
	}, server)
	return wholeNode{server, n.Credentials.Provider}
}

var wildcard = regexp.MustCompile(`\{\w+\}`)

// request returns one that reaches a route, with the provider's own credential.
func (n wholeNode) request(pattern, query string, body io.Reader) *http.Request {
	method, path, found := strings.Cut(pattern, " ")
	if !found {
		method, path = http.MethodPatch, pattern
	}
	path = strings.TrimSuffix(wildcard.ReplaceAllString(path, "0b9e4c6e-53d1-4f0a-9a43-6f1f5d0c2a11"), "{$}")
	r := httptest.NewRequest(method, path+query, body)
	r.Header.Set("Authorization", "Bearer "+n.token)
	r.Header.Set(client.KeyProofHeader, access.NewRestoreProof("test", "alpha", []byte{0}, time.Now(), providertest.Key("alpha")))
	return r
}

func (n wholeNode) ask(pattern, query string) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	n.ServeHTTP(answer, n.request(pattern, query, nil))
	return answer
}

// endless is a body of spaces that counts what is read of it before the answer begins.
type endless struct {
	read   int
	answer *httptest.ResponseRecorder
}

func (e *endless) Read(p []byte) (int, error) {
	if e.answer.Body.Len() > 0 {
		return 0, io.EOF
	}
	e.read += len(p)
	return copy(p, bytes.Repeat([]byte(" "), len(p))), nil
}

func TestNoRouteReadsABodyThatItHasNoMemoryFor(t *testing.T) {
	eachRoute(t, func(t *testing.T, n wholeNode, pattern string) {
		if pattern == "PUT /v1/geozones/{id}" { // A node reads one such file at a time, of a bounded size.
			return
		}
		defer n.Exhaust(t, "@provider", pattern)()
		body := &endless{answer: httptest.NewRecorder()}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // It ends a stream.
		defer cancel()
		n.ServeHTTP(body.answer, n.request(pattern, "", body).WithContext(ctx))
		require.Less(t, body.read, 128<<10, pattern)
	})
}

// Each route is given a handler that makes a long answer, in each way that a handler can.
func TestNoRouteSendsAnAnswerThatItHasNoMemoryFor(t *testing.T) {
	long := strings.Repeat("x", 128<<10)
	handlers := map[string]api.Handler{
		"JSON": func(_ context.Context, c *api.Call) error { return c.JSON(http.StatusOK, long) },
		"Append": func(_ context.Context, c *api.Call) error {
			c.Append(http.StatusOK, func(dst []byte) []byte { return api.AppendString(dst, long) })
			return nil
		},
		"Writer": func(_ context.Context, c *api.Call) error { _, err := io.WriteString(c.Writer, long); return err },
	}
	eachRoute(t, func(t *testing.T, n wholeNode, pattern string) {
		route, refusal := n.Route(pattern), http.StatusTooManyRequests
		if route.Class != api.Read { // A write that has been judged must not be said to have changed nothing.
			refusal = http.StatusGatewayTimeout
		}
		for way, handler := range handlers {
			route.Serve = handler
			require.Contains(t, n.ask(pattern, "").Body.String(), long, "%s by %s", pattern, way)
			release := n.Exhaust(t, "@provider", pattern)
			require.Equal(t, refusal, n.ask(pattern, "").Code, "%s by %s", pattern, way)
			release()
		}
	})
}

func TestEveryRouteRefusesAnEmptyOrRepeatedParameter(t *testing.T) {
	eachRoute(t, func(t *testing.T, n wholeNode, pattern string) {
		route := n.Route(pattern)
		names := route.Query
		if route.AnyQuery {
			names = []string{"owner"}
		} else if pattern == "GET /v1/terms" {
			names = []string{"above"}
		}
		for _, name := range names {
			queries := map[string]string{name: "has no value", name + "=": "has no value"}
			if name != route.Repeated {
				queries[name+"=1&"+name+"=1"] = "is given more than once"
			}
			for query, why := range queries {
				answer := n.ask(pattern, "?"+query)
				require.Equal(t, http.StatusBadRequest, answer.Code, "%s?%s", pattern, query)
				require.Contains(t, answer.Body.String(), name+": "+why)
			}
		}
	})
}
