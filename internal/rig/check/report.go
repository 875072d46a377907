package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Rule names one thing that must hold in every history.
type Rule string

// The rules. Where an outcome is unknown or two calls race, a rule is broken
// only if no order of events explains the answers.
const (
	Durable      Rule = "durable"               // what was acknowledged does not vanish
	Exclusive    Rule = "exclusive"             // equal priorities never overlap
	Yields       Rule = "priority"              // nothing is cleared into a higher priority
	Outranking   Rule = "outranking"            // a plan that outranks others keeps to the limits of size, time and number
	Pads         Rule = "pads"                  // a registered pad keeps out just the ordinary plans of those who are not its guests
	Bylaws       Rule = "bylaws"                // nothing lands that an answered stop or pad forbids, and an activation shows the plan in force
	Proved       Rule = "proved"                // a key holds every token that it must, and a refusal lists what it lacked
	Visible      Rule = "visible"               // an answer shows all that was acknowledged before it was asked for
	Fresh        Rule = "fresh"                 // an answer shows nothing that had been replaced or removed
	Phantom      Rule = "phantom"               // an answer shows nothing that nobody filed
	Volumes      Rule = "volumes"               // volumes are as filed, and a query shows exactly those in its area
	AllOrNone    Rule = "all or none"           // a flight has all its volumes, and legs in order over its whole time
	Outlives     Rule = "outlives its provider" // a dead provider's reservations still show and block
	NoGuessing   Rule = "no guessing"           // a node with no majority gives no verdict
	KeepsSky     Rule = "keeps its sky"         // nobody is cleared at a drone in the air
	Conformance  Rule = "conformance"           // a report is judged by its plan, and a drone that keeps to it raises no alarm
	Assurance    Rule = "assurance"             // a certified answer stays so, and a majority's has a cause and is not undone in silence
	Private      Rule = "private"               // no marker or subscription reaches a rival
	TrueRefusal  Rule = "true refusal"          // every refusal has a real obstacle, and lists only real ones
	AppliedOnce  Rule = "applied once"          // a repeat changes nothing
	Fenced       Rule = "fenced"                // a first try does not land after a later refusal or cancellation
	Linearizable Rule = "linearizable"          // each flight's answers fit one order of its requests
	Details      Rule = "details"               // acknowledged details come back as they were filed
	UniqueTokens Rule = "unique tokens"         // a token stands for one version of one reservation
	EarliestSlot Rule = "earliest slot"         // the least clear delay is granted, to the first plan that has it
	FirstCome    Rule = "first come"            // a slot is not kept for a later request
	Detours      Rule = "detours"               // a detour keeps its request's limits, is clear, and is told alike to every try
	EventOrder   Rule = "event order"           // events come in the order of the changes
	EventOnce    Rule = "event once"            // no event comes twice
	EventGap     Rule = "event gap"             // no event is left out without a resync
	EventTrue    Rule = "event true"            // an event is of a real change in the subscribed area
	Custody      Rule = "custody"               // custody follows the legs, forwards only
	Flags        Rule = "flags"                 // flags and outranks list exactly the overlaps across priorities
	Admitted     Rule = "admitted"              // a live credential is not refused
	WellFormed   Rule = "well formed"           // an answer has a documented status and shape
)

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
	// Reports counts the answers to position reports that were judged.
	Reports int `json:"reports,omitempty"`
	// Positions counts the reports from the air whose place was watched for intruders.
	Positions int `json:"positions,omitempty"`
	// KeptOverlaps counts the overlaps with a higher priority that a plan made in the air kept.
	KeptOverlaps int `json:"kept_overlaps,omitempty"`
	// Majority counts the answers of the weaker tier, and SetAside the reads of flights and dry runs beside a liar that were not judged.
	Majority int `json:"majority,omitempty"`
	SetAside int `json:"set_aside,omitempty"`
	// UnjudgedWindows counts departure windows that something outside the
	// history, such as a hazard or another client, may have delayed.
	UnjudgedWindows int `json:"unjudged_windows,omitempty"`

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
	note := func(count int, what string) {
		if count > 0 {
			fmt.Fprintf(&b, "(%d %s) ", count, what)
		}
	}
	note(r.Reports, "reports judged")
	note(r.Positions, "drones' positions watched")
	note(r.KeptOverlaps, "overlaps kept in the air")
	note(r.Majority, "answers with only a majority")
	note(r.SetAside, "reads beside a liar not judged")
	note(r.UnjudgedWindows, "windows not judged")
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
