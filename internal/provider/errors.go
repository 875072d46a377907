package provider

// This file turns the index's verdicts into errors, and gives short names to those of package fail.

import (
	"net/http"

	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/index"
)

type (
	// Error is the type of every error that a request can get.
	Error = fail.Error
	// Obstacles is what stands in a plan's way.
	Obstacles = fail.Obstacles
)

const thePool, theBook = fail.ThePool, fail.TheBook

func failure(status int, code, format string, args ...any) *Error {
	return fail.New(status, code, format, args...)
}
func invalid(field, format string, args ...any) *Error { return fail.Invalid(field, format, args...) }
func forbidden(format string, args ...any) *Error      { return fail.Forbidden(format, args...) }
func notFound(what string) *Error                      { return fail.NotFound(what) }
func unknownOutcome() *Error                           { return fail.UnknownOutcome() }
func unavailable(of string, cause error) *Error        { return fail.Unavailable(of, cause) }
func afterProposal(err error) error                    { return fail.AfterProposal(err) }

// Explain is fail.Explain.
func Explain(err error) error { return fail.Explain(err) }

func gone(e *index.Entry) *Error {
	return failure(http.StatusGone, "gone", "the flight is %s; file a new one under another id", e.State)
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
