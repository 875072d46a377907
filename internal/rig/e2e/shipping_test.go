package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/shipping"
)

// shipTo has nodes ship their book once they start, and returns the file of the key that reads it.
func shipTo(t *testing.T, store bucket.Address, nodes ...*pool.Node) string {
	key := filepath.Join(t.TempDir(), "backup.key")
	recipient := strings.TrimSpace(airpact(t, "backup-key", key))
	for _, n := range nodes {
		config, err := node.ReadConfig(n.Dir)
		require.NoError(t, err)
		config.Backup = &shipping.Settings{Address: store, Recipients: []string{recipient}}
		require.NoError(t, config.Write(n.Dir))
	}
	return key
}
