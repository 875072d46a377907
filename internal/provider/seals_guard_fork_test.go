package provider_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

// fileAcrossRevocation holds a filing back at alpha-2 until its operator has lost a credential, and meanwhile has run.
func (w world) fileAcrossRevocation(token, revoked string, meanwhile func()) (got *provider.Flight) {
	far := w.Node("alpha-2")
	c, err := far.Authenticate(w.ctx(), token)
	require.NoError(w, err)
	w.wait(2010 * time.Millisecond)
	w.Weaken()
	far.BookLog.Lag(true)
	far.IndexLog.Lag(true)
	far.IndexLog.Intercept(on(always[*index.Commit](providertest.Hold)))
	var filing sync.WaitGroup
	filing.Go(func() {
		guard := far.GuardPass(c, token, "f")
		if got, _, err = far.File(w.ctx(), c, "f", w.request(0.01)); assert.NoError(w, err) {
			assert.NoError(w, guard.Check(w.ctx(), got, true))
		}
	})
	w.wait(time.Millisecond)
	id, _, _ := strings.Cut(revoked, ".")
	require.NoError(w, w.Node("alpha-1").Revoke(w.ctx(), admin, id))
	meanwhile()
	far.IndexLog.Intercept(nil)
	far.IndexLog.Release()
	filing.Wait()
	require.NotNil(w, got)
	return got
}

func TestAFilingWhoseFenceAForkUndoesLosesItsPass(t *testing.T) {
	for _, landsAfter := range []time.Duration{0, 1500 * time.Millisecond} {
		t.Run(landsAfter.String(), func(t *testing.T) {
			inPool(t, twoNodes, func(w world) {
				near, far := w.Node("alpha-1"), w.Node("alpha-2")
				token := w.issue(near, "acme")
				got := w.fileAcrossRevocation(token, token, func() {
					far.BookLog.Depose(true)
					w.UndoUnseenBy(far)
					w.wait(landsAfter)
				})
				w.wait(3 * time.Second)
				now, err := near.Flight(w.ctx(), provider.Caller{Operator: "acme"}, "f")
				require.NoError(w, err)
				require.NotEqual(w, now.Pass, got.Pass)
				require.NotEqual(w, now.EndSecret, got.EndSecret)
				require.Zero(w, w.records(near, "v1p")+w.records(near, "v1w"))
			})
		})
	}
}

func TestAColleaguesFilingThatARevocationFencesKeepsItsPass(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		near := w.Node("alpha-1")
		got := w.fileAcrossRevocation(w.issue(near, "acme"), w.issue(near, "acme"), func() {})
		w.wait(3 * time.Second)
		w.Certify()
		w.wait(3 * time.Second)
		now, err := near.Flight(w.ctx(), provider.Caller{Operator: "acme"}, "f")
		require.NoError(w, err)
		require.Equal(w, now.Pass, got.Pass)
		require.Zero(w, w.records(near, "v1p")+w.records(near, "v1w"))
	})
}
