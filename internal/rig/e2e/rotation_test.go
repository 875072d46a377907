package e2e

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

func TestARotationOutlastsTheLossOfEveryNodesMachine(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	sky, lost := filepath.Join(p.Dir, "skyledger"), p.Node("skyledger-1")
	token := memberOf(t, sky).Credentials.Provider
	leaked := operator(t, memberOf(t, sky)).WithToken(token)
	stale, err := node.ReadConfig(lost.Dir)
	require.NoError(t, err)

	// The provider's folder is on another machine than its node, which never writes there.
	office := filepath.Join(t.TempDir(), "skyledger")
	lost.Stop()
	require.NoError(t, os.CopyFS(office, os.DirFS(sky)))
	require.NoError(t, lost.Start())
	require.NoError(t, pool.WaitReady(patient(t), lost))
	airpact(t, "rotate-credential", "--dir", office)
	kept, err := node.ReadConfig(filepath.Join(office, lost.Name))
	require.NoError(t, err)

	startAfresh := func(config *node.Config) {
		lost.Kill()
		emptyData(t, lost)
		require.NoError(t, config.Write(lost.Dir))
		require.NoError(t, lost.Start())
		awaitStatus(t, operator(t, memberOf(t, office)), "the node has the index", func(s *client.Status) bool { return s.Index.Ready })
	}
	startAfresh(kept)
	airpact(t, "charter", "found-book", "--dir", office)
	airpact(t, "restore", "--no-backup", "--dir", office)
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(leaked.Backup(patient(t), io.Discard)))

	startAfresh(stale)
	airpact(t, "charter", "found-book", "--dir", office)
	once, err := lost.Client(token)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, client.StatusOf(once.Backup(patient(t), io.Discard)))
	airpact(t, "restore", "--no-backup", "--dir", office)
	airpact(t, "backup", "--dir", office, filepath.Join(t.TempDir(), "book.backup"))
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(leaked.Backup(patient(t), io.Discard)))
}
