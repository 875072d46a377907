package replica_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk"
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

// A rebooted seat gets no id while its siblings are down.
func TestASeatThatGetsNoIDSaysThatItIsReturningOnlyForAWhile(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 3)
	seat := g.members["a0"]
	for _, m := range g.members {
		m.await("is ready", ready)
	}
	require.NoError(t, g.members["a1"].Close())
	require.NoError(t, g.members["a2"].Close())
	seat.await("votes", votes)
	require.NoError(t, seat.Close())
	require.NoError(t, disk.RemoveMark(seat.dir))
	seat.start()
	var first replica.Status
	seat.await("is ready", func(s replica.Status) bool { first = s; return s.Ready })
	require.True(t, first.Returning)
	seat.await("gives up", func(s replica.Status) bool { return s.Ready && !s.Returning && !s.Voter })
}
