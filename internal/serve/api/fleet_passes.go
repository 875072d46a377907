package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/internal/provider/passes"
	"github.com/airpact/airpact/internal/provider/reports"
	"github.com/airpact/airpact/internal/rules/index"
)

// This file lets a fleet's gateway report in bulk at any provider, with each drone's pass.

// reportPositionsWithPasses wants one flight's pass as its bearer, so that not just anyone can send a large body.
func (s *Server) reportPositionsWithPasses(ctx context.Context, c *Call) error {
	if c.Bearer() == "" {
		return errNoCredential
	}
	reservation, pass, _ := strings.Cut(c.Bearer(), ".")
	id, err := index.ParseID(reservation)
	if err != nil {
		return Fail(http.StatusUnauthorized, "unauthorized", "the bearer token must be one flight's reservation, a dot, and its pass")
	}
	bearer := s.provider.Passes.HolderOf(id, pass)
	if bearer.Owner == "" { // This node may not have heard of the activation yet.
		e, err := s.provider.Passes.Admit(ctx, id, pass, index.Secret{})
		if bearer = s.provider.Passes.HolderOf(id, pass); err == nil {
			bearer.Owner = e.Owner
		} else if bearer.Owner == "" {
			return err
		}
	}
	if signed := passes.Read(pass).Signed; signed != nil && !signed.ProveKey(id) {
		return Fail(http.StatusUnauthorized, "unauthorized", "the bearer token's signature does not show that its sender has the pass")
	}
	if err := c.Enter(shareOf(bearer), false); err != nil {
		return err
	}
	return (&bulk{call: c, read: c.readWithPass, counted: shareOf(bearer)}).serve(ctx)
}

func (c *Call) readWithPass(text jsontext.Value) (reports.Report, error) {
	var in struct {
		Reservation string        `json:"reservation"`
		Pass        string        `json:"pass"`
		Position    positionInput `json:",embed"`
	}
	if err := decodeJSON(text, &in); err != nil {
		return reports.Report{}, err
	}
	id, err := index.ParseID(in.Reservation)
	switch {
	case err != nil:
		return reports.Report{}, invalid("reservation", err.Error())
	case in.Pass == "":
		return reports.Report{}, invalid("pass", isMissing)
	}
	return c.passReport(id, in.Pass, &in.Position)
}
