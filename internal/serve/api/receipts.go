package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/airpact/airpact/internal/provider/receipt"
	"github.com/airpact/airpact/internal/rules/index"
)

func (s *Server) getFlightReceipt(ctx context.Context, c *Call) error {
	flight, err := s.provider.Flight(ctx, c.Caller, c.id())
	if err != nil {
		return err
	}
	if state := flight.Entry.State; state.Closed() {
		return Fail(http.StatusGone, "gone", "the flight is %s, and a receipt can be had only while it is open", state)
	}
	return s.getReceipt(ctx, c, flight.Entry.ID)
}

func (s *Server) getReceipt(ctx context.Context, c *Call, id index.ID) error {
	r, err := s.config.Receipts.Gather(ctx, id)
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
