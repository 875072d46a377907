package e2e

import (
	"bufio"
	"bytes"
	"crypto/x509"
	"encoding/json"
	"errors"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// loginIssuer is an OpenID Connect issuer on loopback, which a test can make hang.
type loginIssuer struct {
	*mockoidc.MockOIDC
	// serving is held for each request, so that the key can be changed between them.
	serving  sync.Mutex
	hung     atomic.Bool
	keyReads atomic.Int32
}

func startLoginIssuer(t *testing.T) *loginIssuer {
	server, err := mockoidc.NewServer(nil)
	require.NoError(t, err)
	issuer := &loginIssuer{MockOIDC: server}
	require.NoError(t, server.AddMiddleware(func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for issuer.hung.Load() && r.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			if r.URL.Path == mockoidc.JWKSEndpoint {
				issuer.keyReads.Add(1)
			}
			issuer.serving.Lock()
			defer issuer.serving.Unlock()
			next.ServeHTTP(w, r)
		})
	}))
	issuer.rotate(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, server.Start(listener, nil))
	t.Cleanup(func() { _ = server.Server.Close() })
	return issuer
}

// rotate withdraws the issuer's key, and publishes a new one.
func (i *loginIssuer) rotate(t *testing.T) {
	keys, err := mockoidc.RandomKeypair(2048)
	require.NoError(t, err)
	_, err = keys.KeyID() // It is worked out on first use, without a lock.
	require.NoError(t, err)
	i.serving.Lock()
	defer i.serving.Unlock()
	i.Keypair = keys
}

func (i *loginIssuer) claims(subject string, more jwt.MapClaims) jwt.MapClaims {
	claims := jwt.MapClaims{"iss": i.Issuer(), "aud": i.ClientID, "sub": subject, "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, more)
	return claims
}

// token is what the issuer would give a subject, with more claims or other ones.
func (i *loginIssuer) token(t *testing.T, subject string, more jwt.MapClaims) string {
	text, err := i.Keypair.SignJWT(i.claims(subject, more))
	require.NoError(t, err)
	return text
}

// signIn runs 'airpact login' and follows its link, as a browser would.
func (i *loginIssuer) signIn(t *testing.T, user *mockoidc.MockUser, args ...string) string {
	i.QueueUser(user)
	var token bytes.Buffer
	login := exec.CommandContext(patient(t), binary(t), append([]string{"login", i.Issuer(), "--client-id", i.ClientID}, args...)...)
	login.Env, login.Stdout = append(os.Environ(), "AIRPACT_CLIENT_SECRET="+i.ClientSecret), &token
	said, err := login.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, login.Start())
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if t.Log(lines.Text()); strings.HasPrefix(lines.Text(), i.AuthorizationEndpoint()) {
			page, err := http.Get(lines.Text())
			require.NoError(t, err)
			require.NoError(t, page.Body.Close())
		}
	}
	require.NoError(t, login.Wait())
	return strings.TrimSpace(token.String())
}

