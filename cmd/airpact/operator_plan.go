package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/route"
)

// planFlags describe a flight's plan.
type planFlags struct {
	route    route.Request
	via      []string
	depart   string
	details  string
	priority int
	delay    time.Duration
	// routeFlags maps each option of a route to its flag.
	routeFlags map[string]string
	cmd        *cobra.Command
}

func (f *planFlags) register(cmd *cobra.Command) {
	f.cmd, f.routeFlags = cmd, map[string]string{"waypoints": "via", "depart": "depart", "home": "home", "ground_m": "ground"}
	flags, r := cmd.Flags(), &f.route
	flags.StringArrayVar(&f.via, "via", nil, "a waypoint, in place of a file: `LNG,LAT[,ALTITUDE]`; repeat it")
	flags.StringVar(&f.depart, "depart", "now", "the departure `TIME`: now, +10m or 2027-03-01T17:00:00Z")
	flags.DurationVar(&f.delay, "delay-up-to", 0, "accept the earliest clear departure within this long")
	flags.IntVar(&f.priority, "priority", 0, "the flight's priority")
	flags.StringVar(&f.details, "details", "", "a `JSON` object, which only your provider sees")
	for _, n := range []struct {
		option, flag string
		value        **float64
		usage        string
	}{
		{"speed_m_s", "speed", &r.SpeedMS, "speed over the ground, in `m/s`"},
		{"climb_m_s", "climb", &r.ClimbMS, "speed of climb, in `m/s`"},
		{"descent_m_s", "descent", &r.DescentMS, "speed of descent, in `m/s`; by default that of climb"},
		{"duration_s", "duration", &r.DurationS, "the most `seconds` that a mission with an endless loop lasts"},
		{"altitude_m", "altitude", &r.AltitudeM, "for waypoints that have none: `metres` above the WGS84 ellipsoid"},
		{"geoid_m", "geoid", &r.GeoidM, "sea level there, in `metres` above the ellipsoid"},
		{"home_altitude_m", "home-altitude", &r.HomeAltitudeM, "the take-off point, in `metres` above the ellipsoid"},
		{"return_altitude_m", "return-altitude", &r.ReturnAltitudeM, "the height of a return to launch, in `metres` above home"},
		{"loiter_radius_m", "loiter-radius", &r.LoiterRadiusM, "the aircraft's own radius, in `metres`; 0 if it hovers"},
		{"margin_m", "margin", &r.MarginM, fmt.Sprintf("`metres` to each side (default %v)", route.DefaultMarginM)},
		{"vertical_margin_m", "vertical-margin", &r.VerticalMarginM, fmt.Sprintf("`metres` above and below (default %v)", route.DefaultVerticalMarginM)},
		{"time_margin_s", "time-margin", &r.TimeMarginS, fmt.Sprintf("`seconds` early or late (default %v)", route.DefaultTimeMarginS)},
		{"speed_tolerance", "speed-tolerance", &r.SpeedTolerance, fmt.Sprintf("the `share` by which a speed may differ (default %v)", route.DefaultSpeedTolerance)},
		{"slice_s", "slice", &r.SliceS, fmt.Sprintf("`seconds` of flight in one volume (default %v)", route.DefaultSliceS)},
	} {
		f.routeFlags[n.option] = n.flag
		flags.Func(n.flag, n.usage, setNumber(n.value))
	}
	flags.Func("home", "the take-off point: `LNG,LAT`", setNumbers(&r.Home, 2))
	flags.Func("ground", "the terrain under the route, in metres above the ellipsoid: `LOWEST,HIGHEST`", setNumbers(&r.GroundM, 2))
}

// request makes volumes here, so that a route's errors can name flags.
func (f *planFlags) request(args []string) (plan client.FlightRequest, err error) {
	switch {
	case (len(args) == 0) == (len(f.via) == 0):
		return plan, fmt.Errorf("give a plan file or --via waypoints, one or the other; see '%s --help'", f.cmd.CommandPath())
	case len(args) > 0:
		err = f.readFile(args[0], &plan)
	}
	if err == nil && plan.Volumes == nil {
		plan.Volumes, err = f.cover()
	}
	if f.cmd.Flags().Changed("priority") {
		plan.Priority = f.priority
	}
	if f.cmd.Flags().Changed("delay-up-to") {
		plan.DelayUpToS = f.delay.Seconds()
	}
	if f.details != "" {
		if plan.Details = json.RawMessage(f.details); !json.Valid(plan.Details) {
			return plan, errors.New(`--details must be a JSON object, such as '{"payload": "insulin"}'`)
		}
	}
	return plan, err
}

