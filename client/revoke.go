package client

// This file sends the calls that take a credential away. Each has two parts: the provider's nodes refuse
// the credential, and then the pool replaces the passes and end secrets that it could read.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
)

// CodePassesPending is the code of a 504 which says that only the first part is done.
const CodePassesPending = "passes_pending"

// ErrPassesPending is wrapped by the error of a revocation or a rotation that is in force at every node of the
// provider, while passes and end secrets that the old credential could read may still work. The nodes replace
// those as soon as the pool lets them. Repeat the call until it succeeds to learn that they have.
var ErrPassesPending = errors.New("the old credential is refused, but passes and end secrets that it could read may still work")

// withdraw is Do for such a call. What one attempt has learned holds, though a later one finds its node down.
// Many passes take longer than Config.RetryFor, so that time starts again for as long as fewer are left.
func (c *Client) withdraw(ctx context.Context, request Request, out any) error {
	var inForce, advanced bool
	fewest, watched := map[string]int{}, *c // Each node counts for itself.
	watched.config.OnAttempt = func(ctx context.Context, a Attempt) {
		advanced = false
		if answer, ok := errors.AsType[*Error](a.Err); ok && answer.Code == CodePassesPending {
			inForce = true
			if left := answer.PassesLeft; left > 0 && left < cmp.Or(fewest[a.Node], math.MaxInt) {
				fewest[a.Node], advanced = left, true
			}
		}
		if c.config.OnAttempt != nil {
			c.config.OnAttempt(ctx, a)
		}
	}
	request.advanced = func() bool { return advanced }
	err := watched.Do(ctx, request, out)
	if err != nil && inForce && StatusOf(err) != http.StatusGone { // A later rotation has then replaced this one's token.
		return fmt.Errorf("%w: %w", ErrPassesPending, err)
	}
	return err
}
