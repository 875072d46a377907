package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// Restored counts the records of a restored backup.
type Restored struct {
	// Added were missing from the book.
	Added int `json:"added"`
	// Kept were in the book already, and stay as they were.
	Kept int `json:"kept"`
	// Expired are the closed flights that were left out, since they are older than the nodes' retention_days.
	Expired int `json:"expired,omitzero"`
}

// Backup copies the provider's book to w. It holds flight details and is not
// encrypted. It may take as long as the node keeps answering.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	request := Request{Method: http.MethodGet, Path: "/v1/backup"}
	return c.retry(ctx, request, func(at *node) (int, error) {
		ctx, done := c.whileAlive(ctx, at)
		defer done()
		response, err := c.open(ctx, at, request, nil)
		if err != nil {
			return 0, err
		}
		if response.StatusCode != http.StatusOK {
			return readAnswer(response, nil)
		}
		defer response.Body.Close()
		if _, err := io.Copy(w, response.Body); err != nil {
			return http.StatusOK, fmt.Errorf("the backup is not whole: %w", err)
		}
		return http.StatusOK, nil
	})
}

// Restore adds the records of a backup that the provider's book lacks. It makes
// one attempt, which may take as long as the node keeps answering, and is safe to call again with the same backup.
func (c *Client) Restore(ctx context.Context, backup io.Reader) (*Restored, error) {
	return c.RestoreWithKey(ctx, backup, "")
}

// RestoreWithKey is Restore with a KeyProofHeader, which can finish a restore that has retired the provider's own credential.
func (c *Client) RestoreWithKey(ctx context.Context, backup io.Reader, keyProof string) (*Restored, error) {
	request := Request{Method: http.MethodPost, Path: "/v1/restore", KeyProof: keyProof}
	at := c.pick(time.Now(), false)
	ctx, stop := c.whileAlive(ctx, at)
	defer stop()
	var done Restored
	send := func(body io.Reader) error {
		response, err := c.open(ctx, at, request, body) //nolint:bodyclose // readAnswer closes it.
		if err == nil {
			c.basis.learn(response.Header)
			_, err = readAnswer(response, &done)
		}
		return err
	}
	if c.basis.get() == "0" { // The backup can be read only once, so a request without it fetches a basis.
		if err := send(nil); err != nil && StatusOf(err) != http.StatusTooEarly && StatusOf(err) != http.StatusBadRequest {
			return nil, err
		}
	}
	if err := send(io.NopCloser(backup)); err != nil && StatusOf(err) == 0 && !neverSent(err) {
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	} else if err != nil {
		return nil, err
	}
	return &done, nil
}
