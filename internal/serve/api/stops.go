package api

// This file serves a provider's ground stops.

import (
	"context"
	"fmt"
	"net/http"

	"github.com/airpact/airpact/internal/provider/stops"
	"github.com/airpact/airpact/internal/rules/geo"
)

func (s *Server) putGroundStop(ctx context.Context, c *Call) error {
	var in struct {
		Area   *volumeInput `json:"area"`
		Start  instant      `json:"start"`
		End    instant      `json:"end"`
		Reason string       `json:"reason"`
	}
	if err := c.Decode(&in); err != nil {
		return err
	}
	filter, err := c.whereAndWhen(in.Area, in.Start, in.End)
	switch {
	case err != nil:
		return err
	case !in.End.given:
		return invalid("end", isMissing)
	case filter.Area != nil && filter.Area.Vertices() > stops.MaxVertices:
		return invalid("area.polygon", fmt.Sprintf("has more than %d vertices", stops.MaxVertices))
	}
	stop := stops.Stop{ID: c.id(), Reason: in.Reason, Period: *filter.During}
	if filter.Area != nil {
		stop.Area = filter.Area.AppendBinary(nil)
	}
	created, err := s.provider.Stops.Put(ctx, c.Caller, stop)
	if err != nil {
		return err
	}
	s.config.Logger.Info("made a ground stop", "id", stop.ID)
	status := http.StatusOK
	if created {
		status = http.StatusCreated
	}
	c.begin(status)
	c.out = appendStop(c.out, stop)
	return nil
}

func (s *Server) liftGroundStop(ctx context.Context, c *Call) error {
	if err := s.provider.Stops.Lift(ctx, c.Caller, c.id()); err != nil {
		return err
	}
	s.config.Logger.Info("lifted a ground stop", "id", c.id())
	return answerEmpty(ctx, c)
}

func (s *Server) listGroundStops(ctx context.Context, c *Call) error {
	if err := s.provider.FreshBook(ctx); err != nil {
		return err
	}
	all, err := s.provider.Stops.Local()
	if err == nil {
		answerList(c, "ground_stops", all, appendStop, "")
	}
	return err
}

func appendStop(dst []byte, s stops.Stop) []byte {
	dst = appendOptional(AppendString(append(dst, `{"id":`...), s.ID), `,"reason":`, s.Reason)
	if area, _ := s.Outline(); area != nil { // One that cannot be read refuses every activation, as one with no area does.
		dst = area.AppendVolumeJSON(append(dst, `,"area":`...), 0)
	}
	if s.Start != geo.Always {
		dst = geo.AppendTimeJSON(append(dst, `,"start":`...), s.Start)
	}
	return append(geo.AppendTimeJSON(append(dst, `,"end":`...), s.End), '}')
}

// ReadVolumes reads a body that has only a plan's volumes.
func (c *Call) ReadVolumes() (*geo.Plan, error) {
	var in struct {
		Volumes volumesInput `json:"volumes"`
	}
	if err := c.Decode(&in); err != nil {
		return nil, err
	}
	return in.Volumes.flightPlan(c.server.config.Terrain)
}
