package mavlink

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"
)

func TestOneDroneWithAnUnsteadyClockIsNoPairOfTwins(t *testing.T) {
	for link, delays := range map[string][]int{"sound": {0}, "slow": {2}, "repeating": {0, 1}, "reordering": nil} {
		for _, jitterUS := range []uint64{400_000, 900_000, 1_500_000} {
			for seed := range uint64(4) {
				t.Run(fmt.Sprint(link, " ", jitterUS, seed), func(t *testing.T) {
					simulate(t, func(r *rig) {
						r.run(Bridge{})
						random := rand.New(rand.NewPCG(seed, 0))
						r.delays = func() []int { return delays }
						if delays == nil {
							r.delays = func() []int { return []int{random.IntN(2)} }
						}
						r.alter = changing(func(m *common.MessageSystemTime) {
							if seed == 0 {
								m.TimeUnixUsec += uint64(r.steps%2) * jitterUS
							} else {
								m.TimeUnixUsec += random.Uint64N(jitterUS)
							}
						})
						if delays == nil { // Frames that are overtaken pass for a twin's, until the jitter has shown itself.
							r.stay(30)
						}
						r.takeOff()
						r.move(30, 5, 0)
						require.WithinDuration(r, time.Now(), r.last().Time, 3*time.Second)
						r.land()
						r.stay(15)
						require.Zero(r, r.declarations)
						if delays != nil {
							require.NotContains(r, r.news, string(twoDrones))
						}
						r.reports = nil // Their dates are as far off as the clock.
					})
				})
			}
		}
	}
}

func TestAnUnsteadyClockOnALinkThatReordersIsNoPairOfTwins(t *testing.T) {
	simulate(t, func(r *rig) {
		r.run(Bridge{})
		r.alter = changing(func(m *common.MessageSystemTime) { m.TimeUnixUsec += uint64(r.steps%2) * 1_000_000 })
		r.delays = func() []int { return []int{2 * (r.steps % 2)} }
		r.takeOff()
		r.stay(15)
		require.Zero(r, r.declarations)
	})
}
