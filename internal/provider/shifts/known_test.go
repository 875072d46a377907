package shifts_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/shifts"
)

func TestKnownIssueAShiftOfThousandsOfBlockedFlightsNeverEnds(t *testing.T) {
	effort.NeedsFull(t)
	if testing.Short() {
		t.Skip("it files 5,000 flights")
	}
	inPool(t, func(w world) {
		const flights, pads = 5000, 25
		w.queue(flights, pads)
		for pad := range pads {
			rest := w.slot(pad, flights/pads)
			rest.End += 600 * minute
			w.file(other, nameOf(pad), rest)
		}
		status := 0
		for range 3 {
			status = statusOf(w.try(w.b, "squall", shifts.Request{Filter: wholeDay, ByUS: 20 * minute, WindowUS: 60 * minute}))
		}
		require.Contains(w, []int{0, http.StatusGatewayTimeout}, status)
		known.Issue(w, status == 0, "every try gets 504")
	})
}
