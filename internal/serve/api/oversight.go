package api

// This file answers someone who oversees the pool: what is closed, and what happened in a period.

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/airpact/airpact/internal/rules/index"
)

const longestPeriod = 31 * 24 * time.Hour

type periodInput struct {
	From  instant `json:"from"`
	Until instant `json:"until"`
}

func (in periodInput) check() error {
	switch {
	case !in.From.given:
		return invalid("from", isMissing)
	case !in.Until.given:
		return invalid("until", isMissing)
	case in.Until.us <= in.From.us || in.Until.us-in.From.us > longestPeriod.Microseconds():
		return invalid("until", "must be after from, by at most 31 days")
	}
	return nil
}

// answerFromPages runs a read of many pages of history, until it ends or its client hangs up. It may take
// minutes, so it holds no turn. Instead a node runs one at a time, and so gives them one processor at most.
func (c *Call) answerFromPages(read func(context.Context) (any, error)) error {
	c.ticket.Rest()
	if !c.server.readingPages.TryLock() {
		return Fail(http.StatusTooManyRequests, "overloaded", "this node is reading another period; try again shortly")
	}
	watched, stop := WatchClient(c.Request.Context())
	defer stop()
	answer, err := func() (any, error) {
		defer c.server.readingPages.Unlock()
		return read(watched)
	}()
	if err := cmp.Or(c.lease.allowWriting(sendWait), historyError(err)); err != nil {
		return err
	}
	return c.JSON(http.StatusOK, answer)
}

func (s *Server) readPeriod(_ context.Context, c *Call) error {
	var in struct {
		From  instant      `json:"from"`
		Until instant      `json:"until"`
		Area  *volumeInput `json:"area"`
	}
	if err := c.Decode(&in); err != nil {
		return err
	}
	if err := (periodInput{in.From, in.Until}).check(); err != nil {
		return err
	}
	area, first, err := c.pastArea(in.Area, in.From, in.Until)
	if err != nil {
		return err
	}
	if err := c.hold(2 * listBytes); err != nil {
		return err
	}
	return c.answerFromPages(func(ctx context.Context) (any, error) {
		answer, next, err := s.config.History.During(ctx, area, first)
		if next != 0 {
			answer.Next = strconv.FormatUint(next, 10)
		}
		return answer, err
	})
}

func (s *Server) readActivity(_ context.Context, c *Call) error {
	var in periodInput
	if err := c.Decode(&in); err != nil {
		return err
	}
	if err := in.check(); err != nil {
		return err
	}
	return c.answerFromPages(func(ctx context.Context) (any, error) { return s.config.History.Activity(ctx, in.From.us, in.Until.us) })
}

func (s *Server) listRestrictions(ctx context.Context, c *Call) error {
	after, err := index.ParseID(c.Query.Get("page"))
	if err != nil && c.Query.Has("page") {
		return errBadPage
	}
	if err := c.Costly(); err != nil {
		return err
	}
	if err := s.fresh(ctx); err != nil {
		return err
	}
	var listed []*index.Entry
	volumes, vertices, next := 0, 0, ""
	entries, _ := s.config.Index.All()
	for e := range entries {
		if e.Kind != index.Restriction || e.ID.Compare(after) <= 0 || e.Authority != cmp.Or(c.Query.Get("authority"), e.Authority) {
			continue
		}
		if volumes+vertices >= pageVolumes {
			next = listed[len(listed)-1].ID.String()
			break
		}
		listed, volumes, vertices = append(listed, e), volumes+e.Plan.Len()+noticeWeight(e), vertices+e.Plan.Vertices()
	}
	answerList(c, "reservations", listed, AppendReservation, next)
	return nil
}

// noticeWeight is how many volumes would take about as much text as the rest of a restriction.
func noticeWeight(e *index.Entry) int {
	const volumeBytes, idBytes = 150, 40
	if e.Notice == nil {
		return 2
	}
	return 2 + (len(e.Notice.Reason)+idBytes*len(e.Notice.Admits))/volumeBytes
}
