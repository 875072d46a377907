package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestImportsAndTermsGiveTheirTier(t *testing.T) {
	pool := providertest.New(t, providertest.Options{})
	n := serve(t, pool, "alpha-1")
	for i, want := range []string{client.Certified, client.Majority} {
		terms, err := n.owner.PutTerms(t.Context(), []client.Closure{{BelowPriority: 1 + i}})
		require.NoError(t, err)
		require.Equal(t, want, terms.Assurance)
		done, err := n.owner.ImportGeozones(t.Context(), "land", zonesOver(i), n.inForce())
		require.NoError(t, err)
		require.Equal(t, want, done.Assurance)
		pool.Weaken()
	}
}
