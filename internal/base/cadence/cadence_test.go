package cadence

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChoresThatBeginApartWakeTogetherAndKeepTheirRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for offset := time.Millisecond; offset < Step; offset += 7 * time.Millisecond {
			time.Sleep(offset)
			require.Equal(t, time.Millisecond, Near(time.Millisecond))
			began := time.Now()
			first := <-After(2 * Step)
			require.InDelta(t, 2*Step, first.Sub(began), float64(Step/2))
			require.Zero(t, first.UnixNano()%int64(Step))
			time.Sleep(3 * time.Millisecond)
			require.Equal(t, 2*Step, (<-After(2 * Step)).Sub(first))
		}
	})
}
