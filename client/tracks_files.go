package client

// This file writes tracks and conformance for maps and spreadsheets.

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

const csvTime = "2006-01-02T15:04:05.000Z"

// csvText keeps a spreadsheet from reading a name such as @ops, -1 or 2E5 as a formula, a number or a date.
func csvText(name string) string { return "'" + name }

func csvNumber(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }

// WriteTracksCSV writes a row for each point and each gap, in the order of time for each flight. Names start with an apostrophe.
func WriteTracksCSV(w io.Writer, tracks ...*Track) error {
	rows := [][]string{{"time", "until", "what", "longitude", "latitude", "altitude_m", "leg", "source", "operator", "flight", "reservation", "unverified"}}
	for _, t := range tracks {
		first, names := len(rows), []string{csvText(t.Operator), csvText(t.Flight), t.Reservation}
		for i, leg := range t.Legs {
			for _, p := range leg.Points {
				what := "air"
				if p.OnGround {
					what = "ground"
				}
				place := []string{csvNumber(p.Point[0]), csvNumber(p.Point[1]), csvNumber(p.AltitudeM), strconv.Itoa(i + 1), strconv.Itoa(leg.Source)}
				rows = append(rows, slices.Concat([]string{p.Time.UTC().Format(csvTime), "", what}, place, names, []string{strconv.FormatBool(leg.Unverified)}))
			}
		}
		for _, gap := range t.Gaps {
			rows = append(rows, slices.Concat([]string{gap.From.UTC().Format(csvTime), gap.Until.UTC().Format(csvTime), "lost"}, make([]string, 5), names, []string{""}))
		}
		slices.SortStableFunc(rows[first:], func(a, b []string) int { return strings.Compare(a[0], b[0]) })
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// Features returns GeoJSON features: a line or a point for each leg, with its times, and one with no geometry for each gap.
func (t *Track) Features() []map[string]any {
	features := []map[string]any{}
	add := func(geometry any, properties map[string]any) {
		properties["reservation"], properties["operator"], properties["flight"] = t.Reservation, t.Operator, t.Flight
		features = append(features, map[string]any{"type": "Feature", "geometry": geometry, "properties": properties})
	}
	for _, leg := range t.Legs {
		var places [][3]float64
		var times []time.Time
		var onGround []bool
		for _, p := range leg.Points {
			places, times, onGround = append(places, [3]float64{p.Point[0], p.Point[1], p.AltitudeM}), append(times, p.Time), append(onGround, p.OnGround)
		}
		geometry := map[string]any{"type": "LineString", "coordinates": places}
		if len(places) == 1 {
			geometry = map[string]any{"type": "Point", "coordinates": places[0]}
		}
		add(geometry, map[string]any{"what": "track", "times": times, "on_ground": onGround, "source": leg.Source, "unverified": leg.Unverified, "error_m": t.ErrorM})
	}
	for _, gap := range t.Gaps {
		add(nil, map[string]any{"what": "lost", "from": gap.From, "until": gap.Until})
	}
	return features
}

// WriteGeoJSON writes a collection of its Features.
func (t *Track) WriteGeoJSON(w io.Writer) error {
	return json.NewEncoder(w).Encode(map[string]any{"type": "FeatureCollection", "features": t.Features()})
}

// WriteCSV writes a row for each operator, and one for each time that was lost. Names start with an apostrophe.
func (c *ConformanceReport) WriteCSV(w io.Writer) error {
	rows := [][]string{{"from", "until", "what", "operator", "share", "conforming_s", "nonconforming_s", "contingent_s", "unknown_s"}}
	for _, o := range c.Operators {
		rows = append(rows, []string{
			c.From.UTC().Format(csvTime), c.Until.UTC().Format(csvTime), "operator", csvText(o.Operator),
			csvNumber(o.Share()), csvNumber(o.ConformingS), csvNumber(o.NonconformingS), csvNumber(o.ContingentS), csvNumber(o.UnknownS),
		})
	}
	for _, lost := range c.Lost {
		rows = append(rows, append([]string{lost.From.UTC().Format(csvTime), lost.Until.UTC().Format(csvTime), "lost"}, make([]string, 6)...))
	}
	return csv.NewWriter(w).WriteAll(rows)
}
