package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/rules/charter"
)

// foundSuccessor runs the runbook's steps for providers whose nodes have stopped, and returns what they were told.
func foundSuccessor(t *testing.T, dirs ...string) (told string) {
	sent := map[string]string{}
	for _, dir := range dirs {
		airpact(t, "successor", "export", "--dir", dir)
		sent[dir] = filepath.Join(t.TempDir(), "export")
		require.NoError(t, os.CopyFS(sent[dir], os.DirFS(filepath.Join(dir, "export"))))
	}
	var digest string
	for _, dir := range dirs {
		command := []string{"successor", "found", "--dir", dir}
		for _, other := range dirs {
			if other != dir {
				command = append(command, sent[other])
			}
		}
		before := contents(t, dir)
		told = airpact(t, command...)
		refused(t, "nothing has changed", append(command, "--confirm", "another")...)
		require.Equal(t, before, contents(t, dir))
		if digest == "" {
			digest = regexp.MustCompile(`--confirm (\w+)`).FindStringSubmatch(told)[1]
		}
		if strings.Contains(told, "--alone") {
			refused(t, "one provider cannot stop the old pool", append(command, "--confirm", digest)...)
			require.Equal(t, before, contents(t, dir))
			command = append(command, "--alone")
		}
		airpact(t, append(command, "--confirm", digest)...)
		refused(t, "has been founded", append(command, "--confirm", digest)...)
	}
	return told
}

// requireDamageIsLeftOut checks that a survivor falls back on its own copy if a rival's longer one fails the audit.
func requireDamageIsLeftOut(t *testing.T, rival, own string) {
	airpact(t, "successor", "export", "--dir", rival)
	airpact(t, "successor", "export", "--dir", own)
	damaged := filepath.Join(rival, "export")
	files, err := filepath.Glob(filepath.Join(damaged, node.IndexDir, "*"))
	require.NoError(t, err)
	for _, path := range files {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		records := data[disk.RecordsStart(data):] // The spare may have a copy of the name, and damage there loses nothing.
		copy(records, bytes.Replace(records, []byte("halden-1"), []byte("halden-9"), 1))
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	told := airpact(t, "successor", "found", "--dir", own, damaged)
	require.Contains(t, told, "whatever it alone held is lost: "+damaged)
	require.Contains(t, told, "starts from "+own)
}

func requireStops(t *testing.T, n *pool.Node) {
	t.Helper()
	require.NoError(t, n.Start())
	select {
	case <-n.Exited():
	case <-time.After(patience):
	}
	require.Contains(t, n.LastWords(), "left for a successor", n.Name)
}

func TestASurvivorThatMissedNewKeysFoundsTheSameSuccessor(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1})
	sky, corvid := filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid")
	p.Node("corvid-1").Kill()
	for _, id := range []string{"skyledger", "halden"} {
		dir := filepath.Join(p.Dir, id)
		airpact(t, "charter", "rotate-key", "--dir", dir, id+"-1")
		file(t, operator(t, memberOf(t, dir)), len(id))
		awaitStatus(t, operator(t, memberOf(t, dir)), "it votes again", votes)
	}
	// The survivor's copy must begin at a snapshot that is signed with the new keys.
	snapshot := filepath.Join(p.Node("skyledger-1").Dir, node.IndexDir, "snapshot")
	rotated := time.Now()
	airpact(t, "charter", "rotate-key", "--dir", filepath.Join(p.Dir, "tessel"))
	eventually(t, "a snapshot is saved", func() error {
		info, err := os.Stat(snapshot)
		if err == nil && info.ModTime().Before(rotated) {
			return errors.New("it is an old one")
		}
		return err
	})
	for _, n := range p.Nodes {
		n.Kill()
	}
	require.Contains(t, foundSuccessor(t, sky, corvid), "starts from ")

	successor, err := node.ReadCharter(filepath.Join(p.Node("corvid-1").Dir, node.CharterFile))
	require.NoError(t, err)
	var card charter.Provider
	require.NoError(t, node.ReadJSON(filepath.Join(corvid, pool.CardFile), &card))
	require.Equal(t, successor.Provider("corvid").Keys(), card.Keys())
}

