package api

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestAGatewayReportsWithPassesAtARivalWhileItsProviderIsDown(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	home, rival := serve(t, pool, "alpha-1"), serve(t, pool, "bravo-1")
	var reports []client.PassReport
	for _, own := range aloft(t, home.operator, 8) {
		f, err := home.operator.Flight(t.Context(), own.Flight)
		require.NoError(t, err)
		reports = append(reports, client.PassReport{Reservation: f.Reservation, Pass: f.Pass, Position: own.Position})
	}
	require.NoError(t, errOf(home.operator.End(t.Context(), "drone-3")))
	home.IndexLog.Cut(true)

	reports[0].Pass, reports[4].Pass, reports[5].Pass = "made-up", reports[1].Pass, ""
	reports[1].Time, reports[2].AltitudeM, reports[6].GiveBack = time.Now(), 400, true
	results, err := rival.operator.ReportPositionsWithPasses(t.Context(), reports)
	require.NoError(t, err)
	for i, status := range []int{401, 200, 200, 410, 401, 400, 400, 200} {
		require.Equal(t, status, results[i].Status, "report %d: %+v", i, results[i].Error)
	}
	require.Equal(t, []string{"activated", "nonconforming"}, []string{results[1].Conformance.State, results[2].Conformance.State})

	stolen, barriers := reports[1], rival.IndexLog.Barriers()
	stolen.Pass = reports[7].Pass
	results, err = rival.operator.ReportPositionsWithPasses(t.Context(), append(slices.Repeat(reports[1:2], 200), stolen))
	require.NoError(t, err)
	require.Equal(t, 401, results[200].Status, "a report that changes nothing needs its own pass too")
	for _, result := range results[:200] {
		require.True(t, result.Status == 200 || result.Error.Code == client.CodeShed, result.Error)
	}
	require.Less(t, rival.IndexLog.Barriers()-barriers, 100, "they share a barrier")

	failure(t, 401, errOf(rival.operator.ReportPositionsWithPasses(t.Context(), reports[:1])))
	failure(t, 401, send("POST", "/v1/positions/passes", map[string]any{"reports": reports[1:2]})(t.Context(), rival.operator))
}
