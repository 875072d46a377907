package cadence

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChoresThatBeginApartWakeTogetherAndKeepTheirRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for offset := time.Millisecond; offset < step; offset += 7 * time.Millisecond {
			time.Sleep(offset)
			require.Equal(t, time.Millisecond, Near(time.Millisecond))
			began := time.Now()
			first := <-After(2 * step)
			require.InDelta(t, 2*step, first.Sub(began), float64(step/2))
			require.Zero(t, first.UnixNano()%int64(step))
			time.Sleep(3 * time.Millisecond)
			require.Equal(t, 2*step, (<-After(2 * step)).Sub(first))
		}
	})
}
