package access_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

// replaceKeyBehind replaces alpha's key by "next", and returns a node that has yet to hear of that.
func (w world) replaceKeyBehind() *node {
	a, lagging := w.Node("alpha-1"), w.Node("alpha-2")
	w.wait(time.Second)
	lagging.IndexLog.Lag(true)
	pact := a.Index.Charter()
	self := *pact.Provider("alpha")
	self.Key = providertest.Key("next").Public().(ed25519.PublicKey)
	u := pact.ProposeUpdate(&self)
	u.Sign(providertest.Key("alpha"))
	require.NoError(w, a.ChangeCharter(w.ctx(), charter.Change{Update: u}, pact.Version))
	return lagging
}

func proofBy(signer string) string {
	return access.NewKeyProof("test", "alpha", time.Now(), providertest.Key(signer))
}

func TestANodeThatLagsTakesNoProofOfAReplacedKey(t *testing.T) {
	for _, signer := range []string{"alpha", "next"} {
		inPool(t, options{Nodes: 2}, func(w world) {
			_, err := w.replaceKeyBehind().AuthenticateForRestore(w.ctx(), access.NewRestoreProof("test", "alpha", []byte{1}, time.Now(), providertest.Key(signer)))
			if signer == "next" {
				require.NoError(w, err)
			} else {
				require.Error(w, err)
			}
		})
	}
}

func TestANodeThatLagsWithoutItsBookTakesTheNewKeyAndNotTheReplacedOne(t *testing.T) {
	for _, signer := range []string{"alpha", "next"} {
		inPool(t, options{Nodes: 2}, func(w world) {
			lagging := w.replaceKeyBehind()
			lagging.BookLog.Cut(true)
			_, confirm, err := lagging.AuthenticateWithoutBook(w.ctx(), "retired", proofBy(signer))
			require.NoError(w, err)
			require.NoError(w, errorOf(lagging.Charter(w.ctx())))
			require.Equal(w, signer == "next", confirm(w.ctx()) == nil)
		})
	}
}

func TestRivalsFastClocksEndNoProof(t *testing.T) {
	inPool(t, options{Providers: 5}, func(w world) {
		a := w.Node("alpha-1")
		w.wait(5 * time.Second)
		for _, rival := range []*node{w.Node("bravo-1"), w.Node("charlie-1"), w.Node("delta-1")} {
			rival.Kill()
			rival.SetClock(2 * time.Hour)
			rival.Restart(w)
		}
		w.wait(10 * time.Second)
		require.Greater(w, a.Index.Present(), time.Now().Add(time.Hour).UnixMicro())
		require.LessOrEqual(w, a.Index.Now(), time.Now().UnixMicro())
		for age, holds := range map[time.Duration]bool{0: true, 61 * time.Minute: false} {
			_, err := a.AuthenticateForRestore(w.ctx(), access.NewRestoreProof("test", "alpha", []byte{1}, time.Now().Add(-age), providertest.Key("alpha")))
			require.Equal(w, holds, err == nil, age)
		}
	})
}
