package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/serve/web"
)

const isMissing = "is missing"

// Fail returns an error that a Handler can return to answer with that status.
func Fail(status int, code, format string, args ...any) *provider.Error {
	return &provider.Error{Status: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

func invalid(field, problem string) *provider.Error {
	return &provider.Error{Status: http.StatusBadRequest, Code: "invalid", Field: field, Message: field + ": " + problem}
}

var (
	errNoCredential = Fail(http.StatusUnauthorized, "unauthorized",
		`send a credential, as "Authorization: Bearer TOKEN"`)
	errNotProvider = Fail(http.StatusForbidden, "forbidden", "this needs the provider's own credential")
	errReadOnly    = Fail(http.StatusForbidden, "read_only", "this credential is read-only")
	errTooLarge    = Fail(http.StatusRequestEntityTooLarge, "too_large",
		"body: is over the limit of %d MiB", MaxBodyBytes>>20)
	errTooLargeForAnyone = Fail(http.StatusRequestEntityTooLarge, "too_large",
		"body: is over the limit of %d KiB for a call without a credential", firstBodyBytes>>10)
	errLongHeader = Fail(http.StatusRequestEntityTooLarge, "too_large",
		"request: its address and headers are over the limit of %d KiB", web.MaxHeaderBytes>>10)
	errInternal = Fail(http.StatusInternalServerError, "internal",
		"the node failed, and its log says why; the outcome is unknown, so repeat the request at another node")
	errSlowBody = Fail(http.StatusTooManyRequests, "slow_body",
		"body: did not arrive in time; nothing was proposed, so try again")
	errDots    = invalid("id", `must not be "." or "..", which clients remove from an address`)
	errBadPage = invalid("page", `must be the "next" of the previous answer to this request`)
)

// Problem returns the status and message that answer an error. One that nobody foresaw is a 500.
func Problem(err error) *provider.Error {
	if problem, ok := errors.AsType[*provider.Error](provider.Explain(err)); ok {
		return problem
	}
	if field, ok := errors.AsType[*geo.FieldError](err); ok {
		return invalid(field.Field, field.Problem)
	}
	switch {
	case errors.Is(err, feed.ErrNotFound):
		return Fail(http.StatusNotFound, "not_found", "%v", err)
	case errors.Is(err, feed.ErrBadCursor):
		return invalid("Last-Event-ID", err.Error())
	case errors.Is(err, feed.ErrTooMany):
		return Fail(http.StatusForbidden, "over_quota", "%v", err)
	case errors.Is(err, feed.ErrTooManyStreams):
		return Fail(http.StatusTooManyRequests, "overloaded", "%v", err)
	}
	return errInternal
}

// trueReason names the cause when a request has given up a wait. That is a lost
// majority if a log is unavailable, and otherwise the load on the node.
func (c *Call) trueReason(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	deadline, _ := ctx.Deadline()
	switch code := Problem(err).Code; {
	case code == "over_share", code == admission.ErrOverloaded.Code:
		return cmp.Or(c.server.provider.Ready(), err)
	case code == "no_majority" && time.Until(deadline) <= 0 && c.server.provider.Ready() == nil:
		return admission.ErrOverloaded
	}
	return err
}

// fail answers with an error.
func (c *Call) fail(err error) {
	problem := Problem(err)
	if problem == errInternal {
		c.server.config.Logger.Error("a request failed", "route", c.Request.Pattern, "request_id", c.Writer.Header().Get(client.RequestIDHeader), "error", err)
	}
	if c.started {
		panic(http.ErrAbortHandler) // Only a broken connection can say that the answer is not whole.
	}
	if c.route.Fail != nil {
		c.route.Fail(c, err)
		return
	}
	c.AdviseOn(problem.Status)
	c.begin(problem.Status)
	c.code = problem.Code
	c.out = AppendString(append(c.out, `{"error":{"code":`...), problem.Code)
	c.out = AppendString(append(c.out, `,"message":`...), problem.Message)
	if problem.Field != "" {
		c.out = AppendString(append(c.out, `,"field":`...), problem.Field)
	}
	if problem.PassesLeft > 0 {
		c.out = fmt.Appendf(c.out, `,"passes_left":%d`, problem.PassesLeft)
	}
	if problem.PlaceHeld {
		c.out = append(c.out, `,"place_held":true`...)
	}
	c.out = append(c.out, '}')
	if problem.Status == http.StatusConflict {
		c.out = append(c.out, ',')
		c.writeObstacles(cmp.Or(problem.Obstacles, &provider.Obstacles{}))
	}
	c.out = append(c.out, '}')
}

// AdviseOn sets the header that tells a client what to do about an error's status, if it has one.
func (c *Call) AdviseOn(status int) {
	switch status {
	case http.StatusTooManyRequests:
		c.Writer.Header().Set("Retry-After", strconv.Itoa(1+int(c.ticket.BookRepeat()/time.Second)))
	case http.StatusServiceUnavailable:
		c.Writer.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		c.Writer.Header().Set("WWW-Authenticate", "Bearer")
	}
}
