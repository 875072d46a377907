package console

import (
	"os"
	"path/filepath"
	"strings"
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

func TestATileFileThatCannotBeShownIsRefusedWithTheReason(t *testing.T) {
	archive := func(packing, kind byte) string {
		return "PMTiles\x03" + strings.Repeat("\x00", 89) + string([]byte{packing, 1, kind}) + strings.Repeat("\x00", 27)
	}
	path := filepath.Join(t.TempDir(), "streets")
	require.ErrorIs(t, tileFile(path).check(), os.ErrNotExist)
	for content, reason := range map[string]string{"": "not a PMTiles", "SQLite format 3\x00": "MBTiles", archive(2, 1): "not vectors", archive(4, 2): "gzip"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.ErrorContains(t, tileFile(path).check(), reason)
	}
	require.NoError(t, os.WriteFile(path, []byte(archive(2, 4)), 0o600))
	require.NoError(t, tileFile(path).check())
	_, err := (&Streets{URL: "https://example.org/{z}/{x}/{y}", File: path}).policy()
	require.ErrorContains(t, err, "not both")
}
