package reports

// This file takes a drone's reports. The index keeps the drone's places, and alone decides its flight's
// state and hazard (index/place.go). But it is given each position only roughly, so it is this node that
// judges the exact one. A report that would change nothing is answered with no write.
//
// Such an answer comes from this node's copy, so it needs a barrier. A report that is logged needs none: its
// verdict is fresh, and the index sends back one that was judged by a stale copy of its flight.

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/passes"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Tracking answers a position report.
type Tracking struct {
	// Conforming is whether the position lies inside the flight's volumes at its time, or the drone is on the ground.
	Conforming bool
	// Deviation says how it misses them, if it does.
	Deviation *client.Deviation
	// Doubt says why the report has left an earlier place blocked, or is "".
	Doubt string
	// Entry is the flight once the report has been acted on.
	Entry *index.Entry
}

// report is a position, and what its sender may do with it.
type report struct {
	Position
	// proof is set if the index needs one.
	proof index.PassProof
	// cuts, if it is not nil, returns what the report gives back of a flight.
	cuts func(*index.Entry) []index.Cut
	passes.Shown
}

// Report is one position on its way to an answer. It is not safe for concurrent use.
type Report struct {
	report
	desk *Desk
	// caller and flight name the flight if the sender has a credential. Otherwise id does, and passText is what it has shown.
	caller   access.Caller
	flight   string
	id       index.ID
	passText string
	// givesBack and marginUS are set by GiveBack.
	givesBack bool
	marginUS  int64
	// routineBy is the copy of the flight by which IsRoutine found it so.
	routineBy *index.Entry
	recording
}

// Own returns a report of the caller's own flight, whoever has custody.
func (d *Desk) Own(c access.Caller, flight string, at Position) Report {
	return Report{report: report{Position: at}, desk: d, caller: c, flight: flight}
}

// WithPass returns a report of any provider's flight. That needs neither the home provider nor the book.
func (d *Desk) WithPass(id index.ID, pass string, at Position) (Report, error) {
	r := Report{report: report{Position: at, Shown: passes.Read(pass)}, desk: d, id: id, passText: pass}
	if r.Signed != nil && !r.Signed.Cover(id, at.exact()) {
		return Report{}, fail.New(http.StatusUnauthorized, "unauthorized", "the signatures are not those of this report")
	}
	return r, nil
}

// Call is the request that a report has come with.
type Call struct {
	writes.Call
	// Confirm, unless it is nil, finishes the check of the credential, which can so run beside a barrier.
	// The report has no effect until Confirm has returned nil. It may be called again.
	Confirm func() error
}

func (c Call) confirm() error {
	if c.Confirm == nil {
		return nil
	}
	return c.Confirm()
}

// errNeedsFreshCopy says that a copy of the flight which may be stale has not settled a report.
var errNeedsFreshCopy = errors.New("the report must be judged behind a barrier")

// Take answers any report, and logs it first if that changes anything.
func (r *Report) Take(ctx context.Context, call Call) (Tracking, error) {
	defer r.Finish()
	d := r.desk
	lineage := d.undone.Lineage()
	t, err := Tracking{}, errNeedsFreshCopy
	if e := r.localFlight(); e != nil && d.knowsPresent() {
		t, err = r.trackAndTell(ctx, call, e, false)
	}
	if errors.Is(err, errNeedsFreshCopy) {
		var e *index.Entry
		e, err = r.freshFlight(ctx, call)
		if r.record(e); err == nil {
			t, err = r.trackAndTell(ctx, call, e, true)
		}
	}
	if err != nil {
		return Tracking{}, err
	}
	if !r.IsGiven() {
		d.flights.TryToKeepName(ctx, r.caller, r.flight, t.Entry)
	}
	lineage.RecordReported(ctx, t.Entry)
	return t, nil
}

// localFlight returns the flight as far as this node has heard, if that shows that the sender may report for it.
func (r *Report) localFlight() *index.Entry {
	if !r.IsGiven() {
		return r.desk.flights.Local(r.caller, r.flight)
	}
	x := r.desk.index
	if e := x.Get(r.id); e != nil && r.IsOf(e) && (r.Signed == nil || x.TakesSignedReports()) {
		return e
	}
	return nil
}

