package mesh

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proxies "github.com/airpact/airpact/internal/rig/link"
)

func TestCopiesOvertakeLostPacketsAndEachMessageComesOnceInOrder(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	a, b := newTestNode(t, "a-1"), newTestNode(t, "b-1")
	links, far := proxies.New(), b.peer
	defer links.Close()
	var err error
	far.Addr, err = links.Route("a", "b", b.peer.Addr)
	require.NoError(t, err)
	links.SetAll(func(_, _ string) proxies.Condition { return proxies.Condition{Delay: roundTrip / 2, Loss: 0.02} })
	a.SetPeers([]Peer{far}, roundTrip)
	b.SetPeers([]Peer{a.peer}, roundTrip)

	from := (*b.links.Load())["a-1"]
	copiesHaveWon := func() bool {
		from.mu.Lock()
		defer from.mu.Unlock()
		return from.in != nil && time.Duration(from.in.sequence.copiesUntil.Load()) > clock()+trialFor
	}
	var sent uint64
	for began, more := time.Now(), 500; more > 0; sent++ {
		require.Less(t, time.Since(began), 3*patience, "no copy came before its original")
		a.Network(Index).Send("b-1", binary.BigEndian.AppendUint64(nil, sent))
		time.Sleep(time.Millisecond)
		if copiesHaveWon() {
			more--
		}
	}
	a.Network(Index).Send("b-1", []byte("end"))
	for want := range sent {
		require.Equal(t, want, binary.BigEndian.Uint64(next(t, b.got)))
	}
	require.Equal(t, "end", string(next(t, b.got)))
}

func TestOnlyALinkThatIsSometimesLateCarriesCopies(t *testing.T) {
	const gap = 10 * time.Millisecond
	roundTrip := 30 * time.Millisecond
	var s sequence
	now := time.Hour
	// copies sends batches that are each so late, and reports whether copies are wanted after them.
	copies := func(d, late time.Duration) bool {
		for end := now + d; now < end; now += gap {
			s.observe(mark{sent: now - time.Minute - late, beatDelay: roundTrip - time.Minute}, now) // The clocks differ.
		}
		return now < time.Duration(s.copiesUntil.Load())
	}
	require.False(t, copies(time.Minute, 0))
	require.False(t, copies(gap, roundTrip/2), "jitter")
	require.True(t, copies(gap, 2*roundTrip), "a trial")
	require.False(t, copies(trialFor, 0), "no copy gained anything")
	require.False(t, copies(gap, 2*roundTrip), "trials are rare")

	copies(restFor, 0)
	require.True(t, copies(gap, 2*roundTrip))
	s.aheadAt = now - roundTrip
	require.True(t, copies(2*trialFor, 0), "a copy was far ahead")
	require.False(t, copies(2*fullAfter, roundTrip), "the link is full")

	roundTrip = time.Millisecond
	copies(2*restFor, 0)
	require.False(t, copies(gap, 50*roundTrip), "on a short link, that is a busy processor")
}
