package api

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// timedOutBody is a body that stalls until its connection's deadline, which falls just after its request's.
type timedOutBody struct{}

func (timedOutBody) Read([]byte) (int, error) {
	time.Sleep(requestWait + deadlineStep)
	return 0, os.ErrDeadlineExceeded
}

func TestAQueryWhoseBodyStallsIsNotCalledOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		server := New(Config{Provider: n.Provider, Index: n.Index, Feed: feed.New(feed.Config{Book: n.Book}), IndexLog: n.IndexLog, BookLog: n.BookLog})
		_, err := n.Authenticate(t.Context(), n.Credentials.Operator) // A token that is known is checked after the handler.
		require.NoError(t, err)
		for _, checkTakes := range []time.Duration{0, 2 * requestWait} {
			n.BookLog.SlowBarriers(checkTakes)
			r, w := httptest.NewRequest(http.MethodPost, "/v1/query", timedOutBody{}), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+n.Credentials.Operator)
			server.ServeHTTP(w, r)
			require.Contains(t, w.Body.String(), `"code":"slow_body"`)
		}
	})
}
