package sim

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// inTurn answers with each status in turn, and then with the last for ever.
type inTurn []int

func (statuses *inTurn) RoundTrip(*http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	answer.WriteHeader((*statuses)[0])
	if len(*statuses) > 1 {
		*statuses = (*statuses)[1:]
	}
	return answer.Result(), nil
}

func TestAUSSRepeatsOnlyWhatWasTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := func(statuses ...int) (got int, err error) {
			u := &uss{nodes: []string{"http://localhost"}, bearers: []bearer{{renewAt: time.Now().Add(time.Hour)}}, writes: new(inTurn(statuses))}
			err = u.call(t.Context(), http.MethodPut, "/", nil, func(status int, _ []byte) error { got = status; return nil })
			return got, err
		}
		got, err := call(503, 429, 504, 200)
		require.NoError(t, err)
		require.Equal(t, 504, got)
		_, err = call(503)
		require.ErrorContains(t, err, "answered 503")
	})
}