// readFile takes a route's file, or the body of a request that has volumes already.
func (f *planFlags) readFile(path string, plan *client.FlightRequest) error {
	in := f.cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		in = file
	}
	text, err := io.ReadAll(io.LimitReader(in, route.MaxFileBytes+1))
	if err != nil {
		return err
	} else if len(text) == 0 || len(text) > route.MaxFileBytes {
		return fmt.Errorf("%s must hold a plan of at most %d MiB", path, route.MaxFileBytes>>20)
	}
	var probe struct{ Volumes json.RawMessage }
	body := bytes.TrimPrefix(text, []byte("\ufeff"))
	if _ = json.Unmarshal(body, &probe); probe.Volumes == nil {
		f.route.File = string(text)
		return nil
	}
	for _, flag := range f.routeFlags {
		if f.cmd.Flags().Changed(flag) {
			return fmt.Errorf("--%s is for routes, and %s has volumes already", flag, path)
		}
	}
	if err := readVolumes(body, plan); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// readVolumes refuses what Go's types would quietly turn into zero or drop.
func readVolumes(body []byte, plan *client.FlightRequest) error {
	var given struct {
		Volumes []struct {
			client.Area
			Polygon [][]*float64
			Circle  *struct{ Center []*float64 }
		}
	}
	strict := json.NewDecoder(bytes.NewReader(body))
	strict.DisallowUnknownFields()
	if err := cmp.Or(strict.Decode(plan), json.Unmarshal(body, &given)); err != nil {
		return err
	}
	for i, v := range given.Volumes {
		if v.Circle != nil {
			v.Polygon = append(v.Polygon, v.Circle.Center)
		}
		malformed := slices.ContainsFunc(v.Polygon, func(at []*float64) bool { return len(at) != 2 || slices.Contains(at, nil) })
		if malformed || v.FloorM == nil || v.CeilingM == nil || v.Start.IsZero() || v.End.IsZero() {
			return fmt.Errorf("volumes[%d] needs floor_m, ceiling_m, start, end, and positions as [lng, lat]", i)
		}
	}
	if len(plan.Volumes) == 0 {
		return errors.New("volumes is empty")
	}
	return nil
}

func (f *planFlags) cover() (volumes []client.Volume, err error) {
	if f.route.Depart, err = parseMoment(f.depart); err != nil {
		return nil, fmt.Errorf("--depart %w", err)
	}
	for _, text := range f.via {
		waypoint, err := parseNumbers(text, 2, 3)
		if err != nil {
			return nil, fmt.Errorf("--via %s: %w, as in --via=-97.01,38.52,450", text, err)
		}
		f.route.Waypoints = append(f.route.Waypoints, waypoint)
	}
	plan, err := route.Plan(&f.route)
	if err != nil {
		return nil, f.inFlags(err)
	}
	volumes = make([]client.Volume, plan.Len())
	for i := 0; i < len(volumes) && err == nil; i++ {
		err = json.Unmarshal(plan.AppendVolumeJSON(nil, i), &volumes[i])
	}
	return volumes, err
}

// inFlags words a route's error for the command line.
func (f *planFlags) inFlags(err error) error {
	if missing, ok := errors.AsType[*route.Missing](err); ok {
		text := "this route needs more options:"
		for _, need := range missing.Needs {
			text += fmt.Sprintf("\n  --%-16s %s", f.routeFlags[need.Option], need.Why)
		}
		return errors.New(text)
	}
	if field, ok := errors.AsType[*geo.FieldError](err); ok {
		if flag := f.routeFlags[strings.TrimPrefix(field.Field, "route.")]; flag != "" {
			return fmt.Errorf("--%s %s", flag, field.Problem)
		}
	}
	return err
}

func parseMoment(text string) (time.Time, error) {
	now := time.Now().Truncate(time.Second)
	if text == "now" {
		return now, nil
	}
	if offset, err := time.ParseDuration(text); err == nil {
		return now.Add(offset), nil
	}
	moment, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1))
	if err != nil {
		return moment, errors.New("must be now, a time from now such as +10m, or a time with its zone such as 2027-03-01T17:00:00Z")
	}
	return moment, nil
}

func parseNumbers(text string, fewest, most int) (numbers []float64, err error) {
	for part := range strings.SplitSeq(text, ",") {
		number, err := strconv.ParseFloat(strings.TrimSpace(part), 64)
		if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
			return nil, fmt.Errorf("%q is not a number", part)
		}
		numbers = append(numbers, number)
	}
	if len(numbers) < fewest || len(numbers) > most {
		return nil, fmt.Errorf("%d numbers are given, and it takes %d", len(numbers), min(max(len(numbers), fewest), most))
	}
	return numbers, nil
}

func setNumbers(into *[]float64, count int) func(string) error {
	return func(text string) (err error) {
		*into, err = parseNumbers(text, count, count)
		return err
	}
}

// setNumber leaves a number nil until its flag is given.
func setNumber(into **float64) func(string) error {
	return func(text string) error {
		numbers, err := parseNumbers(text, 1, 1)
		if err == nil {
			*into = &numbers[0]
		}
		return err
	}
}
