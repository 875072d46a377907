package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/rules/index"
)

func (s *Server) readHistory(ctx context.Context, c *Call) error {
	var in struct {
		At   instant      `json:"at"`
		Area *volumeInput `json:"area"`
	}
	if err := c.Decode(&in); err != nil {
		return err
	}
	if !in.At.given {
		return invalid("at", isMissing)
	}
	if in.Area != nil {
		if in.Area.Start.given || in.Area.End.given {
			return invalid("area", "takes no start or end here; give the time as at")
		}
		in.Area.Start, in.Area.End = in.At, instant{in.At.us + 1, true}
	}
	area, err := in.Area.area(s.config.Terrain)
	if err != nil {
		return err
	}
	first, err := strconv.ParseUint(cmp.Or(c.Query.Get("page"), "0"), 10, 62)
	if err != nil {
		return errBadPage
	}
	if err := cmp.Or(c.Costly(), c.hold(2*listBytes)); err != nil {
		return err
	}
	answer, next, err := s.config.History.At(ctx, in.At.us, area, int64(first))
	switch {
	case errors.Is(err, history.ErrTooRecent):
		return Fail(http.StatusConflict, "too_recent", "%v", err)
	case errors.Is(err, history.ErrTooOld):
		return Fail(http.StatusGone, "gone", "%v", err)
	case errors.Is(err, history.ErrMissing):
		return Fail(http.StatusNotFound, "no_history", "%v", err)
	case err != nil:
		return err
	case next != 0:
		answer.Next = strconv.FormatInt(next, 10)
	}
	return c.JSON(http.StatusOK, answer)
}

func (s *Server) getTimeline(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Timelines.Timeline(ctx, c.Caller, c.id(), c.Query.Get("page")))
}

func (s *Server) getReservationTimeline(ctx context.Context, c *Call, id index.ID) error {
	return c.answer(s.provider.Timelines.ReservationTimeline(ctx, id, c.Query.Get("page")))
}
