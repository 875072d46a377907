package node

// This file keeps the generations of a book apart. A node whose charter is from before a book was founded
// again opens the old one until its index has caught up, and neither it nor its siblings need an alarm for that.

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"

	"github.com/airpact/airpact/internal/replica"
)

// generationTag and a generation (8) start each message of a book that is not its provider's first.
var generationTag = []byte("\x00gen")

// oneGeneration is a network that drops the messages of other generations.
type oneGeneration struct {
	replica.Network
	prefix []byte
}

func ofGeneration(network replica.Network, generation uint64) replica.Network {
	if generation == 0 {
		return oneGeneration{Network: network}
	}
	return oneGeneration{network, binary.BigEndian.AppendUint64(slices.Clone(generationTag), generation)}
}

// Post implements replica.Network.
func (g oneGeneration) Post(to string, message []byte) {
	if g.prefix != nil {
		message = slices.Concat(g.prefix, message)
	}
	g.Network.Post(to, message)
}

// Listen implements replica.Network.
func (g oneGeneration) Listen(onMessage func(from, provider string, message []byte), onDown func(string), onStream func(string, net.Conn)) {
	g.Network.Listen(func(from, provider string, message []byte) {
		if message, ours := bytes.CutPrefix(message, g.prefix); ours && !bytes.HasPrefix(message, generationTag) {
			onMessage(from, provider, message)
		}
	}, onDown, onStream)
}
