package usage_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
)

// fileBesideAFailedSave files 10 flights of 60 kB at one node, whose next save of their count meets a fate.
// It returns how many more a sibling clears, 10 s later.
func fileBesideAFailedSave(t *testing.T, fate providertest.Fate, meanwhile func(a, b *node)) (cleared int) {
	inPool(t, twoNodes, func(w world) {
		a, b, details := w.Node("alpha-1"), w.Node("alpha-2"), fmt.Appendf(nil, `{"manifest":"%060000d"}`, 0)
		file := func(n *node, i int) error {
			r := w.slot(i)
			r.Details = details
			_, _, err := n.File(w.asked(), mayFileOneMiB, fmt.Sprint(i), r)
			return err
		}
		var met atomic.Bool
		a.BookLog.Intercept(func(command []byte) providertest.Fate {
			if bytes.Contains(command, []byte("u1acme")) && !met.Swap(true) {
				return fate
			}
			return providertest.Deliver
		})
		for i := range 10 {
			require.NoError(w, file(a, i))
		}
		w.wait(time.Second)
		meanwhile(a, b)
		w.wait(9 * time.Second)
		require.True(w, met.Load())
		for cleared < 20 && file(b, 10+cleared) == nil {
			cleared++
		}
	})
	return cleared
}

func TestAFailedSaveCountsNoFilingTwice(t *testing.T) {
	for _, fate := range []providertest.Fate{providertest.Deliver, providertest.Shed, providertest.Hold, providertest.GiveUp, providertest.LoseAnswer} {
		require.Equal(t, 8, fileBesideAFailedSave(t, fate, func(_, _ *node) {}), fate)
		require.Equal(t, 8, fileBesideAFailedSave(t, fate, func(a, _ *node) { a.BookLog.Release() }), fate)
	}
}
