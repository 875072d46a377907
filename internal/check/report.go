package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Rule names one thing that must hold in every history.
type Rule string

// Violation is one broken rule, with the evidence.
type Violation struct {
	Rule    Rule   `json:"rule"`
	Message string `json:"message"`
}

// Report is the verdict on a history.
type Report struct {
	Writes   int `json:"writes"`   // write attempts judged
	Unknown  int `json:"unknown"`  // of those, how many had no outcome
	Refusals int `json:"refusals"` // of those, how many were refused with 409
	Reads    int `json:"reads"`    // reads of flights judged
	Queries  int `json:"queries"`  // queries and dry runs judged
	Events   int `json:"events"`   // events judged

	Broken     map[Rule]int `json:"broken,omitempty"`     // how often each rule was broken
	Violations []Violation  `json:"violations,omitempty"` // the first few for each rule
}

// OK reports whether every rule held.
func (r *Report) OK() bool { return len(r.Broken) == 0 }

// String gives a line of totals, then the violations.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "judged %d writes (%d refused, %d with no outcome), %d reads, %d queries, %d events: ",
		r.Writes, r.Refusals, r.Unknown, r.Reads, r.Queries, r.Events)
	if r.OK() {
		return b.String() + "no wrong answer"
	}
	b.WriteString("WRONG ANSWERS")
	for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(&b, "\n%s: broken %d times", rule, r.Broken[rule])
		for _, v := range r.Violations {
			if v.Rule == rule {
				b.WriteString("\n  " + strings.ReplaceAll(v.Message, "\n", "\n    "))
			}
		}
	}
	return b.String()
}
