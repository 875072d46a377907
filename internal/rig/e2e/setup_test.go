package e2e

import (
	"crypto/x509"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

func TestProvidersFoundAPoolFromPublicCards(t *testing.T) {
	t.Parallel()
	home, machines, public := t.TempDir(), t.TempDir(), t.TempDir()
	t.Cleanup(func() { forgetMarks(t, machines) })
	certificate, err := node.NewCertificate(home, "given", "127.0.0.1")
	require.NoError(t, err)
	ids, regions := []string{"skyledger", "corvid-ops"}, writeRegions(t, pool.Larkmoor()...)
	first := filepath.Join(public, node.FirstCharterFile)
	combine := []string{"init", "charter", "--out", first}
	for _, id := range ids {
		args := []string{"init", "provider", "--dir", filepath.Join(home, id), "--id", id, "--region", regions, "--node", newPlace(t, id+"-1"),
			"--tls-cert", filepath.Join(home, node.CertFile), "--tls-key", filepath.Join(home, node.CertKeyFile)}
		airpact(t, args...)
		refused(t, "is not empty", args...)
		combine = append(combine, filepath.Join(home, id, pool.CardFile))
	}
	refused(t, "has no charter yet", "node", "--dir", filepath.Join(home, ids[0], ids[0]+"-1"))
	airpact(t, combine...)

	altered, err := node.ReadCharter(first)
	require.NoError(t, err)
	altered.Providers[0].Nodes[0].Key[0]++
	refused(t, "do not use this charter", "init", "join", "--dir", filepath.Join(home, ids[0]), writeFile(t, string(altered.JSON())))

	var providers []client.PoolProvider
	for _, id := range ids {
		airpact(t, "init", "join", "--dir", filepath.Join(home, id), first)
		require.NoError(t, os.Rename(filepath.Join(home, id, id+"-1"), filepath.Join(machines, id)))
		background(t, "node", "--dir", filepath.Join(machines, id))
		own, err := client.ReadPool(filepath.Join(home, id, pool.File))
		require.NoError(t, err)
		require.NotContains(t, string(contentsOf(t, public)), own.Providers[0].Credentials.Provider)
		providers = append(providers, own.Providers[0])
	}
	require.NotContains(t, string(contentsOf(t, public)), "PRIVATE")

	for i := range providers {
		providers[i].Nodes[0].Certificate = certificate
	}
	requireBlocks(t, file(t, operator(t, providers[0]), 1), operator(t, providers[1]))
	unpinned, err := client.New(client.Config{URLs: providers[0].URLs(), NoRetry: true})
	require.NoError(t, err)
	_, err = unpinned.Status(patient(t))
	require.ErrorAs(t, err, new(x509.UnknownAuthorityError))
}

func TestBackupBringsBackALostBook(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	sky, corvid := filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid")
	c, request := operator(t, memberOf(t, sky)), plan(1)
	request.Details = json.RawMessage(`{"payload":"insulin"}`)
	flight, err := c.File(patient(t), "kept", request)
	require.NoError(t, err)
	acme := c.WithToken(strings.TrimSpace(airpact(t, "credentials", "issue", "acme", "--dir", p.Dir)))
	backup := filepath.Join(t.TempDir(), "book.backup")
	airpact(t, "backup", "--dir", sky, backup)

	refused(t, "holds a copy of the book", "charter", "found-book", "--dir", sky)
	lost := p.Node("skyledger-1")
	lost.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(lost.Dir, node.DataDir)))
	require.NoError(t, node.RemoveMarks(lost.Dir))
	require.NoError(t, lost.Start())
	foundBook(t, sky, c)
	requireBlocks(t, flight, operator(t, memberOf(t, corvid)))
	require.Contains(t, airpact(t, "status", "--dir", p.Dir), "waiting for a restore")

	whole, err := os.ReadFile(backup)
	require.NoError(t, err)
	refused(t, "unusable backup", "restore", "--dir", sky, writeFile(t, string(whole[:len(whole)-1])))
	refused(t, "belongs to another", "restore", "--dir", corvid, backup)
	require.Contains(t, airpact(t, "restore", "--dir", sky, backup), "airpact credentials confirm")
	_, err = acme.File(patient(t), "refused", plan(2))
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(err))
	airpact(t, "credentials", "confirm", "--dir", p.Dir, "--provider", "skyledger", "--all")
	file(t, acme, 2)
	got, err := operator(t, memberOf(t, sky)).Flight(patient(t), "kept")
	require.NoError(t, err)
	require.JSONEq(t, string(request.Details), string(got.Details))
}

// foundBook checks that a node with an empty disk founds no book by itself, and has it found one.
func foundBook(t *testing.T, dir string, c *client.Client) {
	awaitStatus(t, c, "the book waits", func(s *client.Status) bool {
		require.False(t, s.Book.Ready)
		return s.Index.Ready && s.Book.Waiting != ""
	})
	airpact(t, "charter", "found-book", "--dir", dir)
}
