package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (l *list) Seq() uint64 { return uint64(len(l.all())) }

func TestNodesAgreeOnACountsBranchAndOtherLogsDoNot(t *testing.T) {
	var seen []uint64
	for _, first := range []string{"one", "another"} {
		g := newGroup(t, 3, 1)
		a, b := g.members["a0"], g.members["b0"]
		a.write([]byte(first))
		a.write([]byte("the same"))
		b.requireSees(first, "the same")
		for seq := uint64(1); seq <= 2; seq++ {
			here, known := a.Branch(seq)
			require.True(t, known)
			there, _ := b.Branch(seq)
			require.Equal(t, here, there)
			require.NotContains(t, seen, here)
			seen = append(seen, here)
		}
	}
}
