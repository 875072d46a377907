package e2e

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// requireAllBlock checks that every flight that was acknowledged still holds its sky.
func requireAllBlock(t *testing.T, cleared map[string][]*client.Flight, rival *client.Client) {
	t.Helper()
	for _, flights := range cleared {
		for _, flight := range flights {
			requireBlocks(t, flight, rival)
		}
	}
}

func TestAMajorityFreesTheSkyOfAProviderThatHasGone(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	voters := []string{filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid")}
	clients := operators(t, p.Describe())
	gone, rival := clients["halden"], clients["corvid"]
	delete(clients, "halden")
	load := startTraffic(t, clients)

	amend(t, voters, "--authority", "fire=halden")
	credential, err := gone.WithToken(p.Node("halden-1").Credentials().Provider).
		IssueCredential(patient(t), client.CredentialRequest{Operator: "fire", Authority: "fire"})
	require.NoError(t, err)
	closed, booked, flown := plan(9001), plan(9002), plan(9003)
	closed.Volumes[0].Start, closed.Volumes[0].End = time.Now(), departure.AddDate(0, 0, 300)
	booked.Volumes[0].Start, booked.Volumes[0].End = time.Now(), departure.AddDate(0, 0, 360)
	flown.Volumes[0].Start = time.Now()
	_, err = gone.WithToken(credential.Token).PutRestriction(patient(t), uuid.NewString(), "", client.RestrictionRequest{Volumes: closed.Volumes})
	require.NoError(t, err)
	booking, err := gone.File(patient(t), "booked", booked)
	require.NoError(t, err)
	_, err = gone.File(patient(t), "flown", flown)
	require.NoError(t, err)
	aloft, err := gone.Activate(patient(t), "flown")
	require.NoError(t, err)

	refused(t, "is a member", "charter", "propose", "--dir", voters[0], "--free", "halden", "--out", filepath.Join(t.TempDir(), "early.json"))
	killProvider(p, "halden")
	airpact(t, "charter", "apply", "--dir", voters[0], "--forfeit", signedAmendment(t, voters, "--remove", "halden"))
	requireBlocks(t, booking, rival)
	closed.Volumes[0].End = departure
	_, err = rival.File(patient(t), "in-closed", closed)
	require.NotNil(t, client.Refusal(err), "%v", err)

	amend(t, voters, "--free", "halden")
	for id, request := range map[string]client.FlightRequest{"in-closed": closed, "in-booked": booked} {
		_, err = rival.File(patient(t), id, request)
		require.NoError(t, err)
	}
	requireBlocks(t, aloft, rival)
	load.awaitMore(t, []string{"skyledger", "corvid"})
	requireAllBlock(t, load.finish(t), rival)

	// Two of three could not certify the removal, so the pool says that it needs a successor. All else is well.
	for _, n := range []*pool.Node{p.Node("skyledger-1"), p.Node("corvid-1")} {
		status := awaitNode(t, n, "is ready, and agrees with every provider", func(s *client.Status) bool {
			disagrees := slices.ContainsFunc(s.Index.Peers, func(peer client.Peer) bool { return !peer.Agrees })
			return s.Ready && !disagrees && s.Book.Waiting == ""
		})
		require.Contains(t, status.Index.Waiting, "a successor")
		require.Empty(t, slices.Concat(status.Index.Alarms, status.Book.Alarms), n.Name)
	}
}
