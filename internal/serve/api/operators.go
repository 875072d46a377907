package api

// This file serves a provider's oversight of its own operators.

import (
	"cmp"
	"context"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

func (s *Server) listOperators(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Operators(ctx, c.Caller, c.Query.Get("page")))
}

func (s *Server) getOperator(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Operator(ctx, c.Caller, c.id()))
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
	}
	if err := c.Decode(&in); err != nil {
		return err
	}
	return c.answer(s.provider.EditOperator(ctx, c.Caller, c.id(), func(was client.OperatorSettings) client.OperatorSettings {
		limits := in.Limits.Limits
		limits.StoredMiB, limits.FiledMiBPerDay = *cmp.Or(in.Limits.StoredMiB, &was.Limits.StoredMiB), *cmp.Or(in.Limits.FiledMiBPerDay, &was.Limits.FiledMiBPerDay)
		return client.OperatorSettings{Limits: limits, Suspended: in.Suspended}
	}))
}

func (s *Server) patchOperator(ctx context.Context, c *Call) error {
	var in client.OperatorChange
	if err := c.Decode(&in); err != nil {
		return err
	}
	return c.answer(s.provider.EditOperator(ctx, c.Caller, c.id(), func(set client.OperatorSettings) client.OperatorSettings {
		given, l := &in.Limits, &set.Limits
		for limit, value := range map[*int]*int{
			&l.HeldKm2Hours: given.HeldKm2Hours, &l.VolumeKm2: given.VolumeKm2, &l.Flights: given.Flights, &l.Subscriptions: given.Subscriptions,
			&l.StoredMiB: given.StoredMiB, &l.FiledMiBPerDay: given.FiledMiBPerDay, &l.Streams: given.Streams, &l.RequestsPerSecond: given.RequestsPerSecond,
		} {
			*limit = *cmp.Or(value, limit)
		}
		set.Suspended = *cmp.Or(in.Suspended, &set.Suspended)
		return set
	}))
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
