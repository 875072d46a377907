package api

// This file takes the tracks of crewed aircraft. One bad track costs the others nothing.

import (
	"cmp"
	"context"
	"math"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/crewed"
	"github.com/airpact/airpact/internal/rules/index"
)

func (s *Server) feedTracks(ctx context.Context, c *Call) error {
	var in struct {
		Tracks reportsInput `json:"tracks"`
	}
	switch err := c.Decode(&in); {
	case err != nil:
		return err
	case in.Tracks == nil:
		return invalid("tracks", isMissing)
	case attempts.AsksForBasis(ctx):
		return attempts.ErrNeedsBasis
	}
	results := make([]client.TrackResult, len(in.Tracks))
	var tracks []crewed.Track
	var places []int // of each of those among the results
	for i, text := range in.Tracks {
		if track, err := c.readTrack(text); err != nil {
			results[i] = shownTrack(crewed.Result{Outcome: client.TrackFailed, Err: err})
		} else {
			tracks, places = append(tracks, track), append(places, i)
		}
	}
	taken, err := crewed.New(s.provider).Take(ctx, c.Caller, tracks)
	if err != nil {
		return err
	}
	for n, result := range taken {
		results[places[n]] = shownTrack(result)
	}
	return c.JSON(http.StatusOK, client.TrackResults{Results: results})
}

func (c *Call) readTrack(text jsontext.Value) (track crewed.Track, err error) {
	var in struct {
		ID                string        `json:"id"`
		ClimbMS           number        `json:"climb_m_s"`
		VerticalAccuracyM number        `json:"vertical_accuracy_m"`
		Position          positionInput `json:",embed"`
	}
	switch err := decodeJSON(text, &in); {
	case err != nil:
		return track, err
	case in.Position.GiveBack:
		return track, invalid("give_back", "is only for a drone's report")
	case math.Abs(in.ClimbMS.value) > maxSpeedMS:
		return track, invalid("climb_m_s", "must be within ±1000; leave it out if it is not known")
	}
	track = crewed.Track{ID: in.ID, ClimbMS: in.ClimbMS.value, VerticalAccuracyM: in.VerticalAccuracyM.value}
	track.Position, err = in.Position.position(c.server.config.Terrain)
	return track, cmp.Or(err, in.VerticalAccuracyM.upTo("vertical_accuracy_m", maxAccuracyM))
}

func shownTrack(result crewed.Result) client.TrackResult {
	shown := client.TrackResult{Outcome: result.Outcome}
	if result.Envelope != (index.ID{}) {
		shown.Restriction = result.Envelope.String()
	}
	if result.Err != nil {
		problem := Problem(result.Err)
		shown.Error = &client.Problem{Code: problem.Code, Message: problem.Message, Field: problem.Field}
	}
	return shown
}
