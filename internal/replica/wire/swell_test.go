package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSwells(t *testing.T) {
	const many = 1 << 20
	for name, c := range map[string]struct {
		env    *Envelope
		swells bool
	}{
		"empty messages":     {&Envelope{Raft: make([]*Raft, many)}, true},
		"empty proposals":    {&Envelope{Proposals: make([][]byte, many)}, true},
		"nested entries":     {&Envelope{Raft: []*Raft{{Entries: make([]*Entry, many)}}}, true},
		"spread over lists":  {&Envelope{Feed: &Feed{Entries: make([]*Entry, maxElements)}, Status: &Status{SeatNodes: make([]string, 9)}}, true},
		"one large entry":    {&Envelope{Feed: &Feed{Entries: []*Entry{{Data: bytes.Repeat([]byte{0x12, 0}, 4*many)}}}}, false},
		"many small entries": {&Envelope{Claim: make([]byte, many), Feed: &Feed{Entries: make([]*Entry, many/20)}}, false},
	} {
		data, err := c.env.MarshalVT()
		require.NoError(t, err)
		require.Equal(t, c.swells, Swells[*Envelope](data), name)
		require.True(t, Swells[*Envelope](data[:len(data)-1]), "%s, cut short", name)
	}
}
