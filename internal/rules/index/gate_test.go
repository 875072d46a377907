package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestOnlyAValidGateStopsAnIndexThatLacksItsVersion(t *testing.T) {
	const next = versions.Newest + 1
	p := newPool(t)
	p.file("a", flight(1, pad(0, 60e6)))
	gate := func(signers int, edit func(*charter.Charter)) *Amend {
		c := p.amendment(func(c *charter.Charter) {
			c.SetInForce(next)
			edit(c)
		})
		for _, id := range parties[:signers] {
			c.Amendment.Sign(id, keyOf(id))
		}
		return c
	}
	for why, c := range map[string]*Amend{
		"needs 4":                 gate(3, func(*charter.Charter) {}),
		"can only rise to":        gate(5, func(c *charter.Charter) { c.PoolVersion++ }),
		"may change nothing else": gate(5, func(c *charter.Charter) { c.Quotas.Hazards++ }),
	} {
		require.Contains(t, p.must(Invalid, "e", c).Reason, why)
	}
	later := Encode(&Clock{Now: t0})
	later[0] = versions.Newest.Formats().Index + 1
	require.Equal(t, Invalid, p.Apply("e", p.Prepare("e", later)).(*Verdict).Outcome)
	require.NoError(t, p.Outdated(), "one rival cannot stop the others")

	before := p.Charter()
	p.send("e", gate(4, func(*charter.Charter) {}))
	require.Equal(t, versions.TooNewError{Needs: next}, p.Outdated())
	require.Same(t, before, p.Charter())
}

func TestAGateTakesEffectAtOneEntryHoweverEarlyCommandsAreRead(t *testing.T) {
	if versions.Newest == versions.First {
		t.Skip("this program has no gate to pass, so package e2e runs this in a made-up next release")
	}
	earlier := func(c *charter.Charter) { c.SetInForce(versions.Newest - 1) }
	ahead, inTurn := newPool(t, earlier), newPool(t, earlier)
	gate := ahead.amendment(func(c *charter.Charter) { c.SetInForce(versions.Newest) })
	gate.Amendment.Sign("d", keyOf("d"))
	filing := func(v versions.Pool, n int) []byte {
		return encodeIn(v, ahead.fresh(flight(n, disc(1000*float64(n), 1000, 30, 0, 60e6))))
	}
	log := [][]byte{filing(versions.Newest-1, 1), filing(versions.Newest, 2), ahead.Encode(gate), filing(versions.Newest-1, 3), filing(versions.Newest, 4)}
	var read []any
	for _, command := range log {
		read = append(read, ahead.Prepare("a", command))
	}
	for i, want := range []Outcome{Created, Invalid, Done, Created, Created} {
		require.Equal(t, want, ahead.Apply("a", read[i]).(*Verdict).Outcome, i)
		require.Equal(t, want, inTurn.Apply("a", inTurn.Prepare("a", log[i])).(*Verdict).Outcome, i)
		require.Equal(t, inTurn.Hash(), ahead.Hash(), i)
		inTurn.reload()
	}
	require.Equal(t, versions.Newest, inTurn.PoolVersion())
}
