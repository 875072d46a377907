package e2e

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestABackupFromARestartedNodeWithNoPoolHasItsLastClearance(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	t.Cleanup(func() { forgetMarks(t, p.Dir) })
	own := operators(t, p.Describe())["corvid"].WithCertified() // Of three seats, every one has then synced it.
	file(t, own, 1)
	last := file(t, own, 2)
	for _, n := range p.Nodes {
		n.Kill()
	}
	require.NoError(t, p.Node("corvid-1").Start())
	path := filepath.Join(t.TempDir(), "book.backup")
	id, err := index.ParseID(last.Reservation)
	require.NoError(t, err)
	requireEntry := func(flags ...string) {
		airpact(t, append([]string{"backup", "--dir", filepath.Join(p.Dir, "corvid"), path}, flags...)...)
		saved, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Contains(saved, append([]byte("z1"), id[:]...)), "one of the backup's listings has the flight")
	}
	requireEntry()
	refused(t, "stop all of this provider's nodes", "backup", "--stopped", "--dir", filepath.Join(p.Dir, "corvid"), path)
	p.Node("corvid-1").Kill()
	requireEntry("--stopped")
	require.Contains(t, airpact(t, "verify-backup", "--dir", filepath.Join(p.Dir, "corvid"), path), "acknowledged before", "or a restore would mark all the past as lost")
}

func startThreeOfThree(t *testing.T) (p *pool.Pool, own, atMirror *client.Client) {
	effort.NeedsFull(t)
	t.Parallel()
	p = startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:3]})
	t.Cleanup(func() { forgetMarks(t, p.Dir) })
	awaitAssurance(t, client.Certified, p.Nodes...)
	mirror := p.Node("corvid-3")
	atMirror, err := client.New(client.Config{URLs: []string{mirror.URL}, Token: mirror.Credentials().Provider, NoRetry: true})
	require.NoError(t, err)
	t.Cleanup(atMirror.Close)
	return p, operators(t, p.Describe())["corvid"].WithCertified(), atMirror
}

func TestABackupFromAMirrorWithNoPoolHasWhatOnlyItsSiblingsStored(t *testing.T) {
	p, own, atMirror := startThreeOfThree(t)
	file(t, nodeClient(t, p.Node("corvid-3")), 1)
	p.Node("corvid-3").Stop()
	id, err := index.ParseID(file(t, own, 2).Reservation)
	require.NoError(t, err)
	for _, n := range p.Nodes {
		n.Kill()
	}
	for _, name := range []string{"corvid-1", "corvid-2", "corvid-3"} {
		require.NoError(t, p.Node(name).Start())
	}
	var saved bytes.Buffer
	eventually(t, "the mirror gives a backup", func() error { return atMirror.Backup(patient(t), &saved) })
	require.True(t, bytes.Contains(saved.Bytes(), append([]byte("z1"), id[:]...)), "one of the backup's listings has the flight")
}

func TestABackupWithNoPoolIsRefusedWithoutEveryLog(t *testing.T) {
	p, own, atMirror := startThreeOfThree(t)
	p.Node("corvid-1").Stop()
	file(t, own, 1) // The book goes on without that node.
	for _, n := range p.Nodes {
		if n.Provider != "corvid" {
			n.Kill()
		}
	}
	eventually(t, "the mirror names the node", func() error {
		if err := atMirror.Backup(patient(t), io.Discard); err == nil || !strings.Contains(err.Error(), "corvid-1: it does not answer") {
			return errors.Join(errors.New("it does not"), err)
		}
		return nil
	})
	dir, path := filepath.Join(p.Dir, "corvid"), filepath.Join(t.TempDir(), "book.backup")
	airpact(t, "backup", "--accept-loss", "--dir", dir, path)

	for _, n := range p.Nodes {
		n.Kill()
	}
	require.NoError(t, os.RemoveAll(filepath.Join(p.Node("corvid-1").Dir, node.DataDir)))
	refused(t, "--accept-loss", "backup", "--stopped", "--dir", dir, path)
	airpact(t, "backup", "--stopped", "--accept-loss", "--dir", dir, path)
}

