package receipt

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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

func TestAReceiptIsGatheredOverTheSlowestLinks(t *testing.T) {
	inPool(t, func(t *testing.T, p *pool) {
		p.slowLinks(1400)
		p.requireSigners(t, providers...)
	})
}

func TestALaggingNodeGivesNoReceiptForAReplacedPlan(t *testing.T) {
	inPool(t, func(t *testing.T, p *pool) {
		own, change := p.nodes["a-2"], commit(t, 500)
		change.IfMatch, change.Basis = own.index.Get(flightID).Token, own.index.Seq()
		own.config.Barrier = func(context.Context) error {
			synctest.Wait() // Every rival has signed for the old plan.
			p.at(func(n *testNode) { n.apply("a", change) }, "")
			return nil
		}
		require.InDelta(t, 500, p.requireSigners(t, providers...).Volumes[0].CeilingM, 0)
	})
}
