package provider_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// slow allows two writes at once, and then one a second.
var slow = options{Nodes: 2, Charter: func(c *charter.Charter) { c.Quotas.WritesPerSecond = 1 }}

func (w world) useUpRate(n *node) {
	for i := range 2 {
		w.file(n, operator, fmt.Sprint("f", i), w.request(inBravo+0.01*float64(i)))
	}
}

func TestAWriteOverTheRateIsNeverProposed(t *testing.T) {
	inPool(t, slow, func(w world) {
		n := w.Node("alpha-1")
		w.useUpRate(n)
		before := n.Index.Seq()
		require.Equal(t, "too_fast", w.refused(http.StatusTooManyRequests, n, operator, "late", w.request(inAlpha)).Code)
		w.fails(http.StatusTooManyRequests, errorOf(n.Activate(w.ctx(), operator, "f0", "")))
		_, _, err := n.Commit(w.ctx(), admin, index.ID{1}, &provider.Request{Plan: w.plan(0, time.Hour, inAlpha)})
		w.fails(http.StatusTooManyRequests, err)
		require.Equal(t, before, n.Index.Seq())

		w.file(n, operator, "f0", w.request(inBravo)) // A repeat costs nothing,
		w.cancel(n, operator, "f1")                   // and nor does giving back.
		urgent := w.request(inCharlie)
		urgent.Priority = 1
		w.file(n, emergency, "urgent", urgent)
		w.wait(2 * time.Second)
		w.file(n, operator, "late", w.request(inAlpha))
	})
}

func TestAWriteThatAnotherNodeBeatToTheRateWaitsItsTurn(t *testing.T) {
	inPool(t, slow, func(w world) {
		behind := w.Node("alpha-2")
		behind.IndexLog.Lag(true)
		w.useUpRate(w.Node("alpha-1"))
		tries := 0
		behind.IndexLog.Intercept(on(func(*index.Commit) providertest.Fate {
			tries++
			time.AfterFunc(time.Millisecond, func() { behind.IndexLog.Lag(false) })
			return providertest.Deliver
		}))
		w.file(behind, operator, "late", w.request(inAlpha))
		require.Equal(t, 2, tries)
	})
}

func TestAProposedWriteThatNeverGetsItsTurnIsUnknown(t *testing.T) {
	inPool(t, slow, func(w world) {
		behind := w.Node("alpha-2")
		behind.IndexLog.Lag(true)
		w.useUpRate(w.Node("alpha-1"))
		w.refused(http.StatusGatewayTimeout, behind, operator, "late", w.request(inAlpha))
	})
}

func TestWritesUnderWayCountAgainstANodesShareOfTheRate(t *testing.T) {
	inPool(t, slow, func(w world) {
		n := w.Node("alpha-2")
		n.IndexLog.Intercept(on(always[*index.Commit](providertest.Hold)))
		first := make(chan error)
		go func() {
			_, _, err := n.File(w.ctx(), operator, "first", w.request(inAlpha))
			first <- err
		}()
		w.wait(time.Millisecond)
		w.refused(http.StatusTooManyRequests, n, operator, "second", w.request(inBravo))
		n.IndexLog.Release()
		require.NoError(t, <-first)
	})
}