func TestABackupIsTakenWhileThePoolAndTheBookHaveStopped(t *testing.T) {
	p, own, atMirror := startThreeOfThree(t)
	id, err := index.ParseID(file(t, own, 1).Reservation)
	require.NoError(t, err)
	require.NoError(t, atMirror.Backup(patient(t), io.Discard)) // The mirror has then applied all.
	for _, n := range p.Nodes {
		if n.Provider != "corvid" {
			n.Kill()
		}
	}
	dir, path := filepath.Join(p.Dir, "corvid"), filepath.Join(t.TempDir(), "book.backup")
	for _, name := range []string{"corvid-1", "corvid-2"} { // The book takes no writes, and then has no majority.
		p.Node(name).Kill()
		airpact(t, "backup", "--accept-loss", "--dir", dir, path)
		saved, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Contains(saved, append([]byte("z1"), id[:]...)))
		proof := airpact(t, "verify-backup", "--dir", dir, path)
		require.Contains(t, proof, "acknowledged before")
		require.NotContains(t, proof, "no id or details")
	}
	require.Equal(t, http.StatusServiceUnavailable, client.StatusOf(atMirror.BackupAcceptingLoss(patient(t), io.Discard)), "a credential is not enough")
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(atMirror.BackupOfStoppedBook(patient(t), "9999999999.forged", io.Discard)))
}

func TestAProvidersFolderInALocalPoolServesItsCommands(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:2]})
	dir := filepath.Join(p.Dir, "corvid")
	airpact(t, "credentials", "issue", "ada", "--dir", dir)
	require.Contains(t, airpact(t, "credentials", "list", "--dir", p.Dir, "--provider", "corvid"), "ada")
	airpact(t, "credentials", "confirm", "--all", "--dir", dir)
	require.Contains(t, airpact(t, "status", "--dir", dir), "corvid-1")
}

func TestABackupFromStoppedFoldersKeepsAnUnansweredWriteApart(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	effort.Undisturbed(t, backUpAnUnansweredWrite)
}

func backUpAnUnansweredWrite(t *testing.T) {
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	t.Cleanup(func() { forgetMarks(t, p.Dir) })
	status, err := nodeClient(t, p.Nodes[0]).Status(patient(t))
	require.NoError(t, err)
	leader := p.Node(status.Leader)
	flight := file(t, nodeClient(t, leader), 1)
	once, err := client.New(client.Config{URLs: []string{leader.URL}, Token: leader.Credentials().Operator, NoRetry: true})
	require.NoError(t, err)
	defer once.Close()
	file(t, once, 2) // With this entry, the leader saves that the first is committed.
	for _, n := range p.Nodes {
		if n != leader {
			pauseWholly(t, n)
		}
	}
	answer := client.StatusOf(errOf(once.Cancel(patient(t), flight.ID)))
	if answer == http.StatusServiceUnavailable {
		effort.Stalled(t, "the leader proposed nothing before it lost its majority")
	}
	require.Equal(t, http.StatusGatewayTimeout, answer)
	for _, n := range p.Nodes {
		n.Kill()
	}

	path := filepath.Join(t.TempDir(), "book.backup")
	airpact(t, "backup", "--stopped", "--dir", filepath.Dir(leader.Dir), path)
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	id, err := index.ParseID(flight.Reservation)
	require.NoError(t, err)
	require.Equal(t, 2, bytes.Count(saved, append([]byte("z1"), id[:]...)), "each listing has a version of the flight")
}

// pauseWholly returns once every thread of a node has stopped. On a busy machine some run on after the signal is sent, and can acknowledge a write.
func pauseWholly(t *testing.T, n *pool.Node) {
	n.Pause()
	var status syscall.WaitStatus
	_, err := syscall.Wait4(n.PID(), &status, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.True(t, status.Stopped())
}
