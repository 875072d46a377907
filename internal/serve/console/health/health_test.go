package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/replica/core"
)

// account is that of a provider's seat in a healthy pool of a, b and c, which a leads.
func account(provider string) client.Status {
	s := client.Status{Provider: provider, Leader: "a-1"}
	s.Index = client.LogStatus{Commit: 100, Certified: 100, Checkpoint: &client.Checkpoint{Index: 90, Hash: "same", AgeS: 1}}
	for _, party := range []string{"a", "b", "c"} {
		s.Index.Peers = append(s.Index.Peers, client.Peer{Party: party, Node: party + "-1", Heard: true, Agrees: true, Commit: 100})
	}
	return s
}

func TestJudge(t *testing.T) {
	conflict := []client.Alarm{{Kind: core.AlarmConflict, Party: "c"}}
	for name, test := range map[string]struct {
		edit func(a, b *client.LogStatus)
		want [3]string
	}{
		"healthy": {func(_, _ *client.LogStatus) {}, [3]string{Agrees, Agrees, Agrees}},
		"dead": {func(a, b *client.LogStatus) {
			a.Peers[2], b.Peers[2] = client.Peer{Party: "c"}, client.Peer{Party: "c"}
		}, [3]string{Agrees, Agrees, Silent}},
		"slow":             {func(a, b *client.LogStatus) { a.Peers[2].Agrees, b.Peers[2].Agrees = false, false }, [3]string{Agrees, Agrees, Lagging}},
		"stale checkpoint": {func(a, b *client.LogStatus) { a.Checkpoint.AgeS, b.Checkpoint.AgeS = 60, 60 }, [3]string{Lagging, Lagging, Lagging}},
		"another state": {func(a, b *client.LogStatus) {
			a.Alarms, a.Peers[2].Agrees, b.Peers[2].Agrees = conflict, false, false
		}, [3]string{Agrees, Agrees, Disagrees}},
		"repaired":   {func(a, _ *client.LogStatus) { a.Alarms = conflict }, [3]string{Agrees, Agrees, Agrees}},
		"two hashes": {func(a, _ *client.LogStatus) { a.Checkpoint.Hash = "other" }, [3]string{Disagrees, Disagrees, Agrees}},
		"stopped":    {func(_, b *client.LogStatus) { b.Alarms = []client.Alarm{{Kind: core.AlarmHistory}} }, [3]string{Agrees, Disagrees, Agrees}},
		"a fork names only its author": {func(a, b *client.LogStatus) {
			b.Alarms, a.Peers[2].Agrees, b.Peers[2].Agrees = []client.Alarm{{Kind: core.AlarmFork, Party: "c"}}, false, false
		}, [3]string{Agrees, Agrees, Disagrees}},
		"an uncertified branch": {func(a, _ *client.LogStatus) { a.Checkpoint.Hash, a.Certified = "other", 80 }, [3]string{Agrees, Agrees, Agrees}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := account("a"), account("b")
			test.edit(&a.Index, &b.Index)
			pool := Judge(a, b)
			for i, want := range test.want {
				require.Equal(t, want, pool.Providers[i].State, pool.Providers[i].ID)
				require.Equal(t, i == 0, pool.Providers[i].Leads)
			}
			require.Equal(t, test.want == [3]string{Agrees, Agrees, Agrees}, pool.Agreed)
		})
	}
}

func TestLagIsKnownOnlyOfSeatsThatAreHeard(t *testing.T) {
	a := account("a")
	a.Index.Peers[1].Commit, a.Index.Peers[2].Heard = 60, false
	pool := Judge(a)
	require.EqualValues(t, 40, *pool.Providers[1].Behind)
	require.Nil(t, pool.Providers[2].Behind)
}

func TestNoAccountIsNoAgreement(t *testing.T) {
	require.False(t, Judge().Agreed)
	require.False(t, Judge(client.Status{}).Agreed)
}

func TestAssuranceIsTheWeakestOnOffer(t *testing.T) {
	certified, majority := client.Status{Assurance: client.Certified}, client.Status{Assurance: client.Majority}
	require.Empty(t, Judge(client.Status{}).Assurance)
	require.Equal(t, client.Certified, Judge(certified, client.Status{}).Assurance)
	require.Equal(t, client.Majority, Judge(certified, majority, certified).Assurance)
}

func TestAProviderIsSlowIfAnyNodeFindsItSo(t *testing.T) {
	a, b := account("a"), account("b")
	require.Empty(t, Judge(a, b).Slow)
	a.Index.Slow, b.Index.Slow = []string{"c"}, []string{"b", "c"}
	require.Equal(t, []string{"b", "c"}, Judge(a, b).Slow)
}

func TestTheSpreadOfSeats(t *testing.T) {
	for zones, want := range map[[3]string]string{
		{"x", "y", "z"}: "",
		{"x", "y", "x"}: "2 of the 3 seats are in x, so the loss of that zone would stop the pool",
		{"x", "y", ""}:  "no zone is known for 1 of the 3 seats, so the loss of one zone might stop the pool",
		{"", "", ""}:    "",
	} {
		a, mirror := account("a"), account("b") // The mirror has yet to be told of any zone.
		for i, zone := range zones {
			a.Index.Peers[i].Zone, mirror.Index.Peers[i].Heard = zone, false
		}
		pool := Judge(a, mirror)
		require.Equal(t, want, pool.Unspread)
		require.Equal(t, zones == [3]string{"x", "y", "z"}, pool.Spread)
	}
}

func TestASeatThatAwaitsASiblingHasARemedy(t *testing.T) {
	b := account("b")
	b.Index.Awaits = "b-2"
	pool := Judge(account("a"), b)
	require.Empty(t, pool.Providers[0].Remedy)
	require.Equal(t, "airpact charter retire-node --dir b b-2", pool.Providers[1].Remedy)
}
