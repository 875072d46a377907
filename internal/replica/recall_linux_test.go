package replica_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
)

func TestTheCertifiedPointOutlivesTheProcess(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 1)
	m := g.members["a0"]
	m.write([]byte("one"))
	written := m.Status().Commit
	m.await("the write is certified", func(s replica.Status) bool { return s.Certified >= written })
	require.NoError(t, m.Close())

	mark, err := disk.OpenMark(m.dir, host.MarkIdentity(g.name, m.name))
	require.NoError(t, err)
	defer mark.Close()
	value, _ := mark.Second().Load()
	require.Len(t, value, 48)
	require.GreaterOrEqual(t, binary.BigEndian.Uint64(value[8:]), written)
}
