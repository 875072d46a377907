package api

// This file takes many drones' reports in one request. They share the check of the credential and one barrier of
// the index. Those that change nothing are answered on the request's own goroutine, or shed if the node is busy.
// Each of the others is in all else a request of its own: it has its own ticket, its own origin and its own answer.

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime/debug"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/reports"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
)

// bulk is one request's reports, and a result for each.
type bulk struct {
	call *Call
	// read decodes the next report, in the route's form. Each counts against counted.
	read    func(text jsontext.Value) (reports.Report, error)
	counted admission.Caller
	reports []reports.Report
	results []client.ReportResult
	apart   sync.WaitGroup
}

// reportsInput leaves each report undecoded, so that one drone's bad report costs the others nothing.
type reportsInput []jsontext.Value

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (r *reportsInput) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	wanted := mustBe(fmt.Sprintf("a list of at most %d reports", client.MaxReports))
	if opening, err := in.ReadToken(); err != nil {
		return err
	} else if opening.Kind() != '[' {
		return wanted
	}
	for *r = (reportsInput{}); in.PeekKind() != ']'; {
		report, err := in.ReadValue()
		if err != nil {
			return err
		} else if len(*r) == client.MaxReports {
			return wanted
		}
		*r = append(*r, report.Clone())
	}
	_, err := in.ReadToken()
	return err
}

func (s *Server) reportPositions(ctx context.Context, c *Call) error {
	return (&bulk{call: c, read: c.readOwn, counted: c.counted()}).serve(ctx)
}

func (c *Call) readOwn(text jsontext.Value) (report reports.Report, err error) {
	var in struct {
		Flight   string        `json:"flight"`
		Position positionInput `json:",embed"`
	}
	if err = decodeJSON(text, &in); err == nil {
		err = access.CheckName("flight", in.Flight)
	}
	if err == nil {
		report, err = c.ownReport(in.Flight, &in.Position)
	}
	return report, err
}

func (b *bulk) serve(ctx context.Context) error {
	var in struct {
		Reports reportsInput `json:"reports"`
	}
	switch err := b.call.Decode(&in); {
	case err != nil:
		return err
	case in.Reports == nil:
		return invalid("reports", isMissing)
	case attempts.AsksForBasis(ctx):
		return attempts.ErrNeedsBasis
	}
	b.reports, b.call.reports = make([]reports.Report, len(in.Reports)), make([]*reports.Report, len(in.Reports))
	for i := range b.reports {
		b.call.reports[i] = &b.reports[i]
	}
	if err := b.call.server.provider.PoolReady(); err != nil {
		b.recordOnly(in.Reports)
		return err
	}
	b.results = make([]client.ReportResult, len(in.Reports))
	b.take(ctx, in.Reports)
	return b.call.JSON(http.StatusOK, client.ReportResults{Results: b.results})
}

// recordOnly gives reports that cannot be judged to their tracks, which matter most when the pool is down.
func (b *bulk) recordOnly(texts reportsInput) {
	for i, text := range texts {
		b.call.ticket.Yield()
		if report, err := b.read(text); err == nil {
			b.reports[i] = report
			b.reports[i].IsRoutine()
		}
	}
}

func (b *bulk) take(ctx context.Context, texts reportsInput) {
	defer b.apart.Wait()
	ticket := &b.call.ticket
	round := b.call.server.provider.JoinRound() // It runs while the reports are read.
	routine := make([]int, 0, len(texts))
	for i, text := range texts {
		ticket.Yield()
		var err error
		b.reports[i], err = b.read(text)
		isRoutine := err == nil && b.reports[i].IsRoutine()
		if isRoutine {
			err = ticket.RepeatRoutine()
		} else {
			err = cmp.Or(ticket.Repeat(), err)
		}
		switch {
		case err != nil:
			b.set(ctx, i, reports.Tracking{}, err)
		case isRoutine:
			routine = append(routine, i)
		default:
			b.setApart(ctx, i)
		}
	}
	ticket.Rest()
	if len(routine) > 0 {
		b.reports[routine[len(routine)-1]].BeginWrite() // The earlier ones go with it.
		b.answerRoutine(ctx, round, routine)
	}
	ticket.Rest()
}

var errShed = Fail(http.StatusTooManyRequests, client.CodeShed, "this node is busy, and the report would have changed nothing; send the drone's next one as usual")

// answerRoutine answers some reports that seemed routine. It sets apart any that a fresh copy of its flight shows not to be.
func (b *bulk) answerRoutine(ctx context.Context, round replica.Round, numbers []int) {
	p, ticket := b.call.server.provider, &b.call.ticket
	err := p.FreshAfter(ctx, round)
	if err == nil {
		err = p.Reports.AwaitPresent(ctx)
	}
	if err != nil {
		for _, i := range numbers {
			b.set(ctx, i, reports.Tracking{}, err)
		}
		return
	}
	ticket.Rest()
	ticket.GiveWay()
	isBusy := ticket.Work() != nil
	for _, i := range numbers {
		if isBusy && b.reports[i].MayBeShed() {
			b.set(ctx, i, reports.Tracking{}, errShed)
			continue
		}
		ticket.Yield()
		if tracking, isRoutine := b.reports[i].AnswerRoutine(); isRoutine {
			b.set(ctx, i, tracking, nil)
		} else {
			b.setApart(ctx, i)
		}
	}
}

// setApart takes a report beside the others.
func (b *bulk) setApart(ctx context.Context, i int) {
	b.apart.Go(func() {
		tracking, err := b.call.takeOneOfMany(ctx, b.counted, &b.reports[i])
		b.set(ctx, i, tracking, err)
	})
}

func (b *bulk) set(ctx context.Context, i int, tracking reports.Tracking, err error) {
	if err == nil {
		b.results[i] = client.ReportResult{Status: http.StatusOK, Conformance: resultOf(&b.reports[i], tracking)}
		return
	}
	problem := Problem(b.call.trueReason(ctx, err))
	if problem == errInternal {
		b.call.server.config.Logger.Error("a report failed", "error", err)
	}
	b.results[i] = client.ReportResult{Status: problem.Status, Error: &client.Problem{
		Code: problem.Code, Message: problem.Message, Field: problem.Field, PlaceHeld: problem.PlaceHeld,
	}}
}

// takeOneOfMany runs beside others of the same call, so it only reads c.
func (c *Call) takeOneOfMany(ctx context.Context, counted admission.Caller, report *reports.Report) (_ reports.Tracking, err error) {
	defer func() {
		if cause := recover(); cause != nil { // The server recovers only the request's own goroutine.
			err = fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
	}()
	ticket := &admission.Ticket{Context: c.ticket.Context} // A wait in ctx would end the turn of the whole call.
	defer ticket.Leave()
	if err := ticket.Enter(c.server.scheduler, counted, c.route.Class); err != nil {
		return reports.Tracking{}, err
	}
	if err := ticket.Work(); err != nil {
		return reports.Tracking{}, err
	}
	return report.Take(ticket, reports.Call{Call: writes.CallOf(attempts.Beside(ctx))})
}
