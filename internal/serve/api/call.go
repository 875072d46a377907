package api

// This file reads one request's body and parameters. answer.go sends its answer.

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

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/reports"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

const (
	// MaxBodyBytes is the largest request.
	MaxBodyBytes = 4 << 20
	// firstBodyBytes of a body are covered by the memory that any request is charged. They are
	// all that a caller may send who has shown no credential, and so cannot be charged.
	firstBodyBytes = 4 << 10
	// A buffer that has grown past pooledBytes is left to the garbage collector.
	pooledBytes = 1 << 20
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
	// Writer adds to the answer, which is sent when the handler returns.
	Writer  http.ResponseWriter
	Request *http.Request
	// Caller is set unless the route is Public.
	Caller provider.Caller
	// Query holds the query string's parameters, all of them known to the route.
	Query url.Values

	conn   http.ResponseWriter
	server *Server
	route  *Route
	ticket admission.Ticket
	// ctx ends at the call's deadline, and cancel releases it.
	ctx    context.Context //nolint:containedctx // A parked call has no stack to keep it on.
	cancel context.CancelFunc
	// When the call began, the logs had been reset so many times.
	began  time.Time
	resets int
	// enacted is what Index.Enacted was then, if the call is a write.
	enacted uint64
	parking parking
	// stated is set on a write whose client stated a basis.
	stated *statedWrite
	// lineage is the index's, noted before the call looked at it. withUUID sets it.
	lineage undone.Lineage
	// unconfirmed, if set, finishes the check of the credential. It must succeed before anything is sent.
	unconfirmed func(context.Context) error
	// salvageProof is set if the book has stopped, and this proof of the key let the caller in.
	salvageProof string
	// unclassified is set while the call may or may not be an emergency.
	unclassified bool
	// isUrgent, if set, settles that by the body, before any work on it.
	isUrgent func(body []byte) bool
	bodyRead bool
	// doubt is the first Doubt of the routes that have been read, and flying is the plan of a drone in the air that they are read for.
	doubt  error
	flying *geo.Plan
	// mayClimb says that one of those routes was given a climb, which a drone in the air does not need.
	mayClimb bool
	// trustsTakeOff says that some route takes its first point for the take-off.
	trustsTakeOff bool
	// onBody, if set, is shown the body before the handler is.
	onBody func([]byte)
	// lease is set on a Lasting route.
	lease *lease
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
	// isCompact is set if the answer is in the compact encoding, and isPlain if it came through Writer.
	isCompact, isPlain bool
	// held is the memory that has been charged for it.
	held int
	// unsent is why a long answer was given up before any of it was sent.
	unsent error
	// after is where the lists of a refusal start.
	after obstaclesPage
	// routed has the plans that the request gave as routes, by their numbers.
	routed map[int]routedPlan
	// view is what the answer's heights are to be above, if the request says.
	view *heights.Site
	// reports are the positions that the call has read, for handOver.
	reports []*reports.Report
}

func (s *Server) newCall(w http.ResponseWriter, r *http.Request, route *Route) *Call {
	c := &Call{Request: r, conn: w, server: s, route: route}
	c.Writer = (*answerWriter)(c)
	return c
}

// Decode reads the JSON body into a struct. Unknown, repeated and mistyped
// fields are errors that name the field.
func (c *Call) Decode(into any) error {
	return c.Body(func(body []byte) error { return decodeJSON(body, into) })
}

// Body reads the whole body and passes it to use, which must not keep it. The call has a turn
// while use runs (but see Route.ReadsBriefly), and none while the body arrives.
func (c *Call) Body(use func(body []byte) error) error {
	length, limit, tooLarge := int(c.Request.ContentLength), MaxBodyBytes, errTooLarge
	if !c.ticket.Entered() {
		limit, tooLarge = firstBodyBytes, errTooLargeForAnyone
	}
	if length > limit {
		return tooLarge
	}
	buffer := takeBuffer()
	body := bytes.NewBuffer(*buffer)
	defer func() { returnBuffer(buffer, body.Bytes()) }()
	c.ticket.Rest()
	if length < 0 { // It was not declared, so reading will tell.
		length = limit + 1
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
	if body.Len() > limit {
		return tooLarge
	}
	c.bodyRead = true
	if c.isUrgent != nil {
		if err := c.Classify(c.isUrgent(body.Bytes())); err != nil {
			return err
		}
	}
	if err := c.work(body.Len()); err != nil {
		return err
	}
	if c.onBody != nil {
		c.onBody(body.Bytes())
	}
	return use(body.Bytes())
}

// parseQuery refuses a parameter that is empty, repeated or unknown to the route, since any guess
// at what was meant could change the meaning.
func (c *Call) parseQuery() (err error) {
	if c.Request.URL.RawQuery == "" || c.route.isPage {
		return nil
	}
	c.Query, err = url.ParseQuery(c.Request.URL.RawQuery)
	if err != nil {
		return invalid("query string", "is malformed or has too many parameters")
	}
	for name, values := range c.Query {
		switch shown := name[:min(len(name), 64)]; {
		case !c.route.AnyQuery && !slices.Contains(c.route.Query, name) && !c.takesView(name):
			return invalid(shown, "is not a parameter of this call")
		case slices.Contains(values, ""):
			return invalid(shown, "has no value; give it one, or leave it out")
		case len(values) > 1 && name != c.route.Repeated:
			return invalid(shown, "is given more than once")
		}
	}
	return c.readView()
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
