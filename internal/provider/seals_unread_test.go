package provider_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
)

func TestAFilingWhoseSealCannotBeReadGets503(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		n := w.Node("alpha-2")
		require.NoError(w, n.StopBook())
		var refusal *provider.Error
		require.ErrorAs(w, provider.ReadFirstSeal(n.Provider), &refusal)
		require.Equal(w, http.StatusServiceUnavailable, refusal.Status)
	})
}
