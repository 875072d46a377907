package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/charter"
	"github.com/airpact/airpact/internal/replica"
)

func TestAChangeMustLeaveAMajorityOfSeats(t *testing.T) {
	listing := func(names string) *charter.Charter {
		var p charter.Provider
		for _, name := range names {
			p.Nodes = append(p.Nodes, charter.Node{Name: string(name)})
		}
		return &charter.Charter{Providers: []charter.Provider{p}}
	}
	for _, c := range []struct {
		seats, present, next string
		allowed              bool
	}{
		{"abc", "abc", "bc", true},
		{"ab", "abx", "bx", false},
		{"ab", "abx", "ab", true},
		{"abc", "bcx", "cx", false}, // a's seat has not moved yet
		{"abc", "bcx", "bc", true},
		{"abcde", "bcde", "cde", true},
		{"abcd", "bcd", "cd", false},
	} {
		var seats []replica.Peer
		for _, name := range c.seats {
			seats = append(seats, replica.Peer{Node: string(name)})
		}
		require.Equal(t, c.allowed, checkSeats(seats, listing(c.present), listing(c.next)) == nil, "%+v", c)
	}
}
