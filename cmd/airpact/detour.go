package main

// This file asks for a way round, and prints the one that was found or taken.

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

type detourFlags struct {
	extraM   *float64
	heightsM []float64
}

func (f *detourFlags) register(cmd *cobra.Command) {
	cmd.Flags().Func("detour-up-to", "if the route is blocked, accept a way round that is up to so many `metres` longer", setNumber(&f.extraM))
	cmd.Flags().Func("detour-heights", "the heights at which a detour may cruise: `LOWEST,HIGHEST`; by default the route's own", setNumbers(&f.heightsM, 2))
}

func (f *detourFlags) addTo(plan *client.FlightRequest) error {
	if f.extraM != nil {
		plan.Detour = &client.DetourRequest{ExtraM: *f.extraM, HeightsM: f.heightsM, Take: true}
	} else if f.heightsM != nil {
		return errors.New("--detour-heights needs --detour-up-to, which may be 0")
	}
	return nil
}

// sayDetour prints a detour, unless it is nil, after some words that lead into it.
func (o *operator) sayDetour(lead string, way *client.Detour) {
	if way == nil {
		return
	}
	length, when := fmt.Sprintf("%.0f m longer", way.ExtraM), "on time"
	if way.ExtraM < 0 {
		length = fmt.Sprintf("%.0f m shorter", -way.ExtraM)
	}
	if way.DelayS > 0 {
		when = fmt.Sprint(inSeconds(way.DelayS), " later")
	}
	o.sayf("%s It is %s, and departs %s.", lead, length, when)
	if way.Route.Waypoints != nil {
		o.sayf("Its waypoints: %s", waypointsText(way.Route.Waypoints))
	}
	for _, via := range way.Route.Via {
		o.sayf("Before the file's item %d, in place of %d of its waypoints: %s", via.Before, via.Replaces, waypointsText(via.Waypoints))
	}
}

func waypointsText(waypoints [][]float64) string {
	var all []string
	for _, at := range waypoints {
		var numbers []string
		for _, number := range at {
			numbers = append(numbers, strconv.FormatFloat(number, 'f', -1, 64))
		}
		all = append(all, strings.Join(numbers, ","))
	}
	return strings.Join(all, " ")
}
