package rawtcp

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func pair(t *testing.T) (served *Conn, caller net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	caller, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = caller.Close(), accepted.Close() })
	return New(accepted).(*Conn), New(caller)
}

func TestHeldBytesLeaveWithTheLastWrite(t *testing.T) {
	served, caller := pair(t)
	served.Gather(len("held, sent"))
	_, err := served.Write([]byte("held, "))
	require.NoError(t, err)
	require.NoError(t, caller.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err = caller.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	n, err := served.Write([]byte("sent"))
	require.NoError(t, err)
	require.Equal(t, 4, n)
	require.NoError(t, served.CloseWrite())
	require.NoError(t, caller.SetReadDeadline(time.Time{}))
	got, err := io.ReadAll(caller)
	require.NoError(t, err)
	require.Equal(t, "held, sent", string(got))
}

func TestMoreThanTheBuffersHoldArrivesInOrder(t *testing.T) {
	served, caller := pair(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.Read(sent)
	go func() {
		defer served.Close()
		parts := slices.Collect(slices.Chunk(sent, 100_000))
		for i, part := range parts {
			if i%10 == 0 && i+8 <= len(parts)-1 {
				served.Gather(800_000)
			}
			n, err := served.Write(part)
			assert.NoError(t, err)
			assert.Equal(t, len(part), n)
		}
	}()
	got, err := io.ReadAll(caller)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, got))
}
