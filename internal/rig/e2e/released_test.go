package e2e

import (
	"archive/zip"
	"cmp"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

// smallSnapshots makes a node save its first snapshot after a hundred or so flights.
const smallSnapshots = "AIRPACT_SNAPSHOT_BYTES=65536"

const answersFile = "answers.json"

// answers is what a release told its clients, saved beside the folders that it wrote.
type answers struct {
	Stopped      time.Time
	Flights      []*client.Flight // all the first provider's; the last ones are only in the logs
	Cancelled    *client.Flight
	Subscription *client.Subscription
	Credential   *client.Credential
	Issued       *client.Flight // filed with Credential
	Revoked      *client.Credential
	Version6     *answersOf6 `json:",omitempty"` // nil before v0.6.0
}

// Each archive in testdata is a whole pool, as that release left it. Its keys
// and credentials are good in that pool only.
func TestOpensTheDataOfEachRelease(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/pool-*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			p, was := unpackPool(t, archive)
			require.NoError(t, p.Start(patient(t)))
			requireAnswers(t, p, was)
			if was.Version6 != nil {
				requireAnswersOf6(t, p, was.Version6)
			}
			requireHealthy(t, p.Nodes...)
		})
	}
}

func requireAnswers(t *testing.T, p *pool.Pool, was answers) {
	home, rival := nodeClient(t, p.Nodes[0]), nodeClient(t, p.Nodes[1])
	for _, flight := range was.Flights {
		requireFlight(t, home, flight)
	}
	requireFlight(t, home, was.Cancelled)
	requireFlight(t, home.WithToken(was.Credential.Token), was.Issued)
	requireBlocks(t, was.Flights[0], rival)
	requireBlocks(t, was.Flights[len(was.Flights)-1], rival)

	_, err := home.WithToken(was.Revoked.Token).FlightsPage(patient(t), "")
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(err), "%v", err)
	freed := client.FlightRequest{Volumes: was.Cancelled.Volumes}
	_, err = home.File(patient(t), was.Cancelled.ID, freed)
	require.Equal(t, http.StatusGone, client.StatusOf(err), "%v", err)
	_, err = rival.File(patient(t), "in-freed-sky", freed)
	require.NoError(t, err)

	var subscriptions []client.Subscription
	for s, err := range home.Subscriptions(patient(t)) {
		require.NoError(t, err)
		subscriptions = append(subscriptions, s)
	}
	require.Equal(t, []client.Subscription{*was.Subscription}, subscriptions)
}

func requireFlight(t *testing.T, c *client.Client, want *client.Flight) {
	got, err := c.Flight(patient(t), want.ID)
	require.NoError(t, err)
	require.JSONEq(t, string(want.Details), string(got.Details))
	require.EqualValues(t, "certified", got.Assurance)
	require.Equal(t, want.Pass == "", got.Pass == "") // A pass is made afresh, in the present format.
	got.Details, got.Assurance, got.Pass = want.Details, want.Assurance, want.Pass
	require.Equal(t, want, got)
}

func nodeClient(t *testing.T, n *pool.Node) *client.Client {
	return operator(t, client.PoolProvider{Credentials: n.Credentials(), Nodes: []client.PoolNode{{URL: n.URL}}})
}

// unpackPool lays out an archived pool on free ports, with its clocks set back
// to when it stopped, so that nothing in it has expired.
func unpackPool(t *testing.T, archive string) (p *pool.Pool, was answers) {
	program, dir := binary(t), t.TempDir()
	files, err := zip.OpenReader(archive)
	require.NoError(t, err)
	defer files.Close()
	require.NoError(t, os.CopyFS(dir, files))
	require.NoError(t, node.ReadJSON(filepath.Join(dir, answersFile), &was))

	p, err = pool.Open(dir)
	require.NoError(t, err)
	port, err := pool.FreeRange(0, 2*len(p.Nodes))
	require.NoError(t, err)
	routes, urls := map[string]string{}, map[string]string{}
	for i, n := range p.Nodes {
		config, err := node.ReadConfig(n.Dir)
		require.NoError(t, err)
		config.ListenAPI, config.ListenPeers = fmt.Sprint("127.0.0.1:", port+2*i), fmt.Sprint("127.0.0.1:", port+2*i+1)
		routes[n.Name], urls[n.Name] = config.ListenPeers, "http://"+config.ListenAPI
		require.NoError(t, config.Write(n.Dir))
	}

	p, err = pool.Open(dir)
	require.NoError(t, err)
	adopt(t, p, program)
	offset := writeFile(t, time.Until(was.Stopped).String())
	for _, n := range p.Nodes {
		n.URL, n.Args = urls[n.Name], []string{"--clock-offset-file", offset}
		require.NoError(t, n.SetPeerRoutes(routes))
	}
	return p, was
}

