package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

// newPlace returns NAME=HOST:PORT with two free ports.
func newPlace(t *testing.T, name string) string {
	port, err := pool.FreeRange(0, 2)
	require.NoError(t, err)
	return fmt.Sprintf("%s=127.0.0.1:%d", name, port)
}

func memberOf(t *testing.T, dir string) client.PoolProvider {
	m, err := pool.OpenMember(dir)
	require.NoError(t, err)
	return m.Describe()
}

// amend proposes at the first of the providers' folders, signs at each, and applies.
func amend(t *testing.T, dirs []string, edits ...string) {
	t.Helper()
	require.Contains(t, airpact(t, "charter", "apply", "--dir", dirs[0], signedAmendment(t, dirs, edits...)), "is in force")
}

// signedAmendment is amend without its last step, and returns the file.
func signedAmendment(t *testing.T, dirs []string, edits ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "amendment.json")
	airpact(t, append([]string{"charter", "propose", "--dir", dirs[0], "--out", path}, edits...)...)
	for _, dir := range dirs {
		refused(t, "good signatures and needs", "charter", "apply", "--dir", dirs[0], path)
		airpact(t, "charter", "sign", "--dir", dir, path)
	}
	return path
}

func awaitStatus(t *testing.T, c *client.Client, what string, holds func(*client.Status) bool) {
	t.Helper()
	eventually(t, what, func() error {
		status, err := c.Status(t.Context())
		if err == nil && !holds(status) {
			return fmt.Errorf("%+v", *status)
		}
		return err
	})
}

func votes(s *client.Status) bool { return s.Ready && s.Voter }

func TestMajorityGovernsALivePool(t *testing.T) {
	t.Parallel()
	regions := pool.Larkmoor()
	p := startPool(t, pool.Options{Nodes: 1, Regions: regions[:3]})
	sky, corvid, halden := filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid"), filepath.Join(p.Dir, "halden")
	clients := operators(t, p.Describe())
	haldens := file(t, clients["halden"], 1)

	// Priority rights, regions, authorities and quotas.
	regions[1].Polygon = regions[4].Polygon
	amend(t, []string{sky, corvid}, "--max-priority", "halden=10", "--regions", writeRegions(t, regions[1]),
		"--authority", "fire=corvid:Fire Service", "--quota", "halden:held_km2_hours=1")
	require.Contains(t, airpact(t, "charter", "show", "--dir", halden), `Authority fire ("Fire Service") publishes through corvid`)
	require.Equal(t, "corvid", file(t, clients["skyledger"], 2).Legs[0].Region)
	urgent, vast := plan(3), plan(5050)
	urgent.Priority, vast.Volumes[0].Circle.RadiusM = 11, 3000
	emergency := clients["halden"].WithToken(memberOf(t, halden).Credentials.Emergency)
	for _, request := range []client.FlightRequest{urgent, vast} {
		_, err := emergency.File(patient(t), "too-much", request)
		require.Equal(t, http.StatusForbidden, client.StatusOf(err), "%v", err)
	}

	// A newcomer makes its own keys, and is admitted.
	home := t.TempDir()
	t.Cleanup(func() { forgetMarks(t, home) })
	tessel := filepath.Join(home, "tessel")
	airpact(t, "init", "provider", "--dir", tessel, "--id", "tessel", "--region", writeRegions(t, regions[3]), "--node", newPlace(t, "tessel-1"))
	amend(t, []string{corvid, halden}, "--admit", filepath.Join(tessel, pool.CardFile))
	airpact(t, "charter", "export", "--dir", sky, home)
	airpact(t, "init", "join", "--dir", tessel, filepath.Join(home, node.FirstCharterFile), filepath.Join(home, node.CharterFile))
	background(t, "node", "--dir", filepath.Join(tessel, "tessel-1"))
	newcomer := operator(t, memberOf(t, tessel))
	awaitStatus(t, newcomer, "the newcomer votes", votes)
	requireBlocks(t, haldens, newcomer)

	// A removed provider files nothing more, and its reservations still block.
	amend(t, []string{sky, corvid, tessel}, "--remove", "halden")
	removed, err := p.Node("halden-1").Client(memberOf(t, halden).Credentials.Operator)
	require.NoError(t, err)
	_, err = removed.File(patient(t), "after-removal", plan(4))
	require.Error(t, err)
	file(t, newcomer, 4)
	requireBlocks(t, haldens, clients["corvid"])

	// Its seat is gone too: two of the remaining three are a majority.
	p.Node("halden-1").Kill()
	p.Node("skyledger-1").Kill()
	requireBlocks(t, file(t, newcomer, 5), clients["corvid"])
}

func TestARepeatedAmendmentSucceedsOnceItsNewcomerHasNewKeys(t *testing.T) {
	p, _, dirs := startThree(t)
	home := t.TempDir()
	t.Cleanup(func() { forgetMarks(t, home) })
	tessel := filepath.Join(home, "tessel")
	airpact(t, "init", "provider", "--dir", tessel, "--id", "tessel", "--region", writeRegions(t, pool.Larkmoor()[3]), "--node", newPlace(t, "tessel-1"))
	admission := signedAmendment(t, dirs, "--admit", filepath.Join(tessel, pool.CardFile))
	airpact(t, "charter", "apply", "--dir", dirs[0], admission)
	airpact(t, "charter", "export", "--dir", dirs[0], home)
	airpact(t, "init", "join", "--dir", tessel, filepath.Join(home, node.FirstCharterFile), filepath.Join(home, node.CharterFile))
	background(t, "node", "--dir", filepath.Join(tessel, "tessel-1"))
	awaitStatus(t, operator(t, memberOf(t, tessel)), "the newcomer votes", votes)
	airpact(t, "charter", "rotate-key", "--dir", tessel)
	airpact(t, "charter", "rotate-key", "--dir", tessel, "tessel-1")
	require.Contains(t, airpact(t, "charter", "apply", "--dir", filepath.Join(p.Dir, "halden"), admission), "is in force")
}

