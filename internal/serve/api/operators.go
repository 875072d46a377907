package api

// This file serves a provider's oversight of its own operators.

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

func (s *Server) listOperators(ctx context.Context, c *Call) error {
	list, err := s.provider.Operators(ctx, c.Caller, c.Query.Get("page"))
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, list)
}

func (s *Server) getOperator(ctx context.Context, c *Call) error {
	operator, err := s.provider.Operator(ctx, c.Caller, c.id())
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, operator)
}

func (s *Server) putOperator(ctx context.Context, c *Call) error {
	var in client.OperatorSettings
	if err := c.Decode(ctx, &in); err != nil {
		return err
	}
	operator, err := s.provider.SetOperator(ctx, c.Caller, c.id(), in)
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, operator)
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
		c.out = appendString(append(c.out, `{"operator":`...), owned.Operator)
		c.out = append(appendFlight(append(c.out, `,"flight":`...), owned.Flight), '}')
	}
	return err
}
