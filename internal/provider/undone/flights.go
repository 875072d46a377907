package undone

// This file records what operators are told of their flights.

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/timeline"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

// Descends reports whether e is the same version of a flight as was, or a later one in the same lineage.
func Descends(e, was *index.Entry) bool {
	hasItsStates := e.Declared >= was.Declared && e.Restated >= was.Restated && e.HasTakeOffOf(was)
	switch {
	case e.Token != was.Token:
		later, _ := e.Succeeds(was)
		return !was.State.Closed() && later && hasItsStates
	case was.State.Closed():
		return e.State.Closed()
	// A late drone's reports keep its flight open. A branch without them ends the flight with its plan, while the drone flies on.
	case e.State == index.Ended && e.Expires <= e.StateSince:
		return hasItsStates
	}
	return e.State.Closed() || hasItsStates
}

// bearsOut reports whether e is what a record says, or followed from it. A flight that has been through a fork gets no benefit of the doubt.
func bearsOut(e *index.Entry, told *records.Told) bool {
	_, known := e.Succeeds(told.Entry)
	return Descends(e, told.Entry) && (known || !told.Forked || e.Token == told.Entry.Token)
}

// stands reports whether e, as seen in a lineage, is what a record says or followed from it, with any declaration that the record has.
func (h Lineage) stands(e *index.Entry, told *records.Told) bool {
	declared := declaration{attempts.Basis(told.Basis), told.Entry.Declared, told.Entry.DeclaredIn, told.Entry.LastDeclaration()}
	if told.Loss == records.FlightLost || hasFencedPlan(e, told) {
		return false
	}
	if isOnlyOfARefusal(told) { // No declaration can have been undone, so a hash that has been forgotten is no cause for doubt.
		_, lacks := h.k.reviewer.proofs.judge(h, e.ID, declared.basis)
		return bearsOut(e, told) && !lacks
	}
	return bearsOut(e, told) && !h.k.reviewer.proofs.mayBeUndone(h, declared, e)
}

// IsUndone reports whether a record, which may be nil, flags this version of its flight as undone.
func IsUndone(told *records.Told, e *index.Entry) bool {
	return told != nil && told.Loss != records.NothingLost && told.Entry.Token == e.Token
}

// checkTold returns the record of what a flight's operator was told, or nil if there is none.
// If the local index disagrees with the record, it takes a barrier, and if a fresh index
// still disagrees, it first records the loss. It changes nothing in the pool.
func (k *Keeper) checkTold(ctx context.Context, id index.ID) (*records.Told, error) {
	if k.reviewer.noneTold.Load() {
		return nil, nil
	}
	for suspect := false; ; suspect = true {
		lineage := k.Lineage()
		told, err := k.records.Told(id)
		if err != nil {
			return nil, fail.Unavailable(fail.TheBook, err)
		}
		if told == nil {
			return nil, nil
		}
		if suspect {
			if err := k.logs.Fresh(ctx); err != nil {
				return nil, err
			}
		}
		e, err := k.InLineage(ctx, told)
		switch {
		case err != nil:
			return nil, err
		case e == nil && told.Loss == records.FlightLost, e != nil && lineage.stands(e, told):
			return told, nil
		case !suspect || lineage.Ended():
			continue
		}
		err = k.book.Do(ctx, k.correction(told, e))
		if err != nil && !errors.Is(err, book.ErrCondition) {
			return nil, fail.Unavailable(fail.TheBook, err)
		}
	}
}

// InLineage returns the flight's latest version in the present lineage, or nil. An archived version
// counts only if the index has forgotten that far. Any later one is from a lineage that was undone.
func (k *Keeper) InLineage(ctx context.Context, told *records.Told) (*index.Entry, error) {
	id := told.Entry.ID
	if e := k.index.Get(id); e != nil && k.flights.Owns(e) {
		return e, nil
	}
	if told.Loss == records.FlightLost {
		return nil, nil
	}
	closed, err := k.flights.Archived(ctx, id)
	if closed == nil || closed.Cursor > k.index.Forgotten(k.id) {
		return nil, err
	}
	// A loss is archived as a cancellation, and may have been recorded since told was read.
	switch since, err := k.records.Told(id); {
	case err != nil:
		return nil, fail.Unavailable(fail.TheBook, err)
	case since != nil && since.Loss == records.FlightLost:
		return nil, nil
	}
	return closed, nil
}

