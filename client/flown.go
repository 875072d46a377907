package client

// This file reads where a flight flew, and writes that as GeoJSON and CSV.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// FlownTrack is the reports that a flight's provider has kept of it.
type FlownTrack struct {
	Reservation string `json:"reservation"`
	// Gaps are the times of over 5 s, between its activation and its end, for which there is no report.
	Gaps []Gap `json:"gaps"`
	// Unheard names the provider's nodes that could not give all their reports. They may have some that are missing.
	Unheard     []string         `json:"unheard,omitempty"`
	Conformance FlownConformance `json:"conformance"`
	Points      []FlownPoint     `json:"points"`
}

// FlownConformance says how well a track kept to the plans that were in force.
type FlownConformance struct {
	Reports int `json:"reports"`
	// Outside counts the reports that did not conform, and Excursions the unbroken runs of those.
	Outside    int `json:"outside"`
	Excursions int `json:"excursions"`
	// OutsideS adds up the time from each of those to the next report, as 5 s at most.
	OutsideS float64 `json:"outside_s"`
}

// FlownPoint is one report, to about a centimetre, with the answer that it got. Its altitude is above the ellipsoid.
type FlownPoint struct {
	Time       time.Time `json:"time"`
	Point      LngLat    `json:"point"`
	AltitudeM  float64   `json:"altitude_m"`
	Status     string    `json:"status"`
	Conforming bool      `json:"conforming"`
	SpeedMS    *float64  `json:"speed_m_s,omitempty"`
	TrackDeg   *float64  `json:"track_deg,omitempty"`
	AccuracyM  *float64  `json:"accuracy_m,omitempty"`
}

// FlownTrack returns where a flight has flown. from and until may each be zero, for no limit.
func (c *Client) FlownTrack(ctx context.Context, flight string, from, until time.Time) (*FlownTrack, error) {
	return c.flownTrack(ctx, flightPath(flight), from, until)
}

// ReservationFlownTrack is FlownTrack for any of the provider's flights, by its reservation. It needs the provider's credential.
func (c *Client) ReservationFlownTrack(ctx context.Context, id string, from, until time.Time) (*FlownTrack, error) {
	return c.flownTrack(ctx, reservationPath(id), from, until)
}

func (c *Client) flownTrack(ctx context.Context, path string, from, until time.Time) (*FlownTrack, error) {
	query := url.Values{"format": {"json"}}
	for name, at := range map[string]time.Time{"from": from, "until": until} {
		if !at.IsZero() {
			query.Set(name, at.UTC().Format(time.RFC3339Nano))
		}
	}
	return call[FlownTrack](ctx, c, Request{Method: http.MethodGet, Path: path + "/flown?" + query.Encode()})
}

// CSV has a row for each report. Each gap has one too, whose status is "gap" and which has no place.
func (t *FlownTrack) CSV() []byte {
	out, gaps := []byte("time,longitude,latitude,altitude_m,status,conforming,speed_m_s,track_deg,accuracy_m,gap_until\n"), t.Gaps
	addGap := func() {
		out = fmt.Appendf(out, "%s,,,,gap,,,,,%s\n", gaps[0].From.Format(time.RFC3339Nano), gaps[0].Until.Format(time.RFC3339Nano))
		gaps = gaps[1:]
	}
	number := func(value *float64) string {
		if value == nil {
			return ""
		}
		return strconv.FormatFloat(*value, 'f', -1, 64)
	}
	for _, p := range t.Points {
		if len(gaps) > 0 && gaps[0].From.Before(p.Time) {
			addGap()
		}
		out = fmt.Appendf(out, "%s,%s,%s,%s,%s,%t,%s,%s,%s,\n", p.Time.Format(time.RFC3339Nano), number(&p.Point[0]), number(&p.Point[1]), number(&p.AltitudeM),
			p.Status, p.Conforming, number(p.SpeedMS), number(p.TrackDeg), number(p.AccuracyM))
	}
	for len(gaps) > 0 {
		addGap()
	}
	return out
}

// GeoJSON is a FeatureCollection with the track's other members. It has a line, or a lone point, for each
// stretch that has no gap, has one verdict and does not cross the antimeridian.
func (t *FlownTrack) GeoJSON() []byte {
	type object = map[string]any
	features := []object{}
	for rest := t.Points; len(rest) > 0; {
		var places [][3]float64
		var times []time.Time
		for i, p := range rest {
			if i > 0 && t.breaksBetween(rest[i-1], p) {
				break
			}
			places, times = append(places, [3]float64{p.Point[0], p.Point[1], p.AltitudeM}), append(times, p.Time)
		}
		geometry := object{"type": "LineString", "coordinates": places}
		if len(places) == 1 {
			geometry = object{"type": "Point", "coordinates": places[0]}
		}
		features = append(features, object{"type": "Feature", "geometry": geometry, "properties": object{"conforming": rest[0].Conforming, "times": times}})
		rest = rest[len(places):]
	}
	text, _ := json.Marshal(object{ // Its numbers are finite.
		"type": "FeatureCollection", "features": features,
		"reservation": t.Reservation, "gaps": t.Gaps, "unheard": append([]string{}, t.Unheard...), "conformance": t.Conformance,
	})
	return append(text, '\n')
}

func (t *FlownTrack) breaksBetween(a, b FlownPoint) bool {
	_, gap := slices.BinarySearchFunc(t.Gaps, b.Time, func(g Gap, at time.Time) int { return g.Until.Compare(at) })
	east := b.Point[0] - a.Point[0]
	return gap || a.Conforming != b.Conforming || max(east, -east) > 180
}
