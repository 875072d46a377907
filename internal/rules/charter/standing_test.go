package charter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// moved returns c after a provider has given its first node another address.
func moved(t *testing.T, c *Charter, provider int, addr string) *Charter {
	u := c.ProposeUpdate(&c.Providers[provider])
	u.Nodes[0].PeerAddr = addr
	u.Sign(keyOf(u.Provider))
	next, err := c.Updated(u)
	require.NoError(t, err)
	return next
}

func TestAnUndoneChangeIsKeptUntilACertifiedCharterHasIt(t *testing.T) {
	first, s := three(t), &Standing{}
	loser, winner := moved(t, moved(t, first, 0, "loser:2"), 0, "loser:1"), moved(t, first, 1, "winner:1")
	for _, want := range []bool{true, false} {
		changed, _ := s.Follow(loser, false)
		require.Equal(t, want, changed)
	}
	s.Follow(winner, true)
	require.Equal(t, winner.Version, s.Certified)

	next, lost := s.Over(winner)
	require.Len(t, lost, 2)
	require.Equal(t, []string{"loser:1", "winner:1"}, []string{next.Providers[0].Nodes[0].PeerAddr, next.Providers[1].Nodes[0].PeerAddr})
	s.Follow(next, false)
	require.Len(t, s.Uncertified, 2)
	s.Follow(next, true)
	require.Equal(t, &Standing{Certified: next.Version}, s)
}

func TestOneProvidersChangesDoNotCrowdOutAnothers(t *testing.T) {
	first, s := three(t), &Standing{}
	c := first
	for range 2 * keptPerAuthor {
		c = moved(t, c, 0, "liar:1")
	}
	s.Follow(moved(t, c, 1, "honest:1"), false)
	require.Len(t, s.Uncertified, keptPerAuthor+1)
	next, _ := s.Over(first)
	require.Equal(t, "honest:1", next.Providers[1].Nodes[0].PeerAddr)
}

func TestAnUndoneChangeThatNoLongerFitsIsStillReported(t *testing.T) {
	first := three(t)
	amended := func(priority int) *Charter {
		a := first.Propose()
		a.Charter.Providers[0].MaxPriority = priority
		for _, p := range first.Providers {
			a.Sign(p.ID, keyOf(p.ID))
		}
		next, err := first.Amended(a)
		require.NoError(t, err)
		return next
	}
	fromSnapshot := func(c *Charter) *Charter {
		parsed, err := Parse(c.JSON())
		require.NoError(t, err)
		return parsed
	}
	for _, sides := range [][2]*Charter{{amended(7), amended(9)}, {moved(t, first, 0, "loser:1"), moved(t, first, 0, "winner:1")}} {
		loser, winner := sides[0], sides[1]
		for logged, want := range map[*Charter]int{winner: 1, fromSnapshot(winner): 1, loser: 0, fromSnapshot(moved(t, loser, 1, "later:1")): 0} {
			s := &Standing{}
			s.Follow(loser, false)
			s.Follow(logged, true)
			next, lost := s.Over(logged)
			require.Len(t, lost, want)
			require.Same(t, logged, next)
		}
	}
}
