package api

// This file takes many drones' reports in one request. They share the check of the credential and one barrier of
// the index. In all else each is a request of its own: it has its own ticket, its own origin and its own answer.

import (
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
	fresh := s.provider.FreshOnce(ctx)
	c.ticket.Rest()
	results := make([]client.ReportResult, len(in.Reports))
	var all sync.WaitGroup
	for i, report := range in.Reports {
		all.Go(func() { results[i] = c.takeOneOfMany(fresh, report) })
	}
	all.Wait()
	return c.JSON(http.StatusOK, client.ReportResults{Results: results})
}

// takeOneOfMany runs beside others of the same call, so it only reads c.
func (c *Call) takeOneOfMany(ctx context.Context, report jsontext.Value) (result client.ReportResult) {
	var in struct {
		Flight   string        `json:"flight"`
		Position positionInput `json:",embed"`
	}
	var err error
	defer func() {
		if cause := recover(); cause != nil { // The server recovers only the request's own goroutine.
			err = fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
		result.Status = http.StatusOK
		if err != nil {
			problem := Problem(c.trueReason(ctx, err))
			if problem == errInternal {
				c.server.config.Logger.Error("a report failed", "error", err)
			}
			result.Status, result.Error = problem.Status, &client.Problem{Code: problem.Code, Message: problem.Message, Field: problem.Field}
		}
	}()
	ticket := &admission.Ticket{Context: attempts.Beside(ctx)}
	defer ticket.Leave()
	for _, step := range []func() error{
		func() error { return ticket.Enter(c.server.scheduler, c.counted(), c.route.Class) },
		ticket.Repeat,
		ticket.Work,
		func() error { return decodeJSON(report, &in) },
		func() error { return access.CheckName("flight", in.Flight) },
	} {
		if err = step(); err != nil {
			return result
		}
	}
	result.Conformance, err = c.takeReport(ticket, in.Flight, &in.Position)
	return result
}
