package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

func flownCommand() *cobra.Command {
	var (
		o           operator
		from, until time.Time
	)
	cmd := &cobra.Command{
		Use: "flown FLIGHT", Short: "Show where a flight flew, and how well it conformed",
		Example: "  airpact flown delivery-17 --geojson > track.geojson", Args: cobra.ExactArgs(1), ValidArgsFunction: o.completeFlights,
	}
	flags := cmd.Flags()
	byReservation := flags.Bool("reservation", false, "FLIGHT is the reservation of any operator's flight; needs the provider's credential")
	asGeoJSON, asCSV := flags.Bool("geojson", false, "print GeoJSON"), flags.Bool("csv", false, "print CSV")
	flags.Func("from", "the first `TIME`: -10m or 2027-03-01T17:00:00Z", setMoment(&from))
	flags.Func("until", "the `TIME` at which to stop", setMoment(&until))
	o.command(cmd, func(ctx context.Context, ids []string) error {
		read := o.client.FlownTrack
		if *byReservation {
			read = o.client.ReservationFlownTrack
		}
		track, err := read(ctx, ids[0], from, until)
		switch {
		case err != nil:
		case *asGeoJSON:
			_, err = o.out.Write(track.GeoJSON())
		case *asCSV:
			_, err = o.out.Write(track.CSV())
		default:
			err = o.show(track, nil, func() {
				c := track.Conformance
				o.sayf("Reports: %d. Outside the plan: %d, for %.1f s. Excursions: %d.", c.Reports, c.Outside, c.OutsideS, c.Excursions)
				for _, gap := range track.Gaps {
					o.sayf("There is NO REPORT from %s until %s.", utc(gap.From), utc(gap.Until))
				}
				if len(track.Unheard) > 0 {
					o.sayf("More may be at %s, which could not be read.", strings.Join(track.Unheard, " and "))
				}
			})
		}
		return err
	}).MarkFlagsMutuallyExclusive("json", "geojson", "csv")
	return cmd
}
