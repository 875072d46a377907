package link

import (
	"context"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func connect(t *testing.T) (n *Network, a, b net.Conn) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	n = New()
	address, err := n.Route("a", "b", listener.Addr().String())
	require.NoError(t, err)
	a, err = new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	b, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		n.Close()
		_, _, _ = listener.Close(), a.Close(), b.Close()
	})
	return n, a, b
}

func TestOneWayCutIsSilentUntilHealed(t *testing.T) {
	n, a, b := connect(t)
	n.path("a", "b").set(Condition{Cut: true}, nil)

	_, err := b.Write([]byte("x"))
	require.NoError(t, err)
	_, err = io.ReadFull(a, make([]byte, 1))
	require.NoError(t, err, "the other direction still works")

	_, err = a.Write([]byte("late"))
	require.NoError(t, err)
	require.NoError(t, a.Close())
	require.NoError(t, b.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	_, err = b.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "neither the bytes nor the close pass a cut")

	n.SetAll(func(_, _ string) Condition { return Condition{} })
	require.NoError(t, b.SetReadDeadline(time.Time{}))
	got, err := io.ReadAll(b)
	require.NoError(t, err)
	require.Equal(t, "late", string(got))
}

func TestADialGivenUpDuringACutHoldsNothing(t *testing.T) {
	n := New()
	n.path("a", "b").set(Condition{Cut: true}, nil)
	caller, accepted := net.Pipe()
	go func() {
		_, _ = caller.Write([]byte("hello"))
		_ = caller.Close()
	}()
	relay(t.Context(), accepted, "never dialled", n.path("a", "b"), n.path("b", "a"))
	require.NoError(t, t.Context().Err(), "relay returned while the cut still held")
}

func TestDelayCountsFromTheSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New().path("a", "b")
		p.set(Condition{Delay: 15 * time.Millisecond}, nil)
		sent := time.Now()
		for range 3 {
			require.True(t, p.await(context.Background(), sent))
		}
		require.Equal(t, 15*time.Millisecond, time.Since(sent))
	})
}

func TestADivertedConnectionReachesTheOtherNodePastACut(t *testing.T) {
	twin, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer twin.Close()
	n, a, _ := connect(t)
	n.Add("twin", twin.Addr().String())
	n.path("a", "b").set(Condition{Cut: true, Divert: "twin"}, nil)

	again, err := new(net.Dialer).DialContext(t.Context(), "tcp", a.RemoteAddr().String())
	require.NoError(t, err)
	defer again.Close()
	_, err = again.Write([]byte("x"))
	require.NoError(t, err)
	reached, err := twin.Accept()
	require.NoError(t, err)
	defer reached.Close()
	_, err = io.ReadFull(reached, make([]byte, 1))
	require.NoError(t, err)
}
