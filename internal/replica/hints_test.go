package replica_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
)

// hinting gives a hint about three commands in four, and notes those that its node was given.
type hinting struct {
	replica.Machine
	node  string
	given *sync.Map // of [2]string{node, command}
}

func (h hinting) Hint(result any) uint8 { return uint8(result.(int) % 4) }

func (h hinting) PrepareHinted(party string, command []byte, hint uint8) any {
	h.given.Store([2]string{h.node, string(command)}, hint)
	return h.Prepare(party, command)
}

func TestAMirrorGetsItsSeatsHintsButNotAboutItsOwnCommands(t *testing.T) {
	var given sync.Map
	g := newGroup(t, 3, 2, func(c *replica.Config) { c.Machine = hinting{c.Machine, c.Node, &given} })
	g.members["a0"].await("votes", votes)
	for n := range 30 {
		command := fmt.Sprint([]string{"a1", "a0", "b0"}[n%3], " ", n)
		g.members[command[:2]].write([]byte(command))
		g.members["a1"].requireSees(command)
	}
	hinted := 0
	for place, command := range g.members["a1"].list.all() {
		if hint, ok := given.Load([2]string{"a1", command}); ok {
			require.EqualValues(t, (place+1)%4, hint, command)
			require.NotEqual(t, "a1", command[:2])
			hinted++
		}
	}
	require.NotZero(t, hinted)
}
