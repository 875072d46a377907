package shipping_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/provider/shipping"
)

// The store has one flight in its whole book, and another in its changes. Never write it again.
func TestAStoreInFormat1IsRead(t *testing.T) {
	dir, err := filepath.Abs("testdata/format1")
	require.NoError(t, err)
	text, err := os.ReadFile(filepath.Join(dir, "identity.txt"))
	require.NoError(t, err)
	key, err := age.ParseHybridIdentity(string(bytes.TrimSpace(text)))
	require.NoError(t, err)
	b, err := bucket.Open(bucket.Address{Store: dir})
	require.NoError(t, err)
	g := (&world{T: t, key: key, store: shipping.NewStore(b, "test", "alpha", secret)}).fetch()
	require.Equal(t, []any{"", true, true}, []any{g.flaws, g.has("flight-1"), g.has("flight-2")})
}
