package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

// The seat syncs every write, and a mirror among rivals hardly any.
func TestAnAuditOnANodesMachineFindsThatItsLogHasLostItsEnd(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 2, Regions: pool.Larkmoor()[:2]})
	for i, n := range p.Nodes[:2] {
		log, old := filepath.Join(n.Dir, node.IndexDir), t.TempDir()
		awaitStatus(t, nodeClient(t, n), "it is ready", func(s *client.Status) bool { return s.Ready })
		eventually(t, "the running node's log is copied", func() error { return errors.Join(os.RemoveAll(old), os.CopyFS(old, os.DirFS(log))) })
		file(t, nodeClient(t, n), 10+i)
		eventually(t, "the running node has written the flight, which a mirror does later", func() error {
			told := airpact(t, "audit", "--dir", n.Dir)
			require.Contains(t, told, "has all that its node has written")
			if !strings.Contains(told, fmt.Sprint(i+1, " reservations")) {
				return errors.New(told)
			}
			return nil
		})
		n.Kill()
		require.Contains(t, airpact(t, "audit", "--dir", n.Dir), "has all that its node has written", "it was killed")

		require.NoError(t, errors.Join(os.Rename(log, log+".whole"), os.CopyFS(log, os.DirFS(old))))
		refused(t, "the log's end is missing", "audit", "--dir", n.Dir)
		require.NoError(t, errors.Join(os.RemoveAll(log), os.Rename(log+".whole", log), n.Start()))
	}
}

func TestAnAuditOfAFolderThatWasHandedOverNeedsACheckpoint(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	n := p.Nodes[0]
	handOver := func() (dir, checkpoint string) {
		var filed uint64
		awaitStatus(t, nodeClient(t, n), "a later checkpoint", func(s *client.Status) bool {
			if filed = cmp.Or(filed, s.Index.Commit); s.Index.Checkpoint == nil {
				return false
			}
			checkpoint = fmt.Sprintf("%d:%.16s", s.Index.Checkpoint.Index, s.Index.Checkpoint.Hash)
			return s.Index.Checkpoint.Index > filed
		})
		n.Stop()
		dir = t.TempDir()
		require.NoError(t, errors.Join(os.CopyFS(dir, os.DirFS(n.Dir)), n.Start()))
		return dir, checkpoint
	}
	old, _ := handOver()
	file(t, nodeClient(t, n), 1)
	whole, checkpoint := handOver()

	audit := exec.CommandContext(patient(t), binary(t), "audit", "--dir", old)
	output, _ := audit.CombinedOutput()
	require.Equal(t, 3, audit.ProcessState.ExitCode(), "%s", output)
	require.Contains(t, string(output), "the log's end is unproved")
	refused(t, "the log's end is missing", "audit", "--dir", old, "--through", checkpoint)
	require.Contains(t, airpact(t, "audit", "--dir", whole, "--through", checkpoint), "reaches the given checkpoint")
}
