package main

// This file holds the commands for a flight from its take-off to its landing.

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

func activateCommand() *cobra.Command {
	var certified bool
	cmd := stepCommand("activate ID", "Say that a flight is about to take off", func(c *client.Client, ctx context.Context, id string) (*client.Flight, error) {
		if certified {
			c = c.WithCertified()
		}
		return c.Activate(ctx, id)
	})
	cmd.Flags().BoolVar(&certified, "certified", false, "take no answer that only a bare majority of providers holds")
	return cmd
}

func endCommand() *cobra.Command {
	return stepCommand("end ID", "Say that a flight has landed, and free the rest of its sky", (*client.Client).End)
}

func stepCommand(use, short string, step func(*client.Client, context.Context, string) (*client.Flight, error)) *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1), ValidArgsFunction: o.completeFlights}
	return o.mapCommand(cmd, func(ctx context.Context, args []string) error {
		flight, err := step(o.client, ctx, args[0])
		if err != nil {
			return err
		}
		return o.showFlight(flight)
	})
}

func reportCommand() *cobra.Command {
	var (
		o      operator
		report client.Position
		at     []float64
	)
	cmd := &cobra.Command{
		Use:               "report ID",
		Short:             "Report where a flight's drone is, and give back what it has flown",
		Example:           "  airpact report order-7 --at=-97.02,38.51,520 --give-back --time-margin 5",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: o.completeFlights,
	}
	cmd.Flags().Func("at", "the drone's `LNG,LAT,ALTITUDE`, in metres above the ellipsoid", setNumbers(&at, 3))
	cmd.Flags().BoolVar(&report.GiveBack, "give-back", false, "free the volumes that are behind the drone")
	cmd.Flags().Float64Var(&report.TimeMarginS, "time-margin", 0, "with --give-back, the `seconds` early or late to allow from here on")
	requireFlags(cmd, "at")
	return o.command(cmd, func(ctx context.Context, args []string) error {
		report.Point, report.AltitudeM = client.LngLat{at[0], at[1]}, at[2]
		result, err := o.client.ReportPosition(ctx, args[0], report)
		switch {
		case err != nil:
			return err
		case o.asJSON:
			return o.json(result)
		case result.Conforming:
			o.sayf("The drone is inside its plan. The flight is %s.", result.State)
		default:
			o.sayf("The drone is outside its plan. The flight is %s.", result.State)
		}
		return nil
	})
}