// freshFlight returns the flight behind a barrier. A pass that is refused may still keep its drone's place.
func (r *Report) freshFlight(ctx context.Context, call Call) (*index.Entry, error) {
	d := r.desk
	if !r.IsGiven() {
		return d.flights.Fresh(ctx, r.caller, r.flight)
	}
	e, err := d.passes.Admit(ctx, r.id, r.passText, index.Secret{})
	if err == nil {
		return e, nil
	}
	return nil, d.keepPlace(ctx, call.Call, r.id, r.report, err)
}

// knowsPresent reports whether this node may judge a report with no barrier.
func (d *Desk) knowsPresent() bool {
	// A node whose log always comes 15 s late believes its stale present. It would take a true date
	// for a false one, and judge the drone by where it should have been 15 s ago.
	lags := d.proposer.Now().UnixMicro() > d.index.Present()+index.ClockLead
	return !lags && !d.proposer.Starting() && d.proposer.HasPresent()
}

// track answers a report by a copy of its flight. A copy that is not fresh settles it only by way of a write that plainly succeeds.
func (r *Report) track(ctx context.Context, call Call, e *index.Entry, isFresh bool) (Tracking, error) {
	d := r.desk
	if isFresh {
		if err := call.confirm(); err != nil {
			return Tracking{}, err
		}
		if err := d.proposer.AwaitPresent(ctx); err != nil {
			return Tracking{}, fail.Explain(err)
		}
		if e.State.Flying() { // It may have changed during those waits.
			e = cmp.Or(d.index.Get(e.ID), e)
		}
	}
	j, err := r.assess(e)
	if !isFresh && (!j.isNeeded || j.Doubt != "") {
		return Tracking{}, errNeedsFreshCopy
	}
	if err == nil && j.isNeeded {
		j.Tracking, err = r.log(ctx, call, j, isFresh)
	}
	switch {
	case err == nil:
		r.publish(j.Tracking)
		return j.Tracking, nil
	case isFresh:
		return Tracking{}, d.keepPlace(ctx, call.Call, e.ID, r.report, err)
	}
	return Tracking{}, err
}

// judgement is a report's answer as far as that is known, and the command that logs it.
type judgement struct {
	Tracking
	sight *index.Sight
	// isNeeded says that the command would change something. It is false if the report is refused.
	isNeeded bool
}

// assess is judge for a report whose position has yet to be checked.
func (r *Report) assess(e *index.Entry) (judgement, error) {
	if err := r.desk.checkReport(r.report); err != nil {
		return judgement{}, err
	}
	return r.judge(e)
}

func (r *Report) judge(e *index.Entry) (judgement, error) {
	if err := fail.UnlessFlying(e); err != nil {
		return judgement{}, err
	}
	x, exact := r.desk.index, r.exact()
	if exact.GivesBack = r.cuts != nil; exact.GivesBack {
		exact.Cuts = r.cuts(e)
	}
	sight, needed := x.Judge(e, exact)
	if sight.Course.Astray() && x.PoolVersion() < 5 {
		return judgeStray4(x, e, r.report, exact)
	}
	t := Tracking{Conforming: !sight.Course.Astray(), Entry: e}
	if !t.Conforming {
		t.Deviation = deviationOf(e.Plan, exact)
	}
	switch doubted, refused := x.Doubt(e, exact, sight); {
	case refused:
		return judgement{}, fail.Invalid("point", "%s", jumpDoubt)
	case doubted:
		t.Doubt = jumpDoubt
	}
	if sight.Stands != 0 && r.mayBeCaught(e) {
		sight.Stands, needed = 0, true
	}
	return judgement{t, sight, needed || r.showsNewPass(e)}, nil
}

// showsNewPass reports whether the index has yet to learn that the report's source needs no replaced pass.
func (r report) showsNewPass(e *index.Entry) bool { return r.IsGiven() && e.AwaitsPassFrom(r.Source) }

