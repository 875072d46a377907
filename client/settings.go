package client

import (
	"context"
	"net/http"
	"time"
)

// ByRole returns the credentials by the names that they have in JSON.
func (c *PoolCredentials) ByRole() map[string]*string {
	return map[string]*string{"operator": &c.Operator, "emergency": &c.Emergency, "provider": &c.Provider}
}

// Rotation replaces one of a provider's built-in credentials. `airpact rotate-credential` makes one.
type Rotation struct {
	// Role is "provider", "operator" or "emergency".
	Role string `json:"role"`
	// Hash is that of the new token, which no node needs.
	Hash string `json:"hash"`
	// Signature is by the provider's key.
	Signature []byte `json:"signature"`
}

// Rotate puts a rotation in force at every node of the provider. It needs no credential.
// If its error wraps ErrPassesPending, the new token is in force, and must be kept.
func (c *Client) Rotate(ctx context.Context, r Rotation) error {
	return c.WithToken("").withdraw(ctx, Request{Method: http.MethodPost, Path: "/v1/rotations", Body: &r}, nil)
}

// The kinds of ProviderEvent.
const (
	EventBackup   = "backup"
	EventRestore  = "restore"
	EventNode     = "new_node"
	EventRotation = "rotation"
)

// ProviderEvent is something that handed out a provider's book, or changed who can read it.
type ProviderEvent struct {
	Time time.Time `json:"time"`
	Kind string    `json:"kind"`
	// Node is the one that recorded it.
	Node string `json:"node"`
	What string `json:"what"`
}
