package api

// This file sends a call's answer, and counts the memory that it holds meanwhile.
//
// No handler can reach the connection. Whatever it writes, in whichever way, goes into Call.out, and
// leaves only through send or stream. Before a long answer is sent it is charged to its operator's
// share of the node, and it stays charged until its reader has taken it. So a slow reader can make
// the node hold no more than that share. A long list is sent in parts as it is made, and an error
// after the first part can only break the connection.

import (
	"cmp"
	"io"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/serve/web"
)

const (
	// smallAnswerBytes of an answer are covered by the memory that any request is charged.
	smallAnswerBytes = 8 << 10
	// An answer is sent on whenever it has grown by spillBytes, so a long one needs little memory.
	spillBytes = 256 << 10
	// longAnswerBytes is the memory that such an answer holds while its reader is slow.
	longAnswerBytes = 2 << 20
	drainBytes      = 256 << 20
)

var errAnswerLost = Fail(http.StatusGatewayTimeout, "outcome_unknown",
	"the request was judged, but its long answer did not fit in this operator's share of this node's memory; repeat it to learn the outcome")

// answerWriter is the http.ResponseWriter that handlers get. What they write is an answer like any other.
type answerWriter Call

func (w *answerWriter) Header() http.Header { return w.conn.Header() }

func (w *answerWriter) WriteHeader(status int) {
	(*Call)(w).begin(status)
	w.isPlain = true
}

func (w *answerWriter) Write(p []byte) (int, error) {
	if !w.isPlain {
		w.WriteHeader(http.StatusOK)
	}
	w.out = append(w.out, p...)
	return len(p), nil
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
	c.status, c.out, c.isCompact, c.isPlain = status, (*c.buffer)[:0], false, false
}

// written is the size of the answer so far.
func (c *Call) written() int { return c.sent + len(c.out) }

// hold has the call's operator charged so much for its answer in all. Callers that have shown no
// credential share a memory of their own, by route, so that they take none from those that have.
func (c *Call) hold(bytes int) error {
	if bytes <= c.held {
		return nil
	}
	if !c.ticket.Entered() {
		if err := c.ticket.Enter(c.server.strangers, admission.Caller{Name: c.Request.Pattern}, Read); err != nil {
			return admission.ErrOverloaded
		}
	}
	if err := c.ticket.Reserve(bytes - c.held); err != nil {
		return err
	}
	c.held = bytes
	return nil
}

// holdWhole is hold for an answer that is sent in one piece. Package web copies a part of it at a time,
// and showing its heights in a view copies all of it.
func (c *Call) holdWhole() error {
	size := len(c.out)
	if c.view != nil {
		size *= 3
	}
	return c.hold(size + min(size, web.GatherBytes))
}

// spill sends the answer so far, if there is much of it. One that is to be shown in a view is kept whole.
func (c *Call) spill() {
	if len(c.out) < spillBytes {
		return
	}
	switch {
	case c.started || c.unsent != nil:
	case c.view != nil:
		c.unsent = c.holdWhole()
	default:
		c.unsent = cmp.Or(c.confirm(), c.hold(longAnswerBytes))
	}
	if c.unsent != nil {
		c.sent, c.out = c.written(), c.out[:0]
	} else if c.view == nil {
		c.send()
		c.ticket.Continue()
	}
}

func (c *Call) send() {
	c.ticket.Rest()
	if !c.started {
		if header := c.conn.Header(); !c.isPlain {
			header["Content-Type"], header["X-Content-Type-Options"] = contentJSON, noSniff
			if c.isCompact {
				header["Content-Type"] = contentCompact
			}
		}
		c.conn.WriteHeader(c.status)
		c.started = true
	}
	_, _ = c.conn.Write(c.out) // A client that has gone is not told.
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
	if !c.started && c.unsent == nil && len(c.out) > smallAnswerBytes {
		c.unsent = c.holdWhole()
	}
	if c.unsent != nil {
		c.giveUp()
	}
	if c.view != nil && !c.isPlain {
		if len(c.out) >= spillBytes {
			c.ticket.Continue()
		}
		c.out = inView(c.out, c.view)
	}
	if !c.isCompact && !c.isPlain {
		c.out = append(c.out, '\n')
	}
	if !c.started && !c.isPlain {
		c.conn.Header()["Content-Length"] = []string{strconv.Itoa(len(c.out))}
	}
	if c.refusedUnread() {
		c.conn.Header().Set("Connection", "close") // What drain leaves must not be read as a request.
	}
	c.send()
	returnBuffer(c.buffer, c.out)
	c.out = nil
}

// giveUp replaces an answer that cannot be sent. If a write has succeeded, it must not say that nothing changed.
func (c *Call) giveUp() {
	c.conn.Header().Del("Etag")
	c.out, *c.buffer = nil, nil
	if c.route.Class != Read && c.status < http.StatusBadRequest {
		c.fail(errAnswerLost)
	} else {
		c.fail(c.trueReason(&c.ticket, c.unsent))
	}
}

// stream sends the next part of a Lasting route's answer at once. The part counts against its
// operator for as long as that takes.
func (c *Call) stream(part []byte) error {
	defer c.ticket.Sending(len(part))()
	if err := c.lease.awaitCheck(); err != nil {
		return err
	}
	c.started = true
	if _, err := c.conn.Write(part); err != nil {
		return err
	}
	return http.NewResponseController(c.conn).Flush()
}

// refusedUnread is whether the client may still be sending a long body that will not be used.
func (c *Call) refusedUnread() bool {
	length := c.Request.ContentLength
	return c.status >= http.StatusBadRequest && !c.bodyRead && (length < 0 || length > smallBodyBytes)
}

// drain takes the rest of a refused body, after the refusal. A client that sends
// everything before it reads would otherwise see a broken connection and no answer.
func (c *Call) drain() {
	if c.refusedUnread() && http.NewResponseController(c.conn).Flush() == nil {
		_, _ = io.CopyN(io.Discard, c.Request.Body, drainBytes) // The read deadline bounds it too.
	}
}

// takeOver hands the connection to a handler that writes server-sent events for as long as it
// needs. From then on, the request's context ends when the client leaves.
func (c *Call) takeOver() {
	header := c.conn.Header()
	header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = []string{"text/event-stream"}, noSniff, noStore
	header.Set("X-Accel-Buffering", "no")
	c.status = http.StatusOK
	c.ticket.Rest()
	watched, stop := WatchClient(c.Request.Context())
	c.Request, c.stopWatching = c.Request.WithContext(watched), stop
}
