package web

import (
	"bufio"
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPipelinedAnswersKeepTheirOrder(t *testing.T) {
	url, _ := start(t, false, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", r.URL.Path)
		if size, _ := strconv.Atoi(r.URL.RawQuery); size > 0 {
			_, _ = w.Write(make([]byte, size))
		}
	})
	for _, firstBytes := range []int{0, 10, oneWriteBytes + 1, 50_000} {
		answers := bufio.NewReader(dial(t, url, fmt.Sprintf(
			"GET /first?%d HTTP/1.1\r\nHost: a\r\n\r\nGET /stream?%d HTTP/1.1\r\nHost: a\r\n\r\n", firstBytes, 2*GatherBytes)))
		for _, want := range []string{"/first", "/stream"} {
			response, err := http.ReadResponse(answers, nil)
			require.NoError(t, err)
			require.Equal(t, want, response.Header.Get("Etag"))
			require.NoError(t, response.Body.Close())
		}
	}
}
