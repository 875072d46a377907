package provider_test

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
)

func TestNoPassThatARevokedCredentialGetsOutlastsItsRevocation(t *testing.T) {
	effort.EachSeed(t, 60, func(t *testing.T, seed uint64) {
		inPool(t, twoNodes, func(w world) {
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(d time.Duration) time.Duration { return time.Duration(1 + random.Int64N(int64(d))) }
			near, far := w.Node("alpha-1"), w.Node("alpha-2")
			token := w.issue(near, "acme")
			c, err := far.Authenticate(w.ctx(), token)
			require.NoError(w, err)
			request := w.request(0.02)
			if seed%3 != 0 {
				request = w.moved(w.file(far, c, "f", w.request(0.01)), 0.02)
			}
			w.wait(2010 * time.Millisecond)
			far.BookLog.Lag(true)
			far.BookLog.SlowCommands(upTo(20 * time.Millisecond))
			far.IndexLog.SlowCommands(upTo(450 * time.Millisecond))
			var both sync.WaitGroup
			var got *provider.Flight
			both.Go(func() {
				guard := far.GuardPass(c, token, "f")
				if seed%3 == 2 {
					got, err = far.Activate(w.ctx(), c, "f", "")
				} else {
					got, _, err = far.File(w.ctx(), c, "f", request)
				}
				if assert.NoError(w, err) {
					assert.NoError(w, guard.Check(w.ctx(), got, true))
				}
			})
			w.wait(upTo(60 * time.Millisecond))
			id, _, _ := strings.Cut(token, ".")
			require.NoError(w, near.Revoke(w.ctx(), admin, id))
			both.Wait()

			now, err := near.Flight(w.ctx(), c, "f")
			require.NoError(w, err)
			require.NotEqual(w, now.Pass, got.Pass)
			require.NotEqual(w, now.EndSecret, got.EndSecret)
		})
	})
}
