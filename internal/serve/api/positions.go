package api

// This file serves a drone in the air: its reports, with a credential or a pass, and its operator's declarations.

import (
	"cmp"
	"context"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/passes"
	"github.com/airpact/airpact/internal/provider/reports"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// withPass serves a route whose credential is a flight's pass. Anyone can reach
// it, so its body must be small.
func withPass(serve func(ctx context.Context, c *Call, id index.ID) error) Handler {
	return withUUID(func(ctx context.Context, c *Call, id index.ID) error {
		if c.Bearer() == "" {
			return errNoCredential
		}
		c.Request.Body = http.MaxBytesReader(c.Writer, c.Request.Body, passBodyBytes)
		if c.Request.ContentLength > passBodyBytes {
			return Fail(http.StatusRequestEntityTooLarge, "too_large", "body: is over the limit of %d bytes", passBodyBytes)
		}
		if holder := c.server.provider.Passes.HolderOf(id, c.Bearer()); holder.Owner != "" {
			if err := c.Enter(shareOf(holder), false); err != nil {
				return err
			}
		}
		return serve(ctx, c, id)
	})
}

const passBodyBytes = 4 << 10

// shareOf returns whom a pass counts against. Only its home knows a drone's operator, so each provider's
// drones have one share of the node. A thief may have a replaced pass, so those have a share apart.
func shareOf(holder passes.Holder) admission.Caller {
	if holder.IsReplaced {
		return admission.Caller{Name: "replaced passes of " + holder.Owner}
	}
	return admission.Caller{Name: "passes of " + holder.Owner}
}

// ownReport makes a report of one of the caller's flights.
func (c *Call) ownReport(flight string, in *positionInput) (reports.Report, error) {
	at, err := in.position(c.server.config.Terrain)
	report := c.server.provider.Reports.Own(c.Caller, flight, at)
	if in.GiveBack {
		report.GiveBack(int64(in.TimeMarginS.value * 1e6))
	}
	return report, err
}

// passReport makes a report of any provider's flight.
func (c *Call) passReport(id index.ID, pass string, in *positionInput) (reports.Report, error) {
	at, err := in.position(c.server.config.Terrain)
	switch {
	case err != nil:
		return reports.Report{}, err
	case in.GiveBack:
		return reports.Report{}, invalid("give_back", "needs the operator's own credential, at POST /v1/flights/{id}/positions")
	}
	return c.server.provider.Reports.WithPass(id, pass, at)
}

func (s *Server) reportPosition(ctx context.Context, c *Call) error {
	return c.serveReport(ctx, func(in *positionInput) (reports.Report, error) { return c.ownReport(c.id(), in) })
}

func (s *Server) reportWithPass(ctx context.Context, c *Call, id index.ID) error {
	return c.serveReport(ctx, func(in *positionInput) (reports.Report, error) { return c.passReport(id, c.Bearer(), in) })
}

// serveReport serves a call of one report. A routine one is parked until a round has ended.
func (c *Call) serveReport(ctx context.Context, read func(*positionInput) (reports.Report, error)) error {
	var in positionInput
	var report reports.Report
	err := c.Decode(&in)
	if err == nil {
		report, err = read(&in)
	}
	isRoutine := err == nil && report.IsRoutine()
	report.BeginWrite()
	c.reports = append(c.reports, &report)
	if !isRoutine {
		if err := cmp.Or(c.Classify(true), err); err != nil {
			return err
		}
		return c.takeReport(ctx, &report)
	}
	if err := c.ticket.ClassifyRoutine(); err != nil {
		return err
	}
	return c.AfterRound(ctx, func(ctx context.Context, c *Call) error {
		if err := c.server.provider.Reports.AwaitPresent(ctx); err != nil {
			return err
		}
		if err := c.confirm(); err != nil {
			return err
		}
		if tracking, isRoutine := report.AnswerRoutine(); isRoutine {
			return c.answerReport(&report, tracking)
		}
		return c.takeReport(ctx, &report)
	})
}

func (c *Call) takeReport(ctx context.Context, report *reports.Report) error {
	tracking, err := report.Take(ctx, reports.Call{Call: writes.CallOf(ctx), Confirm: c.confirm})
	if err != nil {
		return err
	}
	return c.answerReport(report, tracking)
}

func (c *Call) answerReport(report *reports.Report, tracking reports.Tracking) error {
	return c.JSON(http.StatusOK, resultOf(report, tracking))
}

// handOver comes before every answer, since a report that is refused belongs in its track too.
func (c *Call) handOver() {
	if len(c.reports) == 0 {
		return
	}
	c.server.provider.Reports.HandOver(func() {
		c.ticket.Rest()
		c.ticket.LeaveWorker()
	}, c.reports...)
	c.reports = nil
}

func resultOf(report *reports.Report, tracking reports.Tracking) *client.PositionResult {
	e := tracking.Entry
	result := &client.PositionResult{Conforming: tracking.Conforming, Deviation: tracking.Deviation, State: e.State.String(), Custodian: e.Custodian, Doubt: tracking.Doubt}
	if report.GivesBack() {
		result.Token = e.Token.String()
	}
	return result
}

func (c *Call) answerPosition(at reports.Position, err error) error {
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, shownPosition(at))
}

func (s *Server) getPosition(ctx context.Context, c *Call) error {
	return c.answerPosition(s.provider.Reports.Position(ctx, c.Caller, c.id()))
}

func (s *Server) getReservationPosition(ctx context.Context, c *Call, id index.ID) error {
	return c.answerPosition(s.provider.ReservationPosition(ctx, c.Caller, id))
}

func (s *Server) endWithSecret(ctx context.Context, c *Call, id index.ID) error {
	var in client.EndRequest
	if err := c.Decode(&in); err != nil {
		return err
	}
	e, err := s.provider.EndWithSecret(ctx, id, c.Bearer(), in.Secret)
	return c.answerReservation(ctx, http.StatusOK, e, err)
}

func (s *Server) declare(ctx context.Context, c *Call) error {
	state, hazard, err := c.readDeclaration()
	if err != nil {
		return err
	}
	guard := c.guardPass()
	flight, err := s.provider.Declare(ctx, c.Caller, c.id(), state, hazard)
	return c.answerFlight(ctx, guard, http.StatusOK, flight, err)
}

func (c *Call) readDeclaration() (_ index.State, hazard *geo.Plan, err error) {
	var in struct {
		State   string       `json:"state"`
		Volumes volumesInput `json:"volumes"`
	}
	err = c.Decode(&in)
	if err == nil && in.Volumes != nil {
		hazard, err = in.Volumes.plan(c.server.config.Terrain)
	}
	for _, state := range []index.State{index.Activated, index.Nonconforming, index.Contingent} {
		if in.State == state.String() || err != nil {
			return state, hazard, err
		}
	}
	return 0, nil, invalid("state", "must be nonconforming, contingent or activated")
}
