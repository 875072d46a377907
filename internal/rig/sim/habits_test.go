package sim

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

func TestAHoppingDroneTakes410OnlyOnceItHasLanded(t *testing.T) {
	gone, now := &client.Error{Status: http.StatusGone}, time.Now()
	metro, err := traffic.NewMetro([]client.PoolProvider{{ID: "a", Region: []client.LngLat{{0, 45}, {0.3, 45}, {0.3, 45.3}, {0, 45.3}}}}, 0.01, 1, now)
	require.NoError(t, err)
	route := metro.Trip(traffic.Rand(1, "hop", 0), 0, false)
	for groundAfter, hasLanded := range map[time.Duration]bool{-time.Millisecond: false, 0: false, time.Millisecond: true} {
		r := &radio{trip: trip{Trip: route, habit: hopping, departure: now.Add(-time.Hour)}}
		require.NoError(t, r.weigh(client.Position{Time: now}, nil))
		require.NoError(t, r.weigh(client.Position{Time: now.Add(groundAfter), Status: client.StatusGround}, nil))
		for _, status := range []string{client.StatusGround, client.StatusAirborne} {
			err := r.weigh(client.Position{Time: now.Add(time.Second), Status: status}, gone)
			require.Equal(t, hasLanded, err == nil, "%v, %s", groundAfter, status)
		}
	}
}
