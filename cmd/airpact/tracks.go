package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

// fileFlags adds --csv, and --geojson if it is wanted, to a command that has --json.
func (o *operator) fileFlags(cmd *cobra.Command, asCSV *bool, geoJSON bool) *cobra.Command {
	cmd.Flags().BoolVar(asCSV, "csv", false, "print CSV, in which each name starts with an apostrophe")
	formats := []string{"json", "csv"}
	if geoJSON {
		cmd.Flags().BoolVar(&o.asGeoJSON, "geojson", false, "print GeoJSON")
		formats = append(formats, "geojson")
	}
	cmd.MarkFlagsMutuallyExclusive(formats...)
	return cmd
}

func trackCommand() *cobra.Command {
	var (
		o     operator
		asCSV bool
	)
	cmd := &cobra.Command{
		Use: "track FLIGHT", Short: "Show where a flight's drone reported that it was",
		Example: "  airpact track delivery-19 --geojson > delivery-19.geojson",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: o.completeFlights,
	}
	byReservation := cmd.Flags().Bool("reservation", false, "FLIGHT is the reservation of any operator's flight; needs the provider's credential, or a regulator's")
	return o.fileFlags(o.command(cmd, func(ctx context.Context, ids []string) error {
		read := o.client.Track
		if *byReservation {
			read = o.client.ReservationTrack
		}
		track, err := read(ctx, ids[0])
		switch {
		case err != nil:
			return err
		case asCSV:
			return client.WriteTracksCSV(o.out, track)
		case o.asGeoJSON:
			return track.WriteGeoJSON(o.out)
		}
		return o.show(track, nil, func() { o.track(track) })
	}), &asCSV, true)
}

func (p *printer) track(t *client.Track) {
	rows := [][]string{{"LEG", "TIME", "POSITION", "ALTITUDE", ""}}
	for i, leg := range t.Legs {
		for _, at := range leg.Points {
			row := []string{strconv.Itoa(i + 1), utc(at.Time), fmt.Sprintf("%.6f,%.6f", at.Point[0], at.Point[1]), fmt.Sprintf("%.1f m", at.AltitudeM), ""}
			if at.OnGround {
				row[4] = "on the ground"
			}
			if leg.Unverified {
				row[4] = strings.TrimPrefix(row[4]+", unverified", ", ")
			}
			rows = append(rows, row)
		}
	}
	if len(t.Legs) > 0 {
		p.table(rows)
		p.sayf("Every recorded report is within %g m of the straight lines between these points.", t.ErrorM)
	} else if len(t.Gaps) == 0 {
		p.sayf("No report of the flight is recorded.")
	}
	for _, gap := range t.Gaps {
		p.sayf("NOT recorded from %s to %s. The drone may have reported then.", utc(gap.From), utc(gap.Until))
	}
}

func conformanceCommand() *cobra.Command {
	var (
		o           operator
		from, until time.Time
		asCSV       bool
	)
	cmd := &cobra.Command{
		Use: "conformance [--month MONTH | --from TIME --until TIME]", Short: "Give each operator's share of time in conformance",
		Long: `Give the time that each operator's flights spent activated, nonconforming and contingent. The default is this month so far.
It needs the provider's credential, or a regulator's.`,
		Example: "  airpact conformance --dir corvid --month 2027-03 --csv > march.csv",
		Args:    cobra.NoArgs,
	}
	month := cmd.Flags().String("month", time.Now().UTC().Format("2006-01"), "a `MONTH` in UTC, such as 2027-03")
	cmd.Flags().Func("from", "a whole hour: the `TIME` 2027-03-01T00:00:00-06:00", setMoment(&from))
	cmd.Flags().Func("until", "a later whole hour, as a `TIME`", setMoment(&until))
	cmd.MarkFlagsRequiredTogether("from", "until")
	cmd.MarkFlagsMutuallyExclusive("month", "from")
	return o.fileFlags(o.providerCommand(cmd, func(ctx context.Context, _ []string) (err error) {
		if !cmd.Flags().Changed("from") {
			if from, err = time.Parse("2006-01", *month); err != nil {
				return errors.New("--month is a year and a month, such as 2027-03")
			}
			until = from.AddDate(0, 1, 0)
		}
		report, err := o.client.Conformance(ctx, from, until)
		switch {
		case err != nil:
			return err
		case asCSV:
			return report.WriteCSV(o.out)
		}
		return o.show(report, nil, func() { o.conformance(report, from) })
	}), &asCSV, false)
}

func (p *printer) conformance(report *client.ConformanceReport, asked time.Time) {
	if !report.From.Before(report.Until) {
		p.sayf("The provider has NO record of that time.")
		return
	}
	p.sayf("From %s to %s:", utc(report.From), utc(report.Until))
	rows := [][]string{{"OPERATOR", "SHARE", "CONFORMING", "NONCONFORMING", "CONTINGENT", "UNKNOWN"}}
	for _, o := range report.Operators {
		// It is rounded down, so that 94.999% does not pass for 95%.
		row := []string{nameOrLost(o.Operator), fmt.Sprintf("%.2f%%", float64(int(o.Share()*10000))/100)}
		for _, seconds := range []float64{o.ConformingS, o.NonconformingS, o.ContingentS, o.UnknownS} {
			row = append(row, time.Duration(seconds*float64(time.Second)).Round(time.Second).String())
		}
		rows = append(rows, row)
	}
	if len(report.Operators) > 0 {
		p.table(rows)
	} else {
		p.sayf("No flight is on record as in the air.")
	}
	if report.From.After(asked) {
		p.sayf("The provider has NO record of the time before that.")
	}
	for _, lost := range report.Lost {
		p.sayf("The provider has LOST the records from %s to %s. Flights of that time may be missing.", utc(lost.From), utc(lost.Until))
	}
}

func nameOrLost(name string) string {
	if name == "" {
		return "(name lost)"
	}
	return name
}
