package token

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/airpact/airpact/internal/base/issuers"
	"github.com/airpact/airpact/internal/rules/charter"
)

// ServerFile is the file in a node's folder that names its Server.
const ServerFile = "token-server.json"

// Wanted describes the token for a node's call to a USS.
type Wanted struct{ Subject, Audience, Scope string }

// Source issues tokens, and says how long each lasts.
type Source interface {
	Issue(ctx context.Context, wanted Wanted, now time.Time) (text string, life time.Duration, err error)
	// Subject returns the one subject of all its tokens, or "" if each has the one that was wanted.
	// While known is false that is a guess, which the first token settles.
	Subject() (name string, known bool)
}

// ReadSource returns the server named in one file, or else a signer with the key in the other. It is nil if neither exists.
func ReadSource(issuer, serverPath, keyPath string) (Source, error) {
	if server, err := readServer(serverPath); !errors.Is(err, os.ErrNotExist) {
		return server, err
	} else if signer, err := ReadSigner(issuer, keyPath); !errors.Is(err, os.ErrNotExist) {
		return signer, err
	}
	return nil, nil
}

// Issue implements Source.
func (s *Signer) Issue(_ context.Context, wanted Wanted, now time.Time) (string, time.Duration, error) {
	text, err := s.Mint(wanted.Subject, wanted.Audience, wanted.Scope, now.Add(MaxLife/2))
	return text, MaxLife / 2, err
}

// Subject implements Source.
func (*Signer) Subject() (string, bool) { return "", true }

// Server is an OAuth 2.0 authorisation server, at which the node has client credentials.
type Server struct {
	URL          string `json:"token_url"`
	ClientID     string `json:"client_id"`
	ClientSecret string `json:"client_secret"`
	// AudienceParameter is the parameter that names the USS's host. Servers differ in it.
	AudienceParameter string `json:"audience_parameter"`

	// subject is that of the last token, or nil before the first.
	subject atomic.Pointer[string]
}

func readServer(path string) (*Server, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := new(Server)
	if err := charter.Decode(text, s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if err := issuers.CheckURL(s.URL); err != nil {
		return nil, fmt.Errorf("%s: token_url: %w", path, err)
	} else if s.ClientID == "" {
		return nil, fmt.Errorf("%s: client_id: is missing", path)
	}
	return s, nil
}

// Subject implements Source. RFC 9068 has a client's own tokens name the client, but some servers name an account.
func (s *Server) Subject() (string, bool) {
	if subject := s.subject.Load(); subject != nil {
		return *subject, true
	}
	return s.ClientID, false
}

// Issue implements Source. The server chooses the subject.
func (s *Server) Issue(ctx context.Context, wanted Wanted, _ time.Time) (string, time.Duration, error) {
	issued, err := (&clientcredentials.Config{
		TokenURL: s.URL, ClientID: s.ClientID, ClientSecret: s.ClientSecret, Scopes: []string{wanted.Scope},
		EndpointParams: url.Values{cmp.Or(s.AudienceParameter, "audience"): {wanted.Audience}},
	}).Token(ctx)
	if err != nil {
		return "", 0, err
	}
	var said jwt.RegisteredClaims
	_, _, _ = jwt.NewParser().ParseUnverified(issued.AccessToken, &said) // It came from the server itself. An opaque token names nobody.
	s.subject.Store(new(cmp.Or(said.Subject, s.ClientID)))
	if issued.Expiry.IsZero() {
		return issued.AccessToken, time.Minute, nil
	}
	return issued.AccessToken, time.Until(issued.Expiry), nil
}
