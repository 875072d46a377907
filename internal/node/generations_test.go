package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
)

// loop gives what is posted to whoever listens.
type loop struct {
	replica.Network
	deliver func(from, provider string, message []byte)
}

func (l *loop) Post(_ string, message []byte) { l.deliver("", "", message) }

func (l *loop) Listen(onMessage func(from, provider string, message []byte), _ func(string), _ func(string, net.Conn)) {
	l.deliver = onMessage
}

func TestABookHearsOnlyItsOwnGeneration(t *testing.T) {
	for listener := range uint64(3) {
		wire, heard := new(loop), []byte{}
		ofGeneration(wire, listener).Listen(func(_, _ string, message []byte) { heard = append(heard, message...) }, nil, nil)
		for sender := range uint64(3) {
			ofGeneration(wire, sender).Post("", []byte{byte(sender)})
		}
		require.Equal(t, []byte{byte(listener)}, heard)
	}
}
