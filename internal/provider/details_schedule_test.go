package provider_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// Plans and details come from small sets, so versions return, and refused changes leave drafts that look like later ones.
func TestAFlightHasItsOwnDetailsThroughLostDraftsAndLateSweeps(t *testing.T) {
	effort.EachSeed(t, effort.Pick[uint64](2, 6, 200), func(t *testing.T, seed uint64) {
		inPool(t, twoNodes, func(w world) {
			random := rand.New(rand.NewPCG(seed, 0))
			sweeper, b := w.Node("alpha-1"), w.Node("alpha-2")
			const blocked = 0.03
			w.file(w.Node("bravo-1"), operator, "blocker", w.request(blocked))
			f := w.file(b, operator, "f", w.request(0.01))
			want := w.request(0.01).Details
			fates := []providertest.Fate{providertest.Deliver, providertest.GiveUp}
			for step := range 40 {
				r := replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, []float64{0.01, 0.02, blocked}[random.IntN(3)])})
				asked := want
				if random.IntN(3) == 0 {
					asked = fmt.Appendf(nil, `{"n":%d}`, random.IntN(2))
					r.Details = asked
				}
				b.BookLog.Intercept(always[[]byte](fates[random.IntN(2)]))
				sweeper.BookLog.Intercept(always[[]byte](fates[random.IntN(2)]))
				b.BookLog.Lag(random.IntN(2) == 0)
				_, _, _ = b.File(w.ctx(), operator, "f", r)
				w.wait(time.Duration(random.IntN(8)) * time.Second)
				if random.IntN(5) == 0 {
					sweeper.BookLog.Release()
				}
				was := f.Entry.Token
				if f = w.read(sweeper, "f"); f.Entry.Token != was {
					want = asked
				}
				require.Equal(w, string(want), string(f.Details), "step %d", step)
			}
		})
	})
}
