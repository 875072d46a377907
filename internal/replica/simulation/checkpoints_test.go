package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestACheckpointSignsItsTier(t *testing.T) {
	w := newPool(t, 1, five)
	seat, down := w.leader(), w.followers()[:2]
	var last *wire.Certificate
	seat.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		for _, cert := range env.Certificates {
			last = cert
		}
		return env
	}
	signsCertified := func() bool {
		last = nil
		w.run(3 * time.Second)
		require.Equal(t, []string{seat.party}, seat.notary().Cosigners(w.roster, last))
		require.Less(t, seat.status().Checkpoint.Age, 2*time.Second)
		return last.Signatures[0].Certified
	}
	require.True(t, signsCertified())
	for _, n := range down {
		n.crash(false)
	}
	require.False(t, signsCertified())
	start(down)
	require.True(t, signsCertified())
}

func TestOnlyCertifiedCheckpointsOfTwoHistoriesConvict(t *testing.T) {
	p := newPlot(t, 1, false)
	certified := false
	p.liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if len(env.Certificates) > 0 {
			at := env.Certificates[0].Point
			other := &wire.Certificate{Point: &wire.Point{Term: at.Term, Index: at.Index, Chain: []byte("another history")}}
			other.Signatures = []*wire.Signature{p.liar.notary().Cosign(other, certified)}
			env.Certificates = append(env.Certificates, other)
		}
		return env
	}
	p.run(3 * time.Second)
	require.Empty(t, p.alarms(core.AlarmConflict))
	certified = true
	p.run(2 * time.Second)
	require.Len(t, p.alarms(core.AlarmConflict), len(p.honest))
	for _, a := range p.alarms(core.AlarmConflict) {
		var evidence wire.Evidence
		require.NoError(t, evidence.UnmarshalVT(a.Evidence))
		require.Equal(t, p.liar.party, p.liar.notary().CertifiedBoth(p.roster, evidence.Certificates[0], evidence.Certificates[1]))
	}
}

// A seat skips an entry that the pool had once applied, so a majority's certificate of another state exists.
func TestAReplayedCertificateFromBeforeAVoidHaltsNobody(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ early, twoVoids, restarts bool }{
		"it comes after its entry":    {},
		"it comes before the void":    {early: true},
		"it lies between two of them": {twoVoids: true},
		"it comes after a restart":    {restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlot(t, 1, false)
			victim := p.honest[slices.IndexFunc(p.honest, func(n *node) bool { return n != p.leader() })]
			victim.taskTakes = 3 * time.Second // Its log reaches far past its machine, as in a replay.
			p.run(100 * time.Millisecond)
			var old *wire.Certificate
			p.liar.applies = func(o *ledger.Outcome) {
				if old == nil && o.Checkpoint != nil {
					old = &wire.Certificate{Point: o.Checkpoint.Point, LedgerHash: o.Checkpoint.LedgerHash, MachineHash: []byte("with the entry applied")}
				}
			}
			voided := false
			victim.applies = func(o *ledger.Outcome) {
				o.Void = !voided || c.twoVoids && o.Applied.Index == old.Point.Index+1
				voided, victim.taskTakes = true, 0
			}
			p.run(2 * time.Second)
			for _, n := range p.honest {
				old.Signatures = append(old.Signatures, n.notary().Cosign(old, true))
			}
			if c.restarts {
				require.True(t, p.runUntil(2*time.Second, func() bool { return voided }))
				victim.taskTakes = time.Hour
				p.run(10 * time.Millisecond)
				victim.crash(false)
				victim.applies, victim.taskTakes = nil, 0 // as if it began at a snapshot past the entry
				victim.start()
			}
			if !c.early {
				p.run(2 * time.Second)
			}
			require.Equal(t, !c.early, voided)
			p.tell(victim, &wire.Envelope{Certificates: []*wire.Certificate{old}})
			p.run(4 * time.Second)
			for _, kind := range []string{core.AlarmHistory, core.AlarmDiverged, core.AlarmConflict} {
				require.Empty(t, p.alarms(kind))
			}
			require.True(t, victim.status().Ready)

			p.judge.mayFork, p.judge.liar = true, victim.party
			victim.machine.Index.Apply(victim.party, victim.machine.Index.Prepare(victim.party, index.Encode(&index.Clock{Now: 1})))
			require.True(t, p.runUntil(3*time.Second, func() bool { return len(p.alarms(core.AlarmDiverged)) > 0 }), "it still finds a true divergence")
		})
	}
}

// A seat that replays its log after an outage signs checkpoints that the others have long forgotten.
func TestOldCheckpointsHideNobodysAgreement(t *testing.T) {
	p := newPlot(t, 1, false)
	var old []*wire.Certificate
	p.liar.applies = func(o *ledger.Outcome) {
		if o.Checkpoint != nil && len(old) < 2 {
			cert := &wire.Certificate{Point: o.Checkpoint.Point, LedgerHash: o.Checkpoint.LedgerHash, MachineHash: o.Checkpoint.MachineHash}
			cert.Signatures = []*wire.Signature{p.liar.notary().Cosign(cert, false)}
			old = append(old, cert)
		}
	}
	p.run(70 * time.Second) // A node keeps 64 tallies.
	require.Len(t, old, 2)
	watcher := p.honest[0]
	p.tell(watcher, &wire.Envelope{Certificates: old})
	for range 100 {
		p.run(10 * time.Millisecond)
		for _, seat := range watcher.status().Peers {
			require.True(t, seat.Agrees, seat.Node)
		}
	}
}

// The log carries the old certificates, and this node gets them only after it has skipped the entry.
func TestANodeThatSkipsAnEntryWhileItIsBehindIsNotHaltedByTheRestOfTheLog(t *testing.T) {
	w := newPatientPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	victim := w.followers()[0]
	victim.taskTakes = 500 * time.Millisecond
	w.run(200 * time.Millisecond)
	w.cutOff(victim, w.all...)
	var oldEnd uint64
	voided := false
	victim.applies = func(o *ledger.Outcome) {
		o.Void, voided, victim.taskTakes = !voided, true, 0
		if o.Checkpoint != nil && o.Applied.Index <= oldEnd {
			o.Checkpoint = &wire.Certificate{Point: o.Checkpoint.Point, LedgerHash: o.Checkpoint.LedgerHash, MachineHash: []byte("with the entry skipped")}
		}
	}
	victim.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		env.Certificates = nil // Its peers would have skipped the entry too.
		return env
	}
	w.run(2500 * time.Millisecond)
	require.True(t, voided)
	oldEnd = w.leader().status().Commit
	clear(w.cut)
	w.requireWhole()
	require.Zero(t, w.judge.installs)
	require.Empty(t, w.judge.alarms)
}
