package provider_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

// replaceKeyBehind replaces alpha's key by "next", and returns a node that has yet to hear of that.
func (w world) replaceKeyBehind() *node {
	a, lagging := w.Node("alpha-1"), w.Node("alpha-2")
	require.NoError(w, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "v1d" + admin.Operator, Value: []byte{1}}}}))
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
	return provider.NewKeyProof("test", "alpha", time.Now(), providertest.Key(signer))
}

func TestANodeThatLagsTakesNoProofOfAReplacedKey(t *testing.T) {
	for _, signer := range []string{"alpha", "next"} {
		inPool(t, options{Nodes: 2}, func(w world) {
			_, err := w.replaceKeyBehind().AuthenticateForRestore(w.ctx(), "retired", proofBy(signer))
			if signer == "next" {
				require.NoError(w, err)
			} else {
				require.Error(w, err)
			}
		})
	}
}

func TestKnownIssueAReplacedKeyReadsTheCharterAtALaggingNodeWithoutItsBook(t *testing.T) {
	taken := false
	inPool(t, options{Nodes: 2}, func(w world) {
		lagging := w.replaceKeyBehind()
		lagging.BookLog.Cut(true)
		caller, err := lagging.AuthenticateWithoutBook(w.ctx(), "retired", proofBy("alpha"))
		if taken = err == nil; !taken {
			return
		}
		pact, err := lagging.Charter(w.ctx())
		require.NoError(w, err)
		u := pact.ProposeUpdate(pact.Provider("alpha"))
		u.FoundBook = true
		u.Sign(providertest.Key("alpha"))
		require.ErrorContains(w, errorOf(lagging.Update(w.ctx(), caller, u, pact.Version)), "sign")
		require.Equal(w, pact.Version, w.Node("alpha-1").Index.Charter().Version)
	})
	known.Issue(t, !taken, "a proof of a replaced key is taken on the charter's routes")
}
