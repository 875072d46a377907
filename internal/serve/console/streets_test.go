package console

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheTileServerIsAddedToThePolicy(t *testing.T) {
	policy, err := (*Streets)(nil).policy()
	require.NoError(t, err)
	require.Contains(t, policy, "img-src 'self';")
	policy, err = (&Streets{URL: "https://tiles.example.org:8443/dark/{z}/{x}/{y}.png?key=a;b"}).policy()
	require.NoError(t, err)
	require.Contains(t, policy, "img-src 'self' data: https://tiles.example.org:8443;")
	for _, url := range []string{"", "tiles/{z}/{x}/{y}", "https://{s}.example.org/{z}/{x}/{y}", "https://example.org/{z}/{x}", "https://a; b/{z}/{x}/{y}"} {
		_, err := (&Streets{URL: url}).policy()
		require.ErrorContains(t, err, "street_map.url", url)
	}
}
