package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func writeRegions(t *testing.T, regions ...pool.Region) string {
	var features []any
	for _, r := range regions {
		features = append(features, map[string]any{
			"type": "Feature", "properties": map[string]any{"name": r.Name},
			"geometry": map[string]any{"type": "Polygon", "coordinates": []any{append(r.Polygon, r.Polygon[0])}},
		})
	}
	text, err := json.Marshal(map[string]any{"type": "FeatureCollection", "features": features})
	require.NoError(t, err)
	return writeFile(t, string(text))
}

// up runs 'airpact up' and waits for its pool.json.
func up(t *testing.T, dir string, args ...string) (*process, *client.Pool) {
	path := filepath.Join(dir, pool.File)
	require.NoError(t, os.RemoveAll(path))
	t.Cleanup(func() { forgetMarks(t, dir) })
	p := background(t, append([]string{"up", "--dir", dir}, args...)...)
	var described *client.Pool
	eventually(t, "up writes pool.json", func() (err error) {
		require.Empty(t, p.exited, "up has ended")
		described, err = client.ReadPool(path)
		return err
	})
	return p, described
}

// forgetMarks checks the logs of the nodes under dir, and removes what they keep in shared memory.
func forgetMarks(t *testing.T, dir string) {
	for _, pattern := range []string{"*", "*/*"} {
		configs, _ := filepath.Glob(filepath.Join(dir, pattern, node.ConfigFile))
		for _, config := range configs {
			checkLog(t, filepath.Join(filepath.Dir(config), pool.LogFile))
			require.NoError(t, node.RemoveMarks(filepath.Dir(config)))
		}
	}
}

func TestUpStopsItsNodesAndResumes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first, described := up(t, dir, "--port", "0", "--nodes", "2", "--regions", writeRegions(t, pool.Larkmoor()[:3]...))
	info, err := os.Stat(filepath.Join(dir, pool.File))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	require.Len(t, described.Providers, 3)
	require.Equal(t, "corvid-ops-2", described.Providers[1].Nodes[1].Name)

	clients := operators(t, described)
	request := plan(1)
	request.Details = json.RawMessage(`{"payload":"insulin"}`)
	flight, err := clients["skyledger"].File(patient(t), "kept", request)
	require.NoError(t, err)

	mirror := described.Providers[2].Nodes[1]
	refused(t, "is in use by process "+strconv.Itoa(first.Process.Pid), "up", "--dir", dir)
	refused(t, "is in use by process "+strconv.Itoa(mirror.PID), "node", "--dir", mirror.Dir)

	// A node that dies stays dead, and one started by hand is not up's to stop.
	require.NoError(t, syscall.Kill(mirror.PID, syscall.SIGKILL))
	byHand := background(t, "node", "--dir", mirror.Dir)
	file(t, clients["halden-air"].At(1), 2)
	require.NoError(t, first.interrupt())
	for _, provider := range described.Providers {
		for _, n := range provider.Nodes {
			require.ErrorIs(t, syscall.Kill(n.PID, 0), syscall.ESRCH, n.Name)
		}
	}

	_, resumed := up(t, dir)
	require.Equal(t, described.Providers[0].Credentials, resumed.Providers[0].Credentials)
	require.Equal(t, byHand.Process.Pid, resumed.Providers[2].Nodes[1].PID)
	got, err := clients["skyledger"].Flight(patient(t), "kept")
	require.NoError(t, err)
	require.JSONEq(t, string(request.Details), string(got.Details))
	requireBlocks(t, flight, clients["corvid-ops"])
	require.NoError(t, byHand.interrupt())
}

func TestPoolOfOneProvider(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, described := up(t, dir, "--port", "0", "--nodes", "2", "--regions", writeRegions(t, pool.Larkmoor()[0]))
	c := operator(t, described.Providers[0])
	requireBlocks(t, file(t, c, 1), c)
	refused(t, "needs three seats to move one", "charter", "retire-node", "--dir", filepath.Join(dir, "skyledger"), "skyledger-1")
}

func TestUpRefusesBadInputAndLeavesNoPool(t *testing.T) {
	t.Parallel()
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer busy.Close()
	flat := pool.Region{Name: "Flat", Polygon: []client.LngLat{{0, 0}, {1, 0}, {0, 0}}}
	one := pool.Larkmoor()[0]
	for why, args := range map[string][]string{
		"address already in use":             {"--port", fmt.Sprint(busy.Addr().(*net.TCPAddr).Port)},
		"--port must be from":                {"--port", "65530"},
		"--nodes must be at least 1":         {"--nodes", "0"},
		"no such file":                       {"--regions", filepath.Join(t.TempDir(), "missing")},
		"is not a GeoJSON FeatureCollection": {"--regions", writeFile(t, "{")},
		"has no features":                    {"--regions", writeFile(t, `{"type":"FeatureCollection","features":[]}`)},
		`needs the property "name"`:          {"--regions", writeRegions(t, pool.Region{Polygon: one.Polygon})},
		"give each its own name":             {"--regions", writeRegions(t, one, one)},
		"provider flat":                      {"--regions", writeRegions(t, one, flat)},
	} {
		dir := t.TempDir()
		refused(t, why, append([]string{"up", "--dir", dir, "--port", "0"}, args...)...)
		require.NoDirExists(t, filepath.Join(dir, one.ID))
	}
	refused(t, "is not a node's folder", "node", "--dir", t.TempDir())
}
