package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeThatCannotProveItselfFreshGathersNothing(t *testing.T) {
	inPool(t, func(t *testing.T, p *pool) {
		p.at(cutOff, "a-2")
		_, err := p.gather(t, "a-2")
		require.ErrorIs(t, err, p.nodes["a-2"].stale)
	})
}
