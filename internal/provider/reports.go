package provider

// This file takes a drone's reports. The index keeps the drone's places, and alone decides its flight's
// state and hazard (index/place.go). But it is given each position only roughly, so it is this node that
// judges the exact one. A report that would change nothing is answered with no write.

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/http"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Tracking answers a position report.
type Tracking struct {
	// Conforming is whether the position lies inside the flight's volumes at its time, or the drone is on the ground.
	Conforming bool
	// Doubt says why the report has left an earlier place blocked, or is "".
	Doubt string
	// Entry is the flight once the report has been acted on.
	Entry *index.Entry
}

// report is a position, and what its sender may do with it.
type report struct {
	Position
	// proof is needed unless this provider answers for the flight.
	proof index.PassProof
	// cuts, if it is not nil, returns what the report gives back of a flight.
	cuts func(*index.Entry) []index.Cut
}

// Report takes a position of the caller's own flight, whoever has custody.
func (p *Provider) Report(ctx context.Context, c Caller, flight string, at Position) (Tracking, error) {
	e, err := p.freshFlight(ctx, c, flight)
	if err != nil {
		return Tracking{}, err
	}
	return p.track(ctx, e, report{Position: at})
}

// ReportWithPass takes a position of any provider's flight. It needs neither the home provider nor the book.
func (p *Provider) ReportWithPass(ctx context.Context, id index.ID, pass string, at Position) (Tracking, error) {
	e, err := p.admitPass(ctx, id, pass, index.Secret{})
	if err != nil {
		return Tracking{}, err
	}
	raw, _ := base64.RawURLEncoding.DecodeString(pass) // admitPass has read it.
	r := report{Position: at}
	if answersFor(p.id, e) {
		t, err := p.track(ctx, e, r)
		if refusal, _ := errors.AsType[*Error](err); refusal == nil || refusal.Code != notCustodianCode {
			return t, err
		} // Custody has passed on meanwhile.
	}
	r.proof = index.ProvePass(raw, id, p.id)
	return p.track(ctx, e, r)
}

const notCustodianCode = "not_custodian"

func notCustodian(e *index.Entry) *Error {
	return failure(http.StatusConflict, notCustodianCode, "%s has custody of the flight; ask there, or at %s", e.Custodian, e.Owner)
}

func checkFlying(e *index.Entry) error {
	switch {
	case e.State.Closed():
		return gone(e)
	case !e.State.Flying():
		return failure(http.StatusConflict, index.WrongState.String(), "the flight is not activated")
	}
	return nil
}

func flightOver() *Error {
	return failure(http.StatusGone, "gone", "the flight has ended or been cancelled")
}

// errorOnLiveFlight is verdictError for a flight that was live when its request began.
// If the index no longer has it, it has closed and been archived meanwhile.
func errorOnLiveFlight(v *index.Verdict) error {
	if v.Outcome == index.NotFound {
		return flightOver()
	}
	return verdictError(v)
}

// track answers a report, and logs it first if that changes anything. e is fresh.
func (p *Provider) track(ctx context.Context, e *index.Entry, r report) (Tracking, error) {
	if err := p.proposer.AwaitPresent(ctx); err != nil {
		return Tracking{}, Explain(err)
	}
	// The present may lag, so any clock may vouch for a date here. The index refuses one that the pool's clocks contradict.
	latest := max(p.now(), p.index.LatestPossible(), p.clock().UnixMicro())
	if err := cmp.Or(r.check(p.proposer.Earliest(), latest), checkFlying(e)); err != nil {
		return Tracking{}, err
	}
	t, sight, needed, err := p.judgeReport(cmp.Or(p.index.Get(e.ID), e), r)
	if err == nil && needed {
		t, err = p.logReport(ctx, t, sight, r)
	}
	if err != nil {
		return Tracking{}, err
	}
	if t.Doubt == "" {
		p.notePosition(e.ID, r.Position)
		p.sharePosition(t.Entry, r.Position, r.proof)
	}
	return t, nil
}

// judgeReport returns a report's answer as far as that is known, the command that logs it, and whether that is needed.
func (p *Provider) judgeReport(e *index.Entry, r report) (t Tracking, sight *index.Sight, needed bool, err error) {
	if err := checkFlying(e); err != nil {
		return t, nil, false, err
	}
	exact := index.Report{
		Point: r.Point, AltitudeM: r.AltitudeM, Time: r.Time, OnGround: r.OnGround,
		ErrorM: max(r.AccuracyM.Value, r.SurfaceErrorM), GivesBack: r.cuts != nil,
	}
	if r.cuts != nil {
		exact.Cuts = r.cuts(e)
	}
	sight, needed = p.index.Judge(e, exact)
	t = Tracking{Conforming: !sight.Course.Astray(), Entry: e}
	if sight.Course.Astray() {
		exact.Point = withinReach(e, r.Point)
	}
	if hasJumped(e, r.Position, exact.Point) {
		t.Doubt = "no drone can fly so far from its last report in that time, so that report's place stays blocked"
	}
	if exact.Point != r.Point && t.Doubt != "" { // The index would not see how far it has jumped.
		return t, nil, false, invalid("point", "%s", t.Doubt)
	} else if exact.Point != r.Point {
		sight, needed = p.index.Judge(e, exact)
	}
	sight.Proof = r.proof
	return t, sight, needed, nil
}

// logReport orders a report that judgeReport has found to be needed. Each further try judges it by the flight as it is then.
func (p *Provider) logReport(ctx context.Context, t Tracking, sight *index.Sight, r report) (Tracking, error) {
	class, e := replica.Urgent, t.Entry
	if t.Conforming && e.State == index.Activated && e.Places.BookedAt(p.now()+index.AnswerTime) {
		class = replica.Ordinary // Nobody is kept waiting by it yet.
	}
	var refused error
	v, err := p.decide(ctx, class, func(_ uint64, last *index.Verdict) (index.Command, error) {
		if last != nil && last.Outcome == index.Behind {
			t, sight, _, refused = p.judgeReport(last.Entry, r)
		}
		return sight, refused
	}, isTemporary)
	switch {
	case refused != nil: // The tries before have changed nothing.
		return t, refused
	case err != nil:
		return t, err
	case v.Outcome == index.Forbidden && hasReplacedPass(v.Entry, r):
		return t, badPass() // A revocation has overtaken it.
	case v.Outcome == index.Forbidden && v.Entry != nil:
		return t, notCustodian(v.Entry)
	case v.Outcome == index.OverQuota:
		return t, failure(http.StatusTooManyRequests, "overloaded", "%s", v.Reason)
	}
	t.Entry = v.Entry
	return t, errorOnLiveFlight(v)
}

// hasReplacedPass reports whether e, which may be nil, has refused a report's proof although it takes proofs.
func hasReplacedPass(e *index.Entry, r report) bool {
	return e != nil && e.PassKey != index.PassKey{} && r.proof != index.PassProof{}
}
