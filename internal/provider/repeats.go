package provider

// This file keeps a client's repeat of a call from applying a second time: see index.Named.

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

var errFilingOvertaken = failure(http.StatusGatewayTimeout, "outcome_unknown",
	"an earlier try of this call may have filed the flight, and its plan has been changed since; read the flight")

// noteLife is how long the book keeps what a call leaves for its repeats.
const noteLife = 3600 * second

func (p *Provider) note(name string, value []byte) []book.Put {
	return records.Note(name, value, p.index.Present()-p.Access.RetentionUS()+noteLife)
}

// nameCall gives a command the name of its request's call, if it takes one. It refuses a command that may
// have been applied already, as far as this node can tell.
func (p *Provider) nameCall(ctx context.Context, command index.Command) error {
	call, _ := attempts.CallOf(ctx)
	name := index.Name(command)
	if flight, ok := command.(*index.Commit); ok && name == nil && call != "" {
		flight.Call = p.changeName(call)
	}
	if activation, ok := command.(*index.Activate); ok && call != "" {
		activation.Call = p.changeName(call)
	}
	if name == nil || call == "" {
		return nil
	}
	name.Call = p.secret.CallName(call)
	if c, closes := command.(*index.Close); closes && c.Source == index.FromFlight && !plannedSinceFirstTry(ctx, p.index.Get(c.ID)) {
		return nil // Every try has meant this flight, so even a node that has forgotten them may close it.
	}
	switch command.(type) {
	case *index.Stray: // An alarm frees no sky: see declare.
	case *index.Switch: // The index refuses an edition that has been in force.
	default:
		_, err := p.Earlier(ctx)
		return err
	}
	return nil
}

// recall returns the verdict on an earlier try of a request's call, or nil.
func (p *Provider) recall(ctx context.Context) (earlier *index.Verdict) {
	if call, repeats := attempts.CallOf(ctx); repeats != 0 {
		earlier, _ = p.index.Recall(p.id, p.secret.CallName(call), repeats)
	}
	return earlier
}

// mayHaveApplied reports whether this node cannot rule out that an earlier try of a request's call was carried out.
func (p *Provider) mayHaveApplied(ctx context.Context) bool {
	call, repeats := attempts.CallOf(ctx)
	if repeats == 0 {
		return false
	}
	earlier, sure := p.index.Recall(p.id, p.secret.CallName(call), repeats)
	return earlier != nil || !sure
}

// orEarlierAnswer passes on a refusal that comes before the log is asked, unless an earlier try of the request's call was granted.
// It needs a fresh index.
func (p *Provider) orEarlierAnswer(ctx context.Context, refusal error) (*index.Entry, error) {
	call, repeats := attempts.CallOf(ctx)
	if repeats == 0 {
		return nil, refusal
	}
	switch earlier, sure := p.index.Recall(p.id, p.secret.CallName(call), repeats); {
	case !sure:
		return nil, fail.ErrCallForgotten
	case earlier != nil && earlier.Outcome.OK():
		return earlier.Entry, nil
	}
	return nil, refusal
}

// changeName names a call that files or activates a flight, or changes one version of it. That cannot apply twice, so recall does not find it,
// and its repeat is judged like any request.
func (p *Provider) changeName(call string) uint64 { return p.secret.CallName("change\x00" + call) }

// grantedBefore returns the verdict with which an earlier try of a request's call was granted a commit of id, or nil.
func (p *Provider) grantedBefore(ctx context.Context, id index.ID) *index.Verdict {
	call, repeats := attempts.CallOf(ctx)
	if repeats == 0 {
		return nil
	}
	for _, name := range []uint64{p.secret.CallName(call), p.changeName(call)} {
		if v, _ := p.index.Recall(p.id, name, repeats); v != nil && v.Outcome.OK() && v.Entry != nil && v.Entry.ID == id {
			return v
		}
	}
	return p.filedBefore(ctx, id)
}

