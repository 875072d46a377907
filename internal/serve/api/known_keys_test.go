package api

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAnOrdinaryKeyThatIsForgottenAppliesAgain(t *testing.T) {
	var colleagues, inForce string
	synctest.Test(t, func(t *testing.T) {
		_, do := direct(t)
		const path = "/v1/flights/f"
		require.Equal(t, 201, do("PUT", path, http.Header{}, fromNow(0)).Code)
		keyed, change := http.Header{"If-Match": {"*"}, client.KeyHeader: {"8e03978e-40d5-43e8-bc93-6894a57f9324"}}, fromNow(1)
		require.Equal(t, 200, do("PUT", path, keyed, change).Code)
		colleagues = do("PUT", path, http.Header{"If-Match": {"*"}}, fromNow(2)).Header().Get("ETag")
		require.NotEmpty(t, colleagues)
		for _, other := range []string{"one", "two"} {
			time.Sleep(2 * time.Minute)
			require.Equal(t, 404, do("DELETE", "/v1/flights/"+other, http.Header{client.KeyHeader: {other}}, nil).Code)
		}
		do("PUT", path, keyed, change)
		inForce = do("GET", path, http.Header{}, nil).Header().Get("ETag")
		require.NotEmpty(t, inForce)
	})
	known.Issue(t, inForce == colleagues, "a repeat with the same Idempotency-Key replaced a later change")
}
