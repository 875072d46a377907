package web

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// An event stream may name thousands of subscriptions in its address.
func TestALongAddressIsServedOnANewConnectionOrAUsedOne(t *testing.T) {
	for _, secure := range []bool{false, true} {
		url, client := start(t, secure, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if _, _ = fmt.Fprint(w, len(r.URL.RawQuery), len(body)); r.URL.Path == "/stream" {
				_ = http.NewResponseController(w).Flush()
			}
		})
		for _, path := range []string{"/", "/stream"} {
			for _, size := range []int{17_000, 10, 250_000, 10, 10, 16_300, 16_384, 10} {
				status, got, err := fetch(t, client, http.MethodPost, url+path+"?"+strings.Repeat("a", size), strings.NewReader(strings.Repeat("b", 300_000)))
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, status)
				require.Equal(t, fmt.Sprint(size, 300_000), string(got))
			}
		}
	}
}
