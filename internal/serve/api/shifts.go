package api

// This file reads a shift, and the filter of a list of flights. Both choose flights by area and time.

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/shifts"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

type flightNamesInput []string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *flightNamesInput) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return readList(in, (*[]string)(list), client.MaxShifted)
}

type shiftInput struct {
	Flights flightNamesInput `json:"flights"`
	Area    *volumeInput     `json:"area"`
	Start   instant          `json:"start"`
	End     instant          `json:"end"`
	ByS     number           `json:"by_s"`
	Cancel  bool             `json:"cancel"`
}

func (s *Server) putShift(ctx context.Context, c *Call) error {
	var in shiftInput
	if err := c.Decode(&in); err != nil {
		return err
	}
	filter, err := c.whereAndWhen(in.Area, in.Start, in.End)
	request := shifts.Request{Flights: in.Flights, Filter: filter, ByUS: int64(math.Round(in.ByS.value * 1e6))}
	switch {
	case err != nil:
		return err
	case in.Flights == nil && filter.Area == nil && filter.During == nil:
		return invalid("flights", "is missing; choose the flights by their ids, or by area, start or end")
	case in.Cancel && in.ByS.given:
		return invalid("cancel", "cannot stand beside by_s; give one of them")
	case math.Abs(in.ByS.value) > float64(index.MaxShiftBy/1e6):
		return invalid("by_s", fmt.Sprintf("must be within %d seconds either way", index.MaxShiftBy/1e6))
	case !in.Cancel && request.ByUS == 0:
		return invalid("by_s", "must be a number of seconds other than 0, unless cancel is true")
	}
	if err := c.Costly(); err != nil {
		return err
	}
	answer, err := s.shifts.Shift(ctx, c.Caller, c.id(), request)
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, answer)
}

// whereAndWhen returns the filter for an area, which may be nil, and a period.
func (c *Call) whereAndWhen(area *volumeInput, start, end instant) (filter provider.Filter, err error) {
	during := provider.Period{Start: start.or(geo.Always), End: end.or(geo.Forever)}
	if during.Start >= during.End {
		return filter, invalid("end", "must be after start")
	}
	if start.given || end.given {
		filter.During = &during
	}
	if area != nil {
		filter.Area, err = area.area(c.server.config.Terrain)
	}
	return filter, err
}

// listingQuery are the parameters of a list of flights.
var listingQuery = []string{"page", "live", "limit", "state", "flag", "circle", "polygon", "start", "end", "volumes"}

func (c *Call) readFilter() (provider.Filter, error) {
	states, badStates := c.words("state", "accepted", "activated", "nonconforming", "contingent", "ended", "cancelled")
	flags, badFlags := c.words("flag", "outranked", "restriction", "hazard", client.FlagUndone, "any", "none")
	start, badStart := c.instant("start")
	end, badEnd := c.instant("end")
	area, badArea := c.outline()
	if err := cmp.Or(badStates, badFlags, badStart, badEnd, badArea); err != nil {
		return provider.Filter{}, err
	}
	filter, err := c.whereAndWhen(area, start, end)
	filter.States, filter.Flags = states, flags
	return filter, err
}

// items returns the parts of a query parameter between commas, or nil if it is not given.
func (c *Call) items(name string) []string {
	if !c.Query.Has(name) {
		return nil
	}
	return strings.Split(c.Query.Get(name), ",")
}

func (c *Call) words(name string, known ...string) ([]string, error) {
	words := c.items(name)
	if slices.ContainsFunc(words, func(word string) bool { return !slices.Contains(known, word) }) {
		return nil, invalid(name, "must be some of "+strings.Join(known, ","))
	}
	return words, nil
}

func (c *Call) instant(name string) (at instant, err error) {
	if !c.Query.Has(name) {
		return at, nil
	}
	parsed, err := time.Parse(time.RFC3339, c.Query.Get(name))
	if err != nil || at.set(parsed) != nil {
		return at, invalid(name, "must be "+aTime)
	}
	return at, nil
}

// outline reads the parameter circle or polygon. It returns nil if there is neither.
func (c *Call) outline() (*volumeInput, error) {
	name, form := "polygon", "must be the longitude and latitude of each corner, between commas"
	switch {
	case c.Query.Has("circle") && c.Query.Has("polygon"):
		return nil, invalid("circle", "cannot stand beside a polygon; give one of them")
	case c.Query.Has("circle"):
		name, form = "circle", "must be a longitude, a latitude and a radius in metres, between commas"
	case !c.Query.Has("polygon"):
		return nil, nil
	}
	var numbers []float64
	for _, item := range c.items(name) {
		n, err := strconv.ParseFloat(item, 64)
		if err != nil || math.IsNaN(n) || math.IsInf(n, 0) {
			return nil, invalid(name, form)
		}
		numbers = append(numbers, n)
	}
	if name == "circle" && len(numbers) == 3 {
		return &volumeInput{Circle: &circleInput{&point{Lng: numbers[0], Lat: numbers[1]}, number{numbers[2], true}}}, nil
	}
	if name == "circle" || len(numbers)%2 != 0 {
		return nil, invalid(name, form)
	}
	area := new(volumeInput)
	for corner := range slices.Chunk(numbers, 2) {
		area.Polygon = append(area.Polygon, point{Lng: corner[0], Lat: corner[1]})
	}
	return area, nil
}

// appendFlightBriefly leaves out the volumes.
func appendFlightBriefly(dst []byte, f *provider.Flight) []byte {
	return append(appendFlightBody(dst, f), '}')
}
