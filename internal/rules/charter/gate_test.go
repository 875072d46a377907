package charter

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
)

func TestGateSignatures(t *testing.T) {
	for providers, want := range map[int][2]int{1: {1, 1}, 2: {2, 2}, 3: {2, 3}, 4: {3, 3}, 5: {4, 4}, 6: {4, 4}, 7: {5, 5}} {
		plain, certified := Charter{Providers: make([]Provider, providers)}, Charter{Providers: make([]Provider, providers), CertifiedOnly: true}
		require.Equal(t, want, [2]int{plain.GateSignatures(), certified.GateSignatures()}, providers)
	}
}

func TestALaterReleasesCharterIsTooNewAndNotMalformed(t *testing.T) {
	_, err := Parse(fmt.Appendf(nil, `{"a_later_setting": 1, "pool_version": %d}`, versions.Newest+1))
	require.Equal(t, versions.TooNewError{Needs: versions.Newest + 1}, err)
}
