package charter

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAForkBringsBackAReplacedKey(t *testing.T) {
	first, s := three(t), &Standing{}
	u := first.ProposeUpdate(&first.Providers[0])
	u.Key = keyOf("new").Public().(ed25519.PublicKey)
	u.Sign(keyOf(u.Provider))
	loser, err := first.Updated(u)
	require.NoError(t, err)
	winner := moved(t, first, 0, "winner:1")
	s.Follow(loser, false)
	s.Follow(winner, true)
	next, lost := s.Over(winner)
	require.Len(t, lost, 1)
	known.Issue(t, next.Providers[0].Key.Equal(u.Key), "the charter lists the key that was replaced")
}

func TestKnownIssueAPoolOfTwoCannotRemoveAProvider(t *testing.T) {
	two := three(t).Clone()
	two.Remove(two.Providers[2].ID)
	a := two.Propose()
	a.Charter.Remove(two.Providers[1].ID)
	for _, p := range two.Providers {
		a.Sign(p.ID, keyOf(p.ID))
	}
	_, err := two.Amended(a)
	if err != nil {
		require.ErrorContains(t, err, "must stay")
	}
	known.Issue(t, err == nil, "the removal is refused, although both have signed it")
}
