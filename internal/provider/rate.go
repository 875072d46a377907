package provider

import (
	"context"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
)

// ratePause is how often a request that waits for its provider's rate looks again.
const ratePause = 20 * time.Millisecond

// beginWrite counts a commit or an activation against this node's share of the
// provider's rate, until index.EndWrite, which must follow even an error. This is
// the only 429 for the rate, since nothing has been proposed yet. A repeat costs
// nothing, and an urgent write waits its turn.
func (p *Provider) beginWrite(class replica.Class, id index.ID, repeats func(*index.Entry) bool) error {
	if p.index.BeginWrite(p.id) || class == replica.Urgent {
		return nil
	}
	if e := p.index.Get(id); e != nil && repeats(e) {
		return nil
	}
	return failure(http.StatusTooManyRequests, index.TooFast.String(),
		"%s is writing as fast as the charter lets it; nothing was proposed, so try again shortly", p.id)
}

// awaitRate returns once the provider may write again, or the request has ended.
func (p *Provider) awaitRate(ctx context.Context) {
	for p.index.WritesLeft(p.id) == 0 && ctx.Err() == nil {
		pause(ctx, ratePause)
	}
}
