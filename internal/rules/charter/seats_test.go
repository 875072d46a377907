package charter

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node's name is its provider's letter and a digit.
func TestAChangeMustLeaveAMajorityOfSeats(t *testing.T) {
	listing := func(names string) *Charter {
		c := new(Charter)
		for name := range strings.FieldsSeq(names) {
			if c.Provider(name[:1]) == nil {
				c.Providers = append(c.Providers, Provider{ID: name[:1]})
			}
			p := c.Provider(name[:1])
			p.Nodes = append(p.Nodes, Node{Name: name})
		}
		return c
	}
	for _, c := range []struct {
		seats, staying, leaving string
		allowed                 bool
	}{
		{"a0 b0 c0", "b0 c0", "a0", true},
		{"a0 b0", "a1 b0", "a0", false},
		{"a0 b0", "a0 b0", "a1", true},
		{"a0 b0 c0", "a1 b1 c0", "b0", false}, // a's seat has not moved yet
		{"a0 b0 c0", "a1 b0 c0", "b1", false},
		{"a0 b0 c0", "a2 b0 c0", "a1", true},
		{"a0 b0 c0", "a1 b0 c0", "", true},
		{"a0 b0 c0 d0 e0", "c0 d0 e0", "b0", true},
		{"a0 b0 c0 d0", "c0 d0", "b0", false},
		{"a0", "a0 z1", "z0", false}, // z is a newcomer
		{"a0 b0", "a0 b0", "z0 z1", true},
		{"a0 b0 c0", "a1 b0 c0", "z0", false},
	} {
		seats := map[string]string{}
		for name := range strings.FieldsSeq(c.seats) {
			seats[name[:1]] = name
		}
		require.Equal(t, c.allowed, listing(c.staying+" "+c.leaving).CheckSeats(listing(c.staying), seats) == nil, "%+v", c)
	}
}
