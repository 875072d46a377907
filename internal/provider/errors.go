package provider

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/airpact/airpact/internal/admission"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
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

// afterProposal turns "nothing was proposed" into "outcome unknown".
func afterProposal(err error) error {
	if _, ok := errors.AsType[*admission.Refusal](err); ok {
		return unknownOutcome()
	}
	if e, ok := errors.AsType[*Error](err); ok && (e.Status == http.StatusServiceUnavailable || e.Status == http.StatusTooManyRequests) {
		return unknownOutcome()
	}
	return err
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
