package api

// This file serves a drone in the air: its reports, with a credential or a pass, and its operator's declarations.

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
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
		// Only its home knows a drone's operator, so each provider's drones have one share of the node.
		if owner, good := c.server.provider.PassOwner(id, c.Bearer()); good {
			if err := c.Enter(admission.Caller{Name: "passes of " + owner}, false); err != nil {
				return err
			}
		}
		return serve(ctx, c, id)
	})
}

const passBodyBytes = 4 << 10

func (c *Call) answerTracking(tracking provider.Tracking, withToken bool, err error) error {
	if err != nil {
		return err
	}
	e := tracking.Entry
	result := client.PositionResult{Conforming: tracking.Conforming, State: e.State.String(), Custodian: e.Custodian, Doubt: tracking.Doubt}
	if withToken {
		result.Token = e.Token.String()
	}
	return c.JSON(http.StatusOK, result)
}

func (c *Call) answerPosition(at provider.Position, err error) error {
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, shownPosition(at))
}

func (s *Server) reportPosition(ctx context.Context, c *Call) error {
	at, in, err := c.readPosition()
	if err != nil {
		return err
	}
	if in.GiveBack {
		tracking, err := s.provider.GiveBack(ctx, c.Caller, c.id(), at, int64(in.TimeMarginS.value*1e6))
		return c.answerTracking(tracking, true, err)
	}
	tracking, err := s.provider.Report(ctx, c.Caller, c.id(), at)
	return c.answerTracking(tracking, false, err)
}

func (s *Server) reportWithPass(ctx context.Context, c *Call, id index.ID) error {
	at, in, err := c.readPosition()
	if err != nil {
		return err
	}
	if in.GiveBack {
		return invalid("give_back", "needs the operator's own credential, at POST /v1/flights/{id}/positions")
	}
	tracking, err := s.provider.ReportWithPass(ctx, id, c.Bearer(), at)
	return c.answerTracking(tracking, false, err)
}

func (s *Server) getPosition(ctx context.Context, c *Call) error {
	return c.answerPosition(s.provider.Position(ctx, c.Caller, c.id()))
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
	flight, err := s.provider.Declare(ctx, c.Caller, c.id(), state, hazard)
	return c.answerFlight(ctx, http.StatusOK, flight, err)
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
