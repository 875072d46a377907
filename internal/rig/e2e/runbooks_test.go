package e2e

// These tests follow the manual's steps where those once lost a key, a book or history.

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

func TestRotationsThatAreStartedTogetherTakeTurns(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	dir := filepath.Join(p.Dir, "skyledger")
	other := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, other.Lock())
	waiting := exec.CommandContext(patient(t), binary(t), "charter", "rotate-key", "--dir", dir)
	says, err := waiting.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, waiting.Start())
	said, _ := bufio.NewReader(says).ReadString('\n')
	require.Contains(t, said, "Waiting for another command")
	require.NoError(t, other.Unlock())
	require.NoError(t, waiting.Wait())

	var rotations errgroup.Group
	for range 6 {
		rotations.Go(func() error {
			rotation := exec.CommandContext(patient(t), binary(t), "charter", "rotate-key")
			rotation.Env = append(os.Environ(), "AIRPACT_DIR="+dir)
			if output, err := rotation.CombinedOutput(); err != nil {
				return errors.New(string(output))
			}
			return nil
		})
	}
	require.NoError(t, rotations.Wait())
}

func TestARotationEndsWithAKeyThatNoEarlierCopyOfTheFolderHas(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:1]})
	dir := filepath.Join(p.Dir, "skyledger")
	providers, err := node.NextKey(filepath.Join(dir, pool.ProviderKeyFile))
	require.NoError(t, err)
	nodes, err := node.NextKey(filepath.Join(p.Node("skyledger-3").Dir, node.KeyFile))
	require.NoError(t, err)
	airpact(t, "charter", "rotate-key", "--dir", dir)
	airpact(t, "charter", "rotate-key", "--dir", dir, "skyledger-3")
	m, err := pool.OpenMember(dir)
	require.NoError(t, err)
	present, err := m.Charter(patient(t))
	require.NoError(t, err)
	listed, provider := present.Node("skyledger-3")
	require.NotEqual(t, providers, provider.Key)
	require.NotEqual(t, nodes, listed.Key)
	require.NoError(t, errOf(m.Key(present)))
	awaitStatus(t, nodeClient(t, p.Node("skyledger-3")), "the node has its last key", func(s *client.Status) bool {
		return s.Ready && s.Charter == present.Version
	})
}

func TestANodesFolderHasNoCredentialInClear(t *testing.T) {
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	n := p.Nodes[0]
	requireHidden := func() {
		credentials := n.Credentials()
		for _, token := range credentials.ByRole() {
			require.NotContains(t, string(contentsOf(t, filepath.Join(n.Dir, node.ConfigFile))), *token)
		}
	}
	requireHidden()
	config, err := node.ReadConfig(n.Dir)
	require.NoError(t, err)
	config.Credentials = n.Credentials() // Earlier releases wrote them so.
	require.NoError(t, config.Write(n.Dir))
	require.NoError(t, p.Start(patient(t)))
	file(t, nodeClient(t, n), 1)
	requireHidden()
}

func fileInsulin(t *testing.T, dir string, request client.FlightRequest) *client.Flight {
	request.Details = json.RawMessage(insulin)
	flight, err := operator(t, memberOf(t, dir)).File(patient(t), "parcel", request)
	require.NoError(t, err)
	return flight
}

func requireInsulin(t *testing.T, dir string) {
	got, err := operator(t, memberOf(t, dir)).Flight(patient(t), "parcel")
	require.NoError(t, err)
	require.JSONEq(t, insulin, string(got.Details))
}

func TestABookIsRestoredAlthoughANodesFolderWasLostWithIt(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:3]})
	dir, backup, nodes := filepath.Join(p.Dir, "skyledger"), filepath.Join(t.TempDir(), "book.backup"), p.NodesOf("skyledger")
	fileInsulin(t, dir, plan(1))
	airpact(t, "backup", "--dir", dir, backup)
	cutPower(t, nodes[2])
	require.NoError(t, os.Rename(nodes[2].Dir, nodes[2].Dir+".lost"))
	addAgain := []string{"charter", "add-node", "--dir", dir, newPlace(t, nodes[2].Name)}
	refused(t, "already has a node", addAgain...)

	cutPower(t, nodes[:2]...)
	for _, n := range nodes[:2] {
		emptyData(t, n)
		require.NoError(t, n.Start())
	}
	hasIndex := func(s *client.Status) bool { return s.Index.Ready }
	for _, n := range nodes[:2] {
		awaitStatus(t, nodeClient(t, n), "it waits only for its book", hasIndex)
	}
	airpact(t, addAgain...)
	background(t, "node", "--dir", nodes[2].Dir)
	awaitStatus(t, operator(t, memberOf(t, dir)).At(2), "the new node waits only for its book", hasIndex)
	airpact(t, "charter", "found-book", "--dir", dir)
	airpact(t, "restore", "--dir", dir, backup)
	requireInsulin(t, dir)
}

