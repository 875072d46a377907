package traffic

// This file draws how a provider's traffic is shared among its operators.

import "math"

const (
	operatorsAtScaleOne = 400
	// operatorSizes is how many sizes there are. The largest of them sends an eighth of what they all do, and about
	// 120 times what the smallest does. More load brings more operators of each size, so none outgrows its default limits.
	operatorSizes = 80
)

// NewOperators returns the sizes of a provider's operators, if it has this multiple of the whole peak's load.
func NewOperators(load float64) (sizes Weights) {
	for i := range max(3, int(math.Ceil(operatorsAtScaleOne*load-1e-9))) {
		rank := float64(8 + i%operatorSizes)
		sizes = sizes.with(1 / (rank * rank))
	}
	return sizes
}
