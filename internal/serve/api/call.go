package api

// This file reads one request's body and parameters, and sends its answer. A long answer is sent
// in parts as it is made, so an error after the first part can only break the connection.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/heights"
)

const (
	// MaxBodyBytes is the largest request.
	MaxBodyBytes = 4 << 20
	// firstBodyBytes of a body are covered by the memory that any request is charged.
	firstBodyBytes = 4 << 10
	// longAnswerBytes is the memory that a long answer holds while its reader is slow.
	longAnswerBytes = 2 << 20
	// An answer is sent on whenever it has grown by spillBytes, so a long one needs little memory.
	spillBytes = 256 << 10
	// A buffer that has grown past pooledBytes is left to the garbage collector.
	pooledBytes = 1 << 20
	drainBytes  = 256 << 20
)

var (
	buffers     = sync.Pool{New: func() any { return new([]byte) }}
	contentJSON = []string{"application/json"}
	noSniff     = []string{"nosniff"}
	noStore     = []string{"no-store"}
)

func takeBuffer() *[]byte { return buffers.Get().(*[]byte) }

// returnBuffer puts back what has become of a buffer.
func returnBuffer(buffer *[]byte, grown []byte) {
	if cap(grown) <= pooledBytes {
		*buffer = grown[:0]
		buffers.Put(buffer)
	}
}

// Call is one admitted request.
type Call struct {
	Writer  http.ResponseWriter
	Request *http.Request
	// Caller is set unless the route is Public.
	Caller provider.Caller
	// Query holds the query string's parameters, all of them known to the route.
	Query url.Values

	server *Server
	route  *Route
	ticket admission.Ticket
	// lineage is the index's, noted before the call looked at it. withUUID sets it.
	lineage provider.Lineage
	// unconfirmed, if set, finishes the check of the credential. It must succeed before anything is sent.
	unconfirmed func(context.Context) error
	// unclassified is set while the call may or may not be an emergency.
	unclassified bool
	bodyRead     bool
	// stopWatching is set by takeOver.
	stopWatching func()

	// The answer: status is set by begin, and out is what has not been sent.
	status  int
	buffer  *[]byte
	out     []byte
	sent    int
	started bool
	// code is that of its error, if it is one.
	code string
	// isCompact is set if the answer is not JSON.
	isCompact bool
	// unsent is why a long answer was given up before any of it was sent.
	unsent error
	// after is where the lists of a refusal start.
	after obstaclesPage
	// arrivals are those of the routes that the request gave, by the numbers of their plans.
	arrivals map[int][]client.Arrival
	// view is what the answer's heights are to be above, if the request says.
	view *heights.Site
}

// Decode reads the JSON body into a struct. Unknown, repeated and mistyped
// fields are errors that name the field.
func (c *Call) Decode(into any) error {
	return c.Body(func(body []byte) error { return decodeJSON(body, into) })
}

// Body reads the whole body and passes it to use, which must not keep it. The call has a turn
// while use runs, and none while the body arrives.
func (c *Call) Body(use func(body []byte) error) error {
	length := int(c.Request.ContentLength)
	if length > MaxBodyBytes {
		return errTooLarge
	}
	buffer := takeBuffer()
	body := bytes.NewBuffer(*buffer)
	defer func() { returnBuffer(buffer, body.Bytes()) }()
	c.ticket.Rest()
	if length < 0 { // It was not declared, so reading will tell.
		length = MaxBodyBytes + 1
	}
	// Memory is taken in doubling steps, so a client holds little more than it has sent.
	for ended := false; !ended && body.Len() < length; {
		step := min(max(firstBodyBytes, body.Len()), length-body.Len())
		if body.Len() > 0 {
			if err := c.ticket.Reserve(step); err != nil {
				return err
			}
		}
		body.Grow(step + bytes.MinRead)
		n, err := body.ReadFrom(io.LimitReader(c.Request.Body, int64(step)))
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return errSlowBody
		} else if err != nil {
			return invalid("body", "did not arrive whole")
		}
		ended = int(n) < step
	}
	if body.Len() > MaxBodyBytes {
		return errTooLarge
	}
	c.bodyRead = true
	if err := c.work(body.Len()); err != nil {
		return err
	}
	return use(body.Bytes())
}

// parseQuery refuses parameters that the route does not know: a mistyped one would change the meaning.
func (c *Call) parseQuery() (err error) {
	if c.Request.URL.RawQuery == "" {
		return nil
	}
	c.Query, err = url.ParseQuery(c.Request.URL.RawQuery)
	if err != nil {
		return invalid("query string", "is malformed or has too many parameters")
	}
	if err := c.readView(); err != nil {
		return err
	}
	for name := range c.Query {
		if !c.route.AnyQuery && !slices.Contains(c.route.Query, name) {
			return invalid(name[:min(len(name), 64)], "is not a parameter of this call")
		}
	}
	return nil
}

