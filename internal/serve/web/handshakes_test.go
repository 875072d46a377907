package web

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakesTakeTurnsAndHoldUpNoCallerWhoIsConnected(t *testing.T) {
	var line *turns
	url, connected := start(t, true, func(http.ResponseWriter, *http.Request) {}, func(s *Server) {
		line = &s.crowd.turns
		line.free = 1
	})
	call := func(client *http.Client) error {
		_, _, err := fetch(t, client, http.MethodGet, url, nil)
		return err
	}
	waiting := func(count int) {
		require.Eventually(t, func() bool {
			line.mu.Lock()
			defer line.mu.Unlock()
			return line.waiting.Len() == count
		}, 10*time.Second, time.Millisecond)
	}
	plain := strings.Replace(url, "https:", "http:", 1)
	dial(t, plain, "\x16\x03\x01") // A client that stalls in its handshake keeps no turn.
	nonsense := dial(t, plain, "no handshake\r\n\r\n")
	_, _ = io.ReadAll(nonsense) // Nor does one that fails.
	require.NoError(t, call(connected))

	holder := &greeter{turns: line, granted: make(chan bool, 1)}
	holder.holding = holder.take()
	answered := make(chan error)
	for i := range 2 {
		go func() { answered <- call(&http.Client{Transport: connected.Transport.(*http.Transport).Clone()}) }()
		waiting(i + 1)
	}
	require.NoError(t, call(connected))

	line.mu.Lock()
	oldest := line.waiting.Front().Value.(*greeter)
	line.mu.Unlock()
	require.NoError(t, oldest.Close())
	require.Error(t, <-answered)
	waiting(1)
	holder.giveBack()
	require.NoError(t, <-answered)
}
