package charter

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAChangeMustLeaveAMajorityOfSeats(t *testing.T) {
	listing := func(names string) *Charter {
		var p Provider
		for _, name := range names {
			p.Nodes = append(p.Nodes, Node{Name: string(name)})
		}
		return &Charter{Providers: []Provider{p}}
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
		require.Equal(t, c.allowed, listing(c.present).CheckSeats(listing(c.next), strings.Split(c.seats, "")) == nil, "%+v", c)
	}
}
