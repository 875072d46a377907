package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestANodeThatIsOutOfThePoolGivesNoBasis(t *testing.T) {
	n := serveOne(t)
	basis := func() string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, n.web.URL+"/v1/flights/f", nil)
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + n.Credentials.Operator}, client.BasisHeader: {"0"}}
		answer, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		return answer.Header.Get(client.BasisHeader)
	}
	require.NotEmpty(t, basis())
	n.IndexLog.Cut(true)
	require.Empty(t, basis(), "its log may be of a branch that has been undone")
}
