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
	line := make(turns, 1)
	url, connected := start(t, true, func(http.ResponseWriter, *http.Request) {}, func(s *Server) { s.turns = line })
	call := func(client *http.Client) error {
		_, _, err := fetch(t, client, http.MethodGet, url, nil)
		return err
	}
	plain := strings.Replace(url, "https:", "http:", 1)
	dial(t, plain, "\x16\x03\x01") // A client that stalls in its handshake keeps no turn.
	nonsense := dial(t, plain, "no handshake\r\n\r\n")
	_, _ = io.ReadAll(nonsense) // Nor does one that fails.
	require.NoError(t, call(connected))

	line.take()
	answered := make(chan error)
	go func() { answered <- call(&http.Client{Transport: connected.Transport.(*http.Transport).Clone()}) }()
	require.NoError(t, call(connected))
	select {
	case err := <-answered:
		require.Fail(t, "a handshake did not wait for its turn", err)
	case <-time.After(100 * time.Millisecond):
	}
	line.giveBack()
	require.NoError(t, <-answered)
}
