package client

// This file sends the calls that take a credential away. Each has two parts: the provider's nodes refuse
// the credential, and then the pool replaces the passes and end secrets that it could read.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// CodePassesPending is the code of a 504 which says that only the first part is done.
const CodePassesPending = "passes_pending"

// ErrPassesPending is wrapped by the error of a revocation or a rotation that is in force at every node of the
// provider, while passes and end secrets that the old credential could read may still work. The nodes replace
// those as soon as the pool lets them. Repeat the call until it succeeds to learn that they have.
var ErrPassesPending = errors.New("the old credential is refused, but passes and end secrets that it could read may still work")

// withdraw is Do for such a call. What one attempt has learned holds, though a later one finds its node down.
func (c *Client) withdraw(ctx context.Context, request Request) error {
	inForce, watched := false, *c
	watched.config.OnAttempt = func(ctx context.Context, a Attempt) {
		if answer, ok := errors.AsType[*Error](a.Err); ok && answer.Code == CodePassesPending {
			inForce = true
		}
		if c.config.OnAttempt != nil {
			c.config.OnAttempt(ctx, a)
		}
	}
	err := watched.Do(ctx, request, nil)
	if err != nil && inForce && StatusOf(err) != http.StatusGone { // A later rotation has then replaced this one's token.
		return fmt.Errorf("%w: %w", ErrPassesPending, err)
	}
	return err
}
