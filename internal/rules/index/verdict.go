package index

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Outcome is the kind of a Verdict. All but Created and Done leave every entry as it was.
type Outcome uint8

// The outcomes, each with the HTTP status that it comes closest to.
const (
	Invalid    Outcome = iota // 400: malformed, wholly in the past, or past a limit
	Created                   // 201
	Done                      // 200
	Repeated                  // 200: it had been done already
	Refused                   // 409: see Conflicts, Missed and ClosedRegions
	Deferred                  // a higher priority has a claim here: try again, for about a second
	Superseded                // Basis is too old: rebuild the command if its client still waits
	Behind                    // ArchivedThrough is too old: take a book barrier, look there, try again
	NeedsToken                // 428
	WrongToken                // 412
	NotFound                  // 404
	Gone                      // 410: Entry is the tombstone
	WrongState                // 409: not in this state, or not yet due
	Forbidden                 // 403
	OverQuota                 // 403: the provider holds too much
	TooFast                   // the provider writes too fast: try again once it has WritesLeft
	Costly                    // too much work to judge now: see Commit.From, Commit.OutOfLine and Index.AwaitTicket
	Unvetted                  // Basis is from before the provider's bylaws: check them, and try again
)

// String names the outcome, in a form fit for an error code or a metric's label.
func (o Outcome) String() string {
	return [...]string{
		"invalid", "created", "done", "repeated", "refused", "deferred", "superseded", "behind", "needs_token",
		"wrong_token", "not_found", "gone", "wrong_state", "forbidden", "over_quota", "too_fast", "costly", "unvetted",
	}[o]
}

// OK reports whether the command has taken effect, now or before.
func (o Outcome) OK() bool { return o >= Created && o <= Repeated }

// Verdict is the index's answer to a command. Its lists are whole, and sorted by ID.
type Verdict struct {
	Outcome Outcome
	// Reason tells a person why the outcome is not OK.
	Reason string
	// Seq is the command's own number, and so a good Basis for the next try.
	Seq uint64
	// Entry is the entry that the command named, as it now stands, if there is one.
	Entry *Entry
	// Conflicts block the plan, and Missed are overlapped entries whose token
	// the key lacked. They may share entries.
	Conflicts, Missed []*Entry
	// ClosedRegions are the providers whose terms or pads bar the plan, and ClosedPads some or all of those pads.
	ClosedRegions []string
	ClosedPads    []*Pad
	// PadsHemmed says that the plan enters none of those, but would block too many of the ways to them.
	PadsHemmed bool
	// WindowFull says that no delay in the window was clear. The lists then
	// describe the plan as asked.
	WindowFull bool
	// HoldsPlace says that a place stands for a Sight from the air, even if its pass is refused.
	HoldsPlace bool
	// Delay is the delay at which the lists were taken.
	Delay int64
	// Alternative is the plan that they are about, as in Commit.Offered.
	Alternative int
	// Shifted has the verdict on each flight of a Shift, in its order.
	Shifted []*Verdict
	// Switched is what a Switch did, and Label is that Switch's.
	Switched []ZoneChange
	Label    *ImportLabel
	// Standing is set whenever the plan was compared with the sky, so not when Repeated.
	Standing

	// Work is what the command has cost this node. It alone may differ between nodes: see Bill.Work.
	Work time.Duration
}

// Standing is what overlaps a reservation that is in force.
type Standing struct {
	// Flags conflict with it: higher priorities, restrictions and other flights' hazards.
	Flags []*Entry
	// Outranks are reservations of lower priority.
	Outranks []*Entry
}

func because(outcome Outcome, format string, args ...any) *Verdict {
	return &Verdict{Outcome: outcome, Reason: fmt.Sprintf(format, args...)}
}

func (v *Verdict) about(e *Entry) *Verdict {
	v.Entry = e
	return v
}

// MissedBy returns, by ID, those of a dry run's overlapped entries whose tokens a key lacks.
func (v *Verdict) MissedBy(key []Token) []*Entry {
	has := make(map[Token]bool, len(key))
	for _, token := range key {
		has[token] = true
	}
	overlapped := slices.Concat(v.Conflicts, v.Flags, v.Outranks)
	slices.SortFunc(overlapped, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return slices.DeleteFunc(slices.Compact(overlapped), func(e *Entry) bool { return has[e.Token] })
}

// blocked reports a refusal that no key would cure.
func (v *Verdict) blocked() bool {
	return v.Outcome == Refused && (len(v.Conflicts) > 0 || len(v.ClosedRegions) > 0 || v.WindowFull)
}

// refusal gives the reason for which the lists refuse a plan, or "".
func (v *Verdict) refusal() string {
	switch {
	case v.WindowFull:
		return "the window is full: no delay in it is clear"
	case len(v.Conflicts) > 0 && !slices.ContainsFunc(v.Conflicts, func(e *Entry) bool { return !e.isHold() }):
		return notSeenToLeave
	case len(v.Conflicts) > 0:
		return "the plan conflicts with airspace that others hold"
	case v.PadsHemmed:
		return fmt.Sprintf("with its provider's other long plans, the plan would block over half of the ways to pad %s of %s: "+
			"make it shorter or smaller, or move it further off", v.ClosedPads[0].ID, v.ClosedPads[0].Owner)
	case len(v.ClosedPads) > 0:
		return fmt.Sprintf("the plan enters pad %s, which %s has registered", v.ClosedPads[0].ID, v.ClosedPads[0].Owner)
	case len(v.ClosedRegions) > 0:
		return "the plan enters a closed region: " + strings.Join(v.ClosedRegions, ", ")
	case len(v.Missed) > 0:
		return "the key lacks current tokens: add those of the missed reservations"
	}
	return ""
}

func notMember(party string) *Verdict {
	return because(Forbidden, "%s is not a member of the pool", party)
}
func notFound() *Verdict     { return because(NotFound, "there is nothing with this id") }
func notYours() *Verdict     { return because(Forbidden, "this id belongs to someone or something else") }
func gone(e *Entry) *Verdict { return because(Gone, "the flight is %s: file a new one", e.State) }

func wrongToken() *Verdict {
	return because(WrongToken, "the token is not the present one: read it again")
}

func deferral() *Verdict {
	return because(Deferred, "a higher priority is being cleared here: try again in a second")
}

func tooManyOverlaps() *Verdict {
	return because(Invalid, "volumes: they overlap more than %d others: ask for less", maxOverlaps)
}

func costly() *Verdict {
	return because(Costly, "the plan takes too long to judge in line: try again shortly")
}
