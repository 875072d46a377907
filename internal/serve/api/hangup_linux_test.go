package api

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHangUpIsSeenBehindUnreadBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()

	_, err = caller.Write([]byte("a request"))
	require.NoError(t, err)
	require.False(t, hungUp(conn))
	require.NoError(t, caller.Close())
	require.Eventually(t, func() bool { return hungUp(conn) }, time.Minute, time.Millisecond)
}
