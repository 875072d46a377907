// Package issuers follows the keys that the issuers of tokens publish, so that an
// issuer can change its keys and tell nobody. It knows nothing of what the tokens are for.
package issuers

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"
)

const (
	// Refresh is how often a key set is read again, and so how long a withdrawn key may last.
	Refresh = 5 * time.Minute
	// A token that names an unknown key has the set read at once: up to rereads times, and then once every rereadPause.
	rereads, rereadPause = 3, 5 * time.Second
	fetchWait            = 2 * time.Second
)

// ErrNoKeys means that an issuer's keys have never been read, so its tokens cannot be judged.
var ErrNoKeys = errors.New("its issuer's published keys could not be read")

// CheckURL refuses a URL that would carry tokens or keys in the clear.
func CheckURL(text string) error {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.User != nil {
		return errors.New("must be a URL with a host, and no user or password")
	}
	if u.Scheme != "https" && u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback() {
		return errors.New("must be https, unless it is on loopback")
	}
	return nil
}

// Keys holds JSON Web Key Sets by URL. Each is first read when a token needs it, and
// its last good copy is kept while its server is down.
type Keys struct {
	ctx    context.Context
	stop   context.CancelFunc
	logger *slog.Logger
	sets   sync.Map // of func() (keyfunc.Keyfunc, error)
}

// NewKeys returns an empty set of sets. The caller must Close it.
func NewKeys(logger *slog.Logger) *Keys {
	ctx, stop := context.WithCancel(context.Background())
	return &Keys{ctx: ctx, stop: stop, logger: logger}
}

// Close stops the refreshing.
func (k *Keys) Close() { k.stop() }

// Find returns the key in the set at a URL that a token names. For a token that
// names none, it returns them all.
func (k *Keys) Find(setURL string, t *jwt.Token) (found jwt.VerificationKeySet, err error) {
	open, _ := k.sets.LoadOrStore(setURL, sync.OnceValues(func() (keyfunc.Keyfunc, error) { return k.open(setURL) }))
	set, err := open.(func() (keyfunc.Keyfunc, error))()
	if err != nil {
		return found, errors.Join(ErrNoKeys, err)
	}
	key, err := set.Keyfunc(t)
	if all, _ := set.Storage().KeyReadAll(k.ctx); len(all) == 0 {
		_, _ = set.Storage().KeyRead(k.ctx, "") // An unknown key has the set read again.
		return found, ErrNoKeys
	} else if several, ok := key.(jwt.VerificationKeySet); ok {
		return several, err
	}
	return jwt.VerificationKeySet{Keys: []jwt.VerificationKey{key}}, err
}

func (k *Keys) open(setURL string) (keyfunc.Keyfunc, error) {
	if err := CheckURL(setURL); err != nil {
		return nil, err
	}
	return keyfunc.NewDefaultOverrideCtx(k.ctx, []string{setURL}, keyfunc.Override{
		// A redirect could lead to a host that nobody agreed to.
		Client:      &http.Client{Timeout: fetchWait, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		HTTPTimeout: fetchWait, RateLimitWaitMax: fetchWait, RefreshInterval: Refresh, RefreshUnknownKID: rate.NewLimiter(rate.Every(rereadPause), rereads),
		RefreshErrorHandlerFunc: func(string) func(context.Context, error) {
			return func(_ context.Context, err error) {
				k.logger.Warn("an issuer's published keys could not be read", "url", setURL, "error", err)
			}
		},
	})
}
