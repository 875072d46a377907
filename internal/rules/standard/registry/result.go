package registry

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/tally"
)

// Limits. They are part of every verdict.
const (
	// MaxNameBytes bounds a manager's name.
	MaxNameBytes = 256
	// MaxResults is the most references or subscriptions in one answer.
	MaxResults = 10_000
	// maxSubscriptions is the most that one provider has.
	maxSubscriptions = 20_000
	// maxWide is the most different boxes among them that are over wideM across. Every change under one is counted for it.
	maxWide = 2000
	// maxSubscriptionLife is how long an explicit subscription may last, in microseconds.
	maxSubscriptionLife = 24 * 60 * minute

	minute = int64(time.Minute / time.Microsecond)
	// lateness is how far in the past a subscription may start, how long after
	// an intent that it serves, and how long it can be read once it has ended.
	lateness = 5 * minute
	// hazardOverrun is how long a hazard may outlast its flight's clearance, until it is renewed.
	hazardOverrun = 60 * minute
	// foundSpreadM is how far apart the volumes of a new off-nominal intent may lie. It holds a delivery's route.
	foundSpreadM   = 20_000
	wideM          = 10_000
	maxURLBytes    = 512
	maxStatuses    = 1000 // that one provider has set
	maxSuffixBytes = 64
	nonceBytes     = 16
)

var le = binary.LittleEndian

// Outcome is the kind of a Result, and the HTTP status that it gets.
type Outcome int

// The outcomes. All but Done leave everything as it was.
const (
	Done      Outcome = http.StatusOK
	Invalid   Outcome = http.StatusBadRequest
	Forbidden Outcome = http.StatusForbidden
	NotFound  Outcome = http.StatusNotFound
	Conflict  Outcome = http.StatusConflict
	Down      Outcome = http.StatusPreconditionFailed
	TooLarge  Outcome = http.StatusRequestEntityTooLarge
	// Again means "not this attempt": build the command anew if its client still waits.
	Again Outcome = http.StatusServiceUnavailable
)

// Result is the answer to a standard command.
type Result struct {
	Outcome Outcome
	// Reason tells a person why the outcome is not Done.
	Reason string
	// Passed is the Seq at which the command passed the fence, or 0.
	Passed uint64
	// Unpaid says that it could not pay its toll: see index.Bill.
	Unpaid bool
	// Work is as in index.Verdict.
	Work time.Duration
	// One of the next three is what was written or deleted.
	Reference    *Reference
	Subscription *Subscription
	Status       *Status
	// Audience is whom to notify of a reference. Only its provider's nodes have it.
	// For a deleted subscription, it holds the last count.
	Audience *tally.Audience
	// Missing are those whose OVN the key lacked, and Conflicts those that block. Both are sorted by id.
	Missing, Conflicts []*Reference
	// CheckKey is set if the key was too costly to check in the log. It checks it on this
	// copy, on any goroutine, and returns the refusal or else the command's next Checked.
	CheckKey func(context.Context) (refusal *Result, checked uint64, err error)
	// Relist is set if a write of priority 0 was refused for its key. It returns the refusal
	// with what the key lacks by now on this copy, and may run on any goroutine.
	Relist func(context.Context) *Result
}

func answer(r *Result) step { return func(*state) *Result { return r } }

func refuse(outcome Outcome, format string, args ...any) *Result {
	return &Result{Outcome: outcome, Reason: fmt.Sprintf(format, args...)}
}

// fromVerdict words a refusal by the index.
func fromVerdict(v *index.Verdict) *Result {
	outcome := Conflict
	switch v.Outcome {
	case index.Invalid:
		outcome = Invalid
	case index.Forbidden, index.OverQuota:
		outcome = Forbidden
	case index.Deferred, index.Superseded, index.TooFast, index.Costly:
		outcome = Again
	}
	return &Result{Outcome: outcome, Reason: strings.Replace(v.Reason, "volumes:", "extents:", 1)}
}

func isText(text string, maxBytes int) bool {
	return text != "" && len(text) <= maxBytes && utf8.ValidString(text)
}

// checkURL uses no parser, whose judgement could change with the release of Go.
func checkURL(field, text string) *Result {
	if !isText(text, maxURLBytes) || !strings.HasPrefix(text, "https://") && !strings.HasPrefix(text, "http://") {
		return refuse(Invalid, "%s: must be an http or https URL of at most %d bytes", field, maxURLBytes)
	}
	return nil
}
