package tracks_test

// These tests are of package conformity, which needs the same flights.

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func (w *world) reportOf(n *providertest.Node, fromHour, untilHour int) *client.ConformanceReport {
	first := w.start.Truncate(time.Hour)
	report, err := n.Conformity.Report(w.ctx(), first.Add(time.Duration(fromHour)*time.Hour).UnixMicro(), first.Add(time.Duration(untilHour)*time.Hour).UnixMicro())
	require.NoError(w, err)
	return report
}

func (w *world) report(n *providertest.Node) *client.ConformanceReport { return w.reportOf(n, 0, 24) }

// stray reports from above the plan.
func (w *world) stray(seconds int) {
	for range seconds {
		at := w.position()
		at.AltitudeM = 170
		_, err := w.a.Reports.Report(w.ctx(), acme, "f", at)
		require.NoError(w, err)
		w.wait(time.Second)
	}
}

// requireAsTheTimelineSays adds up the steps that an operator is shown.
func (w *world) requireAsTheTimelineSays(got client.OperatorConformance) {
	timeline, err := w.a.Timeline(w.ctx(), acme, "f", "")
	require.NoError(w, err)
	seconds := map[string]float64{}
	for i, s := range timeline.Steps[1:] {
		seconds[timeline.Steps[i].State] += s.At.Sub(timeline.Steps[i].At).Seconds()
	}
	require.InDeltaSlice(w, []float64{seconds["activated"], seconds["nonconforming"], seconds["contingent"], 0},
		[]float64{got.ConformingS, got.NonconformingS, got.ContingentS, got.UnknownS}, 1e-6)
}

func TestEachOperatorsTimeInEachState(t *testing.T) {
	inWorld(t, func(w *world) {
		other := provider.Caller{Operator: "other"}
		w.launch(other, "brief", 0.2)
		w.fly(w.a, 4)
		_, err := w.a.End(w.ctx(), other, "brief", "")
		require.NoError(w, err)
		w.fly(w.a, 26)
		require.InDelta(w, 30, w.report(w.b).Operators[0].ConformingS, 1, "a flight in the air counts so far")
		w.stray(20)
		w.fly(w.a, 30)
		w.end(w.a)
		for range 2 { // First in the index, and then in the archive.
			report := w.report(w.b)
			require.Len(w, report.Operators, 2)
			w.requireAsTheTimelineSays(report.Operators[0])
			require.Greater(w, report.Operators[0].NonconformingS, 10.0)
			require.Equal(w, []any{"other", 1.0}, []any{report.Operators[1].Operator, report.Operators[1].Share()})
			w.wait(time.Minute)
		}
		_, err = w.a.Conformity.Report(w.ctx(), w.start.UnixMicro(), w.start.Add(time.Hour).UnixMicro())
		require.ErrorContains(w, err, "whole hour")
	})
}

func TestTotalsOutlastTheirFlights(t *testing.T) {
	effort.NeedsFull(t)
	inWorld(t, func(w *world) {
		w.end(w.a)
		w.wait(time.Until(w.start.Truncate(time.Hour).Add(time.Hour - 20*time.Second)))
		w.start = time.Now()
		w.flight = w.launch(provider.Caller{Operator: "late"}, "g", 0)
		w.fly(w.a, 50)
		_, err := w.a.End(w.ctx(), provider.Caller{Operator: "late"}, "g", "")
		require.NoError(w, err)
		for range 2 { // The first hour is added up in between.
			require.InDelta(w, 20, w.reportOf(w.b, 0, 1).Operators[0].ConformingS, 0.5)
			require.InDelta(w, 30, w.reportOf(w.b, 1, 2).Operators[0].ConformingS, 0.5)
			require.InDelta(w, 50, w.reportOf(w.b, -5, 5).Operators[0].ConformingS, 0.5)
			w.wait(7 * time.Minute)
		}
		require.Zero(w, w.records(w.a, "f1s"))
		require.InDelta(w, 20, w.reportOf(w.b, 0, 1).Operators[0].ConformingS, 0.5)

		require.NoError(w, w.a.Conformity.Expire(w.ctx(), time.Now().AddDate(0, 0, 399).UnixMicro()))
		require.Equal(w, 1, w.records(w.a, "k1h"))
		require.NoError(w, w.a.Conformity.Expire(w.ctx(), time.Now().AddDate(0, 0, 402).UnixMicro()))
		require.Zero(w, w.records(w.a, "k1h"))
	})
}

func TestAnOutageOfThePoolIsNotConformance(t *testing.T) {
	inVersion(t, 7, func(w *world) {
		w.fly(w.a, 10)
		cut := func(is bool) {
			for _, member := range w.Charter.Providers {
				for _, n := range member.Nodes {
					w.Node(n.Name).IndexLog.Cut(is)
				}
			}
		}
		cut(true)
		w.wait(100 * time.Second)
		cut(false)
		w.wait(3 * time.Second)
		w.end(w.a)
		for range 2 { // The second time it is from the book alone.
			times := w.report(w.b).Operators[0]
			require.Less(w, times.ConformingS, 15.0)
			require.Greater(w, times.UnknownS, 95.0)
			w.restart()
		}
	})
}

func TestABookThatHasLostAClosedFlightSaysSo(t *testing.T) {
	inWorld(t, func(w *world) {
		var before []book.Put
		require.NoError(w, w.a.Book.Scan(book.Range{}, func(key string, value []byte) bool {
			before = append(before, book.Put{Key: key, Value: bytes.Clone(value)})
			return true
		}))
		w.stray(20)
		w.end(w.a)
		w.wait(10 * time.Second)
		require.Empty(w, w.report(w.a).Lost)
		require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}, Puts: before}))
		w.restart()
		w.wait(5 * time.Second)
		lost := w.report(w.a).Lost
		require.Len(w, lost, 1)
		require.LessOrEqual(w, w.since(lost[0].From), 0.0)
		require.Greater(w, w.since(lost[0].Until), 20.0)
	})
}
