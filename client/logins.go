package client

import (
	"context"
	"net/http"
)

// Logins names the OpenID Connect issuer whose tokens a provider takes as credentials.
// The zero value takes none.
type Logins struct {
	// Issuer is its URL, as in a token's "iss". A token's "aud" must include Audience.
	Issuer   string `json:"issuer,omitempty"`
	Audience string `json:"audience,omitempty"`
	// KeysURL is where it publishes its keys. If that is left out, the node asks the issuer.
	KeysURL string `json:"keys_url,omitempty"`
	// IDTokens takes the issuer's ID tokens too. It is off because an ID token is meant for the program that logged in,
	// and not as a credential. Turn it on for an issuer whose access tokens cannot be checked. See journal/standard-field.md.
	IDTokens bool `json:"id_tokens,omitzero"`
	// OperatorClaim holds the operator's name, and is "sub" by default. RolesClaim holds the
	// names of roles, and is "roles" by default. Either may be a path, such as "realm_access.roles".
	OperatorClaim string `json:"operator_claim,omitempty"`
	RolesClaim    string `json:"roles_claim,omitempty"`
	// Roles says what a login may do: the first that its token names decides, and one that names
	// none is refused. Without any, every login is an operator that may use priority 0.
	Roles []Role `json:"roles,omitempty"`
	// Unconfirmed says that these came from a backup, and may have been changed since. No login is taken until they are set again.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
}

// Role gives a login the rights that a CredentialRequest gives a credential.
type Role struct {
	Name        string `json:"name"`
	MaxPriority int    `json:"max_priority,omitzero"`
	Authority   string `json:"authority,omitempty"`
	ReadOnly    bool   `json:"read_only,omitzero"`
	Custody     bool   `json:"custody,omitzero"`
}

// Logins reads the provider's settings for logins. It needs the provider's own credential.
func (c *Client) Logins(ctx context.Context) (*Logins, error) {
	return call[Logins](ctx, c, Request{Method: http.MethodGet, Path: "/v1/logins"})
}

// SetLogins replaces them at every node of the provider, for tokens old and new.
// Settings that shut anyone out also replace passes, as a revocation does; see ErrPassesPending.
func (c *Client) SetLogins(ctx context.Context, logins Logins) (*Logins, error) {
	saved := new(Logins)
	if err := c.withdraw(ctx, Request{Method: http.MethodPut, Path: "/v1/logins", Body: &logins}, saved); err != nil {
		return nil, err
	}
	return saved, nil
}
