package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/receipt"
	"github.com/airpact/airpact/internal/rules/index"
)

func (s *Server) getFlightReceipt(ctx context.Context, c *Call) error {
	id, err := s.provider.ReservationOf(ctx, c.Caller, c.id())
	if err != nil {
		return err
	}
	return c.answerReceipt(s.config.Receipts.GatherAfter(ctx, id, func(ctx context.Context) error {
		flight, err := s.provider.Flight(ctx, c.Caller, c.id())
		if err == nil && flight.Entry.State.Closed() {
			return Fail(http.StatusGone, "gone", "the flight is %s, and a receipt can be had only while it is open", flight.Entry.State)
		}
		return err
	}))
}

func (s *Server) getReceipt(ctx context.Context, c *Call, id index.ID) error {
	return c.answerReceipt(s.config.Receipts.Gather(ctx, id))
}

func (c *Call) answerReceipt(r *client.Receipt, err error) error {
	switch {
	case errors.Is(err, receipt.ErrNotHeld):
		return Fail(http.StatusNotFound, "not_found", "%v", err)
	case errors.Is(err, receipt.ErrBusy), errors.Is(err, receipt.ErrTooFew): // trueReason names a lost majority instead.
		return Fail(http.StatusTooManyRequests, "overloaded", "%v", err)
	case err != nil:
		return err
	}
	return c.JSON(http.StatusOK, r)
}
