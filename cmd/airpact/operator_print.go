package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/paulmach/orb"
	orbgeo "github.com/paulmach/orb/geo"
	"github.com/paulmach/orb/geojson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	circleSides = 64
	timeLayout  = "2006-01-02 15:04:05Z"
)

// printer writes a command's answer. Every method passes its text through plain.
type printer struct {
	out               io.Writer
	asJSON, asGeoJSON bool
}

// plain escapes whatever a terminal might obey or hide, as JSON does, so JSON keeps its meaning.
func plain(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		return text
	}
	var out strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) && !unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.Encode([]rune{r}) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	return out.String()
}

// checkedWriter remembers its first failure, so that no print need be checked.
type checkedWriter struct {
	to  io.Writer
	err error
}

func (w *checkedWriter) Write(text []byte) (int, error) {
	n, err := w.to.Write(text)
	w.err = cmp.Or(w.err, err)
	return n, err
}

// failure returns why something that was printed could not be written, or nil.
func (p *printer) failure() error {
	if out, ok := p.out.(*checkedWriter); ok {
		return out.err
	}
	return nil
}

func (p *printer) sayf(format string, args ...any) {
	fmt.Fprintln(p.out, plain(fmt.Sprintf(format, args...)))
}

func (p *printer) table(rows [][]string) {
	table := tabwriter.NewWriter(p.out, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for i := range row {
			row[i] = plain(row[i])
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush()
}

// json prints a value on one line.
func (p *printer) json(value any) error {
	text, err := json.Marshal(value)
	if err == nil {
		_, err = fmt.Fprintln(p.out, plain(string(text)))
	}
	return err
}

// show prints an answer in the form that was asked for.
func (p *printer) show(value any, shapes func(*features), forPeople func()) error {
	switch {
	case p.asJSON:
		return p.json(value)
	case p.asGeoJSON:
		all := features{geojson.NewFeatureCollection()}
		shapes(&all)
		return p.json(all.FeatureCollection)
	}
	forPeople()
	return nil
}

func (p *printer) reservations(list []client.Reservation) {
	rows := [][]string{{"RESERVATION", "KIND", "PROVIDER", "STATE", "PRIORITY", "FROM", "UNTIL", "ALTITUDE"}}
	for _, r := range list {
		rows = append(rows, append([]string{r.ID, r.Kind, r.Provider, r.State, strconv.Itoa(r.Priority)}, extentOf(r.Volumes).cells()...))
	}
	p.table(rows)
	p.notices(list)
	for _, r := range list {
		p.assurance(r.Assurance)
	}
}

// assurance warns of a write that may yet be undone.
func (p *printer) assurance(tier string) {
	if tier == client.Majority {
		p.sayf("Only a bare majority holds this, so a dishonest provider could undo it. Check it again once 'airpact status' shows that the pool certifies.")
	}
}

// extent is the times and altitudes that some volumes span.
type extent struct {
	start, end       time.Time
	floorM, ceilingM float64
	above            string
}

func extentOf(volumes []client.Volume) extent {
	e := extent{floorM: math.Inf(1), ceilingM: math.Inf(-1)}
	for i, v := range volumes {
		if i == 0 || v.Start.Before(e.start) {
			e.start = v.Start
		}
		if v.End.After(e.end) {
			e.end = v.End
		}
		if i == 0 {
			e.above = aboveWords(v.Datum)
		} else if e.above != aboveWords(v.Datum) {
			e.above = " above various surfaces (see --json)"
		}
		e.floorM, e.ceilingM = min(e.floorM, v.FloorM), max(e.ceilingM, v.CeilingM)
	}
	return e
}

func (e extent) cells() []string {
	until := utc(e.end)
	if e.end.UnixMicro() >= index.NoEnd {
		until = "lifted"
	}
	return []string{utc(e.start), until, fmt.Sprintf("%.0f to %.0f m%s", e.floorM, e.ceilingM, e.above)}
}

func utc(t time.Time) string { return t.UTC().Format(timeLayout) }

func inSeconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

type features struct{ *geojson.FeatureCollection }

func (f *features) addVolumes(volumes []client.Volume, shared geojson.Properties) {
	for _, v := range volumes {
		feature := geojson.NewFeature(orb.Polygon{ringOf(v)})
		feature.Properties = shared.Clone()
		feature.Properties["floor_m"], feature.Properties["ceiling_m"] = v.FloorM, v.CeilingM
		feature.Properties["start"], feature.Properties["end"] = v.Start, v.End
		if v.Datum != nil {
			feature.Properties["above"] = v.Above
		}
		if v.Circle != nil {
			feature.Properties["circle"] = v.Circle
		}
		f.Append(feature)
	}
}

func (f *features) addReservations(list []client.Reservation) {
	for _, r := range list {
		f.addVolumes(r.Volumes, geojson.Properties{"reservation": r.ID, "kind": r.Kind, "provider": r.Provider, "state": r.State, "priority": r.Priority})
	}
}

func (f *features) addFlights(list ...client.Flight) {
	for _, flight := range list {
		f.addVolumes(flight.Volumes, geojson.Properties{
			"flight": flight.ID, "reservation": flight.Reservation, "kind": "flight", "state": flight.State, "priority": flight.Priority,
		})
	}
}

// ringOf is closed and anticlockwise, as GeoJSON asks. GeoJSON has no circle, so a polygon stands for one.
func ringOf(v client.Volume) (ring orb.Ring) {
	for _, at := range v.Polygon {
		ring = append(ring, at)
	}
	for i := 0; v.Circle != nil && i < circleSides; i++ {
		ring = append(ring, orbgeo.PointAtBearingAndDistance(v.Circle.Center, 360*float64(i)/circleSides, v.Circle.RadiusM))
	}
	if len(ring) > 0 && !ring.Closed() {
		ring = append(ring, ring[0])
	}
	if len(ring) > 0 && ring.Orientation() == orb.CW {
		ring.Reverse()
	}
	return ring
}
