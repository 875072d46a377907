package api

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func (n *testNode) issue(t testing.TB, want client.CredentialRequest) *client.Client {
	issued, err := n.owner.IssueCredential(t.Context(), want)
	require.NoError(t, err)
	return n.owner.WithToken(issued.Token)
}

func TestAReadOnlyCredentialChangesNothingOfItsOperators(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	pilot := n.issue(t, client.CredentialRequest{Operator: "acme"})
	reader := n.issue(t, client.CredentialRequest{Operator: "acme", MaxPriority: 100, Custody: true, ReadOnly: true})
	require.NotEmpty(t, file(t, pilot, "one", plan(pad(1))).EndSecret)
	flight, err := reader.Flight(ctx, "one")
	require.NoError(t, err)
	require.Empty(t, flight.Pass+flight.EndSecret, "either would let it act for the flight")

	reads := []string{"POST /v1/check", "POST /v1/route", "POST /v1/query", "POST /v1/history", "PUT /v1/subscriptions/{id}", "DELETE /v1/subscriptions/{id}"}
	for pattern, route := range n.server.routes() {
		if method, path, _ := strings.Cut(pattern, " "); method != http.MethodGet && route.Access != Public {
			err := reader.Do(ctx, client.Request{Method: method, Path: strings.Replace(path, "{id}", flight.Reservation, 1)}, nil)
			if route.Restores { // It takes the provider's key, and no credential at all.
				failure(t, http.StatusUnauthorized, err)
				continue
			}
			require.Equal(t, !slices.Contains(reads, pattern), client.StatusOf(err) == http.StatusForbidden, "%s: %v", pattern, err)
		}
	}

	_, err = pilot.Subscribe(ctx, "pad", client.SubscriptionRequest{Area: pad(1).Area()})
	require.NoError(t, err)
	require.NoError(t, reader.Unsubscribe(ctx, "pad"))
	_, err = reader.Subscribe(ctx, "pad", client.SubscriptionRequest{Area: pad(2).Area()})
	require.NoError(t, err)
	for i, c := range []*client.Client{pilot, reader} {
		stream, err := c.Events(ctx, client.EventOptions{})
		require.NoError(t, err)
		defer stream.Close()
		if i == 0 {
			_, err = pilot.Cancel(ctx, "one")
			require.NoError(t, err)
		} else {
			flight = file(t, pilot, "two", plan(pad(2)))
		}
		event, err := stream.Next()
		require.NoError(t, err)
		require.Equal(t, flight.Reservation, event.Change.Reservation.ID)
	}
}

func TestBadLoginSettingsAreRefusedByName(t *testing.T) {
	n := serveOne(t)
	here := n.web.URL // It is a server, but no issuer.
	for field, logins := range map[string]client.Logins{
		"issuer":                {Issuer: here, Audience: "airpact"},
		"audience":              {Issuer: here},
		"keys_url":              {Issuer: here, Audience: "airpact", KeysURL: "keys.json"},
		"roles[1].name":         {Issuer: here, Audience: "airpact", Roles: []client.Role{{Name: "pilot"}, {}}},
		"roles[0].max_priority": {Issuer: here, Audience: "airpact", Roles: []client.Role{{Name: "pilot", MaxPriority: -1}}},
	} {
		require.Equal(t, field, failure(t, 400, errOf(n.owner.SetLogins(t.Context(), logins))).Field)
	}
	failure(t, 403, errOf(n.owner.SetLogins(t.Context(), client.Logins{Issuer: here, Audience: "airpact", Roles: []client.Role{{Name: "pilot", MaxPriority: 101}}})))
	failure(t, 403, errOf(n.emergency.SetLogins(t.Context(), client.Logins{})))
	logins, err := n.owner.Logins(t.Context())
	require.NoError(t, err)
	require.Zero(t, *logins)
	require.Contains(t, failure(t, 401, errOf(n.owner.WithToken("a.b.c").Flight(t.Context(), "one"))).Message, "takes no logins")
}
