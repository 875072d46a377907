package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type countOf uint64

func (c countOf) Seq() uint64 { return uint64(c) }

func TestACountAtWhichAnUndoneBranchLookedAlikeHasNoBranch(t *testing.T) {
	b := &branches{recent: []branch{{1, 0xa_0001}, {2, 0xa_0002}, {3, 0xa_0003}}}
	b.forget(countOf(3))
	b.forget(countOf(0))
	b.recent = []branch{{1, 0xa_0001}, {2, 0xb_0009}, {3, 0xb_0003}}
	for seq, want := range map[uint64]bool{1: true, 2: true, 3: false, 4: true} {
		_, known := b.at(seq)
		require.Equal(t, want, known, seq)
	}
}
