package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestALoginsStreamIsCheckedAsItsTokenRunsOut(t *testing.T) {
	t.Parallel()
	s := newStay(t, versions.Newest)
	expires := time.Now().Add(50 * time.Second).Truncate(time.Second)
	token, err := s.issuer.Keypair.SignJWT(jwt.MapClaims{"iss": s.issuer.Issuer(), "aud": "airpact", "org": "acme", "roles": "pilot", "exp": expires.Unix()})
	require.NoError(t, err)
	caller, err := s.Authenticate(t.Context(), token)
	require.NoError(t, err)
	l := &lease{call: &Call{server: &Server{provider: s.Provider}}}
	left := time.Until(expires.Add(5 * time.Second))
	require.LessOrEqual(t, l.nextCheck(caller, time.Hour), left+time.Second)
	require.Equal(t, time.Hour, l.nextCheck(provider.Caller{}, time.Hour))
}

func TestALoginsStreamsEndAsItsTokenRunsOut(t *testing.T) {
	keys, err := mockoidc.DefaultKeypair()
	require.NoError(t, err)
	published, err := keys.JWKS()
	require.NoError(t, err)
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close") // Simulated time stands still while a connection is open.
		_, _ = w.Write(published)
	}))
	defer issuer.Close()
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		time.Sleep(2 * time.Second)
		logins := client.Logins{Issuer: issuer.URL, KeysURL: issuer.URL, Audience: "airpact"}
		require.NoError(t, errOf(n.SetLogins(attempts.AsDuty(t.Context()), provider.Caller{Operator: "@provider", Provider: true}, logins)))
		events := feed.New(feed.Config{Index: n.IndexLog, Book: n.Book, Now: n.Index.Now, Render: AppendReservation, Logger: slog.New(slog.DiscardHandler)})
		t.Cleanup(events.Follow(n.Index))
		go events.Run(t.Context())
		server := New(Config{Provider: n.Provider, Index: n.Index, Book: n.Book, Feed: events, IndexLog: n.IndexLog, BookLog: n.BookLog})
		expires := time.Now().Add(10 * time.Second).Truncate(time.Second)
		token, err := keys.SignJWT(jwt.MapClaims{"iss": issuer.URL, "aud": "airpact", "sub": "acme", "exp": expires.Unix()})
		require.NoError(t, err)
		runsOut := expires.Add(5 * time.Second)
		var streams sync.WaitGroup
		for time.Until(runsOut) > time.Second { // The last ones end at their first check.
			streams.Go(func() {
				r, w := httptest.NewRequest(http.MethodGet, "/v1/events?flights=true", nil), httptest.NewRecorder()
				r.Header.Set("Authorization", "Bearer "+token)
				server.ServeHTTP(w, r)
				assert.Equal(t, http.StatusOK, w.Code, "%s", w.Body)
				assert.WithinDuration(t, runsOut, time.Now(), 250*time.Millisecond)
			})
			time.Sleep(400 * time.Millisecond)
		}
		streams.Wait()
	})
}
