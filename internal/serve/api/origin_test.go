package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestANodeThatIsOutOfThePoolGivesNoBasis(t *testing.T) {
	n := serveOne(t)
	basis := func(status int) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, n.web.URL+"/v1/terms", strings.NewReader(`{"closures": []}`))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}, client.BasisHeader: {"0"}}
		answer, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, status, answer.StatusCode)
		return answer.Header.Get(client.BasisHeader)
	}
	require.NotEmpty(t, basis(http.StatusTooEarly))
	n.IndexLog.Cut(true)
	require.Empty(t, basis(http.StatusServiceUnavailable), "its log may be of a branch that has been undone")
}
