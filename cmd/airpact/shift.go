package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

func shiftCommand() *cobra.Command {
	var (
		o       operator
		where   areaFlags
		id      string
		by      time.Duration
		request client.ShiftRequest
	)
	cmd := &cobra.Command{
		Use:   "shift [FLIGHT...]",
		Short: "Move many flights by the same time, or cancel them",
		Long: `Move your flights by the same time, or cancel them. Choose them by their ids, or by where and when they fly.
They keep their pads and their order. One that cannot move keeps its plan, and the command then fails.

It is safe to run this again with the same --id: no flight moves twice. A repeat must choose by the
same times, so in place of now or +2h, give it the times that the first run printed.`,
		Example: `  airpact shift --id squall --by 20m --near=-97,38.5 --radius 6000
  airpact shift --id fog --cancel --until +2h
  airpact shift --id sooner --by=-10m order-7 order-8`,
		ValidArgsFunction: o.completeFlights,
	}
	flags := cmd.Flags()
	flags.StringVar(&id, "id", "", "your own `name` for this shift")
	flags.DurationVar(&by, "by", 0, "how much later the flights are to be, or with a minus, how much earlier")
	flags.BoolVar(&request.Cancel, "cancel", false, "cancel them instead")
	certified := flags.Bool("certified", false, "take no answer that only a bare majority of providers holds")
	_ = cmd.MarkFlagRequired("id")
	cmd.MarkFlagsOneRequired("by", "cancel")
	cmd.MarkFlagsMutuallyExclusive("by", "cancel")
	where.register(cmd, &o.heights)
	return o.command(cmd, func(ctx context.Context, flights []string) (err error) {
		if request.Area, err = where.one(ctx, o.client); err != nil {
			return err
		}
		if len(flights) > 0 {
			request.Flights = flights
		}
		request.ByS, request.Start, request.End = by.Seconds(), where.area.Start, where.area.End
		// A time such as +2h is another time in a repeat, which would be refused as another shift.
		if times := timeFlag("from", request.Start) + timeFlag("until", request.End); times != "" {
			cmd.PrintErrln("To repeat this shift, give" + times)
		}
		if *certified {
			o.client = o.client.WithCertified()
		}
		shift, err := o.client.Shift(ctx, id, request)
		if err != nil {
			return err
		}
		return cmp.Or(o.show(shift, nil, func() { o.sayShift(shift, by) }), leftBehind(shift))
	})
}

// leftBehind returns an error unless a shift has done all that it was asked to.
func leftBehind(shift *client.Shift) (err error) {
	if len(shift.Kept) > 0 {
		err = fmt.Errorf("%d of %d flights are as they were", len(shift.Kept), len(shift.Kept)+len(shift.Done))
	}
	if len(shift.Unnamed) > 0 {
		err = errors.Join(err, fmt.Errorf("the provider has lost the names of %d flights there, which may be yours and are as they were; "+
			"give their ids to another shift", len(shift.Unnamed)))
	}
	return err
}

func timeFlag(name string, t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return fmt.Sprintf(" --%s %s", name, t.UTC().Format(time.RFC3339Nano))
}

func (o *operator) sayShift(shift *client.Shift, by time.Duration) {
	if by == 0 {
		o.sayf("Flights cancelled: %d.", len(shift.Done))
	} else {
		o.sayf("Flights moved by %v: %d.", by, len(shift.Done))
	}
	if shift.Assurance == client.Majority {
		o.sayf("That is not certified, so a dishonest provider could undo it.")
	}
	rows := [][]string{{"KEPT", "BEHIND", "WHY"}}
	for _, f := range shift.Kept {
		rows = append(rows, []string{f.ID, cmp.Or(f.Behind, f.BlockedBy), f.Error.Message})
	}
	if len(shift.Kept) > 0 {
		o.table(rows)
	}
}

// one returns the one place that the flags name, at all times, or nil if they name none.
func (f *areaFlags) one(ctx context.Context, c *client.Client) (*client.Area, error) {
	if f.near == nil && f.bbox == nil {
		if cmp.Or(f.radiusM, f.area.FloorM, f.area.CeilingM) != nil {
			return nil, errors.New("--radius needs --near, and --floor and --ceiling need that or --bbox")
		}
		return nil, nil
	}
	areas, err := f.resolve(ctx, c)
	if err != nil {
		return nil, err
	} else if len(areas) > 1 {
		return nil, fmt.Errorf("--bbox may be at most %d° by %[1]d° here", pieceDegrees)
	}
	areas[0].Start, areas[0].End = time.Time{}, time.Time{}
	return &areas[0], nil
}
