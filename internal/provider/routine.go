package provider

// This file picks out the reports that would change nothing, which are nine in ten. They need no goroutine
// of their own, and a busy node can leave them out. A drone loses nothing by that: its place stands for
// a report whether or not that was answered, and the first report that it does not stand for is not routine.

import (
	"context"

	"github.com/airpact/airpact/internal/rules/index"
)

// Routine is a report that would change nothing, as far as this node has heard.
type Routine struct {
	p *Provider
	// of is the copy of the flight that it was judged by.
	of     *index.Entry
	report report
}

// AsRoutine looks at a position of the caller's own flight. If it returns false, the report is for Provider.Report.
func AsRoutine(p *Provider, c Caller, flight string, at Position) (Routine, bool) {
	r := Routine{p, p.localFlight(c, flight), report{Position: at}}
	_, routine := r.judge(r.of)
	return r, routine
}

// Remains says, at little cost, that the flight has not changed since the report was judged. After a barrier, the report may then be left out.
func (r Routine) Remains() bool { return r.p.index.Get(r.of.ID) == r.of }

// AwaitFresh waits as Provider.Report does before it judges. One wait serves every report that came before it,
// so a node that lags does not get a goroutine for each drone.
func (r Routine) AwaitFresh(ctx context.Context) error {
	if err := r.p.Fresh(ctx); err != nil {
		return err
	}
	return Explain(r.p.proposer.AwaitPresent(ctx))
}

// Answer must follow AwaitFresh, and the check of the caller's credential.
// If it returns false, the report has had no effect, and is for Provider.Report after all.
func (r Routine) Answer() (Tracking, bool) {
	t, routine := r.judge(r.p.index.Get(r.of.ID))
	if routine {
		if !answersFor(r.p.id, t.Entry) {
			r.report.proof = index.ProvePass(r.report.pass, r.of.ID, r.p.id)
		}
		r.p.publishReport(t, r.report)
	}
	return t, routine
}

func (r Routine) mayReportOn(e *index.Entry) bool {
	if r.report.pass != nil {
		return r.report.isAdmittedBy(e)
	}
	return r.p.owns(e)
}

// judge goes by a copy of the flight, which may be nil. A flight that has a priority, or is in any trouble, is never routine.
func (r Routine) judge(e *index.Entry) (_ Tracking, routine bool) {
	switch p := r.p; {
	case e == nil, !r.mayReportOn(e), e.Priority > 0, e.State != index.Activated:
		return Tracking{}, false
	case p.checkReport(r.report) != nil:
		return Tracking{}, false
	}
	t, _, needed, err := r.p.judgeReport(e, r.report)
	if err != nil || needed {
		return Tracking{}, false
	}
	return t, t.Conforming && t.Doubt == ""
}
