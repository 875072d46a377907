package api

// This file serves a provider's oversight of its own operators.

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/rules/index"
)

func (s *Server) listOperators(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Access.Operators(ctx, c.Caller, c.Query.Get("page")))
}

func (s *Server) getOperator(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Access.Operator(ctx, c.Caller, c.id()))
}

func (s *Server) putOperator(ctx context.Context, c *Call) error {
	var in struct {
		Limits struct {
			client.Limits
			// A program that was written for v0.4.0 puts back only the others, so these stay unless they are given.
			StoredMiB      *int `json:"stored_mib"`
			FiledMiBPerDay *int `json:"filed_mib_per_day"`
		} `json:"limits"`
		Suspended bool `json:"suspended"`
		// PadGroups stay too, unless they are given.
		PadGroups *[]int `json:"pad_groups"`
	}
	if err := c.Decode(&in); err != nil {
		return err
	}
	change := access.ChangeTo(client.OperatorSettings{Limits: in.Limits.Limits, Suspended: in.Suspended})
	change.PadGroups = in.PadGroups
	change.Limits.StoredMiB, change.Limits.FiledMiBPerDay = in.Limits.StoredMiB, in.Limits.FiledMiBPerDay
	return c.answer(s.provider.Access.EditOperator(ctx, c.Caller, c.id(), change))
}

func (s *Server) patchOperator(ctx context.Context, c *Call) error {
	var in client.OperatorChange
	if err := c.Decode(&in); err != nil {
		return err
	}
	return c.answer(s.provider.Access.EditOperator(ctx, c.Caller, c.id(), in))
}

func (s *Server) listOperatorFlights(ctx context.Context, c *Call) error {
	operator, err := c.Caller.As(c.id())
	if err != nil {
		return err
	}
	c.Caller = operator
	return s.listFlights(ctx, c)
}

func (s *Server) getOwnership(ctx context.Context, c *Call, id index.ID) error {
	return c.answerOwnership(s.provider.Whose(ctx, c.Caller, id))
}

func (s *Server) cancelWhoever(ctx context.Context, c *Call, id index.ID) error {
	return c.answerOwnership(s.provider.CancelWhoever(ctx, c.Caller, id, c.ifMatch()))
}

func (c *Call) answerOwnership(owned *provider.Owned, err error) error {
	if err == nil {
		c.beginVersion(http.StatusOK, owned.Entry)
		c.out = AppendString(append(c.out, `{"operator":`...), owned.Operator)
		c.out = append(appendFlight(append(c.out, `,"flight":`...), owned.Flight), '}')
	}
	return err
}
