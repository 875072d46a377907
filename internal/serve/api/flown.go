package api

// This file answers where a flight flew.

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/timeline"
	"github.com/airpact/airpact/internal/rules/index"
)

var flownFiles = map[string]struct {
	mediaType string
	write     func(*client.FlownTrack) []byte
}{
	"geojson": {"application/geo+json", (*client.FlownTrack).GeoJSON},
	"csv":     {"text/csv", (*client.FlownTrack).CSV},
}

func (s *Server) getFlown(ctx context.Context, c *Call) error {
	return c.answerFlown(ctx, func() (timeline.Aloft, error) { return s.provider.Timelines.Aloft(ctx, c.Caller, c.id()) })
}

func (s *Server) getReservationFlown(ctx context.Context, c *Call, id index.ID) error {
	return c.answerFlown(ctx, func() (timeline.Aloft, error) { return s.provider.Timelines.ReservationAloft(ctx, id) })
}

func (c *Call) timeParameter(name string, otherwise int64) (int64, error) {
	if !c.Query.Has(name) {
		return otherwise, nil
	}
	at, err := time.Parse(time.RFC3339, c.Query.Get(name))
	if err != nil {
		return 0, invalid(name, "must be a time such as 2027-03-01T17:00:00Z")
	}
	return at.UnixMicro(), nil
}

func (c *Call) answerFlown(ctx context.Context, find func() (timeline.Aloft, error)) error {
	format := cmp.Or(c.Query.Get("format"), "json")
	file, isFile := flownFiles[format]
	if !isFile && format != "json" {
		return invalid("format", "must be json, geojson or csv")
	}
	from, badFrom := c.timeParameter("from", math.MinInt64)
	until, badUntil := c.timeParameter("until", math.MaxInt64)
	if err := cmp.Or(badFrom, badUntil); err != nil {
		return err
	} else if until <= from {
		return invalid("until", "must be after from")
	}
	flight, err := find()
	if err = cmp.Or(err, c.hold(2*listBytes)); err != nil {
		return err
	}
	c.ticket.Rest()
	track, err := c.server.config.Flown.Track(ctx, flight, from, until)
	if err = cmp.Or(err, c.Costly()); err != nil || !isFile {
		return c.answer(track, err)
	}
	c.Writer.Header().Set("Content-Type", file.mediaType)
	c.Writer.WriteHeader(http.StatusOK)
	_, err = c.Writer.Write(file.write(track))
	return err
}
