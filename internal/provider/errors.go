package provider

// This file turns every failure into an HTTP status and a code that tell the caller what to do next.

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Error is the type of every error that a request can get.
type Error struct {
	// Status is the HTTP status. After 504 the request may have taken effect;
	// after any other it has not.
	Status  int
	Code    string
	Field   string // the input at fault, if one is
	Message string
	// Obstacles is set whenever Status is 409.
	Obstacles *Obstacles
}

func (e *Error) Error() string { return e.Message }

func failure(status int, code, format string, args ...any) *Error {
	e := &Error{Status: status, Code: code, Message: fmt.Sprintf(format, args...)}
	if status == http.StatusConflict {
		e.Obstacles = &Obstacles{}
	}
	return e
}

func invalid(field, format string, args ...any) *Error {
	e := failure(http.StatusBadRequest, "invalid", field+": "+format, args...)
	e.Field = field
	return e
}

func forbidden(format string, args ...any) *Error {
	return failure(http.StatusForbidden, "forbidden", format, args...)
}

func notFound(what string) *Error {
	return failure(http.StatusNotFound, "not_found", "there is no such %s", what)
}

func gone(e *index.Entry) *Error {
	return failure(http.StatusGone, "gone", "the flight is %s; file a new one under another id", e.State)
}

func unauthorized() *Error {
	return failure(http.StatusUnauthorized, "unauthorized", "the credential is unknown here or has been revoked")
}

func unknownOutcome() *Error {
	return failure(http.StatusGatewayTimeout, "outcome_unknown", "the request was proposed and its outcome is unknown; repeat it to learn the outcome")
}

// unavailable reports that a log, named by of, did not serve a request that has proposed nothing.
func unavailable(of string, cause error) *Error {
	if errors.Is(cause, replica.ErrOverloaded) {
		return failure(http.StatusTooManyRequests, "overloaded", "%s is overloaded; nothing was proposed, so try again shortly", of)
	}
	return failure(http.StatusServiceUnavailable, "no_majority",
		"this node cannot reach a majority of %s; nothing was proposed, so try again or use another node", of)
}

const (
	thePool = "the pool"
	theBook = "the provider's book"
)

// Explain turns an error of packages admission, attempts or replica, or of a request's
// context, into an *Error. It returns any other as it is.
func Explain(err error) error {
	if refusal, ok := errors.AsType[*admission.Refusal](err); ok {
		return failure(http.StatusTooManyRequests, refusal.Code, "%v", err)
	}
	switch {
	case errors.Is(err, attempts.ErrNeedsBasis):
		return failure(http.StatusTooEarly, "needs_basis", "%v", err)
	case errors.Is(err, attempts.ErrTooLate):
		return failure(http.StatusServiceUnavailable, "too_late", "%v", err)
	case errors.Is(err, attempts.ErrTooFast):
		return failure(http.StatusTooManyRequests, "too_fast", "%v", err)
	case errors.Is(err, attempts.ErrClosed):
		return failure(http.StatusBadRequest, "connection_closed", "%v", err)
	case errors.Is(err, replica.ErrUnknown):
		return unknownOutcome()
	case errors.Is(err, replica.ErrOverloaded), errors.Is(err, replica.ErrNoMajority),
		errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return unavailable(thePool, err) // Only a wait that has proposed nothing ends in its context's error.
	}
	return err
}

// afterProposal is Explain for a request that has already proposed something. An error that
// would say "nothing was proposed" becomes "outcome unknown".
func afterProposal(err error) error {
	if e, ok := errors.AsType[*Error](Explain(err)); ok && (errors.Is(err, attempts.ErrClosed) || e.Status == http.StatusServiceUnavailable || e.Status == http.StatusTooManyRequests) {
		return unknownOutcome()
	}
	return Explain(err)
}

var outcomeStatus = map[index.Outcome]int{
	index.Invalid:    http.StatusBadRequest,
	index.Refused:    http.StatusConflict,
	index.NeedsToken: http.StatusPreconditionRequired,
	index.WrongToken: http.StatusPreconditionFailed,
	index.NotFound:   http.StatusNotFound,
	index.Gone:       http.StatusGone,
	index.WrongState: http.StatusConflict,
	index.Forbidden:  http.StatusForbidden,
	index.OverQuota:  http.StatusForbidden,
}

// verdictError returns nil for a verdict that is OK.
func verdictError(v *index.Verdict) error {
	if v.Outcome.OK() {
		return nil
	}
	status, final := outcomeStatus[v.Outcome]
	if !final {
		return unknownOutcome()
	}
	return failure(status, v.Outcome.String(), "%s", v.Reason)
}
