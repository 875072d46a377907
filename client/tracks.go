package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// Track is where a flight's drone reported that it was.
type Track struct {
	Reservation string `json:"reservation"`
	// Operator and Flight are empty if the provider has lost them.
	Operator string `json:"operator,omitempty"`
	Flight   string `json:"flight,omitempty"`
	// ErrorM is how far a report may be from where a leg puts the drone at the report's time.
	ErrorM float64 `json:"error_m"`
	// Legs are in the order of their starts. Two may overlap, if they have different sources or nodes heard different reports.
	Legs []TrackLeg `json:"legs"`
	// Gaps are the times at which the flight was in the air, and no leg says where.
	Gaps []TrackGap `json:"gaps"`
}

// TrackLeg is a series of reports with no silence. Between two points the drone moved straight, at an even speed.
type TrackLeg struct {
	Source int          `json:"source,omitzero"`
	Points []TrackPoint `json:"points"`
	// Unverified says that the reports came with a replaced pass, or rest on the word of the rival that took them.
	Unverified bool `json:"unverified,omitzero"`
}

// TrackPoint is one report. Its altitude is above the WGS84 ellipsoid.
type TrackPoint struct {
	Time      time.Time `json:"time"`
	Point     LngLat    `json:"point"`
	AltitudeM float64   `json:"altitude_m"`
	OnGround  bool      `json:"on_ground,omitzero"`
}

// Period is a stretch of time.
type Period struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// TrackGap is a Period of which no report is recorded.
type TrackGap struct {
	Period
	// Lost is always true: reports may have been sent, since no provider can know that a drone was silent.
	Lost bool `json:"lost"`
}

// Track returns the track of the caller's flight, live or closed.
func (c *Client) Track(ctx context.Context, flight string) (*Track, error) {
	return call[Track](ctx, c, Request{Method: http.MethodGet, Path: flightPath(flight) + "/track"})
}

// ReservationTrack is Track for any of the provider's flights. It needs the provider's credential, or a regulator's.
func (c *Client) ReservationTrack(ctx context.Context, id string) (*Track, error) {
	return call[Track](ctx, c, Request{Method: http.MethodGet, Path: reservationPath(id) + "/track"})
}

// Flown says which of a provider's drones were in an area.
type Flown struct {
	Reservations []string `json:"reservations"`
	// Lost are the times of which the provider may lack reports, so that other drones may have been there.
	Lost []Period `json:"lost"`
	Next string   `json:"next,omitempty"`
}

// Flown finds the tracks that enter an area, which must have a start and an end. It needs the provider's credential, or a regulator's.
func (c *Client) Flown(ctx context.Context, area Area) (*Flown, error) {
	body := struct {
		Area Area `json:"area"`
	}{area}
	for all := new(Flown); ; {
		page, err := call[Flown](ctx, c, Request{Method: http.MethodPost, Path: withPage("/v1/flown", all.Next), Body: body})
		if err != nil {
			return nil, err
		}
		all.Reservations = slices.Compact(slices.Sorted(slices.Values(append(all.Reservations, page.Reservations...))))
		all.Lost = append(all.Lost, page.Lost...)
		if all.Next = page.Next; all.Next == "" {
			return all, nil
		}
	}
}

// ConformanceReport says for how long each operator's flights kept to their plans.
type ConformanceReport struct {
	// Period begins later than was asked if the provider's records do, and ends no later than the present.
	Period
	Operators []OperatorConformance `json:"operators"`
	// Lost are the times of which the book has lost records. Flights of those times may be missing.
	Lost []Period `json:"lost"`
}

// OperatorConformance has the seconds that an operator's flights spent in each state. Operator is empty for flights whose names are lost.
type OperatorConformance struct {
	Operator       string  `json:"operator"`
	ConformingS    float64 `json:"conforming_s"`
	NonconformingS float64 `json:"nonconforming_s"`
	ContingentS    float64 `json:"contingent_s"`
	// UnknownS is for flights that may have been in the air, and whose states are not recorded.
	UnknownS float64 `json:"unknown_s"`
}

// Share is the part of the time that is known to be in conformance.
func (o OperatorConformance) Share() float64 {
	return o.ConformingS / (o.ConformingS + o.NonconformingS + o.ContingentS + o.UnknownS)
}

// Conformance takes two whole hours. It needs the provider's credential, or a regulator's.
func (c *Client) Conformance(ctx context.Context, from, until time.Time) (*ConformanceReport, error) {
	query := url.Values{"from": {from.UTC().Format(time.RFC3339Nano)}, "until": {until.UTC().Format(time.RFC3339Nano)}}
	return call[ConformanceReport](ctx, c, Request{Method: http.MethodGet, Path: "/v1/conformance?" + query.Encode()})
}
