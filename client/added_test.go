package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// growing is a provider that has added the node d to a, b and c. Its streams count the seconds from their cursors.
type growing struct {
	listed  string
	loads   map[string]int
	unready bool

	mu             sync.Mutex
	calls, streams map[string]int
	spared         string
	stalling       []string
}

const fourNodes = "https://a https://b https://c https://d"

func (g *growing) RoundTrip(r *http.Request) (*http.Response, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	node := r.URL.Host
	answer := asNodes(&http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))})
	if load := g.loads[node]; load > 0 {
		answer.Header.Set(client.LoadHeader, strconv.Itoa(load))
	}
	if node == g.spared {
		answer.Header.Set(client.SeatHeader, "1")
		answer.Header.Set(client.SpareHeader, "15")
	}
	if slices.Contains(g.stalling, node) {
		answer.Header.Set(client.SpareHeader, "100")
	}
	switch r.URL.Path {
	case "/healthz":
		answer.Header.Set(client.NodesHeader, g.listed)
	case "/readyz":
		if g.unready {
			answer.StatusCode = http.StatusServiceUnavailable
		}
	case "/v1/events":
		answer.Body = g.stream(r)
	default:
		g.calls[node]++
	}
	return answer, nil
}

func (g *growing) stream(r *http.Request) io.ReadCloser {
	body, events := io.Pipe()
	last, _ := strconv.Atoi(r.Header.Get("Last-Event-ID"))
	g.streams[r.URL.Host]++
	context.AfterFunc(r.Context(), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.streams[r.URL.Host]--
		_ = events.Close()
	})
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			last++
			_, err = fmt.Fprintf(events, "id: %d\nevent: change\ndata: {}\n\n", last)
		}
	}()
	return body
}

func (g *growing) client(t *testing.T, urls ...string) *client.Client {
	g.calls, g.streams = map[string]int{}, map[string]int{}
	c, err := client.New(client.Config{URLs: urls, Transport: g})
	require.NoError(t, err)
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return c
}

func (g *growing) streaming() (nodes []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for node, count := range g.streams {
		nodes = append(nodes, slices.Repeat([]string{node}, count)...)
	}
	return nodes
}

func TestCallsFindAnAddedNode(t *testing.T) {
	oneThread(t)
	three, busy := strings.Fields(fourNodes)[:3], map[string]int{"a": 80, "b": 80, "c": 80}
	for name, test := range map[string]struct {
		urls  []string
		nodes *growing
		finds bool
	}{
		"once the others are busy":          {three, &growing{listed: fourNodes, loads: busy}, true},
		"but not while they are idle":       {three, &growing{listed: fourNodes}, false},
		"nor before it is ready":            {three, &growing{listed: fourNodes, loads: busy, unready: true}, false},
		"nor if the client chose two":       {three[:2], &growing{listed: fourNodes, loads: busy}, false},
		"nor from behind proxies":           {three, &growing{listed: "https://x https://y https://z https://d", loads: busy}, false},
		"nor by plain HTTP on its own host": {three, &growing{listed: "https://a https://b https://c http://localhost", loads: busy}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := test.nodes.client(t, test.urls...)
				for range 60 {
					_, err := c.End(t.Context(), "f")
					require.NoError(t, err)
					time.Sleep(time.Second)
				}
				require.Equal(t, test.finds, len(test.nodes.calls) > len(test.urls), test.nodes.calls)
			})
		})
	}
}

// Each look draws one node of four, so the chance of missing d for an hour is under one in 10^20.
func TestAStreamMovesToWhereThereIsRoomAndMissesNothing(t *testing.T) {
	oneThread(t)
	for name, test := range map[string]struct {
		loads       map[string]int
		becomesSeat bool
		moves       bool
	}{
		"an added node":     {loads: map[string]int{"a": 80, "b": 80, "c": 80}, moves: true},
		"from a busy seat":  {becomesSeat: true, moves: true},
		"all are as busy":   {loads: map[string]int{"a": 80, "b": 95, "c": 70, "d": 70}},
		"none is very busy": {loads: map[string]int{"a": 65, "b": 65, "c": 65}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := &growing{listed: fourNodes, loads: test.loads}
				stream, err := nodes.client(t, strings.Fields(fourNodes)[:3]...).Events(t.Context(), client.EventOptions{Raw: true})
				require.NoError(t, err)
				defer stream.Close()
				first := nodes.streaming()
				if test.becomesSeat {
					nodes.mu.Lock()
					nodes.spared = first[0]
					nodes.mu.Unlock()
				}
				for want := 1; want < 3600; want++ {
					event, err := stream.Next()
					require.NoError(t, err)
					require.Equal(t, strconv.Itoa(want), event.ID)
				}
				synctest.Wait()
				require.Len(t, nodes.streaming(), 1)
				require.Equal(t, test.moves, nodes.streaming()[0] != first[0])
			})
		})
	}
}