// correction returns the transaction that records that the index holds e, or nothing, in place of what the book says.
func (k *Keeper) correction(told *records.Told, e *index.Entry) book.Txn {
	if told.WasOpen && e != nil {
		was := *told.Entry
		was.State = index.Accepted // Any open state will do.
		if Descends(e, &was) {
			return told.Replace(records.NothingLost, e)
		}
	}
	k.logger.Warn("the pool has undone what an operator was told of a flight", "reservation", told.Entry.ID, "whole_flight", e == nil)
	txn, stands := k.loss(told, e), cmp.Or(e, told.Entry)
	step := records.Step{Step: timeline.StepTo(stands, "flagged"), Cursor: stands.Cursor, Flight: stands.ID}
	step.At, step.Flag = time.UnixMicro(k.index.Present()).UTC(), &client.Flag{Reason: "undone", Reservation: stands.ID.String()}
	if e == nil {
		step.State = index.Cancelled.String()
	}
	txn.Puts = append(txn.Puts, step.Put())
	return txn
}

func (k *Keeper) loss(told *records.Told, e *index.Entry) book.Txn {
	if e != nil {
		instead := *e
		instead.Expires = max(e.Expires, told.Entry.Expires) // Its drone may fly either plan.
		return told.Replace(records.VersionLost, &instead)
	}
	lost := *told.Entry
	if !lost.State.Closed() {
		lost.State = index.Cancelled
	}
	txn := told.Replace(records.FlightLost, &lost)
	txn.Puts = append(txn.Puts, records.ArchiveLost(&lost, k.index.Present())...)
	return txn
}

// RefuseLost refuses to file or activate a flight that the pool has lost.
func (t Telling) RefuseLost() error {
	if t.told == nil || t.told.Loss != records.FlightLost {
		return nil
	}
	return fail.New(http.StatusGone, "gone", "the pool has undone this flight, which only a bare majority had cleared; file a new one under another id")
}

// RefuseActivation wants the token of a flagged flight, which shows that its operator has read what is in force.
func (t Telling) RefuseActivation(ctx context.Context, id index.ID, token index.Token) error {
	if t.told == nil || t.told.Loss != records.VersionLost {
		return t.RefuseLost()
	}
	if err := t.k.logs.Fresh(ctx); err != nil {
		return err
	}
	if e := t.k.index.Get(id); e != nil && !e.State.Closed() && IsUndone(t.told, e) && token != e.Token {
		return fail.New(http.StatusConflict, "undone",
			"the pool has undone the last change to this flight: read it, and activate it with its token in If-Match if its plan will do")
	}
	return nil
}

// RecordDeclared is RecordTold for the version that a declaration has just made, if that is not certified.
func (h Lineage) RecordDeclared(ctx context.Context, e *index.Entry) error {
	if !h.k.IsCertified(e) && h.RecordTold(ctx, e) != nil {
		return fail.UnknownOutcome()
	}
	return nil
}

// RecordReported is RecordTold for the flight, which may be nil, that the answer to a report shows off nominal or in the air.
//
// A branch that lacks a take-off ends the flight with its plan, and raises no alarm for a silent drone. A branch that has
// the take-off does raise one, so the later reports of a drone inside its plan change no record.
//
// It can do without the book, since a drone's reports must not fail for that.
func (h Lineage) RecordReported(ctx context.Context, e *index.Entry) {
	if e == nil || !h.k.flights.Owns(e) {
		return
	}
	isAlarmInDoubt := e.State > index.Activated && !h.k.IsCertified(e)
	isTakeOffInDoubt := e.HasTakenOff() && !h.k.isAllCertified() // A place moves no cursor.
	if isAlarmInDoubt || isTakeOffInDoubt {
		ctx, cancel := context.WithTimeout(ctx, book.OptionalWait)
		defer cancel()
		_ = h.RecordTold(ctx, e) // The next report tries again.
	}
}

// RecordTold records a version that was seen in this lineage, unless the book has that one, a later one, or one of another lineage.
// A declaration does not replace the record of a loss, since it lifts no flag.
func (h Lineage) RecordTold(ctx context.Context, e *index.Entry) error {
	k, basis := h.k, attempts.Basis(0)
	if !e.State.Closed() && !k.log.IsCertified(e.Restated) {
		basis = cmp.Or(attempts.BasisAt(k.log, e.LastAlarm()), unknownBranch)
	}
	if h.Ended() {
		return fail.UnknownOutcome()
	}
	for {
		told, err := k.checkTold(ctx, e.ID)
		if err != nil {
			return err
		}
		if told != nil {
			// A node that did not know the branch may have recorded it.
			has := Descends(told.Entry, e) && (attempts.Basis(told.Basis) > unknownBranch || basis <= unknownBranch)
			if has || !Descends(e, told.Entry) || IsUndone(told, e) && !e.State.Closed() {
				return nil
			}
			if differsOnlyInTheAir(e, told.Entry) { // The record's refusal or declaration is still the last.
				basis = max(basis, attempts.Basis(told.Basis))
			}
		}
		if err := k.book.Do(ctx, told.ReplaceOn(uint64(basis), records.NothingLost, e)); !errors.Is(err, book.ErrCondition) {
			return err
		}
	}
}

