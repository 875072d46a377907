package e2e

import (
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

// A liar needs no more than the lone survivor's own steps.
func TestOneProvidersNoticeStopsNoRivalAsThePoolReturns(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, clients := leftByALoneSurvivor(t)
	old := []*pool.Node{p.Node("corvid-1"), p.Node("halden-1")}
	boot(t, old...)
	for _, n := range old {
		awaitLogLine(t, n, "has left this pool for a successor")
	}
	file(t, clients["corvid"], 3)
	file(t, clients["halden"], 4)
}

// One notice cannot stop the majority, but two providers' word stops the successor.
func TestALoneSuccessorStopsOnceTheMajorityReturns(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, clients := leftByALoneSurvivor(t)
	boot(t, p.Node("corvid-1"), p.Node("halden-1"))
	awaitParting(t, p.Node("skyledger-1"))
	file(t, clients["corvid"], 3)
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

// Only one founder of the first successor still runs, so it must show the other's notice too.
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
		require.Eventually(t, func() bool {
			return errOf(os.Stat(filepath.Join(p.Node("skyledger-1").Dir, "fellow-notices.json"))) == nil
		}, patience, 100*time.Millisecond)
	}
	file(t, clients["skyledger"], 2)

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
	require.Contains(t, stopped.LastWords(), "left for a successor by skyledger and corvid")
}