// log orders a report that is needed. If its copy was fresh, each further try judges it by the flight as it is then.
func (r *Report) log(ctx context.Context, call Call, j judgement, isFresh bool) (Tracking, error) {
	if err := call.confirm(); err != nil {
		return Tracking{}, err
	}
	d := r.desk
	var refused error
	build := func(_ uint64, last *index.Verdict) (index.Command, error) {
		if last != nil && (last.Outcome == index.Behind || last.Outcome == index.Forbidden) {
			if j, refused = r.judge(last.Entry); refused != nil {
				return nil, refused
			}
		}
		wasForbidden := last != nil && last.Outcome == index.Forbidden
		r.proveIf(wasForbidden || r.showsNewPass(j.Entry) || d.index.NeedsProof(d.id, j.Entry), j.Entry.ID)
		r.vouch(d.index, j.Entry, j.sight)
		if !isFresh {
			j.sight.RestOn(j.Entry)
		}
		return j.sight, nil
	}
	again := func(v *index.Verdict) bool { return isFresh && (writes.IsTemporary(v) || r.lackedProof(v)) }
	v, err := d.writes.Decide(ctx, call.Call, writes.Commands{Class: d.classOfReport(j.Tracking), NeverShed: true, Build: build, Again: again})
	switch {
	case refused != nil: // The tries before have changed nothing.
		return Tracking{}, refused
	case err != nil:
		return Tracking{}, err
	case !isFresh && !v.Outcome.OK():
		return Tracking{}, errNeedsFreshCopy
	case v.Outcome == index.Forbidden && hasReplacedPass(v.Entry, r.report):
		return Tracking{}, passes.ErrBad // A revocation has overtaken it.
	case v.Outcome == index.Forbidden && v.Entry != nil:
		return Tracking{}, fail.NotCustodian(v.Entry)
	case v.Outcome == index.OverQuota:
		return Tracking{}, fail.New(http.StatusTooManyRequests, "overloaded", "%s", v.Reason)
	}
	j.Entry = v.Entry
	return j.Tracking, fail.OfLiveFlight(v)
}

// lackedProof reports whether the index has refused a report for want of a proof that this node can give. Custody has then passed on meanwhile.
func (r *Report) lackedProof(v *index.Verdict) bool {
	return v.Outcome == index.Forbidden && v.Entry != nil && r.mayProve()
}

func (r *Report) mayProve() bool { return r.Pass != nil && r.proof == index.PassProof{} }

// proveIf signs with the sender's pass, if it has shown one, and only once.
func (r *Report) proveIf(isNeeded bool, id index.ID) {
	if isNeeded && r.mayProve() {
		r.proof = r.Prove(id, r.desk.id)
	}
}

// isAdmittedBy reports whether a report has a flight's present pass, or needs none.
func (r report) isAdmittedBy(e *index.Entry) bool {
	return !r.IsGiven() || r.IsOf(e)
}

func (d *Desk) checkReport(r report) error {
	// The present may lag, so any clock may vouch for a date here. The index refuses one that the pool's clocks contradict.
	return r.check(d.proposer.Earliest(), max(d.proposer.Time(), d.index.LatestPossible(), d.index.LatestRead(), d.proposer.Now().UnixMicro()))
}

// classOfReport puts a report ahead of ordinary writes, unless nobody is kept waiting by it yet.
func (d *Desk) classOfReport(t Tracking) replica.Class {
	if e := t.Entry; t.Conforming && e.State == index.Activated && e.Places.BookedAt(d.proposer.Time()+index.AnswerTime) {
		return replica.Ordinary
	}
	return replica.Urgent
}

const jumpDoubt = "no drone can fly so far from its last report in that time, so that report's place stays blocked"

// hasReplacedPass reports whether e, which may be nil, has refused a report's proof although it takes proofs.
func hasReplacedPass(e *index.Entry, r report) bool {
	hasProof := r.Signed != nil || r.proof != index.PassProof{}
	return e != nil && e.PassKey != index.PassKey{} && hasProof
}

// vouch gives the command that logs a report its proof or its signature. e is what the report was judged by.
func (r report) vouch(x *index.Index, e *index.Entry, sight *index.Sight) {
	if sight.Proof = r.proof; r.Signed != nil {
		x.Attest(e, sight, r.exact(), r.Signed)
	}
}

// publish passes on the exact position of a report that has been answered, unless that is doubted.
func (r *Report) publish(t Tracking) {
	if t.Doubt != "" {
		return
	}
	d := r.desk
	d.notePosition(t.Entry, r.Position)
	if needsLastWords(d.index) {
		d.lastWords.note(t.Entry.ID, r.report)
	}
	r.proveIf(d.index.NeedsProof(d.id, t.Entry), t.Entry.ID)
	d.sharePosition(t.Entry, r.report)
	r.record(t.Entry)
	r.isShared = true
}
