package mesh

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proxies "github.com/airpact/airpact/internal/rig/link"
)

// The test holds up the main connection itself. Random loss would hold up the spares too, and
// whether copies then go on is a matter of luck. TestCopiesGoOnOnlyWhileTheyComeOnTime has that rule.
func TestCopiesOvertakeLostPacketsAndEachMessageComesOnceInOrder(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	a, b := newTestNode(t, "a-1"), newTestNode(t, "b-1")
	links, far := proxies.New(), b.peer
	defer links.Close()
	var err error
	far.Addr, err = links.Route("a", "b", b.peer.Addr)
	require.NoError(t, err)
	links.Add("spare", b.peer.Addr)
	links.SetAll(func(_, _ string) proxies.Condition { return proxies.Condition{Delay: roundTrip / 2} })
	// A connection that is silent for some round trips is replaced, and may lose messages.
	a.SetPeers([]Peer{far}, patience)
	b.SetPeers([]Peer{a.peer}, patience)

	var sent, heard uint64
	send := func(messages int) {
		for range messages {
			a.Network(Index).Send("b-1", binary.BigEndian.AppendUint64(nil, sent))
			sent++
		}
	}
	hearAll := func() {
		for ; heard < sent; heard++ {
			require.Equal(t, heard, binary.BigEndian.Uint64(next(t, b.got)))
		}
	}
	sendFor := func(d time.Duration) {
		for began := time.Now(); time.Since(began) < d; time.Sleep(time.Millisecond) {
			send(1 + int(sent%3))
		}
	}
	holdMain := func(held bool) {
		links.SetAll(func(_, to string) proxies.Condition {
			return proxies.Condition{Delay: roundTrip / 2, Cut: held && to == "b", Divert: "spare", Loss: 0.002}
		})
	}
	send(1)
	hearAll() // The main connection is open, so only spares are diverted.

	for began, overtaken := time.Now(), 0; overtaken < 3; {
		require.Less(t, time.Since(began), 9*patience, "no copy came before its original")
		holdMain(true)
		sendFor(3 * roundTrip)
		if len(b.got) > 0 && a.LossyLinks() == 1 {
			overtaken++
		}
		holdMain(false)
		sendFor(roundTrip)
		hearAll()
	}
	a.Network(Index).Send("b-1", []byte("end"))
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
				s.next, s.copyDelay = 1, time.Minute+held-ahead
			}
			copies(gap, held)
			s.next = 0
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
