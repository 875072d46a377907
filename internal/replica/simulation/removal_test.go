package simulation

// These tests remove providers that run, and that must certify their own removal.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestARemovalWaitsForSlowSeatsToCertifyIt(t *testing.T) {
	t.Parallel()
	for _, s := range []shape{{parties: 3}, {parties: 5}, {parties: 3, version: 4}} {
		for _, sync := range []time.Duration{800 * time.Millisecond, 2900 * time.Millisecond} {
			t.Run(fmt.Sprint(s.parties, s.version, sync), func(t *testing.T) {
				w := newPool(t, 1, shape{parties: s.parties, nodes: 1, roundTrip: 30 * time.Millisecond, version: s.version})
				gone := w.followers()[:s.parties/2]
				w.amend(w.leader(), func(c *charter.Charter) {
					for _, n := range gone {
						n.syncTakes = sync
						c.Providers = slices.DeleteFunc(c.Providers, func(p charter.Provider) bool { return p.ID == n.party })
					}
				})
				require.True(t, w.runUntil(10*time.Second, func() bool { return w.newest != w.charter }))
				w.requireCertified(10*time.Second, w.members())
			})
		}
	}
}

func TestASecondRemovalOfOneProviderWaitsForItToo(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	gone := w.followers()[0]
	card := *w.charter.Provider(gone.party)
	for range 2 {
		gone.syncTakes = 800 * time.Millisecond
		w.amend(w.leader(), func(c *charter.Charter) { c.Remove(gone.party) })
		require.True(t, w.runUntil(10*time.Second, func() bool { return !gone.listedIn(w.newest) }))
		w.requireCertified(10*time.Second, w.members())

		gone.syncTakes = time.Millisecond
		w.amend(w.leader(), func(c *charter.Charter) { c.Providers = append(c.Providers, card) })
		w.run(15 * time.Second)
		w.requireWhole()
	}
}

func TestASeatThatNeverAcknowledgesItsRemovalOnlyDelaysIt(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	gone := w.followers()[0]
	var first *wire.Status
	gone.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if first == nil {
			first = env.Status
		} else if env.Status != nil {
			env.Status.Held, env.Status.Commit, env.Status.HoldsChange = first.Held, first.Commit, nil
		}
		return env
	}
	gone.taskTakes = time.Hour
	w.run(100 * time.Millisecond)
	w.remove(w.leader(), gone.party)
	require.True(t, w.runUntil(15*time.Second, func() bool { return w.newest != w.charter }))
	w.requireProgress(10*time.Second, w.members())
}

func TestOneProviderProvesToTheRestThatARemovalWasCertified(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		parties, nodes int
		restarts       bool
	}{{3, 1, false}, {3, 1, true}, {3, 2, false}, {5, 1, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: c.parties, nodes: c.nodes, roundTrip: 30 * time.Millisecond})
			witness, rest := w.leader(), w.followers()
			gone, stay := rest[:len(rest)/2], rest[len(rest)/2:]
			w.amend(witness, func(c *charter.Charter) {
				for _, n := range gone {
					w.cutBetween(n.party, stay...)
					c.Providers = slices.DeleteFunc(c.Providers, func(p charter.Provider) bool { return p.ID == n.party })
				}
			})
			require.True(t, w.runUntil(time.Second, func() bool { return witness.hasApplied(w.charter.Version + 1) }))
			for _, n := range rest {
				w.stopParty(n.party)
			}
			if w.run(time.Second); c.restarts {
				witness.crash(false)
			}
			start(w.members())
			w.requireWhole()
			w.requireCertified(10*time.Second, w.members())
		})
	}
}

// The liar has the honest seat's signature and its own, and makes up whatever else a proof needs.
func TestALiarCannotProveARemovalThatTheRemovedSeatNeverHeld(t *testing.T) {
	t.Parallel()
	for _, seats := range []uint64{1, 2, 3} {
		t.Run(fmt.Sprint(seats), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
			liar, honest, gone := w.leader(), w.followers()[0], w.followers()[1]
			var proof *wire.Acknowledgement
			liar.hears = func(_ *node, env *wire.Envelope) bool {
				if word := env.Status.GetHoldsChange(); word != nil {
					proof = &wire.Acknowledgement{Change: word.Change, Held: word.Held, Seats: seats}
					own := liar.notary().Sign(liar.notary().Acknowledgement(proof))
					proof.Signatures = []*wire.Signature{word.Signatures[0], own, own}
				}
				return true
			}
			liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
				if env.Status != nil {
					env.Status.RemovalProof = proof
				}
				return env
			}
			gone.crash(false)
			w.removeAll(liar, gone)
			require.NotNil(t, proof)
			w.requireMajorityOnly(honest)
			require.Contains(t, honest.status().Waiting, "a successor")
		})
	}
}

// Version 4 refuses this removal, since it names no charter that it was judged on. It stays signed, so anyone can send it again.
func TestARefusedRemovalThatIsSentAgainIsNotWaitedForAgain(t *testing.T) {
	w := newPool(t, 1, inVersion4(shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond}))
	slow, sender := w.followers()[0], w.followers()[1]
	a := w.newest.Propose()
	a.Charter.Providers = slices.DeleteFunc(a.Charter.Providers, func(p charter.Provider) bool { return p.ID == slow.party })
	for _, p := range w.newest.Providers {
		a.Sign(p.ID, privateKey(p.ID))
	}
	slow.syncTakes = 2900 * time.Millisecond
	for _, waits := range []bool{true, false} {
		f := sender.submit(&index.Amend{Amendment: a})
		require.Equal(t, !waits, w.runUntil(2*time.Second, func() bool { return f.took > 0 }))
		w.run(12 * time.Second)
	}
}
