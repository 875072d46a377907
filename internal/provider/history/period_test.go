package history_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func (w *world) during(from, until int64, first uint64) (*client.Period, error) {
	v := w.area(from).Volume(0)
	v.End = until
	area, err := geo.NewArea(v)
	require.NoError(w, err)
	period, _, err := w.keeper(names[0]).During(w.Context(), area, first)
	return period, err
}

func TestAPeriodShowsWhatQueriesShowedDuringIt(t *testing.T) {
	inWorld(t, func(w *world) {
		random := rand.New(rand.NewPCG(3, 4))
		var samples []sample
		for step := range 120 {
			flight := step/10 + random.IntN(20)
			switch n, id := w.Node(names[flight%3]), fmt.Sprint(flight); random.IntN(6) {
			case 0:
				_, _ = n.Cancel(attempts.AsDuty(w.Context()), operator, id, "")
			case 1:
				_, _ = n.Activate(attempts.AsDuty(w.Context()), operator, id, "")
			default:
				w.file(flight, time.Duration(random.IntN(60)-20)*time.Second, time.Hour)
			}
			samples = append(samples, w.sample())
			w.wait(2 * time.Second)
		}
		w.wait(time.Minute + 5*time.Second)
		samples = samples[40:] // It starts in a page that leans on the one before.
		period, err := w.during(samples[0].at, samples[len(samples)-1].at+1, 0)
		require.NoError(t, err)
		require.True(t, period.Proved)
		require.Empty(t, period.Gaps)
		versions := map[string]bool{}
		for _, s := range samples {
			var held []string
			for _, h := range period.Holdings {
				version := h.ID + " " + h.Token + " " + h.State + h.Custodian
				if versions[version] = true; h.From.UnixMicro() <= s.at && s.at < h.Until.UnixMicro() {
					held = append(held, version)
				}
			}
			require.NotEmpty(t, held)
			require.ElementsMatch(t, s.held, held)
		}
		require.Len(t, period.Holdings, len(versions), "each version is listed once")
	})
}

func TestAPeriodSaysWhereItHasNoRecord(t *testing.T) {
	inWorld(t, func(w *world) {
		founded := time.UnixMicro(w.now()).UTC().Truncate(time.Minute)
		w.wait(time.Minute + 5*time.Second)
		from, until := founded.Add(-time.Minute), founded.Add(time.Hour)
		period, err := w.during(from.UnixMicro(), until.UnixMicro(), 0)
		require.NoError(t, err)
		require.Len(t, period.Gaps, 2)
		require.Equal(t, []time.Time{from, until}, []time.Time{period.Gaps[0].From, period.Gaps[1].Until})
		require.WithinDuration(t, founded, period.Gaps[0].Until, 2*time.Second)
		require.WithinDuration(t, founded.Add(time.Minute), period.Gaps[1].From, 2*time.Second)
		_, err = w.during(founded.Add(-48*time.Hour).UnixMicro(), until.UnixMicro(), 0)
		require.ErrorIs(t, err, history.ErrTooOld)
	})
}

func TestActivityCountsEachFlightOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		from, alpha, ctx := w.now(), w.Node(names[0]), attempts.AsDuty(w.Context())
		for _, flight := range []int{0, 3, 1} {
			w.file(flight, 0, time.Hour)
		}
		w.wait(10 * time.Second)
		w.file(3, 0, 2*time.Hour)
		_, err := alpha.Activate(ctx, operator, "0", "")
		require.NoError(t, err)
		w.wait(70 * time.Second)
		_, err = alpha.Declare(ctx, operator, "0", index.Contingent, nil)
		require.NoError(t, err)
		w.wait(50 * time.Second)
		until := w.now()
		w.wait(time.Minute + 5*time.Second)

		report, err := w.keeper(names[2]).Activity(w.Context(), from, until)
		require.NoError(t, err)
		require.Empty(t, report.Gaps)
		first := &report.Providers[0]
		require.InDelta(t, 120, first.ActiveS, 1)
		require.InDelta(t, 50, first.OffNominalS, 1)
		first.ActiveS, first.OffNominalS = 0, 0
		require.Equal(t, []client.ProviderActivity{
			{Provider: "alpha", Flights: 2, Activated: 1, Contingent: 1, Priorities: []client.PriorityUse{{Flights: 2}}},
			{Provider: "bravo", Flights: 1, Priorities: []client.PriorityUse{{Flights: 1}}},
			{Provider: "charlie", Priorities: []client.PriorityUse{}},
		}, report.Providers)
	})
}
