package pool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"github.com/airpact/airpact/client"
)

// restoreBases is how often one node is sent a backup while it asks for a newer basis.
// A try that was cut short at another node has outdated the one that it bore.
const restoreBases = 3

// Restore sends a backup to each of the provider's nodes in turn, until one has restored it or refuses it.
// It shows the provider's key, since a try that is cut short may have retired the provider's credential.
func (m *Member) Restore(ctx context.Context, c *client.Client, backup io.ReaderAt) (done *client.Restored, err error) {
	cutShort := false
	for i := range m.Nodes {
		for range restoreBases {
			done, err = c.At(i).RestoreWithKey(ctx, io.NewSectionReader(backup, 0, math.MaxInt64), m.keyProof())
			if client.StatusOf(err) != http.StatusTooEarly {
				break
			}
		}
		if err == nil {
			return done, nil
		}
		status := client.StatusOf(err)
		cutShort = cutShort || errors.Is(err, client.ErrOutcomeUnknown) || status >= http.StatusInternalServerError && status != http.StatusServiceUnavailable
		if status != 0 && status != http.StatusTooEarly && status < http.StatusInternalServerError { // The next node would say the same.
			break
		}
	}
	if cutShort {
		err = fmt.Errorf("%w: the restore was cut short, and part of the backup may be in the book, so run it again.\nOf the last try alone: %w", client.ErrOutcomeUnknown, err)
	}
	return nil, err
}
