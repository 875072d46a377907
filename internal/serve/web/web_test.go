package web

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// start serves a handler, and returns its URL and a client that trusts it.
func start(t *testing.T, secure bool, handler http.HandlerFunc, adjust ...func(*Server)) (string, *http.Client) {
	config := Config{
		Handler: handler, Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute, WriteTimeout: time.Minute,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return ctx },
		Refuse:      func(w http.ResponseWriter, cause error) { http.Error(w, cause.Error(), http.StatusTeapot) },
	}
	scheme, client := "http://", &http.Client{Transport: new(http.Transport)}
	if secure {
		lender := httptest.NewTLSServer(nil)
		lender.Close()
		scheme, client, config.TLS = "https://", lender.Client(), lender.TLS
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := New(config)
	for _, change := range adjust {
		change(server)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = listener.Close(); client.CloseIdleConnections() })
	return scheme + listener.Addr().String(), client
}

func fetch(t *testing.T, client *http.Client, method, url string, body io.Reader) (status int, answer []byte, err error) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	return response.StatusCode, answer, err
}

func dial(t *testing.T, url, request string) *net.TCPConn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(conn, request)
	require.NoError(t, err)
	return conn.(*net.TCPConn)
}

func TestBodiesOfEverySizeComeBackWhole(t *testing.T) {
	for _, secure := range []bool{false, true} {
		url, client := start(t, secure, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			for part := bytes.NewBuffer(body); part.Len() > 0; {
				_, _ = w.Write(part.Next(300_000))
			}
		})
		for _, size := range []int{0, 1, 2, shortBytes, shortBytes + 1, 4000, 4100, 16 << 10, 600_000, GatherBytes, GatherBytes + 1, 3_500_000} {
			sent := make([]byte, size)
			_, _ = rand.Read(sent)
			for _, body := range []io.Reader{bytes.NewReader(sent), io.MultiReader(bytes.NewReader(sent))} { // with a length, and chunked
				_, got, err := fetch(t, client, http.MethodPost, url, body)
				require.NoError(t, err)
				require.True(t, bytes.Equal(sent, got), "%d bytes came back as %d", size, len(got))
			}
		}
	}
}

func TestHeadGetsNoBodyAndHoldsNothingBack(t *testing.T) {
	url, client := start(t, false, func(w http.ResponseWriter, r *http.Request) {
		size, _ := strconv.Atoi(r.URL.RawQuery)
		_, _ = w.Write(make([]byte, size))
	})
	for _, size := range []int{10, 50_000, 2 * GatherBytes} {
		for method, want := range map[string]int{http.MethodHead: 0, http.MethodGet: size} {
			_, got, err := fetch(t, client, method, fmt.Sprint(url, "/?", size), nil)
			require.NoError(t, err)
			require.Len(t, got, want)
		}
	}
}

func TestAFlushArrivesWhileTheHandlerRuns(t *testing.T) {
	for _, version := range []string{"1.0", "1.1"} {
		read := make(chan struct{})
		url, _ := start(t, false, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "first")
			_ = http.NewResponseController(w).Flush()
			<-read
			_, _ = io.WriteString(w, "second")
		})
		response, err := http.ReadResponse(bufio.NewReader(dial(t, url, "GET / HTTP/"+version+"\r\nHost: a\r\n\r\n")), nil)
		require.NoError(t, err)
		_, err = io.ReadFull(response.Body, make([]byte, len("first")))
		require.NoError(t, err)
		close(read)
		rest, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, "second", string(rest))
		require.NoError(t, response.Body.Close())
	}
}

func TestAnAnswerThatWasCutShortDoesNotPassForWhole(t *testing.T) {
	url, client := start(t, false, func(w http.ResponseWriter, r *http.Request) {
		size, _ := strconv.Atoi(r.URL.RawQuery)
		_, _ = w.Write(make([]byte, size))
		panic("a bug")
	})
	for _, size := range []int{0, 10, 2 * GatherBytes} {
		_, _, err := fetch(t, client, http.MethodGet, fmt.Sprint(url, "/?", size), nil)
		require.Error(t, err)
	}
}

func TestARequestThatWasCutShortDoesNotPassForWhole(t *testing.T) {
	failure := make(chan error, 1)
	url, _ := start(t, false, func(_ http.ResponseWriter, r *http.Request) {
		_, err := io.ReadAll(r.Body)
		failure <- err
	})
	require.NoError(t, dial(t, url, "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 10\r\n\r\n12345").CloseWrite())
	require.ErrorIs(t, <-failure, io.ErrUnexpectedEOF)
}

