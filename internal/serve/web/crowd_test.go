package web

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func requireAnswer(t *testing.T, conn net.Conn) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

func requireClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(30*time.Second)))
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestAtTheLimitANewConnectionReplacesAStrangerOrTheLongestIdle(t *testing.T) {
	const limit, ask = 8, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"
	began, finish := make(chan struct{}), make(chan struct{})
	url, _ := start(t, false, func(w http.ResponseWriter, r *http.Request) {
		Trust(w)
		if r.URL.Path == "/slow" {
			close(began)
			<-finish
		}
	}, func(s *Server) { s.crowd.limit = limit })
	known := func() net.Conn {
		conn := dial(t, url, ask)
		requireAnswer(t, conn)
		return conn
	}
	working := dial(t, url, "GET /slow HTTP/1.1\r\nHost: a\r\n\r\n")
	<-began
	idle := known()

	var strangers []net.Conn
	for range 100 {
		strangers = append(strangers, dial(t, url, ""))
	}
	known()
	for _, stranger := range strangers[:100-limit] {
		requireClosed(t, stranger)
	}
	_, err := io.WriteString(idle, ask)
	require.NoError(t, err)
	requireAnswer(t, idle)

	for range 2 * limit {
		known()
	}
	requireClosed(t, idle)
	close(finish)
	requireAnswer(t, working)
}

func TestStrangersAreBoundedOnceTheyHaveHadTimeToShowACredential(t *testing.T) {
	w := &crowd{limit: maxConnections}
	for range 3 * maxStrangers {
		require.Empty(t, w.add(new(conn)))
	}
	for e := w.strangers.Front(); e != nil; e = e.Next() {
		e.Value.(*conn).opened = time.Now().Add(-2 * strangerGrace)
	}
	require.Len(t, w.add(new(conn)), 2*maxStrangers+1)
}