// differsOnlyInTheAir reports whether two versions of a flight have one plan and one state, and the same last alarm.
func differsOnlyInTheAir(e, was *index.Entry) bool {
	return e.Token == was.Token && e.State == was.State && e.LastAlarm() == was.LastAlarm()
}

// keepUp moves a flight's record on to a certified version, before the flight forgets the recorded token and is flagged for that.
func (h Lineage) keepUp(ctx context.Context, e *index.Entry) {
	if h.k.reviewer.noneTold.Load() {
		return
	}
	if told, _ := h.k.records.Told(e.ID); told != nil && e.Version >= told.Entry.Version+index.KeptAncestors/2 {
		ctx, cancel := context.WithTimeout(ctx, book.OptionalWait)
		defer cancel()
		_ = h.RecordTold(ctx, e) // The next answer tries again.
	}
}

// Telling is what a request notes before it looks at the index, in order to answer truthfully
// about a flight: the lineage, and what the operator was told before.
type Telling struct {
	Lineage
	call writes.Call
	told *records.Told
}

// BeginTelling notes what a flight's operator was told. It returns a usable Telling even with an error.
func (h Lineage) BeginTelling(ctx context.Context, call writes.Call, id index.ID) (Telling, error) {
	told, err := h.k.checkTold(ctx, id)
	return Telling{h, call, told}, err
}

// TellingOfNews is BeginTelling for an answer that must not wait for the book. It knows only the losses that are news.
func (h Lineage) TellingOfNews(call writes.Call, id index.ID) Telling {
	return Telling{h, call, h.k.News(id)}
}

// Flags reports whether this version of the flight is flagged as undone.
func (t Telling) Flags(e *index.Entry) bool { return IsUndone(t.told, e) }

// FlagsAsNews is Flags, until the loss is no longer news.
func (t Telling) FlagsAsNews(e *index.Entry) bool { return t.Flags(e) && t.k.isNews(t.told) }

// Assurance says how far a version of a flight can be relied on.
type Assurance struct {
	// Certified says that no one provider can undo this version.
	Certified bool
	// Undone says that the pool has undone the version that the operator was last told of.
	Undone bool
}

func (t Telling) assure(ctx context.Context, e *index.Entry) (Assurance, error) {
	certified, err := t.Certified(ctx, t.call, e)
	undone := t.Flags(e)
	return Assurance{certified && (!undone || t.told.Loss != records.FlightLost), undone}, err
}

// Tell completes the answer to a write that has taken effect. If the version is not certified,
// it waits for the book to record that the operator is being told of it.
func (t Telling) Tell(ctx context.Context, e *index.Entry) (Assurance, error) {
	a, err := t.assure(ctx, e)
	if err != nil {
		return a, err
	}
	expired := e.State == index.Ended && e.Expires <= t.k.index.Now() // That happens in any lineage.
	if !a.Certified && !expired && t.RecordTold(ctx, e) != nil {
		return a, fail.UnknownOutcome()
	}
	if a.Certified {
		t.keepUp(ctx, e)
	}
	return a, nil
}

// TellRead completes the answer to a read. It may be how an operator learns the outcome of a write.
func (t Telling) TellRead(ctx context.Context, e *index.Entry) (Assurance, error) {
	a, err := t.Tell(ctx, e)
	switch {
	case err == nil:
		return a, nil
	case t.Ended():
		return a, fail.Unavailable(fail.ThePool, err)
	}
	return a, fail.Unavailable(fail.TheBook, err)
}

// TellClosed completes the answer to a cancellation or an end, which also lifts a flag.
// It can do without the book, since to undo either only holds more sky.
func (t Telling) TellClosed(ctx context.Context, e *index.Entry) (Assurance, error) {
	a, err := t.assure(ctx, e)
	if err != nil || a.Certified && !a.Undone {
		return a, err
	}
	ctx, cancel := context.WithTimeout(ctx, book.OptionalWait)
	defer cancel()
	if t.RecordTold(ctx, e) == nil && a.Undone {
		a.Undone = t.told.Entry.State.Closed()
	}
	return a, nil
}
