package api

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestTheRepeatOfAnImportListsWhatItsCallChanged(t *testing.T) {
	t.Parallel()
	near, caller, link := deafClient(t)
	changes := func(done *client.Imported, err error) (list []string) {
		require.NoError(t, err)
		for _, zone := range done.Zones {
			list = append(list, zone.Change)
		}
		return list
	}
	require.NoError(t, importZones(0)(t.Context(), near.owner))
	link.meanwhile = func() {}
	require.Equal(t, []string{client.ZoneUnchanged, client.ZoneAdded}, changes(caller.ImportGeozones(t.Context(), "land", zonesOver(0, 1), client.ImportOptions{})))

	near, caller, link = deafClient(t)
	require.NoError(t, importZones(0)(t.Context(), near.owner))
	link.meanwhile = func() {}
	require.Equal(t, []string{client.ZoneLifted}, changes(caller.LiftGeozones(t.Context(), "land", near.inForce())))
	require.Empty(t, changes(caller.LiftGeozones(t.Context(), "land", near.inForce())), "that is another call")
}

func TestAnEarlierClientsSuspensionKeepsTheLimitsThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	require.NoError(t, errOf(n.owner.SetOperator(ctx, "acme", client.OperatorSettings{Limits: client.Limits{Flights: 5, StoredMiB: 7}})))
	var was struct { // The command line of v0.4.0 puts back the limits that it knows of.
		Chosen struct {
			Flights int `json:"flights"`
		} `json:"chosen"`
	}
	require.NoError(t, n.owner.Do(ctx, client.Request{Method: http.MethodGet, Path: "/v1/operators/acme"}, &was))
	require.NoError(t, send("PUT", "/v1/operators/acme", map[string]any{"limits": was.Chosen, "suspended": true})(ctx, n.owner))
	now, err := n.owner.Operator(ctx, "acme")
	require.NoError(t, err)
	require.Equal(t, 5, now.Limits.Flights)
	require.Equal(t, 7, now.Limits.StoredMiB)
	now, err = n.owner.SetOperator(ctx, "acme", client.OperatorSettings{})
	require.NoError(t, err)
	require.Zero(t, now.Chosen, "the present client replaces them all")
}

// repeating sends each try as the repeat of one that got no answer.
type repeating uint64

func (basis repeating) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set(client.RepeatsHeader, strconv.FormatUint(uint64(basis), 10))
	return http.DefaultTransport.RoundTrip(r)
}

func TestARefusedRepeatEndsOnlyItsOwnOperatorsImport(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	near, far := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2")
	issued, err := near.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "bob", Authority: providertest.Authority})
	require.NoError(t, err)
	bob, err := client.New(client.Config{URLs: []string{far.web.URL}, Token: issued.Token, Transport: repeating(near.Index.Seq())})
	require.NoError(t, err)
	require.NoError(t, importZones(3)(t.Context(), bob))
	refuseBob := func() {
		require.NoError(t, errOf(near.owner.SetOperator(t.Context(), "bob", client.OperatorSettings{Suspended: true})))
		failure(t, http.StatusForbidden, importZones(5)(t.Context(), bob))
	}
	near.duringImport(refuseBob)
	require.NoError(t, near.replaceZones(0, 1)(t.Context(), near.owner))

	require.NoError(t, errOf(near.owner.SetOperator(t.Context(), "bob", client.OperatorSettings{})))
	firstTry, _ := near.official(t, "bob")
	near.duringImport(refuseBob)
	cursor := near.Index.Cursor()
	failure(t, http.StatusForbidden, near.replaceZones(5, 6, 7)(t.Context(), firstTry))
	require.Equal(t, cursor, near.Index.Cursor())
}

func TestAGrantedChangeIsNotCalledRefusedOnceItsTokenHasMovedOn(t *testing.T) {
	t.Parallel()
	near, caller, link := deafClient(t)
	ctx, old := t.Context(), file(t, near.owner, "f", plan(pad(0)))
	link.meanwhile = func() { require.NoError(t, errOf(near.owner.Activate(ctx, "f"))) }
	changed, err := caller.Change(ctx, "f", old.Token, plan(pad(1)))
	require.NoError(t, err)
	require.Equal(t, pad(1).Circle.Center, changed.Volumes[0].Circle.Center)
	link.meanwhile = func() {}
	failure(t, http.StatusPreconditionFailed, errOf(caller.Change(ctx, "f", old.Token, plan(pad(2)))))
}

func TestTheRepeatOfASubscriptionGivesItsStoredExpiry(t *testing.T) {
	t.Parallel()
	near, caller, link := deafClient(t)
	link.meanwhile = func() { time.Sleep(time.Second) }
	told, err := caller.Subscribe(t.Context(), "s", client.SubscriptionRequest{Area: client.Area{Circle: pad(0).Circle}})
	require.NoError(t, err)
	var stored client.Subscription
	require.NoError(t, near.owner.Do(t.Context(), client.Request{Method: http.MethodGet, Path: "/v1/subscriptions/s"}, &stored))
	require.Equal(t, stored.Expires, told.Expires)
}

func TestTheSameCallKeepsItsNameAfterAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	n, link, ctx := serveOne(t), new(deaf), t.Context()
	caller, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Provider, Transport: link, NoRetry: true})
	require.NoError(t, err)
	require.NoError(t, restrict(ctx, n.owner))
	link.meanwhile = func() { require.NoError(t, restrict(ctx, n.owner)) }
	err = unrestrict(ctx, caller)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.NoError(t, unrestrict(client.SameCall(ctx, err), caller))
	require.EqualValues(t, 1, n.Index.Usage("alpha").Entries)
	require.NoError(t, unrestrict(ctx, caller))
	require.Zero(t, n.Index.Usage("alpha").Entries)
}

func TestAChangeOfAnOperatorKeepsWhatItDoesNotGive(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	require.NoError(t, errOf(n.owner.SetOperator(ctx, "acme", client.OperatorSettings{Limits: client.Limits{Flights: 5, Streams: 3, VolumeKm2: 2}})))
	require.NoError(t, errOf(n.owner.ChangeOperator(ctx, "acme", client.OperatorChange{Suspended: new(true)})))
	now, err := n.owner.ChangeOperator(ctx, "acme", client.OperatorChange{Limits: client.LimitsChange{Flights: new(7), Streams: new(0)}})
	require.NoError(t, err)
	require.True(t, now.Suspended)
	require.Equal(t, client.Limits{Flights: 7, VolumeKm2: 2}, now.Chosen)
	failure(t, http.StatusBadRequest, errOf(n.owner.ChangeOperator(ctx, "acme", client.OperatorChange{Limits: client.LimitsChange{Flights: new(-1)}})))
}
