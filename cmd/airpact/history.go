package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/replica"
)

func historyCommand() *cobra.Command {
	var (
		o     operator
		where areaFlags
		at    time.Time
	)
	cmd := &cobra.Command{
		Use:   "history --at TIME",
		Short: "List who held an area at a past time, with proof",
		Long:  "List what held an area at a past time. With --json, the answer carries the providers'\nsignatures, which 'history verify' checks.\n\n" + areaHelp,
		Example: `  airpact history --at=-5m --near=-97.0,38.5
  airpact history --at 2027-03-02T14:05:00-06:00 --json > sky.json
  airpact history verify --charter .airpact/corvid/first-charter.json sky.json`,
		Args: cobra.NoArgs,
	}
	where.registerPlace(cmd, &o.heights)
	cmd.Flags().Func("at", "the `TIME`: -10m or 2027-03-01T17:00:00Z", setMoment(&at))
	requireFlags(cmd, "at")
	cmd.AddCommand(historyVerifyCommand())
	return o.mapCommand(cmd, func(ctx context.Context, _ []string) error {
		if o.heights.show != "" && o.heights.show != client.AboveEllipsoid {
			return errors.New("--show-above: history is shown as it was signed, above the ellipsoid")
		}
		areas, err := where.resolve(ctx, o.client)
		if err != nil {
			return err
		}
		past := new(client.History)
		for _, area := range areas {
			more, err := o.client.History(ctx, at, area)
			if err != nil {
				return err
			}
			if err := past.Add(more); err != nil {
				return err
			}
		}
		slices.SortFunc(past.Holdings, func(a, b client.Holding) int { return int(a.Leaf - b.Leaf) })
		past.Holdings = slices.CompactFunc(past.Holdings, func(a, b client.Holding) bool { return a.Leaf == b.Leaf })
		return o.show(past, func(f *features) { f.addReservations(asReservations(past)) }, func() {
			o.holdings(past)
			if o.heights.view() != nil && len(past.Holdings) > 0 {
				o.sayf("These heights are above the ellipsoid, since history is shown as it was signed.")
			}
			if !past.Proved {
				o.sayf("A majority of the present charter's providers have NOT signed this. It was signed under version %d.", past.Proof.CharterVersion)
			}
		})
	})
}

func asReservations(past *client.History) (list []client.Reservation) {
	for _, h := range past.Holdings {
		if c := h.Coarse; c != nil {
			corners := []client.LngLat{{c.West, c.South}, {c.East, c.South}, {c.East, c.North}, {c.West, c.North}}
			h.State = "coarse" // A table or a map would otherwise show the box as the flight's plan.
			h.Volumes = []client.Volume{{Polygon: corners, FloorM: c.FloorM, CeilingM: c.CeilingM, Start: h.From, End: h.Until}}
		}
		list = append(list, client.Reservation{ID: h.ID, Kind: h.Kind, Provider: h.Provider, Priority: h.Priority, State: h.State, Volumes: h.Volumes})
	}
	return list
}

func (p *printer) holdings(past *client.History) {
	if len(past.Holdings) > 0 {
		p.reservations(asReservations(past))
	} else if len(past.Dropped) == 0 {
		p.sayf("Nobody held that sky at %s.", utc(past.At))
	}
	p.doubts(past)
	if len(past.Dropped) > 0 {
		p.sayf("What %s held at %s is NOT shown: this node's history was full, and has dropped it.", strings.Join(past.Dropped, " and "), utc(past.At))
	}
	if len(past.Proof.Incomplete) > 0 {
		p.sayf("Some plans that %s held for under a minute are not recorded in full.", strings.Join(past.Proof.Incomplete, " and "))
	}
}

func (p *printer) doubts(past *client.History) {
	for _, h := range past.Holdings {
		if h.Coarse != nil {
			p.sayf("Only a box round the plans of %s was kept, so it is NOT certain that it held this sky then.", h.ID)
		} else if h.InDoubt {
			p.sayf("It is NOT certain that %s was in force then as %s: it came or went at about that time.", h.ID, h.State)
		}
	}
}

func historyVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify --charter FILE ANSWER", Short: "Check an answer from history against a charter, offline", Args: cobra.ExactArgs(1)}
	charterFile := cmd.Flags().String("charter", "", "the pool's charter, as 'airpact charter show --json' prints it")
	requireFlags(cmd, "charter")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		c, err := node.ReadCharter(*charterFile)
		text, unread := os.ReadFile(paths[0])
		if err := errors.Join(err, unread); err != nil {
			return err
		}
		var past client.History
		if err := json.Unmarshal(text, &past, json.RejectUnknownMembers(true)); err != nil {
			return fmt.Errorf("%s is not an answer from history: %s", paths[0], plain(err.Error()))
		}
		signers, err := history.Verify(&past, c)
		if err != nil {
			return fmt.Errorf("%s is not valid: %w", paths[0], err)
		}
		p := printer{out: cmd.OutOrStdout()}
		p.sayf("Valid: %s signed that each of these %d was in force at %s. That does not show that no others were.",
			strings.Join(signers, ", "), len(past.Holdings), utc(past.At))
		if needed := replica.Certifying(len(c.Providers)); len(signers) < needed {
			p.sayf("It is NOT certified, which takes %d signers: a dishonest provider may have had these undone.", needed)
		}
		if len(past.Holdings) > 0 {
			p.reservations(asReservations(&past))
		}
		p.doubts(&past)
		return nil
	}
	return cmd
}

func timelineCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{
		Use: "timeline FLIGHT", Short: "List each plan, activation, handoff, flag and end of a flight",
		Args: cobra.ExactArgs(1), ValidArgsFunction: o.completeFlights,
	}
	byReservation := cmd.Flags().Bool("reservation", false, "FLIGHT is the reservation of any operator's flight; needs the provider's credential, or a regulator's")
	return o.command(cmd, func(ctx context.Context, ids []string) error {
		read := o.client.Timeline
		if *byReservation {
			read = o.client.ReservationTimeline
		}
		steps, err := collect(read(ctx, ids[0]))
		if err != nil {
			return err
		}
		return o.show(client.Timeline{Steps: steps}, nil, func() { o.steps(steps) })
	})
}

func (p *printer) steps(steps []client.Step) {
	rows := [][]string{{"AT", "EVENT", "STATE", "CUSTODIAN", ""}}
	for _, step := range steps {
		row := []string{"", step.Event, step.State, step.Custodian, ""}
		if !step.At.IsZero() {
			row[0] = utc(step.At)
		}
		if !step.AtLatest.IsZero() {
			row[0] += " to " + utc(step.AtLatest)
		}
		if step.Flag != nil {
			row[4] = step.Flag.Reason + " " + step.Flag.Reservation
		} else if cells := extentOf(step.Volumes).cells(); len(step.Volumes) > 0 {
			row[4] = fmt.Sprintf("%s until %s, %s", cells[0], cells[1], cells[2])
		}
		rows = append(rows, row)
	}
	p.table(rows)
}
