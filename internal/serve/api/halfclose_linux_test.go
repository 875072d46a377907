package api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// The client has finished sending before the node reads a byte.
func TestAHalfClosedWriteIsServedIfItsBasisDatesIt(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	issue := func(header string) *http.Response {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		const body = `{"operator": "ann"}`
		_, err = fmt.Fprintf(conn, "POST /v1/credentials HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s",
			n.Credentials.Provider, header, len(body), body)
		require.NoError(t, err)
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
		go func() { _ = n.server.Web(nil).Serve(listener) }()
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		return answer
	}
	basis := issue(client.BasisHeader + ": 0\r\n").Header.Get(client.BasisHeader)                //nolint:bodyclose // issue has closed it.
	require.Equal(t, http.StatusCreated, issue(client.BasisHeader+": "+basis+"\r\n").StatusCode) //nolint:bodyclose // Likewise.
	require.Equal(t, http.StatusBadRequest, issue("").StatusCode)                                //nolint:bodyclose // Likewise.
}

func TestAnIdleConnectionOutlastsALoadBalancers(t *testing.T) {
	require.Greater(t, serveOne(t).server.HTTPServer().IdleTimeout, time.Hour)
}
