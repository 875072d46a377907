package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/pool"
)

// newOldPool has the program that AIRPACT_OLD_BINARY names, by default this
// build, lay out a pool of three providers for itself to run.
func newOldPool(t *testing.T, nodes int) *pool.Pool {
	program, dir := cmp.Or(os.Getenv("AIRPACT_OLD_BINARY"), binary(t)), t.TempDir()
	port, err := pool.FreeRange(0, 2*3*nodes)
	require.NoError(t, err)
	output, err := exec.Command(program, "init", "test-pool", "--dir", dir,
		"--providers", "3", "--nodes", fmt.Sprint(nodes), "--port", fmt.Sprint(port), "127.0.0.1").CombinedOutput()
	require.NoError(t, err, "%s", output)
	p, err := pool.Open(dir)
	require.NoError(t, err)
	adopt(t, p, program)
	return p
}

// The steps are those of docs/upgrading.md.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	p := newOldPool(t, 3)
	for _, n := range p.Nodes {
		n.Env = []string{smallSnapshots}
	}
	require.NoError(t, p.Start(patient(t)))
	load := startJudgedLoad(t, p)
	load.awaitMore(t, 20)

	roll := func(program string, nodes []*pool.Node) {
		p.Binary = program
		for _, n := range nodes {
			requireHealthy(t, p.NodesOf(n.Provider)...)
			n.Stop()
			require.Contains(t, n.LastWords(), `"msg":"stopped"`, "%s did not stop cleanly", n.Name)
			load.awaitMore(t, 5)
			require.NoError(t, n.Start())
		}
		requireHealthy(t, p.Nodes...)
	}
	old := p.Binary
	roll(binary(t), p.Nodes)
	roll(old, p.Nodes[:3]) // one provider goes back
	load.awaitMore(t, 20)
	load.judge(t)
}
