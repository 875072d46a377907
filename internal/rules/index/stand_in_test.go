package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

// Version 6 dates a stray by the present, so this program must too, or the two reach different hashes.
func TestAStrayWithNoStandInIsDatedByThePresentThoughClocksWerePutBack(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.SetInForce(6) })
	write := func(kind Kind, state State, nonce byte) *Entry {
		c := &Commit{ID: idOf("intent"), Kind: kind, Source: FromStandard, Plan: plan(pad(0, hour)), Standard: &Standard{State: state}}
		c.Nonce[0] = nonce
		v := p.ApplyPrepared("a", p.PrepareCommand("a", c))
		require.True(t, v.Outcome.OK(), v.Reason)
		return p.Get(c.ID)
	}
	write(Reservation, Activated, 1).StateSince += 40 * second // as fast clocks would have dated it
	require.Equal(t, p.Present(), write(Hazard, Nonconforming, 2).StateSince)
}
