package charter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyProvidersOwnSignaturesMakeASuccessor(t *testing.T) {
	c := three(t)
	keys := func(member int, signer string) *Update {
		u := c.ProposeUpdate(&c.Providers[member])
		u.Key = publicOf("new " + u.Provider)
		u.Sign(keyOf(signer))
		return u
	}
	first, second := c.Providers[0].ID, c.Providers[1].ID
	_, err := c.Succeeded([]*Update{keys(0, second)}, false)
	require.ErrorContains(t, err, "not signed")

	next, err := c.Succeeded([]*Update{keys(0, first)}, false)
	require.NoError(t, err)
	require.Len(t, next.Providers, 1)
	require.Equal(t, publicOf("new "+first), next.Providers[0].Key)
	require.Greater(t, next.Version, c.Version)
	require.Len(t, c.Providers, 3)
}
