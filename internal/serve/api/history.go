package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/rules/geo"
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
	area, first, err := c.pastArea(in.Area, in.At, instant{in.At.us + 1, true})
	if err != nil {
		return err
	}
	if err := cmp.Or(c.Costly(), c.hold(2*listBytes)); err != nil {
		return err
	}
	answer, next, err := s.config.History.At(ctx, in.At.us, area, int64(first))
	if err != nil {
		return historyError(err)
	}
	if next != 0 {
		answer.Next = strconv.FormatInt(next, 10)
	}
	return c.JSON(http.StatusOK, answer)
}

// pastArea returns the area of a question to history, with its times, and where its page starts.
func (c *Call) pastArea(in *volumeInput, from, until instant) (area *geo.Plan, first uint64, err error) {
	if in != nil {
		if in.Start.given || in.End.given {
			return nil, 0, invalid("area", "takes no start or end here; give the time beside it")
		}
		in.Start, in.End = from, until
	}
	if area, err = in.area(c.server.config.Terrain); err != nil {
		return nil, 0, err
	}
	if first, err = strconv.ParseUint(cmp.Or(c.Query.Get("page"), "0"), 10, 62); err != nil {
		return nil, 0, errBadPage
	}
	return area, first, nil
}

func historyError(err error) error {
	switch {
	case errors.Is(err, history.ErrTooMany):
		return invalid("until", err.Error())
	case errors.Is(err, history.ErrTooRecent):
		return Fail(http.StatusConflict, "too_recent", "%v", err)
	case errors.Is(err, history.ErrTooOld):
		return Fail(http.StatusGone, "gone", "%v", err)
	case errors.Is(err, history.ErrMissing):
		return Fail(http.StatusNotFound, "no_history", "%v", err)
	}
	return err
}

func (s *Server) getTimeline(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Timelines.Timeline(ctx, c.Caller, c.id(), c.Query.Get("page")))
}

func (s *Server) getReservationTimeline(ctx context.Context, c *Call, id index.ID) error {
	return c.answer(s.provider.Timelines.ReservationTimeline(ctx, id, c.Query.Get("page")))
}
