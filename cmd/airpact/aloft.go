package main

// This file holds the commands for a flight from its take-off to its landing.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

func activateCommand() *cobra.Command {
	var certified bool
	var token string
	cmd := stepCommand("activate ID", "Say that a flight is about to take off", func(c *client.Client, ctx context.Context, id string) (*client.Flight, error) {
		if certified {
			c = c.WithCertified()
		}
		return c.ActivateVersion(ctx, id, token)
	})
	cmd.Flags().StringVar(&token, "token", "", "activate only the version with this `TOKEN`, as a flight that is shifted or undone needs")
	cmd.Flags().BoolVar(&certified, "certified", false, "take no answer that only a bare majority of providers holds")
	return cmd
}

func endCommand() *cobra.Command {
	return stepCommand("end ID", "Say that a flight has landed, and free the rest of its sky", (*client.Client).End)
}

func exitCommand() *cobra.Command {
	return stepCommand("exit ID", "Take the way out of a restriction or a hazard that has caught a flight's drone", (*client.Client).Exit)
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
		o       operator
		report  client.Position
		at      []float64
		heights heightFlags
	)
	cmd := &cobra.Command{
		Use:               "report ID",
		Short:             "Report where a flight's drone is, and give back what it has flown",
		Example:           "  airpact report order-7 --at=-97.02,38.51,430 --above sea_level --status ground\n  airpact report order-7 --at=-97.02,38.51,520 --give-back --time-margin 5",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: o.completeFlights,
	}
	cmd.Flags().Func("at", "the drone's `LNG,LAT,ALTITUDE`, in metres above the ellipsoid or as --above says", setNumbers(&at, 3))
	heights.register(cmd)
	cmd.Flags().StringVar(&report.Status, "status", client.StatusAirborne, "airborne, ground if the drone has landed or has not yet taken off, or parked if it is also disarmed")
	cmd.Flags().Uint16Var(&report.Source, "source", 0, "your `number` for the reporting device: only its own later reports free its places")
	_ = cmd.RegisterFlagCompletionFunc("status", cobra.FixedCompletions([]string{client.StatusAirborne, client.StatusGround, client.StatusParked}, cobra.ShellCompDirectiveNoFileComp))
	cmd.Flags().Func("time", "the `time` at which the drone was there (default now)", setMoment(&report.Time))
	cmd.Flags().Func("speed", "the drone's speed over the ground, in `metres` a second", setNumber(&report.SpeedMS))
	cmd.Flags().Func("track", "the drone's course, in `degrees` clockwise from true north", setNumber(&report.TrackDeg))
	cmd.Flags().Func("accuracy", "how many `metres` the drone may be from --at", setNumber(&report.AccuracyM))
	cmd.Flags().BoolVar(&report.GiveBack, "give-back", false, "free the volumes that are behind the drone")
	cmd.Flags().Float64Var(&report.TimeMarginS, "time-margin", 0, "with --give-back, the `seconds` early or late to allow from here on")
	requireFlags(cmd, "at")
	return o.command(cmd, func(ctx context.Context, args []string) error {
		report.Point, report.AltitudeM, report.Datum = client.LngLat{at[0], at[1]}, at[2], &heights.given
		report.Time = cmp.Or(report.Time, time.Now()).UTC()
		result, err := o.client.ReportPosition(ctx, args[0], report)
		switch {
		case errors.Is(err, client.ErrOutcomeUnknown): // With a new time, this position would outdate the drone's later ones.
			return &unsettledError{err, "It may be reported", "--time " + report.Time.Format(time.RFC3339Nano)}
		case err != nil:
			return err
		case o.asJSON:
			return o.json(result)
		case report.Status == client.StatusGround, report.Status == client.StatusParked:
			o.sayf("The drone is on the ground. The flight is %s.", result.State)
		case result.Conforming:
			o.sayf("The drone is inside its plan. The flight is %s.", result.State)
		case result.Deviation != nil:
			o.sayf("The drone is outside its plan: %s. The flight is %s.", sayDeviation(result.Deviation), result.State)
		default:
			o.sayf("The drone is outside its plan. The flight is %s.", result.State)
		}
		return nil
	})
}

func sayDeviation(d *client.Deviation) string {
	var parts []string
	for _, part := range []struct {
		amount float64
		words  string
	}{{d.OutsideM, "m to one side"}, {d.AboveM, "m too high"}, {d.BelowM, "m too low"}, {d.EarlyS, "s early"}, {d.LateS, "s late"}} {
		if part.amount > 0 {
			parts = append(parts, fmt.Sprintf("%.1f %s", part.amount, part.words))
		}
	}
	return fmt.Sprintf("%s for volume %d", strings.Join(parts, " and "), d.Volume)
}
