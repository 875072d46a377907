package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

// Until the seat has moved, its mirrors follow rivals, and take two rivals' word for each tier.
func TestMirrorsThatLoseTheirSeatStillCertify(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := five
			s.nodes = 3
			w := newPool(t, seed, s)
			w.run(time.Second)
			w.byName["c0"].crash(false)
			for range 1500 {
				w.byName["c1"].write()
				w.byName["e0"].write()
				w.run(w.upTo(2 * time.Millisecond))
			}
			w.run(time.Second)
			require.Positive(t, w.judge.acknowledged)
			require.Zero(t, w.judge.majorityAnswers)
		})
	}
}
