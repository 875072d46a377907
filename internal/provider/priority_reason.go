package provider

// A flight's reason for its priority is private, and must outlast crashes and changes just as its details do. So it is
// stored as a part of them: after their JSON, which is compact, come a line break and the reason as a JSON string.

import (
	"bytes"
	"encoding/json"
	"slices"
)

// MaxPriorityReasonBytes limits the reason for a priority.
const MaxPriorityReasonBytes = 500

// AddPriorityReason adds a reason, unless it is empty, to the request's Details.
func (r *Request) AddPriorityReason(reason string) error {
	switch {
	case reason == "":
		return nil
	case len(reason) > MaxPriorityReasonBytes:
		return invalid("priority_reason", "has %d bytes; the limit is %d", len(reason), MaxPriorityReasonBytes)
	}
	quoted, _ := json.Marshal(reason) // Any text can be encoded.
	r.Details = slices.Concat(r.Details, []byte("\n"), quoted)
	return nil
}

// cutReason takes stored details apart. Each part is JSON, or empty.
func cutReason(stored []byte) (details, reason []byte) {
	details, reason, _ = bytes.Cut(stored, []byte("\n"))
	return details, reason
}

// keepsDetails reports whether the request is a change that leaves its details, or the reason for its priority, as they were.
func (r *Request) keepsDetails() bool {
	details, reason := cutReason(r.Details)
	lacksReason := r.Priority > 0 && len(reason) == 0
	return r.IfMatch != "" && (len(details) == 0 || lacksReason)
}

// orKept returns the parts of given, with those of kept in place of any that it lacks.
func orKept(given, kept []byte) []byte {
	details, reason := cutReason(given)
	keptDetails, keptReason := cutReason(kept)
	if len(details) == 0 {
		details = keptDetails
	}
	if len(reason) == 0 {
		reason = keptReason
	}
	if len(reason) == 0 {
		return details
	}
	return slices.Concat(details, []byte("\n"), reason)
}
