package client_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeadNodesProxyIsNoSignOfLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clientOf(t, func(r *http.Request) int {
			if r.URL.Host == "a.invalid" {
				return http.StatusBadGateway
			}
			time.Sleep(900 * time.Millisecond)
			return http.StatusOK
		}, nil)
		defer time.Sleep(time.Minute)
		require.NoError(t, c.Do(t.Context(), putTerms, nil))
	})
}
