package traffic

// This file draws how a provider's traffic is shared among its operators.

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	operatorsAtScaleOne = 400
	// operatorSizes is how many sizes there are. The largest of them sends an eighth of what they all do, and about
	// 120 times what the smallest does. More load brings more operators of each size, so none outgrows its default limits.
	operatorSizes = 80
)

// Operators is the running total of the sizes of one provider's operators.
type Operators []float64

// NewOperators returns the operators that each provider has, at a multiple of the peak's load.
func NewOperators(scale float64, providers int) Operators {
	all, total := make(Operators, max(3, int(math.Ceil(operatorsAtScaleOne*scale/float64(providers))))), 0.0
	for i := range all {
		rank := float64(8 + i%operatorSizes)
		total += 1 / (rank * rank)
		all[i] = total
	}
	return all
}

// Pick returns an operator's number, in proportion to its size. It draws nothing if there is only one.
func (o Operators) Pick(rng *rand.Rand) int {
	if len(o) < 2 {
		return 0
	}
	i, _ := slices.BinarySearch(o, rng.Float64()*o[len(o)-1])
	return i
}
