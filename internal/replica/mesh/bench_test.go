package mesh

import (
	"testing"
)

func echo(n *testNode) {
	network := n.Network(Index)
	network.Listen(func(from, _ string, message []byte) { network.Send(from, message) }, nil, nil)
}

// BenchmarkRoundTrip has one message in flight: the cost of an idle link.
func BenchmarkRoundTrip(b *testing.B) { benchmarkEcho(b, 1) }

// BenchmarkPipelined has many in flight: the cost when writes coalesce.
func BenchmarkPipelined(b *testing.B) { benchmarkEcho(b, 256) }

func benchmarkEcho(b *testing.B, inFlight int) {
	near, far := pair(b, "a-1", "b-1")
	echo(far)
	message := make([]byte, 120)
	for range inFlight {
		near.Network(Index).Send("b-1", message)
	}
	b.ReportAllocs()
	for b.Loop() {
		near.Network(Index).Send("b-1", <-near.got)
	}
}
