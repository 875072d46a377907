package client

import (
	"encoding/json"
	"math"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARepeatedBulkReportKeepsItsDateInEveryPart(t *testing.T) {
	for _, status := range []int{http.StatusGatewayTimeout, http.StatusTooManyRequests} {
		var mu sync.Mutex
		dates, failed := map[time.Time]bool{}, false
		node := serveAsNode(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var sent struct{ Reports []Report }
			_ = json.NewDecoder(r.Body).Decode(&sent)
			mu.Lock()
			defer mu.Unlock()
			for _, report := range sent.Reports {
				dates[report.Time.UTC()] = true
			}
			if len(sent.Reports) == 1 && !failed {
				failed = true
				w.WriteHeader(status)
				return
			}
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(ReportResults{make([]ReportResult, len(sent.Reports))})
		}))
		t.Cleanup(node.Close)
		c, err := New(Config{URLs: []string{node.URL}, Token: "token", NoRetry: true})
		require.NoError(t, err)

		reports := make([]Report, MaxReports+1)
		_, err = c.ReportPositions(t.Context(), reports)
		require.ErrorIs(t, err, ErrOutcomeUnknown, "the first part was taken")
		same := SameCall(t.Context(), err)
		for _, want := range []int{1, 2} { // Once the repeat is answered, the next call is a new one.
			_, err = c.ReportPositions(same, reports)
			require.NoError(t, err)
			require.Len(t, dates, want)
		}
	}
}

func TestAReportThatCannotBeSentCostsTheOthersNothing(t *testing.T) {
	node := serveAsNode(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var sent struct{ Reports []Position }
		_ = json.NewDecoder(r.Body).Decode(&sent)
		var answer ReportResults
		for _, at := range sent.Reports {
			answer.Results = append(answer.Results, ReportResult{Status: int(at.AltitudeM)})
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(node.Close)
	c, err := New(Config{URLs: []string{node.URL}, Token: "token", NoRetry: true})
	require.NoError(t, err)
	statuses := func(results []ReportResult, err error) (each []int) {
		require.NoError(t, err)
		for _, result := range results {
			each = append(each, result.Status)
		}
		return each
	}
	bad, first, second := Position{TrackDeg: new(math.NaN())}, Position{AltitudeM: 200}, Position{AltitudeM: 410}

	require.Equal(t, []int{200, 400, 410}, statuses(c.ReportPositions(t.Context(), []Report{{Position: first}, {Position: bad}, {Position: second}})))
	require.Equal(t, []int{400, 400, 200, 410}, statuses(c.ReportPositionsWithPasses(t.Context(),
		[]PassReport{{Position: bad}, {Pass: "torn\x00", Position: first}, {Position: first}, {Position: second}})))
	results, err := c.ReportPositions(t.Context(), []Report{{Position: bad}})
	require.NoError(t, err)
	require.Contains(t, results[0].Error.Message, "track_deg")
}
