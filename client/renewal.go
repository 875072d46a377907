package client

import (
	"context"

	"golang.org/x/oauth2"
)

// loginToken asks Config.Login for a token. That takes no context and its issuer may hang, so it is left behind once ctx ends.
func (c *Client) loginToken(ctx context.Context) (*oauth2.Token, error) {
	var token *oauth2.Token
	renewed := make(chan error, 1)
	go func() {
		var err error
		token, err = c.config.Login.Token()
		renewed <- err
	}()
	select {
	case err := <-renewed:
		return token, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