func TestAnUnreadBodyIsNotTakenForARequest(t *testing.T) {
	url, _ := start(t, false, func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.Path) })
	inner := "GET /inner HTTP/1.1\r\nHost: a\r\n\r\n"
	answers, err := io.ReadAll(dial(t, url, fmt.Sprintf(
		"PUT /first HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%sGET /second HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n", len(inner), inner)))
	require.NoError(t, err)
	require.Regexp(t, `(?s)/first.*/second$`, string(answers))
	require.NotContains(t, string(answers), "/inner")
}

func TestALongHeaderIsRefusedByName(t *testing.T) {
	url, client := start(t, false, func(http.ResponseWriter, *http.Request) {})
	status, _, err := fetch(t, client, http.MethodGet, url+"/?"+strings.Repeat("a", MaxHeaderBytes-200), nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, status)
	for _, size := range []int{MaxHeaderBytes, 250_000} {
		status, answer, err := fetch(t, client, http.MethodGet, url+"/?"+strings.Repeat("a", size), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusTeapot, status)
		require.Contains(t, string(answer), ErrLongHeader.Error())
	}
}

func TestAClientThatSaysCloseMayFinishSendingAfterItIsRefused(t *testing.T) {
	url, _ := start(t, false, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	conn := dial(t, url, "PUT /a HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 40000\r\n\r\n")
	answer, err := io.ReadAll(conn) // The server has then closed its side, or the whole connection.
	require.NoError(t, err)
	require.Contains(t, string(answer), " 401 ")
	for range 400 {
		_, err := conn.Write(make([]byte, 100))
		require.NoError(t, err)
	}
}

func TestNothingOfOneRequestOrAnswerPassesToTheNext(t *testing.T) {
	url, _ := start(t, false, func(w http.ResponseWriter, r *http.Request) {
		if token := r.Header.Get("Authorization"); token != "" {
			w.Header().Set("Etag", token)
		}
		body, _ := io.ReadAll(r.Body)
		_, _ = fmt.Fprint(w, r.Method, r.URL, r.Header["Authorization"], r.Header["If-Match"], string(body))
	})
	conn := dial(t, url, "")
	answers := bufio.NewReader(conn)
	for _, step := range []struct{ line, rest, want, etag string }{
		{"PUT /a?x=1", "Authorization: one\r\nIf-Match: m\r\nContent-Length: 1\r\n\r\nb", "PUT/a?x=1 [one] [m]b", "one"},
		{"GET /a?x=1", "Authorization: two\r\nIf-Match: m\r\n\r\n", "GET/a?x=1 [two] [m]", "two"},
		{"GET /a", "Authorization: two\r\n\r\n", "GET/a [two] []", "two"},
		{"GET /a", "If-Match: two\r\n\r\n", "GET/a [] [two]", ""},
		{"GET /a", "If-Match: 1\r\nAuthorization: 2\r\nIf-Match: 3\r\n\r\n", "GET/a [2] [1 3]", "2"},
		{"GET /a", "If-Match: 1\r\nAuthorization: 4\r\nIf-Match: 5\r\n\r\n", "GET/a [4] [1 5]", "4"},
		{"GET /b", "\r\n", "GET/b [] []", ""},
	} {
		_, err := io.WriteString(conn, step.line+" HTTP/1.1\r\nHost: a\r\n"+step.rest)
		require.NoError(t, err)
		response, err := http.ReadResponse(answers, nil)
		require.NoError(t, err)
		got, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, step.want, string(got))
		require.Equal(t, step.etag, response.Header.Get("Etag"))
	}
}

func TestEachPartOfALongAnswerHasItsOwnTime(t *testing.T) {
	t.Parallel()
	part := make([]byte, GatherBytes+1)
	url, client := start(t, false, func(w http.ResponseWriter, _ *http.Request) {
		for range 3 {
			_, _ = w.Write(part)
			_ = w.(*writer).conn.SetWriteDeadline(time.Unix(1, 0)) // That part has taken all of its time.
		}
	})
	_, answer, err := fetch(t, client, http.MethodGet, url, nil)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bytes.Repeat(part, 3), answer))
}
