package zones

import (
	"math/bits"
	"testing"
)

// The nodes die in one instant, and each provider's first node is its seat.
func TestWhichDeadNodesStopThePool(t *testing.T) {
	var sets, bySeat, paired, onlyPaired [providers*zones + 1]int
	for down := range nodeSet(1 << (providers * zones)) {
		pairs := 0
		for p := range providers {
			if bits.OnesCount16(uint16(down&provider(p))) <= 1 {
				pairs++
			}
		}
		dead, clears := bits.OnesCount16(uint16(down)), pool{down: down}.clears()
		sets[dead]++
		if !clears {
			bySeat[dead]++
		}
		if pairs < majority {
			if paired[dead]++; clears {
				onlyPaired[dead]++
			}
		}
	}
	// For two to seven dead nodes: the sets, those that stop the pool under each design, and those that only the second adds.
	for i, want := range [][4]int{{105, 0, 0, 0}, {455, 10, 0, 0}, {1365, 105, 0, 0}, {3003, 501, 0, 0}, {5005, 1435, 270, 190}, {6435, 2745, 1890, 1050}} {
		dead := i + 2
		if got := [4]int{sets[dead], bySeat[dead], paired[dead], onlyPaired[dead]}; got != want {
			t.Errorf("%d dead: %v, not %v", dead, got, want)
		}
	}
}
