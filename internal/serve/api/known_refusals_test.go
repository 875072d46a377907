package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// Each refusal is the work of reading a request, checking its credential and writing an answer.
func TestKnownIssueRefusalsAreWorkThatNoShareBounds(t *testing.T) {
	allowed := 2 * access.DefaultLimits.RequestsPerSecond // The largest burst of an operator.
	var refusals atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		server := New(Config{Provider: n.Provider, Index: n.Index, Book: n.Book, IndexLog: n.IndexLog, BookLog: n.BookLog, Logger: slog.New(slog.DiscardHandler)})
		var requests sync.WaitGroup
		for range allowed + 500 {
			requests.Go(func() {
				answer := httptest.NewRecorder()
				server.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/flights/any", nil))
				if answer.Code == http.StatusUnauthorized {
					refusals.Add(1)
				}
			})
		}
		requests.Wait()
	})
	require.Positive(t, refusals.Load())
	known.Issue(t, refusals.Load() <= int64(allowed), "one sender had %d requests read and refused in one instant", refusals.Load())
}