func TestTwoSurvivorsOfFiveFoundASuccessor(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 2})
	clients, ctx := operators(t, p.Describe()), patient(t)
	sky, corvid := filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid")
	survivors, gone := []string{"skyledger", "corvid"}, []string{"halden", "tessel", "meridian"}
	issued, err := clients["corvid"].WithToken(memberOf(t, corvid).Credentials.Provider).IssueCredential(ctx, client.CredentialRequest{Operator: "medic"})
	require.NoError(t, err)
	medic, request, flown := clients["corvid"].WithToken(issued.Token), plan(9001), plan(9003)
	request.Details, flown.Volumes[0].Start = json.RawMessage(insulin), time.Now()
	kept, err := medic.File(ctx, "kept", request)
	require.NoError(t, err)
	_, err = medic.Subscribe(ctx, "pad", client.SubscriptionRequest{Area: plan(9002).Volumes[0].Area()})
	require.NoError(t, err)
	require.NoError(t, errOf(clients["tessel"].File(ctx, "flown", flown)))
	aloft, err := clients["tessel"].Activate(ctx, "flown")
	require.NoError(t, err)
	backup := filepath.Join(t.TempDir(), "book.backup")
	airpact(t, "backup", "--dir", corvid, backup)
	tesselsBackup := filepath.Join(t.TempDir(), "book.backup")
	airpact(t, "backup", "--dir", filepath.Join(p.Dir, "tessel"), tesselsBackup)
	oldNode := filepath.Join(t.TempDir(), "corvid-2")
	require.NoError(t, os.CopyFS(oldNode, os.DirFS(p.Node("corvid-2").Dir)))

	// Corvid falls behind, so only its rival's copy is whole. Operators go on trying throughout.
	load := startTraffic(t, clients)
	load.awaitMore(t, slices.Concat(survivors, gone))
	killProvider(p, "corvid")
	load.awaitMore(t, append(gone, "skyledger"))
	for _, id := range gone {
		killProvider(p, id)
		load.stop[id]()
	}
	refused(t, "stop all of this provider's nodes", "successor", "export", "--dir", sky)
	oldKeys := map[string][]byte{}
	for _, path := range []string{filepath.Join(sky, pool.ProviderKeyFile), filepath.Join(p.Node("skyledger-2").Dir, node.KeyFile)} {
		oldKeys[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	for _, n := range p.NodesOf("skyledger") {
		n.Stop()
	}
	requireDamageIsLeftOut(t, sky, corvid)
	told := foundSuccessor(t, sky, corvid)
	require.NotContains(t, told, "starts from "+corvid)
	require.Contains(t, told, "Missing: whatever halden, tessel, meridian cleared")
	require.Contains(t, told, "Any 3 of them that return could still run the old pool")
	for path, key := range oldKeys {
		require.NotContains(t, string(contentsOf(t, sky)), string(key), path)
	}
	nodes := slices.Concat(p.NodesOf("skyledger"), p.NodesOf("corvid"))
	for _, n := range nodes {
		require.NoError(t, n.Start())
	}
	load.awaitMore(t, survivors)
	requireHealthy(t, nodes...)

	// Operators have their flights, details, credentials and subscriptions.
	ctx = patient(t)
	got, err := medic.Flight(ctx, "kept")
	require.NoError(t, err)
	require.JSONEq(t, insulin, string(got.Details))
	stream, err := medic.Events(ctx, client.EventOptions{})
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, errOf(medic.Change(ctx, "kept", kept.Token, plan(9002))))
	require.Equal(t, kept.Reservation, nextOf(t, stream, client.EventChange).Change.Reservation.ID)
	require.NoError(t, errOf(medic.Cancel(ctx, "kept")))
	file(t, clients["skyledger"], 9002)
	refused(t, "is in use", "restore", "--dir", corvid, backup) // The successor knows the backup for its own.

	// A majority of the old pool return, and each stops for good. So does a survivor's old self.
	for _, id := range gone {
		requireStops(t, p.NodesOf(id)[0])
	}
	p.Node("corvid-2").Stop()
	refused(t, "left for a successor by", "node", "--dir", oldNode)
	forgetMarks(t, filepath.Dir(oldNode))

	// A node with an empty disk catches up from the successor's own snapshot.
	require.NoError(t, os.RemoveAll(filepath.Join(p.Node("corvid-2").Dir, node.IndexDir)))
	require.NoError(t, p.Node("corvid-2").Start())
	requireHealthy(t, nodes...)
	cleared := load.finish(t)
	requireAllBlock(t, cleared, clients["corvid"])
	for _, id := range survivors {
		for _, flight := range cleared[id] {
			got, err := clients[id].Flight(patient(t), flight.ID)
			require.NoError(t, err)
			require.Equal(t, flight.Token, got.Token)
		}
	}
	for _, n := range nodes {
		airpact(t, "audit", "--dir", n.Dir)
	}

	// The usual amendment frees what no drone can be using.
	amend(t, []string{sky, corvid}, "--free", "tessel")
	require.NoError(t, errOf(medic.File(patient(t), "in-freed", client.FlightRequest{Volumes: cleared["tessel"][0].Volumes})))
	requireBlocks(t, aloft, medic)

	// A provider that returns joins as one that has lost its key does.
	home := t.TempDir()
	t.Cleanup(func() { forgetMarks(t, home) })
	again := filepath.Join(home, "tessel")
	airpact(t, "init", "provider", "--dir", again, "--id", "tessel", "--node", newPlace(t, "tessel-a"), "--secret-from", filepath.Join(p.Dir, "tessel"))
	amend(t, []string{sky, corvid}, "--admit", filepath.Join(again, pool.CardFile))
	airpact(t, "charter", "export", "--dir", sky, home)
	airpact(t, "init", "join", "--dir", again, filepath.Join(home, node.FirstCharterFile), filepath.Join(home, node.CharterFile))
	background(t, "node", "--dir", filepath.Join(again, "tessel-a"))
	back := operator(t, memberOf(t, again))
	awaitStatus(t, back, "the provider is back", votes)
	airpact(t, "restore", "--dir", again, tesselsBackup)
	require.NoError(t, errOf(operator(t, memberOf(t, again)).End(patient(t), "flown")))

	// An old node stays stopped with no successor in reach.
	for _, n := range nodes {
		n.Stop()
	}
	requireStops(t, p.Node("halden-1"))
}

