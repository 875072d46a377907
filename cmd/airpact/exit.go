package main

// This file holds the commands for a drone that has been caught: its operator's, and the authority's.

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

func exitCommand() *cobra.Command {
	var (
		o               operator
		wish            client.ExitRequest
		land, certified bool
	)
	cmd := &cobra.Command{
		Use:   "exit ID",
		Short: "Get a drone out of the restriction, hazard or higher priority that has caught it",
		Long: `Replace a caught drone's plan by the quickest exit that is clear of other flights, or by a landing
if there is none, and print the waypoints to fly. An exit ends in a hover just outside.`,
		Example:           "  airpact exit order-7 --dry-run\n  airpact exit order-7 --land",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: o.completeFlights,
	}
	cmd.Flags().BoolVar(&land, "land", false, "land where the drone is")
	cmd.Flags().BoolVar(&wish.DryRun, "dry-run", false, "only show the way out")
	cmd.Flags().Func("speed", "the speed over the ground, in `m/s`; by default the route's, or 10", setNumber(&wish.SpeedMS))
	cmd.Flags().Func("climb", "the speed up and down, in `m/s`; by default the route's, or 3", setNumber(&wish.ClimbMS))
	cmd.Flags().BoolVar(&certified, "certified", false, "take no answer that only a bare majority of providers holds")
	return o.mapCommand(cmd, func(ctx context.Context, args []string) error {
		if land {
			wish.Kind = client.WayLanding
		}
		if certified {
			o.client = o.client.WithCertified()
		}
		flight, err := o.client.Exit(ctx, args[0], wish)
		if err != nil {
			return err
		}
		return o.showFlight(flight)
	})
}

// wayOutRows returns the rows that show a flight's way out, which may be nil.
func wayOutRows(flight string, way *client.WayOut) (rows [][]string) {
	if way == nil {
		return nil
	}
	rows = [][]string{{"Way out", wayOutWords(flight, way)}}
	for _, at := range way.Waypoints {
		rows = append(rows, []string{"Waypoint", fmt.Sprintf("%.6f,%.6f at %.0f m above the ellipsoid", at[0], at[1], at[2])})
	}
	return rows
}

func wayOutWords(flight string, way *client.WayOut) string {
	words := fmt.Sprintf("fly %.0f m at %g m/s, then hover for up to %g s", way.DistanceM, way.SpeedMS, way.HoverS)
	if way.Kind == client.WayLanding {
		words = "land straight down"
	} else if climbM := way.Waypoints[len(way.Waypoints)-1][2] - way.Waypoints[0][2]; climbM > 0 {
		words = fmt.Sprintf("climb %.0f m, %s", climbM, words)
	}
	if way.Taken {
		return "cleared: " + words
	}
	return fmt.Sprintf("offered: %s; 'airpact exit %s' takes it", words, flight)
}

func insideCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "inside RESTRICTION", Short: "List the drones that may be in a restriction now", Args: cobra.ExactArgs(1)}
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		inside, err := o.client.Inside(ctx, args[0])
		if err != nil {
			return err
		}
		return o.show(client.InsideList{Inside: inside}, nil, func() {
			if len(inside) == 0 {
				o.sayf("No drone is known to be inside.")
				return
			}
			rows := [][]string{{"RESERVATION", "PROVIDER", "PRIORITY", "STATE", "STATUS", "OUT BY", "LAST SEEN NEAR"}}
			for _, in := range inside {
				until, seen := "unknown", "no report"
				if !in.Until.IsZero() {
					until = utc(in.Until)
				}
				if at := in.Seen; at != nil {
					seen = fmt.Sprintf("%g,%g at %s", at.Point[0], at.Point[1], utc(at.Time))
				}
				rows = append(rows, []string{in.Reservation, in.Provider, strconv.Itoa(in.Priority), in.State, in.Status, until, seen})
			}
			o.table(rows)
		})
	})
}
