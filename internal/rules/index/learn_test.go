package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

// Flights and intents crowd into one place, and change their priorities, their states and the way in which they declare.
func TestNoOrderOfWritesGivesOneSkyToTwoOfOnePriority(t *testing.T) {
	t.Parallel()
	granted := 0
	for seed := range uint64(300) {
		rng, p, everPlain := rand.New(rand.NewPCG(seed, 0)), newPool(t), false
		sky := plan(pad(0, hour))
		for range 60 {
			n, priority := rng.IntN(4), 10*rng.IntN(3)
			id, old := idOf(n), p.Get(idOf(n))
			c := &Commit{ID: id, Basis: p.Seq(), Plan: sky, Priority: priority, Nonce: idOf(rng.Uint64())}
			var command Command = c
			switch roll := rng.IntN(12); {
			case roll == 0 && seed%2 == 0:
				everPlain = true
				command = p.amendment(func(c *charter.Charter) { c.Standard.PlainOverlap = !c.Standard.PlainOverlap })
			case n == 0 && old != nil && roll < 4:
				command = &Activate{ID: id, Basis: p.Seq(), Nonce: c.Nonce}
			case n == 0:
				c.Source, c.Key = FromRaw, p.Key(c)
				if old != nil {
					c.IfMatch = old.Token
				}
			case old != nil && roll < 4:
				command = &Learn{ID: id, Token: old.Token, Priority: priority}
			default:
				c.Source, c.Standard = FromStandard, &Standard{Undeclared: rng.IntN(3) > 0}
				if c.Standard.Undeclared {
					c.Priority = 0
				}
				if old != nil {
					c.Standard.State = []State{Accepted, Activated, Activated, Activated, Nonconforming}[rng.IntN(5)]
				}
				if c.Standard.State == Nonconforming {
					c.Kind = Hazard
				}
			}
			if !p.ApplyPrepared("a", p.PrepareCommand("a", command)).Outcome.OK() {
				continue
			}
			if rng.IntN(50) == 0 {
				p.reload()
			}
			require.NoError(t, p.Verify(), "seed %d", seed)
			held := map[int]bool{}
			for _, e := range p.Overlapping(&Entry{Plan: sky}) {
				require.False(t, held[e.Priority] && !everPlain, "seed %d", seed)
				held[e.Priority] = true
			}
			granted += len(held) - 1
		}
	}
	require.Greater(t, granted, 1000, "they hardly overlapped")
}

func TestTheAuditExcusesOnlyPlainOverlap(t *testing.T) {
	flight := &Entry{}
	require.True(t, flight.Excludes(&Entry{Undeclared: true, Shared: true}))
	require.True(t, (&Entry{Undeclared: true}).Excludes(&Entry{Undeclared: true}))
	require.True(t, flight.Excludes(&Entry{Undeclared: true, Plain: true}), "it was granted over no declared priority")
	require.False(t, flight.Excludes(&Entry{Undeclared: true, Plain: true, Shared: true}))
}
