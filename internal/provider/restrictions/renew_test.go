package restrictions_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

// importMornings imports a zone that is closed from 10:00 to 11:00 each day, as it was read at some time.
func (w world) importMornings(n *providertest.Node, readAt time.Time, morePeriods string) *index.Entry {
	file, err := geozone.Read(fmt.Appendf(nil, `[{"identifier": "Z", "restriction": "PROHIBITED",
		"applicability": [{"dailyPeriod": [{"startTime": "10:00Z", "endTime": "11:00Z"}]}%s],
		"geometry": [{"uomDimensions": "M", "horizontalProjection": {"type": "Circle", "center": [0.05, 0], "radius": 300}}]}]`, morePeriods), &heights.Site{}, readAt)
	require.NoError(w, err)
	require.NoError(w, errorOf(send(w.ctx(), n, file, nil)))
	return w.zone("Z")
}

func TestAGeozonesTimesStayExactWithNoNewImport(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, admitted := w.Node("alpha-1"), index.NewID([]byte("a flight that is let in to the zone"))
		go n.RenewZones(w.Context(), slog.New(slog.DiscardHandler))
		e := w.importMornings(n, w.start.AddDate(0, -3, 0), "")
		_, err := n.Admit(w.ctx(), admin, e.ID, admitted, "", true)
		require.NoError(t, err)
		closedAt := func(timeOfDay time.Duration) bool {
			return w.Node("bravo-1").Index.Get(e.ID).Plan.Contains(geo.LngLat{Lng: 0.05}, 100, w.start.Truncate(24*time.Hour).AddDate(0, 0, 30).Add(timeOfDay).UnixMicro())
		}
		require.True(t, closedAt(15*time.Hour))
		w.wait(11 * time.Minute)
		require.False(t, closedAt(15*time.Hour))
		require.True(t, closedAt(10*time.Hour))
		require.True(t, n.Index.Get(e.ID).Admits(admitted))

		renewed := n.Index.Get(e.ID).Token
		require.Equal(t, renewed, w.importMornings(n, w.start, "").Token, "the same file changes nothing")
		// A period beyond the weeks that are written out changes no volume yet, and must still be kept.
		e = w.importMornings(n, w.start, `, {"startDateTime": "2001-01-01T00:00:00Z", "endDateTime": "2001-01-02T00:00:00Z"}`)
		require.Contains(t, e.Notice.Schedule, "2001-01-01")
	})
}
