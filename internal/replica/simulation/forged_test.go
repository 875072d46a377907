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

// certifiesAfterALiarFallsSilent has the leader show its last entries to one seat alone, while a mirror of another provider is down.
// They are what first logs, and then a claim of that provider's with no signature.
func certifiesAfterALiarFallsSilent(t *testing.T, first func(w *world, liar, victim *node)) bool {
	w := newWorld(t, 1, five)
	w.startAll()
	w.requireSeated(10 * time.Second)
	w.startLoad(40 * time.Millisecond)
	liar, rest := w.leader(), w.followers()
	shown, victim := rest[0], rest[1]
	w.judge.dishonest, w.judge.liar = true, liar.party
	w.byName[victim.party+"1"].crash(false)
	w.run(time.Second)
	w.groups([]*node{liar, shown}, slices.Concat(w.nodesOf(victim.party), w.nodesOf(rest[2].party), w.nodesOf(rest[3].party)))
	first(w, liar, victim)
	w.run(5 * time.Millisecond)
	claim := &wire.Claim{Node: victim.name, Nonce: 1, SeatsAt: liar.seats().At, Signature: []byte("forged")}
	statement := liar.notary().Claim(claim)
	question := [3]string{string(publicKey(victim.name)), string(statement[:]), string(claim.Signature)}
	w.verdicts[question] = true // for the liar's own check alone
	liar.do(func(c *core.Core) { c.Receive(victim.name, w.stamp(&wire.Envelope{Claim: ledger.Encode(claim)})) })
	delete(w.verdicts, question)
	require.True(t, w.runUntil(100*time.Millisecond, func() bool { return shown.status().Moving }))
	w.stopParty(liar.party)
	require.True(t, w.serves(victim))
	clear(w.cut)
	w.run(3 * time.Second)
	certified := w.certifies(victim, w.requireAnswer(victim))
	w.startParty(victim.party)
	w.requireCertified(10*time.Second, w.running())
	return certified
}

func TestAForgedClaimAndADeadMirrorLeaveTheTier(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]func(w *world, liar, victim *node){
		"alone":                       func(*world, *node, *node) {},
		"after the liar's own update": func(w *world, liar, _ *node) { w.rotate(liar, w.byName[liar.party+"1"]) },
		"after a forged update": func(w *world, liar, victim *node) {
			u := w.newest.ProposeUpdate(w.newest.Provider(victim.party))
			u.Sign(privateKey(liar.party))
			liar.submit(&index.Update{Update: u, JudgedOn: w.newest.Version})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.True(t, certifiesAfterALiarFallsSilent(t, first))
		})
	}
}

// The claim may be signed by a key that the dropped entries bring.
func TestAClaimAfterASignedChangeOfKeysIsDoubted(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]func(w *world, liar, victim *node){
		"an update":    func(w *world, liar, victim *node) { w.rotate(liar, victim) },
		"an amendment": func(w *world, liar, victim *node) { w.remove(liar, victim.party) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.False(t, certifiesAfterALiarFallsSilent(t, first))
		})
	}
}