func TestALoneSurvivorGoesOnButCannotStopTheOthers(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, sky := startKeeping(t, 3)
	clients := operators(t, p.Describe())
	amend(t, []string{sky, filepath.Join(p.Dir, "corvid")}, "--round-trip", "5ms") // The books began under the first charter's.
	rivals := file(t, clients["corvid"], 3)
	requireBlocks(t, rivals, clients["skyledger"])
	restart := func() {
		for _, n := range p.NodesOf("skyledger") {
			require.NoError(t, n.Start())
		}
	}
	stop := func() {
		for _, n := range p.NodesOf("skyledger") {
			n.Stop()
		}
	}
	stop()
	airpact(t, "successor", "export", "--dir", sky)
	restart()
	late := file(t, clients["skyledger"], 4)
	stop()
	refused(t, "export again", "successor", "found", "--dir", sky)

	// One of its copies is lost.
	require.NoError(t, os.RemoveAll(filepath.Join(p.Node("skyledger-3").Dir, node.IndexDir)))
	require.Contains(t, foundSuccessor(t, sky), "cannot stop their nodes")
	for _, n := range p.NodesOf("halden") { // The successor would stop beside a pool that runs.
		n.Pause()
	}
	restart()
	requireBook(t, clients["skyledger"])
	requireBlocks(t, rivals, clients["skyledger"])
	requireBlocks(t, late, clients["skyledger"])
	awaitLogLine(t, p.Node("corvid-1"), "has left this pool for a successor")
	for _, n := range p.NodesOf("halden") {
		n.Resume()
	}
	file(t, clients["corvid"], 5)
	awaitParting(t, p.NodesOf("skyledger")...)
}

// A pool that has lost its majority cannot be upgraded first.
func TestASuccessorIsFoundedFromTheDataOfEachRelease(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/pool-v*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		p, was := unpackPool(t, archive)
		n := p.Nodes[0]
		foundSuccessor(t, filepath.Join(p.Dir, n.Provider))
		require.NoError(t, n.Start())
		requireHealthy(t, n)
		home := nodeClient(t, n)
		for _, flight := range was.Flights {
			got, err := home.Flight(patient(t), flight.ID)
			require.NoError(t, err, archive)
			require.JSONEq(t, string(flight.Details), string(got.Details))
		}
		requireBlocks(t, was.Flights[0], home)
	}
}
