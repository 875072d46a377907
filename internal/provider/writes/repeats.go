package writes

// This file keeps a client's repeat of a call from applying a second time: see index.Named.

import (
	"net/http"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Repeats answers one question: is this call a repeat, and what became of its earlier tries? It is safe for concurrent use.
type Repeats struct {
	id         string
	index      *index.Index
	book       *book.Book
	secret     *secret.Secret
	bookIsOpen func() bool
	firstPlans func(index.ID) ([]*geo.Plan, error)
}

// ErrFilingOvertaken answers a repeat whose first try can no longer be told from the flight.
var ErrFilingOvertaken = fail.New(http.StatusGatewayTimeout, "outcome_unknown",
	"an earlier try of this call may have filed the flight, and its plan has been changed since; read the flight")

// name gives a command the name of its request's call, if it takes one. It refuses a command that may
// have been applied already, as far as this node can tell.
func (r *Repeats) name(call Call, command index.Command) error {
	key, _ := call.Origin.Named()
	name := index.Name(command)
	if r.isNameTaken(key, command) {
		return fail.ErrNameTaken
	}
	if flight, ok := command.(*index.Commit); ok && name == nil && key != "" {
		flight.Call = r.changeName(key)
	}
	if name == nil || key == "" {
		return nil
	}
	name.Call = r.secret.CallName(key)
	if c, closes := command.(*index.Close); closes && c.Source == index.FromFlight && !PlannedSinceFirstTry(call, r.index.Get(c.ID)) {
		return nil // Every try has meant this flight, so even a node that has forgotten them may close it.
	}
	switch command.(type) {
	case *index.Stray: // An alarm frees no sky: see declare.
	case *index.Switch: // The index refuses an edition that has been in force.
	default:
		_, err := r.Earlier(call)
		return err
	}
	return nil
}

// isNameTaken reports whether another request has been carried out under the name that a client gave this one.
func (r *Repeats) isNameTaken(key string, command index.Command) bool {
	if !secret.CoversRequest(key) {
		return false
	}
	if r.index.IsNameTaken(r.id, r.secret.CallName(key), command) {
		return true
	}
	change := r.changeName(key)
	return r.index.IsNameTaken(r.id, change, command) || r.index.IsNameTaken(index.FilingsOf(r.id), change, command)
}

// Recall returns the verdict on an earlier try of a request's call, or nil.
func (r *Repeats) Recall(call Call) (earlier *index.Verdict) {
	if key, repeats := call.Origin.Named(); repeats != 0 {
		earlier, _ = r.index.Recall(r.id, r.secret.CallName(key), repeats)
	}
	return earlier
}

// recallAlarm is Recall by the flight's own record. The verdict has the flight as it now stands.
// An undated key may be used again for a new alarm, which must not be taken for a repeat.
func (r *Repeats) recallAlarm(call Call, flight index.ID) *index.Verdict {
	key, repeats := call.Origin.Named()
	if flight == (index.ID{}) || repeats == 0 || repeats == attempts.Undated {
		return nil
	}
	e := r.index.Get(flight)
	if e == nil || !e.State.Flying() || !e.HadAlarmCall(r.id, r.secret.CallName(key)) {
		return nil
	}
	return &index.Verdict{Outcome: index.Done, Entry: e, Seq: r.index.Seq()}
}

// MayHaveApplied reports whether this node cannot rule out that an earlier try of a request's call was carried out.
func (r *Repeats) MayHaveApplied(call Call) bool {
	key, repeats := call.Origin.Named()
	if repeats == 0 {
		return false
	}
	earlier, sure := r.index.Recall(r.id, r.secret.CallName(key), repeats)
	return earlier != nil || !sure
}

// OrEarlierAnswer passes on a refusal that comes before the log is asked, unless an earlier try of the request's call was granted.
// It needs a fresh index.
func (r *Repeats) OrEarlierAnswer(call Call, refusal error) (*index.Entry, error) {
	key, repeats := call.Origin.Named()
	if repeats == 0 {
		return nil, refusal
	}
	switch earlier, sure := r.index.Recall(r.id, r.secret.CallName(key), repeats); {
	case !sure:
		return nil, fail.ErrCallForgotten
	case earlier != nil && earlier.Outcome.OK():
		return earlier.Entry, nil
	}
	return nil, refusal
}

// changeName names a call that files a flight, or changes one version of it. That cannot apply twice, so recall does not find it,
// and its repeat is judged like any request.
func (r *Repeats) changeName(key string) uint64 { return r.secret.CallName("change\x00" + key) }

// GrantedBefore returns the verdict with which an earlier try of a request's call was granted a commit of id, or nil.
func (r *Repeats) GrantedBefore(call Call, id index.ID) *index.Verdict {
	key, repeats := call.Origin.Named()
	if repeats == 0 {
		return nil
	}
	for _, name := range []uint64{r.secret.CallName(key), r.changeName(key)} {
		if v, _ := r.index.Recall(r.id, name, repeats); v != nil && v.Outcome.OK() && v.Entry != nil && v.Entry.ID == id {
			return v
		}
	}
	return r.filedBefore(call, id)
}

// WasGranted reports whether this node knows that an earlier try of a request's call was granted, whatever it asked for.
func (r *Repeats) WasGranted(call Call) bool {
	key, repeats := call.Origin.Named()
	isGranted := func(party string, name uint64) bool {
		v, _ := r.index.Recall(party, name, repeats)
		return v != nil && v.Outcome.OK()
	}
	return isGranted(r.id, r.secret.CallName(key)) || isGranted(r.id, r.changeName(key)) || isGranted(index.FilingsOf(r.id), r.changeName(key))
}

// filedBefore returns the verdict with which an earlier try of a request's call filed a flight, or nil. It is as for a repeat.
func (r *Repeats) filedBefore(call Call, id index.ID) *index.Verdict {
	key, repeats := call.Origin.Named()
	if repeats == 0 {
		return nil
	}
	v, _ := r.index.Recall(index.FilingsOf(r.id), r.changeName(key), repeats)
	if v == nil || v.Entry == nil || v.Entry.ID != id {
		return nil
	}
	v.Outcome = index.Done
	return v
}

// mayHaveFiled reports whether an earlier try of a request's call may have filed a flight that now has another plan.
// It is for a node that has forgotten that try. The fence puts the basis of any change after it, and so after that try's basis.
// Giving back moves no basis, but it leaves the filing's fingerprint.
func (r *Repeats) mayHaveFiled(call Call, filing *index.Commit) bool {
	key, since := call.Origin.Named()
	if since == 0 {
		return false
	}
	undated := since == attempts.Undated
	if undated { // A filing leaves no stamp, so its first try may be of any age.
		since = 0
	}
	earlier, sure := r.index.Recall(index.FilingsOf(r.id), r.changeName(key), since)
	switch e := r.index.Get(filing.ID); {
	case earlier == nil && sure, e == nil, e.Version == 1:
		return false
	case undated:
		return r.mayHaveBegunAs(filing)
	default:
		return e.PlannedOn > since || e.Fingerprint == filing.Fingerprint
	}
}

// orEarlierChange passes on the verdict on a command, unless it refuses the token of a flight's change that an earlier try made,
// or asks for the token of a flight that an earlier try may have filed.
func (r *Repeats) orEarlierChange(call Call, command index.Command, v *index.Verdict) (*index.Verdict, error) {
	key, repeats := call.Origin.Named()
	commit, isCommit := command.(*index.Commit)
	if isCommit && commit.Source == index.FromFlight && v.Outcome == index.NeedsToken {
		if earlier := r.filedBefore(call, commit.ID); earlier != nil && earlier.Entry.Fingerprint == commit.Fingerprint {
			return earlier, nil
		} else if r.mayHaveFiled(call, commit) {
			return nil, ErrFilingOvertaken
		}
	}
	if !isCommit || repeats == 0 || v.Outcome != index.WrongToken || index.Name(command) != nil {
		return v, nil
	}
	switch earlier, sure := r.index.Recall(r.id, r.changeName(key), repeats); {
	case !sure:
		return nil, fail.ErrCallForgotten
	case earlier != nil && earlier.Outcome.OK():
		return earlier, nil
	}
	return v, nil
}

// PlannedSinceFirstTry reports whether e, which may be nil, is a live flight that may have been filed after an earlier try of a
// request's call found none. The fence puts such a filing's basis after that try, and so after that try's basis.
func PlannedSinceFirstTry(call Call, e *index.Entry) bool {
	_, repeats := call.Origin.Named()
	if repeats == 0 || e == nil {
		return false
	}
	return !e.State.Closed() && e.PlannedOn > repeats
}

// Earlier returns the verdict on an earlier try of a request's call, or nil. Its error says that this node cannot tell.
func (r *Repeats) Earlier(call Call) (*index.Verdict, error) {
	key, repeats := call.Origin.Named()
	if repeats == 0 {
		return nil, nil
	}
	earlier, sure := r.index.Recall(r.id, r.secret.CallName(key), repeats)
	if !sure {
		return nil, fail.ErrCallForgotten
	}
	return earlier, nil
}
