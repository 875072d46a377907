package traffic

import (
	"math/rand/v2"
	"slices"
)

// Weights is the running total of the sizes of some things.
type Weights []float64

func (w Weights) total() float64 {
	if len(w) == 0 {
		return 0
	}
	return w[len(w)-1]
}

func (w Weights) with(size float64) Weights { return append(w, w.total()+size) }

// Pick returns a thing's number, in proportion to its size. It draws nothing if there is only one.
func (w Weights) Pick(rng *rand.Rand) int {
	if len(w) < 2 {
		return 0
	}
	i, _ := slices.BinarySearch(w, rng.Float64()*w.total())
	return i
}
