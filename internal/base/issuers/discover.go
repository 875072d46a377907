package issuers

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Endpoints are what an OpenID Connect issuer says of itself.
type Endpoints struct {
	Issuer   string `json:"issuer"`
	KeysURL  string `json:"jwks_uri"`
	AuthURL  string `json:"authorization_endpoint"`
	TokenURL string `json:"token_endpoint"`
}

// Discover asks an issuer for its endpoints. Check each with CheckURL before using it.
func Discover(ctx context.Context, issuer string) (found Endpoints, err error) {
	if err := CheckURL(issuer); err != nil {
		return found, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(issuer, "/")+"/.well-known/openid-configuration", nil)
	if err != nil {
		return found, err
	}
	response, err := web.Do(request)
	if err != nil {
		return found, fmt.Errorf("did not answer: %w", err)
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&found) != nil {
		return found, fmt.Errorf("has no OpenID Connect configuration at %s, which answered %d", request.URL, response.StatusCode)
	}
	if found.Issuer != issuer {
		return found, fmt.Errorf("must be written as the issuer writes it, %.200q", found.Issuer)
	}
	return found, nil
}
