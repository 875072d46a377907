package api

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueASecondFileOfZonesUnderOneKeyClosesNothing(t *testing.T) {
	var status int
	var closed bool
	synctest.Test(t, func(t *testing.T) {
		n, do := direct(t)
		put := func(key string, pads ...int) *httptest.ResponseRecorder {
			time.Sleep(2 * time.Second)
			header := http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}, client.KeyHeader: {key}}
			return do("PUT", "/v1/geozones/land", header, json.RawMessage(zonesOver(pads...)))
		}
		key := put("airpact:daily", 0).Header().Get(client.KeyHeader)
		require.Equal(t, 200, put(key, 0).Code)
		require.Equal(t, 200, put("", 0, 1).Code, "a colleague's")
		status = put(key, 0, 1, 2).Code
		closed = n.Index.Usage("alpha").Entries == 3
	})
	known.Issue(t, status != 200 || closed, "an import got 200, and its new zone is open")
}

func TestKnownIssueARepeatWithAnOrdinaryKeyUndoesAColleaguesChange(t *testing.T) {
	var colleagues, inForce string
	synctest.Test(t, func(t *testing.T) {
		_, do := direct(t)
		const path = "/v1/flights/f"
		require.Equal(t, 201, do("PUT", path, http.Header{}, fromNow(0)).Code)
		keyed, change := http.Header{"If-Match": {"*"}, client.KeyHeader: {"8e03978e-40d5-43e8-bc93-6894a57f9324"}}, fromNow(1)
		require.Equal(t, 200, do("PUT", path, keyed, change).Code)
		colleagues = do("PUT", path, http.Header{"If-Match": {"*"}}, fromNow(2)).Header().Get("ETag")
		require.NotEmpty(t, colleagues)
		time.Sleep(2 * time.Second)
		do("PUT", path, keyed, change)
		inForce = do("GET", path, http.Header{}, nil).Header().Get("ETag")
		require.NotEmpty(t, inForce)
	})
	known.Issue(t, inForce == colleagues, "a repeat with the same Idempotency-Key replaced a later change")
}
