package web

import (
	"bufio"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/airpact/airpact/internal/base/effort" // It fixes rapid's seed.
)

// drainBytes is how much of an unread body fasthttp skips before it gives up the connection.
const drainBytes = 256 << 10

// exchange is one request, how it is sent, and what the handler does with it.
type exchange struct {
	method, target, token, note, body string
	wire                              string
	headBytes                         int
	cuts                              []int // where in wire one write ends and the next begins
	await                             int   // where in wire the client waits for the answer, or -1 to pipeline

	reads       int // bytes of the body, or -1 to read to its end
	answerBytes int
	flushes     bool
}

func drawExchange(t *rapid.T, n int) *exchange {
	oneOf := func(label string, sizes ...int) int { return rapid.SampledFrom(sizes).Draw(t, label) }
	e := &exchange{
		method: rapid.SampledFrom([]string{"PUT", "GET", "POST", "HEAD", "DELETE"}).Draw(t, "method"),
		target: fmt.Sprintf("/%d?", oneOf("path", n, n, 0)), token: fmt.Sprint("token", n),
		answerBytes: oneOf("answer", 10, 0, 100, oneWriteBytes, oneWriteBytes+1, 50_000, 10, 10, GatherBytes, GatherBytes+1, 10, 10),
		flushes:     rapid.IntRange(0, 15).Draw(t, "flush") == 7,
	}
	framing, frames, needed := e.drawBody(t, n)
	if rapid.IntRange(0, 7).Draw(t, "expect") == 3 {
		framing += "Expect: 100-continue\r\n"
	}
	head := func() string {
		return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: a\r\nX-Note: n%s\r\nAuthorization: %s\r\n%s\r\n", e.method, e.target, e.note, e.token, framing)
	}
	size := oneOf("head", 0, 0, 0, 5000, MaxHeaderBytes-1, MaxHeaderBytes, MaxHeaderBytes+1, 0, 0, 100_000, 0, 0, 0, 0, 0, 0)
	if padding := strings.Repeat("a", max(0, size-len(head()))); rapid.Bool().Draw(t, "long address") {
		e.target += padding
	} else {
		e.note = padding
	}
	e.wire, e.headBytes = head()+frames, len(head())
	e.await = oneOf("await", len(e.wire), -1, e.headBytes+needed, rapid.IntRange(e.headBytes+needed, len(e.wire)).Draw(t, "early"))
	e.cuts = rapid.SliceOfN(rapid.OneOf(
		rapid.IntRange(0, len(e.wire)), rapid.IntRange(e.headBytes-4, e.headBytes), rapid.IntRange(len(e.wire)-6, len(e.wire)),
	), 0, 3).Draw(t, "cuts")
	return e
}

// drawBody returns the header that frames a body, the body as sent, and how much of that the answer waits for.
func (e *exchange) drawBody(t *rapid.T, n int) (framing, frames string, needed int) {
	size := rapid.SampledFrom([]int{-1, 100, 0, 1, 2, 5000, MaxHeaderBytes, MaxHeaderBytes + 2, 40_000, drainBytes + 9000, 100, -1}).Draw(t, "body")
	if e.reads = -1; size < 0 {
		return "", "", 0
	}
	text := fmt.Sprintf(rapid.SampledFrom([]string{
		"body%d ", "DELETE /body%d HTTP/1.1\r\nHost: a\r\n\r\n", "bbDELETE /body%d HTTP/1.1\r\nX-Note: " + strings.Repeat("b", MaxHeaderBytes),
	}).Draw(t, "text"), n)
	e.body = filled(text, size)
	e.reads = rapid.SampledFrom([]int{0, -1, size / 2}).Draw(t, "reads")
	if chunkBytes := rapid.SampledFrom([]int{0, 0, size/3 + 1, size + 1}).Draw(t, "chunk"); chunkBytes == 0 {
		framing, frames, needed = fmt.Sprintf("Content-Length: %d\r\n", size), e.body, min(size, max(2, e.reads))
	} else {
		for at := 0; at < size; at += chunkBytes {
			chunk := e.body[at:min(size, at+chunkBytes)]
			if frames += fmt.Sprintf("%x\r\n%s\r\n", len(chunk), chunk); at < e.reads {
				needed = len(frames)
			}
		}
		framing, frames = "Transfer-Encoding: chunked\r\n", frames+"0\r\n\r\n"
	}
	if e.reads < 0 {
		needed = len(frames)
	}
	return framing, frames, needed
}

func describe(method, target, token, note, body string) string {
	return fmt.Sprintf("%s %.20s %s %x", method, target, token, sha256.Sum256([]byte(target+"\n"+note+"\n"+body)))
}

func (e *exchange) String() string {
	body := e.body
	if e.reads >= 0 {
		body = body[:e.reads]
	}
	return describe(e.method, e.target, e.token, "n"+e.note, body)
}

func (e *exchange) long() bool { return e.headBytes > MaxHeaderBytes }

func (e *exchange) mayEndConnection() bool {
	return e.flushes || e.answerBytes > GatherBytes || e.reads >= 0 && len(e.body)-e.reads > drainBytes
}

func filled(text string, size int) string { return strings.Repeat(text, size/len(text)+1)[:size] }

// witness is a handler that follows a script, and notes what it is asked.
type witness struct {
	mu     sync.Mutex
	script []*exchange
	seen   []string
}

