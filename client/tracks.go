package client

// This file feeds in crewed aircraft.

import (
	"context"
	"net/http"
	"time"
)

const (
	// MaxTracks is the most tracks in one request.
	MaxTracks = 1000
	// CrewedTraffic is the Authority of the restriction that closes the sky just ahead of a crewed aircraft.
	CrewedTraffic = "crewed traffic"
)

// Track is where a crewed aircraft was, and how it moved. What is not known is nil.
type Track struct {
	// ID is the feed's own name for the aircraft, such as its ICAO address. It reaches no rival.
	ID        string    `json:"id"`
	Point     LngLat    `json:"point"`
	AltitudeM float64   `json:"altitude_m"`
	Time      time.Time `json:"time,omitzero"`
	// Status is StatusGround for an aircraft that needs no sky. Empty is StatusAirborne.
	Status string `json:"status,omitempty"`
	// Datum, unless it is nil, says what AltitudeM is above. The default is the ellipsoid.
	*Datum
	// SpeedMS is over the ground, TrackDeg is clockwise from true north, and ClimbMS is negative in a descent.
	SpeedMS  *float64 `json:"speed_m_s,omitempty"`
	TrackDeg *float64 `json:"track_deg,omitempty"`
	ClimbMS  *float64 `json:"climb_m_s,omitempty"`
	// AccuracyM and VerticalAccuracyM are how far the aircraft may be from Point and AltitudeM.
	AccuracyM         *float64 `json:"accuracy_m,omitempty"`
	VerticalAccuracyM *float64 `json:"vertical_accuracy_m,omitempty"`
}

// What became of a track.
const (
	// TrackPublished has a new envelope, and TrackCovered is still inside its last.
	TrackPublished = "published"
	TrackCovered   = "covered"
	// TrackIgnored is on the ground, is stale, or is no newer than the track that made its envelope.
	TrackIgnored = "ignored"
	// TrackFailed comes with an Error. Any envelope that it had stays until that lapses.
	TrackFailed = "failed"
)

// TrackResult answers one track.
type TrackResult struct {
	Outcome string `json:"outcome"`
	// Restriction is the id of the envelope that holds a track which is published or covered, or for which it was ignored.
	Restriction string   `json:"restriction,omitempty"`
	Error       *Problem `json:"error,omitempty"`
}

// TrackResults are in the order of their tracks.
type TrackResults struct {
	Results []TrackResult `json:"results"`
}

// FeedTracks closes the sky just ahead of up to MaxTracks crewed aircraft. It needs a credential with Crewed, or the provider's own.
func (c *Client) FeedTracks(ctx context.Context, tracks []Track) ([]TrackResult, error) {
	body := struct {
		Tracks []Track `json:"tracks"`
	}{append([]Track{}, tracks...)}
	answer, err := call[TrackResults](ctx, c, Request{Method: http.MethodPost, Path: "/v1/tracks", Body: &body, isUrgent: true})
	if err != nil {
		return nil, err
	}
	return answer.Results, nil
}
