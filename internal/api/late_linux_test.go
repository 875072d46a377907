package api

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATryThatWaitedAtAPausedNodeDoesNotLandThoughItsConnectionIsOpen(t *testing.T) {
	eachLateOrder(t, plain{}, func(d *delayer) {
		paused, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(d.t, err)
		d.to.web.Listener = paused
		d.deliver()
		time.Sleep(1500 * time.Millisecond)
	}, func(d *delayer) {
		go func() { _ = d.to.web.Config.Serve(d.to.web.Listener) }()
	})
}

func TestASubscriptionsWriteThatWaitedAtAPausedNodeDoesNotLand(t *testing.T) {
	t.Parallel()
	const body = `{"area": {"circle": {"center": [-97.2, 38.6], "radius_m": 500}}}`
	n := serveOne(t)
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	var conns []net.Conn
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		conn, err := net.Dial("tcp", paused.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		request := httptest.NewRequest(method, "/v1/subscriptions/hub", strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+n.Credentials.Operator)
		require.NoError(t, request.Write(conn))
		conns = append(conns, conn)
	}
	time.Sleep(1500 * time.Millisecond)
	go func() { _ = n.web.Config.Serve(paused) }()
	for _, conn := range conns {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	}
}