func (h *witness) follow(script []*exchange) (seen []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	seen, h.seen, h.script = h.seen, nil, script
	return seen
}

func (h *witness) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	e, from := new(exchange), io.Reader(r.Body)
	if len(h.seen) < len(h.script) {
		e = h.script[len(h.seen)]
	}
	if e.reads >= 0 {
		from = io.LimitReader(from, int64(e.reads))
	}
	body, err := io.ReadAll(from)
	saw := describe(r.Method, r.URL.RequestURI(), r.Header.Get("Authorization"), r.Header.Get("X-Note"), string(body))
	if err != nil {
		saw += " " + err.Error()
	}
	h.seen = append(h.seen, saw)
	w.Header().Set("Etag", saw)
	answer := filled(saw, e.answerBytes)
	if half := len(answer) / 2; e.flushes {
		_, _ = io.WriteString(w, answer[:half])
		_ = http.NewResponseController(w).Flush()
		answer = answer[half:]
	}
	if answer != "" {
		_, _ = io.WriteString(w, answer)
	}
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// sendAll writes a script. Bytes with no cut between them leave in one write, also those of two requests.
func sendAll(conn halfCloser, script []*exchange, answered []chan struct{}, over <-chan struct{}) {
	var pending string
	for i, e := range script {
		from := 0
		for _, to := range slices.Sorted(slices.Values(append([]int{e.await}, e.cuts...))) {
			if to < 0 {
				continue
			}
			if _, err := io.WriteString(conn, pending+e.wire[from:to]); err != nil {
				return
			}
			if pending, from = "", to; to != e.await {
				time.Sleep(100 * time.Microsecond)
				continue
			}
			select {
			case <-answered[i]:
			case <-over:
				return
			}
		}
		pending += e.wire[from:]
	}
	_, _ = io.WriteString(conn, pending)
	select {
	case <-answered[len(script)-1]: // Any sooner, TLS's closing record would be unread bytes.
		_ = conn.CloseWrite()
	case <-over:
	}
}

// readAnswer returns an answer's status, and fails if one that arrives whole is not e's.
func readAnswer(t *rapid.T, from *bufio.Reader, e *exchange) (int, error) {
	response, err := http.ReadResponse(from, &http.Request{Method: e.method})
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusContinue {
		return readAnswer(t, from, e)
	}
	if response.StatusCode == http.StatusOK {
		require.Equal(t, e.String(), response.Header.Get("Etag"))
		want := filled(e.String(), e.answerBytes)
		if e.method == http.MethodHead {
			want = ""
		}
		require.True(t, string(body) == want || err != nil && strings.HasPrefix(want, string(body)), "the answer to %v has another's body", e)
	}
	return response.StatusCode, err
}

// converse runs a script until the server ends the connection, and counts the answers.
func converse(t *rapid.T, conn halfCloser, script []*exchange) (answers int, refused bool) {
	answered, over := make([]chan struct{}, len(script)), make(chan struct{})
	for i := range answered {
		answered[i] = make(chan struct{})
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	defer conn.Close()
	defer close(over)
	require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	sender.Go(func() { sendAll(conn, script, answered, over) })
	from := bufio.NewReader(conn)
	for ; answers < len(script); answers++ {
		status, err := readAnswer(t, from, script[answers])
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		if refused = err == nil && status != http.StatusOK; err != nil || refused {
			break
		}
		close(answered[answers])
	}
	rest, err := io.ReadAll(from)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, refused || len(rest) == 0, "bytes that answer nothing: %.200q", rest)
	return answers, refused
}

func TestEveryRequestIsOneThatWasSentAndGetsItsOwnAnswer(t *testing.T) {
	handler := new(witness)
	plainURL, _ := start(t, false, handler.ServeHTTP)
	secureURL, client := start(t, true, handler.ServeHTTP)
	rapid.Check(t, func(t *rapid.T) {
		script, sent := make([]*exchange, rapid.IntRange(1, 8).Draw(t, "requests")), []string{}
		for i := range script {
			script[i] = drawExchange(t, i)
			sent = append(sent, script[i].String())
		}
		var conn net.Conn
		var err error
		if rapid.Bool().Draw(t, "TLS") {
			conn, err = tls.Dial("tcp", strings.TrimPrefix(secureURL, "https://"), client.Transport.(*http.Transport).TLSClientConfig)
		} else {
			conn, err = net.Dial("tcp", strings.TrimPrefix(plainURL, "http://"))
		}
		require.NoError(t, err)
		handler.follow(script)
		answers, refused := converse(t, conn.(halfCloser), script)
		seen := handler.follow(nil)

		n := len(seen)
		require.False(t, slices.ContainsFunc(script[:min(n, len(script))], (*exchange).long), "a long head was served")
		if script[0].long() {
			require.True(t, refused)
			return
		}
		require.NotZero(t, n)
		require.Equal(t, sent[:min(n, len(sent))], seen)
		last := script[n-1]
		if n < len(script) && (refused || !last.mayEndConnection()) {
			require.True(t, script[n].long(), "request %d was not served, though its head is not too long", n)
		}
		// Closing a socket that has unread bytes resets it, and loses what it has yet to send.
		if n == len(script) && (last.reads < 0 || !last.mayEndConnection()) {
			require.Equal(t, n, answers)
			require.False(t, refused)
		}
	})
}