// filedBefore returns the verdict with which an earlier try of a request's call filed a flight, or nil. It is as for a repeat.
func (p *Provider) filedBefore(ctx context.Context, id index.ID) *index.Verdict {
	call, repeats := attempts.CallOf(ctx)
	if repeats == 0 {
		return nil
	}
	v, _ := p.index.Recall(index.FilingsOf(p.id), p.changeName(call), repeats)
	if v == nil || v.Entry == nil || v.Entry.ID != id {
		return nil
	}
	v.Outcome = index.Done
	return v
}

// mayHaveFiled reports whether an earlier try of a request's call may have filed a flight that now has another plan.
// It is for a node that has forgotten that try. The fence puts the basis of any change after it, and so after that try's basis.
// Giving back moves no basis, but it leaves the filing's fingerprint.
func (p *Provider) mayHaveFiled(ctx context.Context, filing *index.Commit) bool {
	call, since := attempts.CallOf(ctx)
	if since == 0 {
		return false
	}
	undated := since == attempts.Undated
	if undated { // A filing leaves no stamp, so its first try may be of any age.
		since = 0
	}
	earlier, sure := p.index.Recall(index.FilingsOf(p.id), p.changeName(call), since)
	switch e := p.index.Get(filing.ID); {
	case earlier == nil && sure, e == nil, e.Version == 1:
		return false
	case undated:
		return p.mayHaveBegunAs(filing)
	default:
		return e.PlannedOn > since || e.Fingerprint == filing.Fingerprint
	}
}

// orEarlierChange passes on the verdict on a command, unless it refuses the token of a flight's change that an earlier try made,
// or asks for the token of a flight that an earlier try may have filed.
func (p *Provider) orEarlierChange(ctx context.Context, command index.Command, v *index.Verdict) (*index.Verdict, error) {
	call, repeats := attempts.CallOf(ctx)
	commit, isCommit := command.(*index.Commit)
	if isCommit && commit.Source == index.FromFlight && v.Outcome == index.NeedsToken {
		if earlier := p.filedBefore(ctx, commit.ID); earlier != nil && earlier.Entry.Fingerprint == commit.Fingerprint {
			return earlier, nil
		} else if p.mayHaveFiled(ctx, commit) {
			return nil, errFilingOvertaken
		}
	}
	if !isCommit || repeats == 0 || v.Outcome != index.WrongToken || index.Name(command) != nil {
		return v, nil
	}
	switch earlier, sure := p.index.Recall(p.id, p.changeName(call), repeats); {
	case !sure:
		return nil, fail.ErrCallForgotten
	case earlier != nil && earlier.Outcome.OK():
		return earlier, nil
	}
	return v, nil
}

// plannedSinceFirstTry reports whether e, which may be nil, is a live flight that may have been filed after an earlier try of a
// request's call found none. The fence puts such a filing's basis after that try, and so after that try's basis.
func plannedSinceFirstTry(ctx context.Context, e *index.Entry) bool {
	_, repeats := attempts.CallOf(ctx)
	if repeats == 0 || e == nil {
		return false
	}
	return !e.State.Closed() && e.PlannedOn > repeats
}

// orEarlierActivation passes on the verdict on an activation, unless that refuses a call which has activated the flight
// before its plan was changed. A flight that has closed since stays Gone, so that no drone takes off for it.
func orEarlierActivation(v *index.Verdict, repeats uint64, recall func() (earlier *index.Verdict, sure bool)) (*index.Verdict, error) {
	refused := v.Outcome == index.WrongToken || v.Outcome == index.Refused
	if repeats == 0 || !refused || !flying(v.Entry) {
		return v, nil
	}
	switch earlier, sure := recall(); {
	case !sure:
		return nil, fail.ErrCallForgotten
	case earlier != nil:
		answer, e := *earlier, *earlier.Entry
		e.Seal, e.PassHash = v.Entry.Seal, v.Entry.PassHash // A revocation may have replaced the pass.
		answer.Entry = &e
		return &answer, nil
	}
	return v, nil
}
