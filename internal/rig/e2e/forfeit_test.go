package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

func startThree(t *testing.T) (p *pool.Pool, staying []*pool.Node, dirs []string) {
	effort.NeedsFull(t)
	t.Parallel()
	p = startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	awaitAssurance(t, client.Certified, p.Nodes...)
	return p, p.Nodes[:2], []string{filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid")}
}

func TestAPoolThatRemovesARunningProviderStillCertifies(t *testing.T) {
	p, staying, dirs := startThree(t)
	amend(t, dirs, "--remove", "halden")
	p.Node("halden-1").Kill()
	for i, n := range staying {
		c := nodeClient(t, n)
		awaitStatus(t, c, "two seats certify", func(s *client.Status) bool { return len(s.Index.Peers) == 2 && s.Assurance == client.Certified })
		require.Equal(t, client.Certified, file(t, c.WithCertified(), i).Assurance)
	}

	for _, n := range staying {
		n.Stop()
	}
	for _, dir := range dirs {
		airpact(t, "successor", "export", "--dir", dir)
	}
	refused(t, "these providers are a majority", "successor", "found", "--dir", dirs[0], filepath.Join(dirs[1], "export"))
}

func TestAPoolThatRemovesTooManyDeadProvidersCertifiesAgainAsASuccessor(t *testing.T) {
	p, staying, dirs := startThree(t)
	p.Node("halden-1").Kill()
	awaitAssurance(t, client.Majority, staying...)
	removal := signedAmendment(t, dirs, "--remove", "halden")
	refused(t, "--forfeit", "charter", "apply", "--dir", dirs[0], removal)
	airpact(t, "charter", "apply", "--dir", dirs[0], "--forfeit", removal)
	c := nodeClient(t, staying[0])
	awaitStatus(t, c, "the seat is dropped", func(s *client.Status) bool { return len(s.Index.Peers) == 2 })
	weak := file(t, c, 1)
	require.Equal(t, client.Majority, weak.Assurance)
	awaitStatus(t, c, "it says why", func(s *client.Status) bool { return strings.Contains(s.Index.Waiting, "a successor") })

	for _, n := range staying {
		n.Stop()
	}
	require.NotContains(t, foundSuccessor(t, dirs...), "Missing")
	for _, n := range staying {
		require.NoError(t, n.Start())
	}
	awaitAssurance(t, client.Certified, staying...)
	require.Equal(t, client.Certified, readFlight(t, c, weak.ID).Assurance)
	require.Equal(t, client.Certified, file(t, c, 2).Assurance)
}
