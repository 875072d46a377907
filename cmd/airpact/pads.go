package main

// This file has the commands by which a provider guards against its rivals: its pads, and who has outranked it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

func padsCommand() *cobra.Command {
	return parentCommand("pads", "Register a provider's pads, and say who may use them",
		padsAddCommand(), padsListCommand(), padsRemoveCommand(), padsAllowCommand())
}

func padsAddCommand() *cobra.Command {
	var (
		o   operator
		pad client.PadRequest
		at  []float64
	)
	cmd := &cobra.Command{
		Use:     "add",
		Short:   "Keep others' ordinary flights out of a pad",
		Example: "  airpact pads add --at=-97,38.5 --above takeoff --takeoff-elevation 420 --floor -5 --ceiling 50 --guest halden",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Func("at", "its middle: `LNG,LAT`", setNumbers(&at, 2))
	flags.Float64Var(&pad.Circle.RadiusM, "radius", 40, "its radius in metres, up to 50")
	flags.Float64Var(&pad.FloorM, "floor", 0, "its floor in metres")
	flags.Float64Var(&pad.CeilingM, "ceiling", 0, "its ceiling in metres, up to 60 above the floor")
	flags.StringSliceVar(&pad.Guests, "guest", nil, "let another `PROVIDER` use it")
	flags.IntVar(&pad.Group, "group", 0, "keep it for those of your operators that 'pads allow' gives this `NUMBER`")
	given := flags.String("id", "", "register or replace the pad with this `UUID`; by default a new one")
	o.heights.register(cmd)
	for _, name := range []string{"at", "floor", "ceiling"} {
		_ = cmd.MarkFlagRequired(name)
	}
	return o.providerCommand(cmd, func(ctx context.Context, _ []string) error {
		id := cmp.Or(*given, uuid.NewString())
		pad.Circle.Center = client.LngLat(at)
		if o.heights.given.Above != "" {
			pad.Datum = &o.heights.given
		}
		registered, err := o.client.PutPad(ctx, id, pad)
		if errors.Is(err, client.ErrOutcomeUnknown) {
			return fmt.Errorf("%w\nIt may be registered. Run the same command with --id %s", err, id)
		} else if err != nil {
			return err
		}
		return o.show(registered, nil, func() { o.padTable(*registered) })
	})
}

func (o *operator) padTable(pads ...client.Pad) {
	rows := [][]string{{"PAD", "PROVIDER", "AT", "RADIUS", "ABOVE THE ELLIPSOID", "GUESTS", "GROUP"}}
	for _, p := range pads {
		rows = append(rows, []string{
			p.ID, p.Provider, fmt.Sprintf("%v,%v", p.Circle.Center[0], p.Circle.Center[1]), fmt.Sprintf("%g m", p.Circle.RadiusM),
			fmt.Sprintf("%.0f to %.0f m", p.FloorM, p.CeilingM), strings.Join(p.Guests, ","), strconv.Itoa(p.Group),
		})
	}
	o.table(rows)
}

func padsListCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "list", Short: "List every provider's pads", Args: cobra.NoArgs}
	return o.command(cmd, func(ctx context.Context, _ []string) error {
		list, err := o.client.Pads(ctx)
		if err != nil {
			return err
		}
		return o.show(list, nil, func() {
			o.padTable(list.Pads...)
			for _, id := range list.Undone {
				o.sayf("The pool has undone your provider's last change of pad %s. Add or remove it again.", id)
			}
		})
	})
}

func padsRemoveCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "remove PAD", Short: "Open a pad to everyone again", Args: cobra.ExactArgs(1)}
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		if err := o.client.DeletePad(ctx, args[0]); err != nil {
			return err
		}
		return o.show(struct{}{}, nil, func() { o.sayf("Your provider now has no pad %s.", args[0]) })
	})
}

func padsAllowCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{
		Use:     "allow OPERATOR [GROUP...]",
		Short:   "Let one of your operators use the pads of these groups, and of no others",
		Example: "  airpact pads allow acme 1 2",
		Args:    cobra.MinimumNArgs(1),
	}
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		groups := []int{}
		for _, text := range args[1:] {
			group, err := strconv.Atoi(text)
			if err != nil {
				return fmt.Errorf("a group is a number, and %q is not", text)
			}
			groups = append(groups, group)
		}
		now, err := o.client.ChangeOperator(ctx, args[0], client.OperatorChange{PadGroups: &groups})
		if err != nil {
			return err
		}
		return o.show(now, nil, func() {
			o.sayf("%s may use the pads of no group, and those of the groups %v.", now.Name, now.PadGroups)
		})
	})
}

func outrankingsCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "outrankings", Short: "Show how often each provider has outranked each", Args: cobra.NoArgs}
	return o.providerCommand(cmd, func(ctx context.Context, _ []string) error {
		list, err := o.client.Outrankings(ctx)
		if err != nil {
			return err
		}
		return o.show(list, nil, func() {
			rows := [][]string{{"BY", "OF", "PLANS", "FLIGHTS", "PADS", "LATEST", "AT"}}
			for _, r := range list.Outrankings {
				rows = append(rows, []string{r.By, r.Of, fmt.Sprint(r.Plans), fmt.Sprint(r.Flights), fmt.Sprint(r.Pads), r.Latest, utc(r.LatestTime)})
			}
			o.table(rows)
		})
	})
}
