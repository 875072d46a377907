package api

// This file lets a fleet's gateway report in bulk at any provider, with each drone's pass.

import (
	"context"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

// reportPositionsWithPasses wants one good pass as its bearer, so that not just anyone can send a large body.
func (s *Server) reportPositionsWithPasses(ctx context.Context, c *Call) error {
	if c.Bearer() == "" {
		return errNoCredential
	}
	owner, err := provider.AdmitBearer(ctx, s.provider, c.Bearer())
	if err == nil {
		err = c.Enter(passesOf(owner), false)
	}
	if err != nil {
		return err
	}
	return (&bulk{call: c, caller: passesOf(owner), decode: c.decodeWithPass}).serve(ctx)
}

func (c *Call) decodeWithPass(into *oneOfMany, text jsontext.Value) (routine bool, err error) {
	var in struct {
		Reservation string        `json:"reservation"`
		Pass        string        `json:"pass"`
		Position    positionInput `json:",embed"`
	}
	if err := decodeJSON(text, &in); err != nil {
		return false, err
	}
	id, err := index.ParseID(in.Reservation)
	switch {
	case err != nil:
		return false, invalid("reservation", err.Error())
	case in.Pass == "":
		return false, invalid("pass", isMissing)
	case in.Position.GiveBack:
		return false, errGiveBackWithPass
	}
	at, err := in.Position.position(c.server.config.Terrain)
	if err != nil {
		return false, err
	}
	into.withPass = func(ctx context.Context) (provider.Tracking, error) {
		return c.server.provider.ReportWithPass(ctx, id, in.Pass, at)
	}
	into.routine, routine = provider.AsRoutineWithPass(c.server.provider, id, in.Pass, at)
	return routine, nil
}
