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
		return from.in != nil && time.Duration(from.in.sequence.copiesUntil.Load()) > clock()+leastPoints*pointLasts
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
	require.Equal(t, 1, a.LossyLinks())
	a.Network(Index).Send("b-1", []byte("end"))
	for want := range sent {
		require.Equal(t, want, binary.BigEndian.Uint64(next(t, b.got)))
	}
	require.Equal(t, "end", string(next(t, b.got)))
}

func TestCopiesGoOnOnlyWhileTheyComeOnTime(t *testing.T) {
	const gap = 10 * time.Millisecond
	roundTrip := 30 * time.Millisecond
	var s sequence
	now := time.Hour
	// copies sends batches that are each so late, and reports whether copies are wanted after them.
	copies := func(d, late time.Duration) bool {
		for end := now + d; now < end; now += gap {
			s.observe(label{sent: now - time.Minute - late, beatDelay: roundTrip - time.Minute}, now) // The clocks differ.
		}
		return now < time.Duration(s.copiesUntil.Load())
	}
	// stalls holds up a batch in each of some seconds, whose copy, if any is sent, is so far ahead.
	const held = 100 * time.Millisecond
	stalls := func(seconds int, ahead time.Duration) (secondsCopied int) {
		for range seconds {
			if copies(0, 0) {
				s.aheadAt = now - ahead
			}
			copies(gap, held)
			if copies(time.Second-gap, 0) {
				secondsCopied++
			}
		}
		return secondsCopied
	}
	require.False(t, copies(time.Minute, 0))
	require.False(t, copies(gap, roundTrip/2), "jitter")
	for range 5 {
		require.Zero(t, stalls(leastPoints-1, held), "rare stalls")
		copies(forgetAfter, 0)
	}
	require.Equal(t, 100-(leastPoints-1), stalls(100, held), "lost packets")
	require.Equal(t, 1, stalls(1, 0), "one pause of a machine behind a lossy link")
	require.False(t, copies(forgetAfter, 0), "the link has mended")

	require.Less(t, stalls(100, 0), 20, "a busy machine")
	copies(2*forgetAfter, 0)
	require.Less(t, stalls(100, held/2), 20, "a link that drops packets from a long queue")
	copies(2*forgetAfter, 0)
	require.Positive(t, stalls(10, held))
	require.False(t, copies(2*fullAfter, held), "a link that has filled")

	roundTrip = time.Millisecond
	copies(2*forgetAfter, 0)
	require.Zero(t, stalls(10, held), "on a short link, a loss costs little")
}
