package client

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// ErrOutcomeUnknown is wrapped by the error of a call that may have taken
// effect: an attempt was sent and got no verdict, and no later attempt
// settled the matter. Repeat it with SameCall to learn the outcome.
var ErrOutcomeUnknown = errors.New("outcome unknown")

// RequestIDHeader names a request in its answer, and in the log and traces of the node that answered.
const RequestIDHeader = "X-Request-Id"

// AnswerHeader marks every answer of a node. An answer without it is a gateway's, and says nothing of what a node did.
const AnswerHeader = "Airpact-Answer"

// Problem is the "error" member of every answer that is not a success.
type Problem struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	// Field names the input at fault, as in "volumes[3].polygon".
	Field string `json:"field,omitempty"`
	// PassesLeft may come with CodePassesPending. It falls while the node replaces passes.
	PassesLeft int `json:"passes_left,omitzero"`
	// PlaceHeld may come with a position report's 401 or 410. It says that the report keeps others out of the drone's place all the same.
	PlaceHeld bool `json:"place_held,omitzero"`
}

// Error is a node's answer other than success. Obstacles is filled in for a 409.
type Error struct {
	Status     int           `json:"-"`
	RetryAfter time.Duration `json:"-"`
	// RequestID lets the provider find the request in its log.
	RequestID string `json:"-"`
	Problem   `json:"error"`
	Obstacles
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (%d %s)", e.Message, e.Status, e.Code)
}

// StatusOf returns the HTTP status that err holds, or 0 if it holds none.
func StatusOf(err error) int {
	if answer, ok := errors.AsType[*Error](err); ok {
		return answer.Status
	}
	return 0
}

// Refusal returns what blocked a plan, or nil if err is not a 409.
func Refusal(err error) *Obstacles {
	if answer, ok := errors.AsType[*Error](err); ok && answer.Status == http.StatusConflict {
		return &answer.Obstacles
	}
	return nil
}