func TestASuccessorKeepsHistoryAndTheBookOfAProviderThatReturns(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1})
	clocks := newTimeMachine(t, p)
	require.NoError(t, p.Start(patient(t)))
	sky, corvid, halden := filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid"), filepath.Join(p.Dir, "halden")
	killProvider(p, "meridian")
	killProvider(p, "tessel")
	request := plan(1)
	request.Volumes[0].Start = time.Now()
	flight := fileInsulin(t, halden, request)
	require.Equal(t, client.AssuranceOf(false), flight.Assurance)
	clocks.awaitReadings(memberOf(t, sky))
	then := time.Now()
	clocks.awaitReadings(memberOf(t, sky))
	requireHistory := func() {
		for _, dir := range []string{sky, corvid} {
			eventually(t, "history shows the flight", func() error {
				past, err := operator(t, memberOf(t, dir)).History(patient(t), then, client.Area{Circle: request.Volumes[0].Circle})
				if text, _ := json.Marshal(past); err == nil {
					require.Contains(t, string(text), flight.Reservation)
				}
				return err
			})
		}
	}
	clocks.skip(time.Minute, then, client.Area{})
	requireHistory()

	killProvider(p, "halden")
	survivors := []*pool.Node{p.Node("skyledger-1"), p.Node("corvid-1")}
	for _, n := range survivors {
		n.Stop()
	}
	foundSuccessor(t, sky, corvid)
	for _, n := range survivors {
		require.NoError(t, n.Start())
	}
	require.NoError(t, pool.WaitReady(patient(t), survivors...))
	requireHistory()

	requireStops(t, p.Node("halden-1"))
	home := t.TempDir()
	t.Cleanup(func() { forgetMarks(t, home) })
	backup, again := filepath.Join(home, "book.backup"), filepath.Join(home, "halden")
	airpact(t, "backup", "--dir", halden, backup)
	airpact(t, "init", "provider", "--dir", again, "--id", "halden", "--node", newPlace(t, "halden-a"), "--secret-from", halden)
	amend(t, []string{sky, corvid}, "--admit", filepath.Join(again, pool.CardFile))
	airpact(t, "charter", "export", "--dir", sky, home)
	airpact(t, "init", "join", "--dir", again, filepath.Join(home, node.FirstCharterFile), filepath.Join(home, node.CharterFile))
	background(t, "node", "--dir", filepath.Join(again, "halden-a"), "--clock-offset-file", clocks.file)
	awaitStatus(t, operator(t, memberOf(t, again)), "the provider is back", votes)
	airpact(t, "restore", "--dir", again, backup)
	requireInsulin(t, again)
}

func TestASurvivorWhoseSuccessorNeverRanFoundsAnother(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1})
	sky := filepath.Join(p.Dir, "skyledger")
	fileInsulin(t, sky, plan(1))
	for _, n := range p.Nodes {
		n.Kill()
	}
	foundSuccessor(t, sky, filepath.Join(p.Dir, "corvid"))
	require.Contains(t, foundSuccessor(t, sky), "--alone", "the first pool could still return")
	require.NoError(t, p.Node("skyledger-1").Start())
	require.NoError(t, pool.WaitReady(patient(t), p.Node("skyledger-1")))
	requireInsulin(t, sky)
}

func TestASurvivorThatHasLostANodesFolderFoundsASuccessor(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:2]})
	sky, own := filepath.Join(p.Dir, "skyledger"), p.NodesOf("skyledger")
	fileInsulin(t, sky, plan(1))
	for _, n := range p.Nodes {
		n.Stop()
	}
	require.NoError(t, os.Remove(filepath.Join(own[2].Dir, node.KeyFile)))
	require.NoError(t, node.RemoveMarks(own[1].Dir))
	require.NoError(t, os.RemoveAll(own[1].Dir))
	refused(t, "--lost skyledger-2", "successor", "export", "--dir", sky)
	for range 2 {
		airpact(t, "successor", "export", "--dir", sky, "--lost", "skyledger-2")
	}
	foundSuccessor(t, sky)
	for _, n := range own {
		require.NoError(t, n.Start())
	}
	require.NoError(t, pool.WaitReady(patient(t), own...))
	requireInsulin(t, sky)
}

func TestARestoreKeepsWhatAColleagueChangedInTheFolderMeanwhile(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	dir := filepath.Join(p.Dir, "skyledger")
	restoring, err := pool.OpenMember(dir)
	require.NoError(t, err)
	colleague, err := pool.OpenMember(dir)
	require.NoError(t, err)
	colleague.Nodes[0].URL = strings.Replace(colleague.Nodes[0].URL, "127.0.0.1", "localhost", 1)
	require.NoError(t, colleague.Save())

	empty, err := restoring.EmptyBackup()
	require.NoError(t, err)
	require.NoError(t, errOf(restoring.Restore(patient(t), empty)))
	after, err := pool.OpenMember(dir)
	require.NoError(t, err)
	require.NotEqual(t, colleague.Credentials, after.Credentials)
	require.Equal(t, restoring.Credentials, after.Credentials)
	require.Equal(t, colleague.URLs(), after.URLs())
}
