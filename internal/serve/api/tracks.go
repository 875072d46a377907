package api

// This file serves what a provider shows its regulator: tracks, and conformance.

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/index"
)

const csvType = "text/csv; charset=utf-8"

func (s *Server) getTrack(ctx context.Context, c *Call) error {
	return c.answerTrack(func() (*client.Track, error) { return s.provider.Tracks.Track(ctx, c.Caller, c.id()) })
}

func (s *Server) getReservationTrack(ctx context.Context, c *Call, id index.ID) error {
	return c.answerTrack(func() (*client.Track, error) { return s.provider.Tracks.ReservationTrack(ctx, id) })
}

func (c *Call) answerTrack(read func() (*client.Track, error)) error {
	format := c.Query.Get("format")
	if format != "" && format != "geojson" && format != "csv" {
		return invalid("format", "must be geojson or csv")
	}
	track, err := read()
	switch {
	case err != nil, format == "":
		return c.answer(track, err)
	case format == "geojson":
		return c.answerFile("application/geo+json", track.WriteGeoJSON)
	}
	return c.answerFile(csvType, func(w io.Writer) error { return client.WriteTracksCSV(w, track) })
}

func (c *Call) answerFile(contentType string, write func(io.Writer) error) error {
	var file bytes.Buffer
	if err := write(&file); err != nil {
		return err
	}
	c.Writer.Header().Set("Content-Type", contentType)
	_, err := c.Writer.Write(file.Bytes())
	return err
}

func (s *Server) findFlown(ctx context.Context, c *Call) error {
	var in struct {
		Area *volumeInput `json:"area"`
	}
	if err := c.Decode(&in); err != nil {
		return err
	}
	area, err := in.Area.area(s.config.Terrain)
	if err != nil {
		return err
	}
	return c.answer(s.provider.Tracks.Flown(ctx, area, c.Query.Get("page")))
}

func (s *Server) getConformance(ctx context.Context, c *Call) error {
	format := c.Query.Get("format")
	if format != "" && format != "csv" {
		return invalid("format", "must be csv")
	}
	var times [2]int64
	for i, name := range []string{"from", "until"} {
		at, err := time.Parse(time.RFC3339, c.Query.Get(name))
		if err != nil {
			return invalid(name, "must be a time such as 2027-03-01T00:00:00Z")
		}
		times[i] = at.UnixMicro()
	}
	report, err := s.provider.Conformity.Report(ctx, times[0], times[1])
	if err != nil || format == "" {
		return c.answer(report, err)
	}
	return c.answerFile(csvType, report.WriteCSV)
}
