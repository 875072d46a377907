package receipt

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

// slowLinks makes a message take half a round trip, and a barrier a whole one, which is the least it can.
func (p *pool) slowLinks(roundTripMS int) {
	roundTrip := time.Duration(roundTripMS) * time.Millisecond
	for _, n := range p.nodes {
		n.index.Charter().RoundTripMS = roundTripMS
		deliver := n.onMessage
		n.onMessage = func(from, provider string, message []byte) {
			time.AfterFunc(roundTrip/2, func() { deliver(from, provider, message) })
		}
		n.config.Barrier = func(ctx context.Context) error {
			select {
			case <-time.After(roundTrip):
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func TestAReceiptIsGatheredOverSlowLinks(t *testing.T) {
	inPool(t, func(t *testing.T, p *pool) {
		p.slowLinks(600)
		p.requireSigners(t, providers...)
	})
}

func TestKnownIssueNoReceiptIsGatheredOverTheSlowestLinks(t *testing.T) {
	var err error
	inPool(t, func(t *testing.T, p *pool) {
		p.slowLinks(1400)
		_, err = p.gather(t, "a-2")
		time.Sleep(time.Minute) // The late answers arrive.
	})
	if err != nil {
		require.ErrorIs(t, err, ErrTooFew)
	}
	known.Issue(t, err == nil, "every provider is up, but: %v", err)
}
