package web

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A refusal leaves its request's body unread, and the server drains that afterwards.
func TestALongAddressIsServedAfterABodyThatWasLeftUnread(t *testing.T) {
	url, _ := start(t, false, func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprint(w, r.Method, " ", r.URL.Path, " ", r.Header.Get("Authorization"))
	})
	for name, rest := range map[string]string{
		"a short body":             strings.Repeat("b", 100),
		"a long body":              strings.Repeat("b", 40_000),
		"a body that is a request": fmt.Sprintf("%-*s", bufferBytes, "DELETE /body HTTP/1.1\r\nX-Note: "),
	} {
		t.Run(name, func(t *testing.T) {
			conn := dial(t, url, fmt.Sprintf("PUT /first HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\nbb", 2+len(rest)))
			answers := bufio.NewReader(conn)
			next := func() string {
				response, err := http.ReadResponse(answers, nil)
				require.NoError(t, err)
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				return fmt.Sprintf("%d %.80s", response.StatusCode, body)
			}
			require.Equal(t, "200 PUT /first ", next())
			_, err := fmt.Fprintf(conn, "%sGET /second?%s HTTP/1.1\r\nHost: a\r\nAuthorization: second\r\n\r\n", rest, strings.Repeat("a", 20_000))
			require.NoError(t, err)
			require.Equal(t, "200 GET /second second", next())
		})
	}
}

func TestTheStandardClientIsServedALongAddressAfterARefusedBody(t *testing.T) {
	for _, secure := range []bool{false, true} {
		url, client := start(t, secure, func(w http.ResponseWriter, r *http.Request) { _, _ = fmt.Fprint(w, r.Method) })
		for range 20 {
			_, _, err := fetch(t, client, http.MethodPut, url, strings.NewReader(strings.Repeat("b", 60_000)))
			require.NoError(t, err)
			status, got, err := fetch(t, client, http.MethodGet, url+"?"+strings.Repeat("a", 20_000), nil)
			require.NoError(t, err)
			require.Equal(t, "200 GET", fmt.Sprintf("%d %.80s", status, got))
		}
	}
}
