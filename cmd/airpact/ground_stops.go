package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

func groundStopsCommand() *cobra.Command {
	var o operator
	cmd := o.command(&cobra.Command{
		Use:   "ground-stops",
		Short: "List where your provider refuses take-offs, or make it refuse them",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, _ []string) error {
		list, err := o.client.GroundStops(ctx)
		if err != nil {
			return err
		}
		return o.show(list, nil, func() { o.stopTable(list.GroundStops...) })
	})
	cmd.AddCommand(putGroundStopCommand(), liftGroundStopCommand())
	return cmd
}

func putGroundStopCommand() *cobra.Command {
	var (
		o     operator
		where areaFlags
		stop  client.GroundStop
	)
	cmd := &cobra.Command{
		Use:   "put ID",
		Short: "Refuse to activate every operator's ordinary flights in an area for a while",
		Long: `Refuse to activate each flight that has no priority, and has a volume in an area during a period.
With no area, the stop holds everywhere. It moves nothing, and stops no flight that is activated already.`,
		Example: `  airpact ground-stops put squall --near=-97,38.5 --radius 6000 --until +20m --reason "squall line"`,
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&stop.Reason, "reason", "", "what operators are told")
	where.register(cmd, &o.heights)
	_ = cmd.MarkFlagRequired("until")
	return o.providerCommand(cmd, func(ctx context.Context, args []string) (err error) {
		if stop.Area, err = where.one(ctx, o.client); err != nil {
			return err
		}
		stop.Start, stop.End = where.area.Start, where.area.End
		made, err := o.client.PutGroundStop(ctx, args[0], stop)
		if errors.Is(err, client.ErrOutcomeUnknown) {
			return &unsettledError{err, "It may be in force", strings.TrimSpace(timeFlag("from", stop.Start) + timeFlag("until", stop.End))}
		} else if err != nil {
			return err
		}
		return o.show(made, nil, func() { o.stopTable(*made) })
	})
}

func liftGroundStopCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "lift ID", Short: "Lift a ground stop", Args: cobra.ExactArgs(1)}
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		if err := o.client.LiftGroundStop(ctx, args[0]); err != nil {
			return err
		}
		return o.show(struct{}{}, nil, func() { o.sayf("Lifted %s.", args[0]) })
	})
}

func (o *operator) stopTable(stops ...client.GroundStop) {
	if len(stops) == 0 {
		o.sayf("There is no ground stop.")
		return
	}
	rows := [][]string{{"STOP", "WHERE", "FROM", "UNTIL", "REASON"}}
	for _, s := range stops {
		where, from := "everywhere", "at once"
		if s.Area != nil && s.Area.Circle != nil {
			where = fmt.Sprintf("%g m round %g,%g", s.Area.Circle.RadiusM, s.Area.Circle.Center[0], s.Area.Circle.Center[1])
		} else if s.Area != nil {
			where = fmt.Sprintf("a polygon of %d corners", len(s.Area.Polygon))
		}
		if !s.Start.IsZero() {
			from = utc(s.Start)
		}
		rows = append(rows, []string{s.ID, where + heightsHeld(s.Area), from, utc(s.End), cmp.Or(s.Reason, "-")})
	}
	o.table(rows)
}

// heightsHeld names a stop's floor and ceiling, since one that was meant as above the ground may be wholly beneath it.
func heightsHeld(area *client.Area) string {
	if area == nil || area.FloorM == nil && area.CeilingM == nil {
		return ""
	}
	text := ", but ONLY"
	if area.FloorM != nil {
		text += fmt.Sprintf(" from %.0f m", *area.FloorM)
	}
	if area.CeilingM != nil {
		text += fmt.Sprintf(" up to %.0f m", *area.CeilingM)
	}
	return text + " above the ellipsoid"
}
