package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/admission"
	"github.com/airpact/airpact/internal/feed"
	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/web"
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
	errNoMajority = Fail(http.StatusServiceUnavailable, "no_majority",
		"this node cannot reach a majority; nothing was proposed, so try again or use another node")
	errUnknown = Fail(http.StatusGatewayTimeout, "outcome_unknown",
		"the request was proposed and its outcome is unknown; repeat it to learn the outcome")
	errNoCredential = Fail(http.StatusUnauthorized, "unauthorized",
		`send a credential, as "Authorization: Bearer TOKEN"`)
	errNotProvider = Fail(http.StatusForbidden, "forbidden", "this needs the provider's own credential")
	errTooLarge    = Fail(http.StatusRequestEntityTooLarge, "too_large",
		"body: is over the limit of %d MiB", MaxBodyBytes>>20)
	errLongHeader = Fail(http.StatusRequestEntityTooLarge, "too_large",
		"request: its address and headers are over the limit of %d KiB", web.MaxHeaderBytes>>10)
	errInternal = Fail(http.StatusInternalServerError, "internal",
		"the node failed, and its log says why; the outcome is unknown, so repeat the request at another node")
	errSlowBody = Fail(http.StatusTooManyRequests, "slow_body",
		"body: did not arrive in time; nothing was proposed, so try again")
	errClosed = Fail(http.StatusBadRequest, "connection_closed",
		"the client closed its side of the connection, as one does that has given up; nothing was proposed, so send the request again and keep the connection open")
	errDots    = invalid("id", `must not be "." or "..", which clients remove from an address`)
	errBadPage = invalid("page", `must be the "next" of the previous answer to this request`)
)

// problemOf turns an error into an answer. It is errInternal for one that nobody foresaw.
func problemOf(err error) *provider.Error {
	if problem, ok := errors.AsType[*provider.Error](err); ok {
		return problem
	}
	if refusal, ok := errors.AsType[*admission.Refusal](err); ok {
		return Fail(http.StatusTooManyRequests, refusal.Code, "%s", refusal.Message)
	}
	if field, ok := errors.AsType[*geo.FieldError](err); ok {
		return invalid(field.Field, field.Problem)
	}
	switch {
	case errors.Is(err, replica.ErrUnknown):
		return errUnknown
	case errors.Is(err, replica.ErrOverloaded):
		return problemOf(admission.ErrOverloaded)
	case errors.Is(err, replica.ErrNoMajority), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return errNoMajority // Only a wait that has proposed nothing ends in its context's error.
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

// trueReason names the cause when a request gives up a wait. It is a lost majority if and only
// if a log is unavailable, and otherwise the client's close or the node's load.
func (c *Call) trueReason(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if _, waited := errors.AsType[*admission.Refusal](err); waited {
		return cmp.Or(c.server.provider.Ready(), err)
	}
	if problemOf(err).Code != errNoMajority.Code || !provider.Expired(ctx) || c.server.provider.Ready() != nil {
		return err
	}
	if deadline, _ := ctx.Deadline(); time.Until(deadline) > 0 {
		return errClosed
	}
	return admission.ErrOverloaded
}

// fail answers with an error.
func (c *Call) fail(err error) {
	problem := problemOf(err)
	if problem == errInternal {
		c.server.config.Logger.Error("a request failed", "route", c.Request.Pattern, "error", err)
	}
	if c.started {
		panic(http.ErrAbortHandler) // Only a broken connection can say that the answer is not whole.
	}
	switch problem.Status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		c.Writer.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		c.Writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	c.begin(problem.Status)
	c.out = appendString(append(c.out, `{"error":{"code":`...), problem.Code)
	c.out = appendString(append(c.out, `,"message":`...), problem.Message)
	if problem.Field != "" {
		c.out = appendString(append(c.out, `,"field":`...), problem.Field)
	}
	c.out = append(c.out, '}')
	if problem.Status == http.StatusConflict {
		c.out = append(c.out, ',')
		c.writeObstacles(cmp.Or(problem.Obstacles, &provider.Obstacles{}))
	}
	c.out = append(c.out, '}')
}