func TestProviderChangesItsKeysAndNodesAlone(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	t.Cleanup(func() { forgetMarks(t, p.Dir) })
	sky, corvid := filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid")
	request := plan(1)
	request.Details = json.RawMessage(`{"payload":"insulin"}`)
	_, err := operator(t, memberOf(t, sky)).File(patient(t), "kept", request)
	require.NoError(t, err)

	// The old provider key is worthless once it is replaced.
	keyFile := filepath.Join(sky, pool.ProviderKeyFile)
	oldKey, err := os.ReadFile(keyFile)
	require.NoError(t, err)
	airpact(t, "charter", "rotate-key", "--dir", sky)
	require.NoError(t, errors.Join(os.Rename(keyFile, keyFile+".aside"), os.WriteFile(keyFile, oldKey, 0o600)))
	refused(t, "is not the key that the charter lists", "charter", "rotate-key", "--dir", sky, "skyledger-1")
	require.NoError(t, os.Rename(keyFile+".aside", keyFile))
	amend(t, []string{sky, corvid}, "--round-trip", "20ms")

	airpact(t, "charter", "rotate-key", "--dir", sky, "skyledger-1")
	file(t, operator(t, memberOf(t, sky)), 2)
	require.NoFileExists(t, filepath.Join(sky, "skyledger-1", node.KeyFile+node.NextSuffix))

	// A new node replaces the only one, and inherits the book and the seat.
	refused(t, "is the last node", "charter", "retire-node", "--dir", sky, "skyledger-1")
	refused(t, "already has a node named", "charter", "add-node", "--dir", sky, newPlace(t, "corvid-1"))
	airpact(t, "charter", "add-node", "--dir", sky, newPlace(t, "skyledger-2"))
	background(t, "node", "--dir", filepath.Join(sky, "skyledger-2"))
	successor := operator(t, memberOf(t, sky)).At(1)
	awaitStatus(t, successor, "the new node is ready", func(s *client.Status) bool { return s.Ready && s.Book.Voter })
	airpact(t, "charter", "retire-node", "--dir", sky, "skyledger-1")
	awaitStatus(t, successor, "the new node has the seat", votes)
	p.Node("skyledger-1").Stop()
	p.Node("halden-1").Kill()
	got, err := successor.Flight(patient(t), "kept")
	require.NoError(t, err)
	require.JSONEq(t, string(request.Details), string(got.Details))
	file(t, successor, 3)
	for _, n := range p.Nodes {
		airpact(t, "audit", "--dir", n.Dir) // Honest changes of keys must raise no alarm.
	}
}

func TestProviderRecoversFromLostMachines(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Regions: pool.Larkmoor()[:3]})
	sky := filepath.Join(p.Dir, "skyledger")
	request := plan(1)
	request.Details = json.RawMessage(`{"payload":"insulin"}`)
	survivor := operator(t, memberOf(t, sky)).At(2)
	_, err := survivor.File(patient(t), "kept", request)
	require.NoError(t, err)
	backup := filepath.Join(t.TempDir(), "book.backup")
	airpact(t, "backup", "--dir", sky, backup)
	requireKept := func(c *client.Client) {
		got, err := c.Flight(patient(t), "kept")
		require.NoError(t, err)
		require.JSONEq(t, string(request.Details), string(got.Details))
	}

	// Two of three machines are gone, keys and all, and the book's majority with them.
	lost := p.NodesOf("skyledger")[:2]
	for _, n := range lost {
		n.Kill()
		require.NoError(t, errors.Join(os.RemoveAll(n.Dir), node.RemoveMarks(n.Dir)))
	}
	for _, n := range lost {
		airpact(t, "charter", "retire-node", "--dir", sky, n.Name)
		airpact(t, "charter", "add-node", "--dir", sky, newPlace(t, n.Name))
		require.NoError(t, n.Start())
	}
	for i := range 3 {
		c := operator(t, memberOf(t, sky)).At(i)
		file(t, c, 10+i)
		requireKept(c)
	}

	// Every copy of the book is lost, after two of its founders have retired.
	for _, n := range lost {
		awaitStatus(t, survivor, "the book is ready", func(s *client.Status) bool { return s.Ready })
		airpact(t, "charter", "retire-node", "--dir", sky, n.Name)
		awaitStatus(t, survivor, "the book drops "+n.Name, func(s *client.Status) bool {
			return !slices.ContainsFunc(s.Book.Peers, func(seat client.Peer) bool { return seat.Node == n.Name })
		})
		n.Stop()
	}
	last := p.Node("skyledger-3")
	last.Kill()
	emptyData(t, last)
	require.NoError(t, last.Start())
	foundBook(t, sky, survivor)
	airpact(t, "restore", "--dir", sky, backup)
	requireKept(operator(t, memberOf(t, sky)))
}
