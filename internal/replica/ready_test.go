package replica_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Otherwise a power cut just then would leave a whole disk that nobody may vouch for.
func TestANewNodeIsReadyOnlyOnceItsDiskCountsAsWhole(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 2)
	for _, name := range []string{"a0", "a1", "b0", "b1", "c0", "c1"} {
		m := g.members[name]
		m.await("is ready", ready)
		require.NoFileExists(t, filepath.Join(m.dir, "partial"))
	}
}