// TestArchiveARelease makes an archive for the test above. See CONTRIBUTING.md.
func TestArchiveARelease(t *testing.T) {
	version := os.Getenv("AIRPACT_ARCHIVE")
	if version == "" {
		t.Skip("set AIRPACT_ARCHIVE to a version, and AIRPACT_OLD_BINARY to its program")
	}
	p := newOldPool(t, lastRelease(t), 3, 1)
	nameZones(t, p)
	require.NoError(t, p.Start(patient(t)))
	home := nodeClient(t, p.Nodes[0])
	was := makeRecords(t, home, home.WithToken(p.Nodes[0].Credentials().Provider))
	was.Version6 = makeRecordsOf6(t, p)

	restart := func(env ...string) {
		p.Stop()
		for _, n := range p.Nodes {
			n.Env = env
		}
		require.NoError(t, p.Start(patient(t)))
	}
	restart(smallSnapshots)
	for !hasSnapshots(p.Nodes[0]) {
		was.Flights = append(was.Flights, fileWithDetails(t, home, 10+len(was.Flights)))
		time.Sleep(20 * time.Millisecond)
	}
	restart()
	for range 10 {
		was.Flights = append(was.Flights, fileWithDetails(t, home, 10+len(was.Flights)))
	}
	was.Version6.complete(t, p.Nodes[0])
	for _, n := range p.Nodes {
		n.Kill() // The next release must cope with a log that was never closed.
	}
	was.Stopped = time.Now().UTC()
	require.NoError(t, node.WriteJSON(filepath.Join(p.Dir, answersFile), was))
	zipPool(t, p.Dir, "testdata/pool-"+version+".zip")
}

func makeRecords(t *testing.T, home, admin *client.Client) (was answers) {
	var err error
	was.Subscription, err = home.Subscribe(patient(t), "watch", client.SubscriptionRequest{Area: plan(0).Volumes[0].Area()})
	require.NoError(t, err)
	was.Credential, err = admin.IssueCredential(patient(t), client.CredentialRequest{Operator: "medic", MaxPriority: 10})
	require.NoError(t, err)
	was.Revoked, err = admin.IssueCredential(patient(t), client.CredentialRequest{Operator: "former"})
	require.NoError(t, err)
	require.NoError(t, admin.RevokeCredential(patient(t), was.Revoked.ID))
	was.Issued = fileWithDetails(t, home.WithToken(was.Credential.Token), 1)
	cancelled, err := home.Cancel(patient(t), fileWithDetails(t, home, 2).ID)
	require.NoError(t, err)
	was.Cancelled, err = home.Flight(patient(t), cancelled.ID)
	require.NoError(t, err)
	return was
}

// fileWithDetails returns the flight as it reads back.
func fileWithDetails(t *testing.T, c *client.Client, number int) *client.Flight {
	id, request := fmt.Sprint("flight-", number), plan(number)
	request.Details = fmt.Appendf(nil, `{"parcel":%d,"note":%q}`, number, strings.Repeat("fragile ", 50))
	_, err := c.File(patient(t), id, request)
	require.NoError(t, err)
	flight, err := c.Flight(patient(t), id)
	require.NoError(t, err)
	return flight
}

func hasSnapshots(n *pool.Node) bool {
	_, indexErr := os.Stat(filepath.Join(n.Dir, node.IndexDir, "snapshot"))
	_, bookErr := os.Stat(filepath.Join(n.Dir, node.BookDir, "snapshot"))
	return cmp.Or(indexErr, bookErr) == nil
}

// zipPool leaves out the files that name this machine's paths and processes.
func zipPool(t *testing.T, dir, archive string) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == pool.LogFile || entry.Name() == pool.File || filepath.Ext(path) == ".pid") {
			return os.Remove(path)
		}
		return err
	}))
	file, err := os.Create(archive)
	require.NoError(t, err)
	w := zip.NewWriter(file)
	require.NoError(t, cmp.Or(w.AddFS(os.DirFS(dir)), w.Close(), file.Close()))
}