func savedAs(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestLogins(t *testing.T) {
	t.Parallel()
	p, issuer := startPool(t, pool.Options{Nodes: 2, Regions: pool.Larkmoor()[:2]}), startLoginIssuer(t)
	home, rival := p.Describe().Providers[0], p.Describe().Providers[1]
	owner := operator(t, home).WithToken(home.Credentials.Provider)
	once, err := client.New(client.Config{URLs: home.URLs(), NoRetry: true, AttemptTimeout: patience})
	require.NoError(t, err)
	t.Cleanup(once.Close)
	statusAt := func(t *testing.T, node int, token string) int {
		return client.StatusOf(once.At(node).WithToken(token).Do(patient(t), client.Request{Method: http.MethodGet, Path: "/v1/flights"}, nil))
	}
	// A status of 0 is a success.
	everywhere := func(t *testing.T, status int, token, why string) {
		t.Helper()
		for node := range home.Nodes {
			require.Equal(t, status, statusAt(t, node, token), why)
		}
	}
	settings := client.Logins{Issuer: issuer.Issuer(), Audience: issuer.ClientID}
	set := func(t *testing.T, settings client.Logins) string {
		text, err := json.Marshal(settings)
		require.NoError(t, err)
		return airpact(t, "credentials", "logins", savedAs(t, "logins.json", "\ufeff"+string(text)), "--dir", p.Dir)
	}

	ann := issuer.signIn(t, &mockoidc.MockUser{Subject: "auth0|ann"})
	everywhere(t, 401, ann, "the provider takes no logins yet")
	require.Contains(t, set(t, settings), issuer.JWKSEndpoint())

	t.Run("a login is an operator at its own provider", func(t *testing.T) {
		flight := file(t, owner.WithToken(ann), 1)
		require.Contains(t, airpact(t, "operators", "whose", flight.Reservation, "--dir", p.Dir), "auth0~7Cann")
		again := savedAs(t, "token", issuer.signIn(t, &mockoidc.MockUser{Subject: "auth0|ann"}, "--id-token")+"\n")
		require.Contains(t, airpact(t, "flights", "--dir", p.Dir, "--token-file", again), flight.ID)
		identity := issuer.token(t, "ann", jwt.MapClaims{"at_hash": "of an access token"})
		everywhere(t, 401, identity, "an ID token")
		set(t, client.Logins{Issuer: settings.Issuer, Audience: settings.Audience, IDTokens: true})
		everywhere(t, 0, identity, "the provider asked for ID tokens")
		set(t, settings)
		for _, other := range []string{"bob", "auth0~7Cann", "@provider"} {
			_, err := owner.WithToken(issuer.token(t, other, nil)).Flight(patient(t), flight.ID)
			require.Equal(t, 404, client.StatusOf(err), other)
		}
		_, err := operator(t, rival).WithToken(ann).Flight(patient(t), flight.ID)
		require.Equal(t, 401, client.StatusOf(err))
	})

	t.Run("only the issuer's own live tokens for this audience are taken", func(t *testing.T) {
		for why, claims := range map[string]jwt.MapClaims{
			"another audience": {"aud": "mail"}, "another issuer": {"iss": "http://127.0.0.1/other"}, "no subject": {"sub": ""},
			"expired": {"exp": time.Now().Add(-time.Minute).Unix()}, "endless": {"exp": nil}, "early": {"nbf": time.Now().Add(time.Hour).Unix()},
		} {
			everywhere(t, 401, issuer.token(t, "ann", claims), why)
		}
		public := x509.MarshalPKCS1PublicKey(issuer.Keypair.PublicKey)
		for method, key := range map[jwt.SigningMethod]any{jwt.SigningMethodNone: jwt.UnsafeAllowNoneSignatureType, jwt.SigningMethodHS256: public} {
			text, err := jwt.NewWithClaims(method, issuer.claims("ann", nil)).SignedString(key)
			require.NoError(t, err)
			everywhere(t, 401, text, method.Alg())
		}
		other := issuer.token(t, "bob", nil)
		everywhere(t, 401, other[:strings.LastIndex(other, ".")]+ann[strings.LastIndex(ann, "."):], "another token's signature")
	})

	t.Run("a new key is taken at once by many requests, and the old one is not", func(t *testing.T) {
		old := issuer.token(t, "carol", nil)
		issuer.rotate(t)
		fresh, before := issuer.token(t, "ann", nil), issuer.keyReads.Load()
		const requests = 40
		forEach(t, requests, func(i int) error { return errOf(once.At(i%2).WithToken(fresh).FlightsPage(patient(t), "")) })
		require.Less(t, issuer.keyReads.Load()-before, int32(requests/4), "the requests share a reading")
		everywhere(t, 401, old, "its key is withdrawn")
	})

	t.Run("an issuer that hangs holds up only tokens with unknown keys", func(t *testing.T) {
		known := issuer.token(t, "dave", nil)
		issuer.hung.Store(true)
		issuer.rotate(t)
		unknown := issuer.token(t, "erin", nil)
		everywhere(t, 503, unknown, "it cannot be judged")
		everywhere(t, 0, known, "its key is known")
		file(t, owner.WithToken(known), 2)
		issuer.hung.Store(false)
		file(t, owner.WithToken(unknown), 3)
	})

	t.Run("tokens and credentials expire, and a client's login renews", func(t *testing.T) {
		brief := issuer.token(t, "ann", jwt.MapClaims{"exp": time.Now().Add(time.Second).Unix()})
		issued := strings.TrimSpace(airpact(t, "credentials", "issue", "acme", "--for", "5s", "--read-only", "--dir", p.Dir))
		everywhere(t, 0, brief, "it is still good")
		everywhere(t, 0, issued, "it is still good")
		refused(t, "read-only", "cancel", "flight-1", "--dir", p.Dir, "--token-file", savedAs(t, "token", issued))
		require.Regexp(t, `acme +20.*Z +read-only`, airpact(t, "credentials", "list", "--dir", p.Dir))

		var current atomic.Pointer[oauth2.Token]
		current.Store(&oauth2.Token{AccessToken: brief})
		renewing, err := client.New(client.Config{URLs: home.URLs(), Login: tokenIn{&current}})
		require.NoError(t, err)
		defer renewing.Close()
		require.NoError(t, errOf(renewing.Query(patient(t), plan(4).Volumes[0].Area())))
		require.NoError(t, errOf(renewing.Subscribe(patient(t), "pad", client.SubscriptionRequest{Area: plan(4).Volumes[0].Area()})))
		resuming, err := renewing.Events(patient(t), client.EventOptions{})
		require.NoError(t, err)
		defer resuming.Close()
		ending, err := owner.WithToken(brief).Events(patient(t), client.EventOptions{})
		require.NoError(t, err)
		defer ending.Close()
		eventually(t, "both expire", func() error {
			if statusAt(t, 0, brief) != 401 || statusAt(t, 1, brief) != 401 || statusAt(t, 0, issued) != 401 || statusAt(t, 1, issued) != 401 {
				return errors.New("one is still taken")
			}
			return nil
		})
		current.Store(&oauth2.Token{AccessToken: issuer.token(t, "ann", nil)})
		require.Equal(t, 401, client.StatusOf(errOf(ending.Next())))
		require.Equal(t, file(t, renewing, 4).Reservation, nextOf(t, resuming, client.EventChange).Change.Reservation.ID)
		refused(t, "expires: must be in the future", "credentials", "issue", "acme", "--for", "-1h", "--dir", p.Dir)
	})

	t.Run("roles give rights, and a change of them holds at once", func(t *testing.T) {
		in := func(roles ...string) string {
			return issuer.token(t, "ann", jwt.MapClaims{"org": "acme", "realm_access": map[string]any{"roles": roles}})
		}
		pilot, medic, auditor, guest := in("pilot"), in("auditor", "medic"), in("auditor"), in("guest")
		everywhere(t, 0, guest, "no role is needed yet")
		settings.OperatorClaim, settings.RolesClaim = "org", "realm_access.roles"
		settings.Roles = []client.Role{{Name: "medic", MaxPriority: 100}, {Name: "pilot"}, {Name: "auditor", ReadOnly: true}}
		require.Contains(t, set(t, settings), "priority 100")
		everywhere(t, 403, guest, "it has no role")
		urgent := plan(5)
		urgent.Priority = 100
		require.Equal(t, 403, client.StatusOf(errOf(owner.WithToken(pilot).File(patient(t), "urgent", urgent))))
		require.NoError(t, errOf(owner.WithToken(medic).File(patient(t), "urgent", urgent)))
		require.NoError(t, errOf(owner.WithToken(auditor).Flight(patient(t), "urgent")))
		require.Equal(t, 403, client.StatusOf(errOf(owner.WithToken(auditor).Cancel(patient(t), "urgent"))))

		p.NodesOf(home.ID)[1].Kill()
		require.NoError(t, p.NodesOf(home.ID)[1].Start())
		require.NoError(t, pool.WaitReady(patient(t), p.Nodes...))
		everywhere(t, 0, pilot, "the settings outlive a restart")
		airpact(t, "credentials", "logins", "--off", "--dir", p.Dir)
		everywhere(t, 401, pilot, "logins are off")
	})
}

type tokenIn struct{ current *atomic.Pointer[oauth2.Token] }

func (s tokenIn) Token() (*oauth2.Token, error) { return s.current.Load(), nil }

func errOf[T any](_ T, err error) error { return err }

func testConsoleReadOnlyLogin(b *browser, owner *client.Client, home *pool.Node) {
	t, issuer := b.t, startLoginIssuer(b.t)
	settings := client.Logins{Issuer: issuer.Issuer(), Audience: issuer.ClientID, Roles: []client.Role{{Name: "pilot"}, {Name: "auditor", ReadOnly: true}}}
	require.NoError(t, errOf(owner.SetLogins(patient(t), settings)))
	flight := file(t, owner.WithToken(issuer.token(t, "ann", jwt.MapClaims{"roles": "pilot"})), 1)
	b.open(home.URL, issuer.token(t, "ann", jwt.MapClaims{"roles": "auditor"}))
	b.sees("#who", "ann · read-only")
	b.sees("#flight-list", flight.ID)
	b.click("#flight-list button")
	require.NotContains(t, b.sees("#selected", flight.ID), "Cancel")
	require.Equal(t, true, b.run(`return $("#tab-plan").hidden`))
	settings.Roles = settings.Roles[:1]
	require.NoError(t, errOf(owner.SetLogins(patient(t), settings)))
	b.sees("#sign-in", "no role")
}
