package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
)

// boxes returns volumes whose coordinates and times use every digit, one after another from a slot.
func boxes(slot, count int) []client.Volume {
	volumes := make([]client.Volume, count)
	for i := range volumes {
		lng, lat := 0.05+rand.Float64()/1e3, 0.2+rand.Float64()/1e3
		start := departure.Add(time.Duration(slot*count+i)*time.Second + rand.N(time.Millisecond))
		volumes[i] = client.Volume{
			Polygon: []client.LngLat{{lng, lat}, {lng + 1e-3, lat}, {lng + 1e-3, lat + 1e-3}, {lng, lat + 1e-3}},
			FloorM:  210, CeilingM: 240, Start: start, End: start.Add(time.Second / 2),
		}
	}
	return volumes
}

func BenchmarkDecodePlan(b *testing.B) {
	for _, count := range []int{10, 2000} {
		body, err := json.Marshal(plan(boxes(0, count)...))
		require.NoError(b, err)
		b.Run(fmt.Sprint(count, " volumes"), func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				var in planInput
				require.NoError(b, decodeJSON(body, &in))
			}
		})
	}
}

// BenchmarkQuery is a query over loopback, with the client's share but without the log's barrier.
func BenchmarkQuery(b *testing.B) {
	n := serveOne(b)
	c, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Operator})
	require.NoError(b, err)
	for slot := range 40 {
		file(b, c, fmt.Sprint(slot), plan(boxes(slot, 5)...))
	}
	for _, count := range []int{0, 10, 200} {
		area := client.Area{Circle: &client.Circle{Center: client.LngLat{0.05, 0.2}, RadiusM: 560}, End: departure.Add(time.Duration(count) * time.Second)}
		b.Run(fmt.Sprint(count, " volumes"), func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				for answer := []byte{}; pb.Next(); {
					if err := c.Do(b.Context(), client.Request{Method: "POST", Path: "/v1/query", Body: &client.QueryRequest{Area: area}}, &answer); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

// BenchmarkCarryAQuery is a query that finds nothing, from a client that costs little and allocates nothing. Two operators take turns.
func BenchmarkCarryAQuery(b *testing.B) {
	n := serveOne(b)
	body, err := json.Marshal(client.QueryRequest{Area: boxes(0, 1)[0].Area()})
	require.NoError(b, err)
	var requests [2][]byte
	for i, token := range []string{n.Credentials.Operator, n.Credentials.Emergency} {
		requests[i] = fmt.Appendf(nil, "POST /v1/query HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", token, len(body), body)
	}
	conn, err := net.Dial("tcp", n.web.Listener.Addr().String())
	require.NoError(b, err)
	defer conn.Close()
	b.ReportAllocs()
	for i, answer := 0, make([]byte, 4096); b.Loop(); i++ {
		_, _ = conn.Write(requests[i%2]) // If that fails, so does the read.
		if _, err := conn.Read(answer); err != nil || !bytes.HasPrefix(answer, []byte("HTTP/1.1 200")) {
			b.Fatal(err, string(answer))
		}
	}
}

// BenchmarkStory is what an id and the count of two waits add to a request that is neither logged nor exported.
func BenchmarkStory(b *testing.B) {
	w := httptest.NewRecorder()
	c := &Call{Writer: w, server: serveOne(b).server, route: new(Route), status: http.StatusOK}
	c.ticket.Context = b.Context()
	done, began := func(context.Context) error { return nil }, time.Now()
	b.ReportAllocs()
	for b.Loop() {
		NameAnswer(w)
		_, _ = admission.Await(&c.ticket, admission.Pool, done), admission.Await(&c.ticket, admission.Book, done)
		c.tell(began, time.Millisecond)
	}
}
