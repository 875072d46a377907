package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestARefusalForMayOutrankListsEveryFlightOverItsPages(t *testing.T) {
	n, emergency := serveOne(t), plan()
	const plans = 12
	for number := range plans {
		var long client.FlightRequest
		for i := range 3000 {
			v := pad(number)
			v.Circle.RadiusM += float64(i % 2)
			v.Start, v.End = departure.Add(time.Duration(i)*time.Second), departure.Add(time.Duration(i+1)*time.Second)
			long.Volumes = append(long.Volumes, v)
		}
		file(t, n.operator, string(rune('a'+number)), long)
		all := pad(number)
		all.End = departure.Add(time.Hour)
		emergency.Volumes = append(emergency.Volumes, all)
	}
	require.Len(t, failure(t, http.StatusConflict, errOf(n.emergency.File(t.Context(), "rescue", emergency))).Conflicts, plans)
	emergency.Priority, emergency.MayOutrank = 1, []string{}
	conflicts := failure(t, http.StatusConflict, errOf(n.emergency.File(t.Context(), "rescue", emergency))).Conflicts
	require.Len(t, conflicts, plans)
	for _, r := range conflicts {
		emergency.MayOutrank = append(emergency.MayOutrank, r.ID)
	}
	file(t, n.emergency, "rescue", emergency)
}
