package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// balancer drops the answer to a write that has succeeded, and sends that write again once meanwhile has had it.
type balancer struct{ meanwhile func(*http.Request) }

func (b balancer) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || r.Method == http.MethodGet || response.StatusCode >= http.StatusMultipleChoices {
		return response, err
	}
	_ = response.Body.Close()
	again := r.Clone(r.Context())
	if again.Body, err = r.GetBody(); err != nil {
		return nil, err
	}
	b.meanwhile(again)
	return http.DefaultTransport.RoundTrip(again)
}

func TestABalancersRepeatThatIsTurnedAwayHidesNoWrite(t *testing.T) {
	t.Parallel()
	n := serve(t, providertest.New(t, providertest.Options{}), "alpha-1")
	issue := func(maxPriority int) *client.Credential {
		issued, err := n.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "acme", MaxPriority: maxPriority})
		require.NoError(t, err)
		return issued
	}
	fileUrgently := func(token, flight string, number int, meanwhile func(*http.Request)) error {
		c, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: token, Transport: balancer{meanwhile}, NoRetry: true})
		require.NoError(t, err)
		urgent := plan(pad(number))
		urgent.Priority = 1
		return errOf(c.File(t.Context(), flight, urgent))
	}
	full, lesser := issue(1), issue(0)

	asLesser := func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+lesser.Token) } // as when a login's role is lowered
	require.ErrorIs(t, fileUrgently(full.Token, "lowered", 0, asLesser), client.ErrOutcomeUnknown)
	revoke := func(*http.Request) { require.NoError(t, n.owner.RevokeCredential(t.Context(), full.ID)) }
	require.ErrorIs(t, fileUrgently(full.Token, "revoked", 1, revoke), client.ErrOutcomeUnknown)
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