// flag reads a query parameter that is true or false.
func (c *Call) flag(name string) (bool, error) {
	set, err := strconv.ParseBool(cmp.Or(c.Query.Get(name), "false"))
	if err != nil {
		return false, invalid(name, "must be true or false")
	}
	return set, nil
}

// id returns the id in the request's path.
func (c *Call) id() string { return c.Request.PathValue("id") }

// ifMatch returns the token in If-Match, with or without its quotes, or "" if there is no such header.
func (c *Call) ifMatch() string {
	values := c.Request.Header["If-Match"]
	if len(values) == 0 || values[0] == "*" && c.Request.Method != http.MethodPut { // Only a PUT could do without a version.
		return ""
	}
	return cmp.Or(strings.Trim(strings.TrimPrefix(values[0], "W/"), `"`), "empty") // An empty token is a wrong one.
}

// Bearer returns the request's bearer token, or "".
func (c *Call) Bearer() string {
	scheme, token, _ := strings.Cut(c.Request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// JSON answers with a value.
func (c *Call) JSON(status int, value any) error {
	text, err := json.Marshal(value)
	if err == nil {
		c.begin(status)
		c.out = append(c.out, text...)
	}
	return err
}

// Append answers with the JSON that write appends.
func (c *Call) Append(status int, write func(dst []byte) []byte) {
	c.begin(status)
	c.out = write(c.out)
}

// answer answers 200 with what a call returned, unless that failed.
func (c *Call) answer(value any, err error) error {
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, value)
}

// begin starts a JSON answer, to be appended to c.out.
func (c *Call) begin(status int) {
	if c.buffer == nil {
		c.buffer = takeBuffer()
	}
	c.status, c.out, c.isCompact = status, (*c.buffer)[:0], false
}

// written is the size of the answer so far.
func (c *Call) written() int { return c.sent + len(c.out) }

// spill sends the answer so far, if there is much of it.
func (c *Call) spill() {
	if len(c.out) < spillBytes || c.view != nil {
		return
	}
	if !c.started && c.unsent == nil {
		c.unsent = cmp.Or(c.confirm(), c.ticket.Reserve(longAnswerBytes))
	}
	if c.unsent != nil {
		c.sent, c.out = c.written(), c.out[:0]
		return
	}
	c.send()
	c.ticket.Continue()
}

func (c *Call) send() {
	c.ticket.Rest()
	if !c.started {
		header := c.Writer.Header()
		header["Content-Type"], header["X-Content-Type-Options"] = contentJSON, noSniff
		if c.isCompact {
			header["Content-Type"] = contentCompact
		}
		c.Writer.WriteHeader(c.status)
		c.started = true
	}
	_, _ = c.Writer.Write(c.out) // A client that has gone is not told.
	c.sent, c.out = c.written(), c.out[:0]
}

// finish sends the rest of the answer, if begin started one.
func (c *Call) finish() {
	if c.stopWatching != nil {
		c.stopWatching()
	}
	if c.buffer == nil {
		return
	}
	if c.unsent != nil {
		c.fail(c.trueReason(&c.ticket, c.unsent))
	}
	if c.view != nil {
		c.out = inView(c.out, c.view)
	}
	if !c.isCompact {
		c.out = append(c.out, '\n')
	}
	if !c.started {
		c.Writer.Header()["Content-Length"] = []string{strconv.Itoa(len(c.out))}
	}
	if c.refusedUnread() {
		c.Writer.Header().Set("Connection", "close") // What drain leaves must not be read as a request.
	}
	c.send()
	returnBuffer(c.buffer, c.out)
}

// refusedUnread is whether the client may still be sending a long body that will not be used.
func (c *Call) refusedUnread() bool {
	length := c.Request.ContentLength
	return c.status >= http.StatusBadRequest && !c.bodyRead && (length < 0 || length > smallBodyBytes)
}

// drain takes the rest of a refused body, after the refusal. A client that sends
// everything before it reads would otherwise see a broken connection and no answer.
func (c *Call) drain() {
	if c.refusedUnread() && http.NewResponseController(c.Writer).Flush() == nil {
		_, _ = io.CopyN(io.Discard, c.Request.Body, drainBytes) // The read deadline bounds it too.
	}
}

// takeOver hands the connection to a handler that writes server-sent events for as long as it
// needs. From then on, the request's context ends when the client leaves.
func (c *Call) takeOver() *http.ResponseController {
	header := c.Writer.Header()
	header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = []string{"text/event-stream"}, noSniff, noStore
	header.Set("X-Accel-Buffering", "no")
	control := http.NewResponseController(c.Writer)
	_ = control.SetWriteDeadline(time.Time{}) // A writer without deadlines needs none lifted.
	c.status = http.StatusOK
	c.ticket.Rest()
	watched, stop := WatchClient(c.Request.Context())
	c.Request, c.stopWatching = c.Request.WithContext(watched), stop
	return control
}
