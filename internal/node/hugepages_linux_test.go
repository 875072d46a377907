package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachHugePageIsAskedForAtOnceAndThenSeldom(t *testing.T) {
	var s hugeSweep
	require.Empty(t, s.next(0))
	require.Len(t, s.next(600), 600)
	asked := map[int]bool{}
	for range 40 {
		some := s.next(600)
		require.Less(t, len(some), 20)
		for _, page := range some {
			asked[page] = true
		}
	}
	require.Len(t, asked, 600)
	require.Less(t, slices.Max(s.next(100)), 100)
	require.Subset(t, s.next(103), []int{100, 101, 102}, "a heap that shrank has lost them")
}
