package removals

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// Fewer than a majority cannot drop a seat at all.
func TestAPoolForfeitsExactlyWhereALiarCouldContradictIt(t *testing.T) {
	for n := 3; n <= 11; n++ {
		for staying := ledger.Majority(n); staying < n; staying++ {
			err := Search(staying, n)
			require.Equal(t, err == nil, ledger.CertifyTheirRemoval(staying, n), "%d of %d stay: %v", staying, n, err)
		}
	}
}
