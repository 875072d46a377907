package rawtcp

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSweepsArePacedOnlyWhileManySocketsAreActive(t *testing.T) {
	var p pace
	now, counted := time.Unix(0, 0), make([]uint64, 1000)
	p.advance(now)
	after := func(sockets, eventsEach int, took time.Duration) bool {
		for i := range sockets * eventsEach {
			p.count(&counted[i%sockets])
		}
		now = now.Add(took)
		p.advance(now)
		return p.busy
	}
	require.False(t, after(8, 1000, paceSpan), "a few clients that each ask very often")
	require.False(t, after(busySockets-1, 1, paceSpan))
	require.False(t, after(1000, 1, time.Minute), "a rush that is long over")
	require.True(t, after(busySockets, 1, paceSpan))
	require.True(t, after(quietSockets, 1, paceSpan))
	require.False(t, after(quietSockets-1, 1, paceSpan))
}

// Rushes and lulls take the sweeper from one way of waiting to the other. A lost event would stall the test.
func TestNoArrivalIsLostAsThePaceChanges(t *testing.T) {
	callers := make([]net.Conn, 2*busySockets)
	for i := range callers {
		var served *Conn
		served, callers[i] = sweptPair(t)
		go func() { _, _ = io.Copy(served, served) }()
		require.NoError(t, callers[i].SetDeadline(time.Now().Add(time.Minute)))
	}
	for phase := range 6 {
		active := callers[:[]int{len(callers), 1}[phase%2]]
		for began := time.Now(); time.Since(began) < 4*paceSpan; {
			for _, caller := range active {
				_, err := caller.Write([]byte{1})
				require.NoError(t, err)
			}
			for _, caller := range active {
				_, err := caller.Read(make([]byte, 1))
				require.NoError(t, err)
			}
		}
	}
}
