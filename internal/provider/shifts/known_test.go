package shifts_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/shifts"
	"github.com/airpact/airpact/internal/provider/writes"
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

func TestKnownIssueShiftsThatCancelNothingPassTheDailyLimit(t *testing.T) {
	inPool(t, func(w world) {
		limited, now := acme, w.slot(0, 0)
		limited.Limits.FiledMiBPerDay, now.Start = 1, time.Now().UnixMicro()
		w.file(limited, "flying", now)
		require.Zero(w, statusOf(w.b.Activate(w.request(), limited, "flying", "")))
		missing := make([]string, 4000)
		for i := range missing {
			missing[i] = fmt.Sprintf("%060d", i)
		}
		isRefusedWithin := func(shiftsSent int, flights []string) (refused bool) {
			for i := 0; i < shiftsSent && !refused; i++ {
				call, name := writes.Call{Origin: arrived()}, fmt.Sprint(len(flights), "-", i)
				refused = statusOf(shifts.New(w.b.Provider).Shift(w.request(), call, limited, name, shifts.Request{Flights: flights})) == http.StatusForbidden
				time.Sleep(2 * time.Second)
			}
			return refused
		}
		require.True(w, isRefusedWithin(10, missing))
		known.Issue(w, isRefusedWithin(3, append(missing, "flying")), "a shift that names a flight in the air, and cancels nothing, is saved past the limit")
	})
}
