package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

func shiftCommand() *cobra.Command {
	var (
		o           operator
		where       areaFlags
		id          string
		by, further time.Duration
		request     client.ShiftRequest
	)
	cmd := &cobra.Command{
		Use:   "shift [FLIGHT...]",
		Short: "Move many flights by the same time, or cancel them",
		Long: `Move your flights by the same time, or cancel them. Choose them by their ids, or by where and when they fly.
They keep their pads and their order. One that is blocked keeps its plan, and the command then fails,
unless --delay-up-to or --cancel-blocked says what to do with it. To activate a flight that has moved, give its --token.

It is safe to run this again with the same --id: no flight moves twice. A repeat must choose by the
same times, so in place of now or +2h, give it the times that the first run printed.`,
		Example: `  airpact shift --id squall --by 20m --near=-97,38.5 --radius 6000
  airpact shift --id fog --cancel --until +2h --dry-run
  airpact shift --id hold --by 20m --delay-up-to 1h --as provider --operator '*' --from now
  airpact shift --id sooner --by=-10m order-7 order-8`,
		ValidArgsFunction: o.completeFlights,
	}
	flags := cmd.Flags()
	flags.StringVar(&id, "id", "", "your own `name` for this shift")
	flags.DurationVar(&by, "by", 0, "how much later the flights are to be, or with a minus, how much earlier")
	flags.BoolVar(&request.Cancel, "cancel", false, "cancel them instead")
	flags.DurationVar(&further, "delay-up-to", 0, "give a flight that is blocked the first clear slot up to this much later still")
	flags.BoolVar(&request.CancelBlocked, "cancel-blocked", false, "cancel a flight that is blocked")
	flags.StringVar(&request.Operator, "operator", "", "for the provider's credential: whose flights, or * for all")
	dryRun := flags.Bool("dry-run", false, "say which flights are blocked, and change nothing")
	certified := flags.Bool("certified", false, "take no answer that only a bare majority of providers holds")
	cmd.MarkFlagsOneRequired("id", "dry-run")
	cmd.MarkFlagsMutuallyExclusive("cancel", "delay-up-to", "cancel-blocked")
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
		request.DelayUpToS = further.Seconds()
		// A time such as +2h is another time in a repeat, which would be refused as another shift.
		if times := timeFlag("from", request.Start) + timeFlag("until", request.End); times != "" && !*dryRun {
			cmd.PrintErrln("To repeat this shift, give" + times)
		}
		if *certified {
			o.client = o.client.WithCertified()
		}
		var shift *client.Shift
		if *dryRun {
			shift, err = o.client.CheckShift(ctx, request)
		} else {
			shift, err = o.client.Shift(ctx, id, request)
		}
		if err != nil {
			return err
		}
		return cmp.Or(o.show(shift, nil, func() { o.sayShift(shift, request.ByS) }), leftBehind(shift))
	})
}

// leftBehind returns an error unless a shift has done all that it was asked to.
func leftBehind(shift *client.Shift) (err error) {
	if len(shift.Kept) > 0 {
		err = fmt.Errorf("%d of %d flights are kept as they were", len(shift.Kept), len(shift.Kept)+len(shift.Done))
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

func (o *operator) sayShift(shift *client.Shift, byS float64) {
	if shift.DryRun {
		o.sayf("This is a dry run, and nothing has changed.")
	} else if shift.Repeated {
		o.sayf("Shift %s had been made already, and nothing has changed now. For a new shift, give a new --id. This is what it did:", shift.ID)
	}
	moved, cancelled, rows := 0, 0, [][]string{{"FLIGHT", "NOTE"}}
	for _, f := range shift.Done {
		name := path.Join(f.Operator, f.ID)
		switch {
		case f.Cancelled:
			if cancelled++; byS != 0 {
				rows = append(rows, []string{name, "cancelled, since it was blocked"})
			}
		case math.Abs(f.MovedS-byS) >= 1e-6:
			rows = append(rows, []string{name, fmt.Sprintf("moved by %v, since it was blocked", inSeconds(f.MovedS))})
		default:
			moved++
		}
		if len(f.Outranks) > 0 {
			rows = append(rows, []string{name, "outranks " + strings.Join(f.Outranks, ", ")})
		}
	}
	if byS == 0 {
		o.sayf("Flights cancelled: %d.", cancelled)
	} else {
		o.sayf("Flights moved by %v: %d.", inSeconds(byS), moved)
	}
	if shift.Assurance == client.Majority {
		o.sayf("That is not certified, so a dishonest provider could undo it.")
	}
	for _, f := range shift.Kept {
		why := f.Error.Message
		if blocker := cmp.Or(f.Behind, f.BlockedBy); blocker != "" {
			why = "blocked by " + blocker
		}
		fate := "KEPT AS IT WAS: "
		if f.MayMove {
			fate = "would take a later slot, if there is one: "
		}
		rows = append(rows, []string{path.Join(f.Operator, f.ID), fate + why})
	}
	if len(rows) > 1 {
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
