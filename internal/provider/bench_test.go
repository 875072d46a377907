package provider_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geo"
)

// BenchmarkChange is one node's whole work for a changed plan of ten volumes,
// the index's and the book's included, with no HTTP, network or disk.
func BenchmarkChange(b *testing.B) {
	b.Run("unlimited", func(b *testing.B) { benchmarkChange(b, operator) })
	b.Run("limited", func(b *testing.B) {
		benchmarkChange(b, provider.Caller{Operator: "acme", Limits: access.DefaultLimits})
	})
}

func benchmarkChange(b *testing.B, caller provider.Caller) {
	const flights = 1000
	n := providertest.New(b, options{Providers: 1}).Node("alpha-1")
	ids, requests, start := make([]string, flights), make([]provider.Request, flights), time.Now().Add(time.Hour)
	for i := range requests {
		volumes := make([]geo.Volume, 10)
		for j := range volumes {
			lng, lat, from := 0.05+float64(j)/200, float64(i)/2500, start.Add(time.Duration(j)*time.Minute)
			volumes[j] = geo.Volume{
				Polygon: []geo.LngLat{{Lng: lng, Lat: lat}, {Lng: lng + 0.005, Lat: lat}, {Lng: lng + 0.005, Lat: lat + 0.0003}, {Lng: lng, Lat: lat + 0.0003}},
				FloorM:  100, CeilingM: 130, Start: from.UnixMicro(), End: from.Add(time.Minute).UnixMicro(),
			}
		}
		plan, err := geo.NewPlan(volumes)
		require.NoError(b, err)
		ids[i], requests[i] = fmt.Sprint("flight-", i), provider.Request{Plan: plan, Details: bytes.Repeat([]byte("x"), 200)}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i = (i + 1) % flights {
		f, _, err := n.File(attempts.AsDuty(b.Context()), caller, ids[i], &requests[i])
		if err != nil {
			b.Fatal(err)
		}
		requests[i].IfMatch = f.Entry.Token.String()
	}
}

// BenchmarkCredential is what a query spends on its credential, without the log's barrier.
func BenchmarkCredential(b *testing.B) {
	n := providertest.New(b, providertest.Options{}).Node("alpha-1")
	issued, err := n.Issue(attempts.AsDuty(b.Context()), admin, access.Credential{Operator: "acme"})
	require.NoError(b, err)
	issuer, err := mockoidc.Run()
	require.NoError(b, err)
	defer issuer.Server.Close()
	_, err = n.SetLogins(attempts.AsDuty(b.Context()), admin, client.Logins{Issuer: issuer.Issuer(), Audience: "airpact"})
	require.NoError(b, err)
	login, err := issuer.Keypair.SignJWT(jwt.MapClaims{"iss": issuer.Issuer(), "aud": "airpact", "sub": "acme", "exp": time.Now().Add(time.Hour).Unix()})
	require.NoError(b, err)
	for name, token := range map[string]string{"configured": n.Credentials.Operator, "issued": issued.Token, "login": login} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := n.Authenticate(b.Context(), token); err != nil {
					b.Fatal("the credential was refused")
				}
			}
		})
	}
}
