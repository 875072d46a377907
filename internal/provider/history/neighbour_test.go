package history_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/geo"
)

// farAwayBytes is less than it takes to decode the large flights of askBesideLargeFlights.
const farAwayBytes = 4 << 20

// askBesideLargeFlights asks twice about one minute, in which large flights were in force far
// away. It returns the memory that each question took, which stands for its work.
func askBesideLargeFlights(t *testing.T) (took [2]uint64) {
	inWorld(t, func(w *world) {
		for i := range 10 {
			far := geo.Volume{Center: geo.LngLat{Lng: 20 + float64(i)}, RadiusM: 10, CeilingM: 100, Start: w.now(), End: w.now() + time.Hour.Microseconds()}
			plan, err := geo.NewPlan(slices.Repeat([]geo.Volume{far}, 4000))
			require.NoError(t, err)
			_, _, err = w.Node(names[0]).File(attempts.AsDuty(w.Context()), operator, fmt.Sprint("far", i), &provider.Request{Plan: plan})
			require.NoError(t, err)
		}
		w.file(0, 0, time.Hour)
		w.wait(65 * time.Second)
		s := w.sample()
		w.wait(70 * time.Second)
		for i := range took {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			w.requireShows(names[0], s)
			runtime.ReadMemStats(&after)
			took[i] = after.TotalAlloc - before.TotalAlloc
		}
	})
	return took
}

func TestAQuestionDecodesNoLargeFlightThatIsFarAway(t *testing.T) {
	for _, took := range askBesideLargeFlights(t) {
		require.Less(t, took, uint64(farAwayBytes))
	}
}
