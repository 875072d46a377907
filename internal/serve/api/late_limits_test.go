package api

import (
	"context"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// statedAt sends each request once, as a try that was sent when the log was at some position.
type statedAt uint64

func (basis statedAt) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set(client.BasisHeader, strconv.FormatUint(uint64(basis), 10))
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		response.Header.Del(client.BasisHeader) // Its client has gone, and does not send it again.
	}
	return response, err
}

func TestALateTryDoesNotLandAfterARefusalForALimit(t *testing.T) {
	suspended := client.OperatorSettings{Suspended: true}
	var imported *client.Imported
	importSet := func(ctx context.Context, c *client.Client) (err error) {
		imported, err = c.ImportGeozones(ctx, "land", zonesOver(0), client.ImportOptions{})
		return err
	}
	liftSet := func(ctx context.Context, c *client.Client) error {
		return errOf(c.LiftGeozones(ctx, "land", client.ImportOptions{Replaces: imported.Edition}))
	}
	for name, c := range map[string]struct {
		before, refused try
		limit           client.OperatorSettings
	}{
		"a filing":       {send("PUT", "/v1/flights/g", plan(pad(1))), send("PUT", "/v1/flights/f", plan(pad(0))), client.OperatorSettings{Limits: client.Limits{Flights: 1}}},
		"an activation":  {send("PUT", "/v1/flights/f", plan(pad(0))), send("POST", "/v1/flights/f/activate", nil), suspended},
		"a restriction":  {subscribeAt(0), restrict, suspended},
		"an admission":   {restrict, admit, suspended},
		"an import":      {subscribeAt(0), importZones(0), suspended},
		"a set's lift":   {importSet, liftSet, suspended},
		"a subscription": {send("PUT", "/v1/subscriptions/t", client.SubscriptionRequest{Area: pad(0).Area()}), subscribeAt(0), client.OperatorSettings{Limits: client.Limits{Subscriptions: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, ctx := serveOne(t), t.Context()
			issued, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "acme", Authority: providertest.Authority})
			require.NoError(t, err)
			acme := n.owner.WithToken(issued.Token)
			require.NoError(t, c.before(ctx, acme))
			require.NoError(t, errOf(n.owner.SetOperator(ctx, "acme", c.limit)))
			late, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: issued.Token, NoRetry: true, Transport: statedAt(attempts.BasisAt(n.IndexLog, n.Index.Seq()))})
			require.NoError(t, err)

			failure(t, http.StatusForbidden, c.refused(ctx, acme))
			require.NoError(t, errOf(n.owner.SetOperator(ctx, "acme", client.OperatorSettings{})))
			before := n.held(t)
			failure(t, http.StatusTooEarly, c.refused(ctx, late))
			require.Equal(t, before, n.held(t))
			require.NoError(t, c.refused(ctx, acme))
		})
	}
}
