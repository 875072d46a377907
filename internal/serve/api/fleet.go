package api

// This file takes many drones' reports in one request. They share the check of the credential and one barrier of
// the index. Those that change nothing are answered on the request's own goroutine, or shed if the node is busy.
// Each of the others is in all else a request of its own: it has its own ticket, its own origin and its own answer.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
)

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
	return (&bulk{call: c, caller: c.counted(), decode: c.decodeOwn}).serve(ctx)
}

func (b *bulk) serve(ctx context.Context) error {
	c, s := b.call, b.call.server
	var in struct {
		Reports reportsInput `json:"reports"`
	}
	switch err := c.Decode(&in); {
	case err != nil:
		return err
	case in.Reports == nil:
		return invalid("reports", isMissing)
	case attempts.AsksForBasis(ctx):
		return attempts.ErrNeedsBasis
	}
	if err := s.provider.PoolReady(); err != nil {
		return err
	}
	b.reports, b.results = make([]oneOfMany, len(in.Reports)), make([]client.ReportResult, len(in.Reports))
	b.take(s.provider.FreshOnce(ctx), in.Reports)
	return c.JSON(http.StatusOK, client.ReportResults{Results: b.results})
}

var errShed = Fail(http.StatusTooManyRequests, client.CodeShed, "this node is busy, and the report would have changed nothing; send the drone's next one as usual")

// bulk is one request's reports, and a result for each.
type bulk struct {
	call *Call
	// caller is whom each report counts against, and decode reads one in the route's form.
	caller  admission.Caller
	decode  func(into *oneOfMany, text jsontext.Value) (routine bool, err error)
	reports []oneOfMany
	results []client.ReportResult
	apart   sync.WaitGroup
}

type oneOfMany struct {
	Flight   string        `json:"flight"`
	Position positionInput `json:",embed"`
	routine  provider.Routine
	// withPass takes a report that came with a pass, and then stands in for Flight and Position.
	withPass func(context.Context) (provider.Tracking, error)
}

func (b *bulk) take(ctx context.Context, texts reportsInput) {
	defer b.apart.Wait()
	ticket := &b.call.ticket
	var routine, others []int
	for i, text := range texts {
		ticket.Yield()
		switch isRoutine, err := b.read(&b.reports[i], text); {
		case err != nil:
			b.set(ctx, i, nil, err)
		case isRoutine:
			routine = append(routine, i)
		default:
			others = append(others, i)
		}
	}
	b.setApart(ctx, others)
	if len(routine) > 0 {
		b.setApart(ctx, b.answerRoutine(ctx, routine))
	}
}

func (c *Call) decodeOwn(into *oneOfMany, text jsontext.Value) (routine bool, err error) {
	if err = decodeJSON(text, into); err == nil {
		err = access.CheckName("flight", into.Flight)
	}
	if err == nil {
		into.routine, routine = c.asRoutine(into.Flight, &into.Position)
	}
	return routine, err
}

// read decodes a report, and counts it against its operator's rate.
func (b *bulk) read(into *oneOfMany, text jsontext.Value) (routine bool, err error) {
	if routine, err = b.decode(into, text); routine {
		return true, b.call.ticket.RepeatRoutine()
	}
	return false, cmp.Or(b.call.ticket.Repeat(), err)
}

// answerRoutine returns the reports that a fresh copy of the index shows not to be routine.
func (b *bulk) answerRoutine(ctx context.Context, numbers []int) (others []int) {
	ticket := &b.call.ticket
	ticket.GiveWay()
	err := b.reports[numbers[0]].routine.AwaitFresh(ctx)
	if err != nil && Problem(err).Status == http.StatusTooManyRequests {
		err = errShed
	}
	for _, i := range numbers {
		routine, tracking, settled := b.reports[i].routine, provider.Tracking{}, true
		if err == nil {
			ticket.Yield()
			tracking, settled = routine.Answer()
		} else if errors.Is(err, errShed) {
			settled = routine.Remains()
		}
		switch {
		case !settled:
			others = append(others, i)
		case err != nil:
			b.set(ctx, i, nil, err)
		default:
			b.set(ctx, i, resultOf(tracking), nil)
		}
	}
	return others
}

// setApart ends the request's turn, and takes some reports side by side.
func (b *bulk) setApart(ctx context.Context, numbers []int) {
	b.call.ticket.Rest()
	for _, i := range numbers {
		b.apart.Go(func() {
			result, err := b.call.takeOneOfMany(ctx, b.caller, &b.reports[i])
			b.set(ctx, i, result, err)
		})
	}
}

func (b *bulk) set(ctx context.Context, i int, result *client.PositionResult, err error) {
	if err == nil {
		b.results[i] = client.ReportResult{Status: http.StatusOK, Conformance: result}
		return
	}
	problem := Problem(b.call.trueReason(ctx, err))
	if problem == errInternal {
		b.call.server.config.Logger.Error("a report failed", "error", err)
	}
	b.results[i] = client.ReportResult{Status: problem.Status, Error: &client.Problem{Code: problem.Code, Message: problem.Message, Field: problem.Field}}
}

// takeOneOfMany runs beside others of the same call, so it only reads c.
func (c *Call) takeOneOfMany(ctx context.Context, caller admission.Caller, report *oneOfMany) (_ *client.PositionResult, err error) {
	defer func() {
		if cause := recover(); cause != nil { // The server recovers only the request's own goroutine.
			err = fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
	}()
	ticket := &admission.Ticket{Context: attempts.Beside(ctx)}
	defer ticket.Leave()
	if err := ticket.Enter(c.server.scheduler, caller, c.route.Class); err != nil {
		return nil, err
	}
	if err := ticket.Work(); err != nil {
		return nil, err
	}
	if report.withPass == nil {
		return c.takeReport(ticket, report.Flight, &report.Position)
	}
	tracking, err := report.withPass(ticket)
	if err != nil {
		return nil, err
	}
	return resultOf(tracking), nil
}
