package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestANodeWithoutThePoolDoesNotWaitForItsBookToRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		server := New(Config{Provider: n.Provider, Index: n.Index, Book: n.Book, Feed: feed.New(feed.Config{Book: n.Book}), IndexLog: n.IndexLog, BookLog: n.BookLog})
		ask := func(method, path string) (status int, took time.Duration) {
			body := strings.NewReader(`{"area": {"circle": {"center": [0.05, 0], "radius_m": 30}}}`)
			r, w, began := httptest.NewRequest(method, path, body), httptest.NewRecorder(), time.Now()
			r.Header.Set("Authorization", "Bearer "+n.Credentials.Provider)
			server.ServeHTTP(w, r)
			return w.Code, time.Since(began)
		}
		status, _ := ask(http.MethodPost, "/v1/query")
		require.Equal(t, http.StatusOK, status)

		n.IndexLog.Cut(true)
		n.BookLog.SlowBarriers(1500 * time.Millisecond)
		for path, method := range map[string]string{"/v1/query": http.MethodPost, "/v1/flights/f": http.MethodDelete} {
			status, took := ask(method, path)
			require.Equal(t, http.StatusServiceUnavailable, status, path)
			require.Less(t, took, 500*time.Millisecond, path)
		}
		status, _ = ask(http.MethodGet, "/v1/credentials")
		require.Equal(t, http.StatusOK, status, "what needs no pool waits for the book")
	})
}
