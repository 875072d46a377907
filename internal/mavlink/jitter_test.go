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
	for link, delays := range map[string][]int{"sound": {0}, "slow": {2}, "repeating": {0, 1}} {
		for _, jitterUS := range []uint64{400_000, 900_000, 1_500_000} {
			for seed := range uint64(4) {
				t.Run(fmt.Sprint(link, " ", jitterUS, seed), func(t *testing.T) {
					simulate(t, func(r *rig) {
						r.run(Bridge{})
						random := rand.New(rand.NewPCG(seed, 0))
						r.delays = func() []int { return delays }
						r.alter = changing(func(m *common.MessageSystemTime) {
							if seed == 0 {
								m.TimeUnixUsec += uint64(r.steps%2) * jitterUS
							} else {
								m.TimeUnixUsec += random.Uint64N(jitterUS)
							}
						})
						r.takeOff()
						r.move(30, 5, 0)
						require.WithinDuration(r, time.Now(), r.last().Time, 3*time.Second)
						r.land()
						r.stay(15)
						require.Zero(r, r.declarations)
						require.NotContains(r, r.news, string(twoDrones))
						r.reports = nil // Their dates are as far off as the clock.
					})
				})
			}
		}
	}
}
