package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// balancer drops the answer to the first write that succeeds, and sends that write again once meanwhile has run.
// From then on its requests bear the token that meanwhile has returned.
type balancer struct {
	meanwhile func() string
	token     string
}

func (b *balancer) RoundTrip(r *http.Request) (*http.Response, error) {
	if b.token != "" {
		r = r.Clone(r.Context())
		r.Header.Set("Authorization", "Bearer "+b.token)
	}
	response, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || r.Method == http.MethodGet || response.StatusCode >= http.StatusMultipleChoices {
		return response, err
	}
	_ = response.Body.Close()
	again := r.Clone(r.Context())
	if again.Body, err = r.GetBody(); err != nil {
		return nil, err
	}
	b.token = b.meanwhile()
	return b.RoundTrip(again)
}

func TestABalancersRepeatThatIsTurnedAwayHidesNoWrite(t *testing.T) {
	t.Parallel()
	n := serve(t, providertest.New(t, providertest.Options{}), "alpha-1")
	issue := func(maxPriority int) *client.Credential {
		issued, err := n.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "acme", MaxPriority: maxPriority})
		require.NoError(t, err)
		return issued
	}
	fileUrgently := func(token, flight string, number int, meanwhile func() string) error {
		c, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: token, Transport: &balancer{meanwhile: meanwhile}, NoRetry: true})
		require.NoError(t, err)
		urgent := plan(pad(number))
		urgent.Priority = 1
		return errOf(c.File(t.Context(), flight, urgent))
	}
	full, lesser := issue(1), issue(0)

	lower := func() string { return lesser.Token } // as when a login's role is lowered
	revoke := func() string {
		require.NoError(t, n.owner.RevokeCredential(t.Context(), full.ID))
		return full.Token
	}
	lowered, revoked := fileUrgently(full.Token, "lowered", 0, lower), fileUrgently(full.Token, "revoked", 1, revoke)
	require.ErrorIs(t, lowered, client.ErrOutcomeUnknown)
	require.ErrorContains(t, lowered, "an earlier try of this call was carried out")
	require.ErrorIs(t, revoked, client.ErrOutcomeUnknown)
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(revoked))
	for _, flight := range []string{"lowered", "revoked"} {
		require.NoError(t, errOf(n.owner.WithToken(lesser.Token).Flight(t.Context(), flight)))
	}

	operator := n.owner.WithToken(lesser.Token)
	file(t, operator, "with-a-basis", plan(pad(3)))
	err := send("PUT", "/v1/terms", map[string]any{})(t.Context(), operator)
	failure(t, http.StatusForbidden, err)
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown, "no node has ever let an operator do that")

	for token, status := range map[string]int{lesser.Token: http.StatusForbidden, full.Token: http.StatusUnauthorized} {
		err := fileUrgently(token, "refused", 2, nil)
		failure(t, status, err)
		require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	}
}
