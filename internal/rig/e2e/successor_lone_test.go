package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

// leftByALoneSurvivor returns a pool of three that is down, while the successor of skyledger runs and has cleared plan(2).
func leftByALoneSurvivor(t *testing.T) (*pool.Pool, map[string]*client.Client) {
	p, sky := startKeeping(t, 1)
	clients := operators(t, p.Describe())
	for _, n := range p.Nodes {
		n.Stop()
	}
	outage := time.After(4 * time.Second) // Nobody gives up on a majority sooner.
	foundSuccessor(t, sky)
	require.NoError(t, p.Node("skyledger-1").Start())
	file(t, clients["skyledger"], 2)
	<-outage
	return p, clients
}

func TestAMajorityThatReturnsStopsOnALoneSurvivorsNotice(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, clients := leftByALoneSurvivor(t)
	old := []*pool.Node{p.Node("corvid-1"), p.Node("halden-1")}
	ctx, giveUp := context.WithCancel(patient(t))
	defer giveUp()
	filed := make(chan error, 1)
	go func() { filed <- errOf(clients["corvid"].File(ctx, "same-sky", plan(2))) }()
	for _, n := range old {
		require.NoError(t, n.Start())
	}
	stopped := old[0]
	select {
	case <-old[0].Exited():
	case <-old[1].Exited():
		stopped = old[1]
	case <-ctx.Done():
	}
	require.Contains(t, stopped.LastWords(), "left for a successor by skyledger")
	giveUp()
	require.Error(t, <-filed)
	requireStops(t, stopped)

	// The others may decide that the notice is a lie.
	for _, n := range old {
		n.Stop()
		require.NoError(t, os.WriteFile(filepath.Join(n.Dir, "succeeded.json"), []byte(`["skyledger"]`), 0o600)) // One may have been left alone first.
		require.NoError(t, os.Rename(filepath.Join(n.Dir, "succeeded.json"), filepath.Join(n.Dir, "dismissed-notice.json")))
	}
	for _, n := range old {
		require.NoError(t, n.Start())
	}
	file(t, clients["halden"], 3)
}

func TestAPoolThatRanOnWithoutALeaverSurvivesARestart(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, sky := startKeeping(t, 1)
	clients := operators(t, p.Describe())
	leaver, rest := p.Node("skyledger-1"), []*pool.Node{p.Node("corvid-1"), p.Node("halden-1")}
	time.Sleep(65 * time.Second) // A slow founding may count as a return, and that lasts a minute.
	leaver.Stop()
	foundSuccessor(t, sky)
	require.NoError(t, leaver.Start())
	for _, n := range rest {
		require.Eventually(t, func() bool { return errOf(os.Stat(filepath.Join(n.Dir, "outlived-notices.json"))) == nil }, patience, 100*time.Millisecond)
	}
	for _, n := range rest {
		n.Kill()
	}
	time.Sleep(4 * time.Second) // A shorter outage would not count.
	boot(t, rest...)
	file(t, clients["corvid"], 2)
	file(t, clients["halden"], 3)
}

func TestANodeThatIsAddedToASuccessorHasItsNotices(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, _ := leftByALoneSurvivor(t)
	sky := filepath.Join(p.Dir, "skyledger")
	want, err := os.ReadFile(filepath.Join(p.Node("skyledger-1").Dir, "succession-notice.json"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(p.Node("skyledger-1").Dir, "succession-notice.json"))) // as if that folder were on another machine
	airpact(t, "charter", "add-node", "--dir", sky, newPlace(t, "skyledger-2"))
	got, err := os.ReadFile(filepath.Join(sky, "skyledger-2", "succession-notice.json"))
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestASecondSuccessorStillStopsTheFirstPool(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1})
	clients, sky := operators(t, p.Describe()), filepath.Join(p.Dir, "skyledger")
	for i, survivors := range [][]string{{"skyledger", "corvid"}, {"skyledger"}} {
		file(t, clients["skyledger"], i)
		for _, n := range p.Nodes {
			n.Kill()
		}
		foundSuccessor(t, []string{sky, filepath.Join(p.Dir, "corvid")}[:len(survivors)]...)
		for _, id := range survivors {
			boot(t, p.NodesOf(id)...)
		}
	}
	file(t, clients["skyledger"], 2)
	time.Sleep(4 * time.Second) // A shorter outage would not count.

	// Once one has stopped, the other two are no majority.
	old := []*pool.Node{p.Node("halden-1"), p.Node("tessel-1"), p.Node("meridian-1")}
	boot(t, old...)
	stopped := old[0]
	select {
	case <-old[0].Exited():
	case <-old[1].Exited():
		stopped = old[1]
	case <-old[2].Exited():
		stopped = old[2]
	case <-time.After(patience):
	}
	require.Contains(t, stopped.LastWords(), "left for a successor by skyledger")
}
