package access_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func twoNodesAndALogin(t *testing.T) (near, far *providertest.Node, issuer *mockoidc.MockOIDC, token string) {
	pool := providertest.New(t, options{Nodes: 2})
	issuer, err := mockoidc.Run()
	require.NoError(t, err)
	t.Cleanup(func() { _ = issuer.Server.Close() })
	token, err = issuer.Keypair.SignJWT(jwt.MapClaims{
		"iss": issuer.Issuer(), "aud": "airpact", "sub": "ann", "org": "acme", "roles": "pilot", "exp": time.Now().Add(time.Hour).Unix(),
	})
	require.NoError(t, err)
	return pool.Node("alpha-1"), pool.Node("alpha-2"), issuer, token
}

func TestANodeThatLagsDoesNotServeALoginAsTheOperatorThatItWas(t *testing.T) {
	near, far, issuer, token := twoNodesAndALogin(t)
	ctx := attempts.AsDuty(t.Context())
	nameBy := func(claim string) {
		_, err := near.SetLogins(ctx, admin, client.Logins{Issuer: issuer.Issuer(), Audience: "airpact", OperatorClaim: claim})
		require.NoError(t, err)
	}
	nameBy("org")
	_, err := far.Authenticate(ctx, token)
	require.NoError(t, err)
	far.BookLog.Lag(true)
	nameBy("sub")

	caller, confirm, err := far.AuthenticateMeanwhile(ctx, token)
	require.NoError(t, err)
	require.Equal(t, "acme", caller.Operator)
	require.Error(t, confirm(ctx))
	caller, confirm, err = far.AuthenticateMeanwhile(ctx, token)
	require.NoError(t, err)
	require.Equal(t, "ann", caller.Operator)
	require.NoError(t, confirm(ctx))
}

func TestANodeThatLagsDoesNotShowSecretsToALoginThatHasBecomeReadOnly(t *testing.T) {
	near, far, issuer, token := twoNodesAndALogin(t)
	ctx := attempts.AsDuty(t.Context())
	setReadOnly := func(readOnly bool) {
		_, err := near.SetLogins(ctx, admin, client.Logins{Issuer: issuer.Issuer(), Audience: "airpact", Roles: []client.Role{{Name: "pilot", ReadOnly: readOnly}}})
		require.NoError(t, err)
	}
	setReadOnly(false)
	_, err := far.Authenticate(ctx, token)
	require.NoError(t, err)
	far.BookLog.Lag(true)
	setReadOnly(true)

	caller, confirm, err := far.AuthenticateMeanwhile(ctx, token)
	require.NoError(t, err)
	require.False(t, caller.ReadOnly)
	require.Error(t, confirm(ctx))
}

func TestRestoredLoginsAreRefusedUntilTheyAreSetAgain(t *testing.T) {
	n, _, issuer, token := twoNodesAndALogin(t)
	ctx := attempts.AsDuty(t.Context())
	require.NoError(t, errorOf(n.SetLogins(ctx, admin, client.Logins{Issuer: issuer.Issuer(), Audience: "airpact"})))
	var backup bytes.Buffer
	require.NoError(t, n.Backups.Save(ctx, "test", &backup))
	require.NoError(t, errorOf(n.Backups.RestoreFile(ctx, "test", &backup)))
	require.ErrorContains(t, errorOf(n.Authenticate(ctx, token)), "yet to confirm")
	restored, err := n.Logins(ctx, admin)
	require.NoError(t, err)
	require.True(t, restored.Unconfirmed)
	require.NoError(t, errorOf(n.SetLogins(ctx, admin, restored)))
	require.NoError(t, errorOf(n.Authenticate(ctx, token)))
}

func TestADoubtThatEndsWhileALoginIsJudgedGivesNo401(t *testing.T) {
	n, _, issuer, token := twoNodesAndALogin(t)
	ctx := attempts.AsDuty(t.Context())
	require.NoError(t, errorOf(n.Access.SetLogins(ctx, admin, client.Logins{Issuer: issuer.Issuer(), Audience: "airpact"})))
	n.IndexLog.Cut(true)
	n.SetClock(24 * time.Hour)
	n.AtNextClockReading(func() { n.IndexLog.Cut(false) })
	if _, err := n.Access.Authenticate(ctx, token); err != nil { // It passes if a task of the node's read the clock first.
		require.ErrorContains(t, err, "time is in doubt")
	}
}
