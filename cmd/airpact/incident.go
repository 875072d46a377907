package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/paulmach/orb/geojson"
	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

// incident is what a provider's own flights did at one place and time.
type incident struct {
	client.Period
	Flights []*involved `json:"flights"`
	// Doubts say what the answer may lack.
	Doubts []string `json:"doubts"`
}

type involved struct {
	// Held says that its plan held the area, and Flew that its track enters it.
	Held  bool          `json:"held"`
	Flew  bool          `json:"flew"`
	Track *client.Track `json:"track"`
	// Steps have its plans, states and flags.
	Steps []client.Step `json:"steps"`
}

func incidentCommand() *cobra.Command {
	var (
		o     operator
		where areaFlags
		at    time.Time
		asCSV bool
	)
	cmd := &cobra.Command{
		Use:   "incident --at TIME",
		Short: "Show what a provider's flights did at a place and time",
		Long: `Show each of the provider's own flights whose plan held an area at a time, or whose drone was there
within a minute of it, with its plans, flags and track. It needs the provider's credential, or a regulator's.

` + areaHelp,
		Example: "  airpact incident --dir corvid --at 2027-03-02T10:42:00-06:00 --near=-97.0,38.5 --radius 300",
		Args:    cobra.NoArgs,
	}
	where.registerPlace(cmd, &o.heights)
	cmd.Flags().Func("at", "the `TIME`: -10m or 2027-03-01T17:00:00Z", setMoment(&at))
	within := cmd.Flags().Duration("within", time.Minute, "how long before and after that to look for drones")
	requireFlags(cmd, "at")
	return o.fileFlags(o.providerCommand(cmd, func(ctx context.Context, _ []string) error {
		if *within <= 0 {
			return errors.New("--within must be more than 0")
		}
		areas, err := where.resolve(ctx, o.client)
		if err != nil {
			return err
		}
		found := &incident{Period: client.Period{From: at.Add(-*within).UTC(), Until: at.Add(*within).UTC()}, Flights: []*involved{}, Doubts: []string{}}
		if err := found.gather(ctx, o.client, at, areas); err != nil {
			return err
		}
		if asCSV || o.asGeoJSON { // Neither has a place for them.
			for _, doubt := range found.Doubts {
				fmt.Fprintln(cmd.ErrOrStderr(), plain(doubt))
			}
		}
		switch {
		case asCSV:
			return client.WriteTracksCSV(o.out, found.tracks()...)
		case o.asGeoJSON:
			return o.json(found.features())
		}
		return o.show(found, nil, func() { o.incident(found, at) })
	}), &asCSV, true)
}

func (n *incident) doubt(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(n.Doubts, text) {
		n.Doubts = append(n.Doubts, text)
	}
}

func (n *incident) gather(ctx context.Context, c *client.Client, at time.Time, areas []client.Area) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	held, flew := map[string]bool{}, map[string]bool{}
	for _, area := range areas {
		if err := n.addHolders(ctx, c, status.Provider, at, area, held); err != nil {
			return err
		}
		area.Start, area.End = n.From, n.Until
		flown, err := c.Flown(ctx, area)
		if err != nil {
			return err
		}
		for _, id := range flown.Reservations {
			flew[id] = true
		}
		for _, lost := range flown.Lost {
			n.doubt("Some reports may NOT be recorded from %s to %s, so other drones may have been there.", utc(lost.From), utc(lost.Until))
		}
	}
	either := maps.Clone(held)
	maps.Copy(either, flew)
	for _, id := range slices.Sorted(maps.Keys(either)) {
		f := &involved{Held: held[id], Flew: flew[id]}
		if f.Track, err = c.ReservationTrack(ctx, id); err == nil {
			f.Steps, err = collect(c.ReservationTimeline(ctx, id))
		}
		switch {
		case client.StatusOf(err) == http.StatusNotFound:
			n.doubt("Reservation %s was there, and has NO record: it is not a flight, or its record is lost or has expired.", id)
		case err != nil:
			return err
		default:
			n.Flights = append(n.Flights, f)
		}
	}
	return nil
}

// addHolders goes on without history where the node has none, since the tracks are still worth having.
func (n *incident) addHolders(ctx context.Context, c *client.Client, provider string, at time.Time, area client.Area, held map[string]bool) error {
	past, err := c.History(ctx, at, area)
	if status := client.StatusOf(err); status == http.StatusNotFound || status == http.StatusConflict || status == http.StatusGone {
		n.doubt("It is NOT known which plans held the area, so only drones that reported from it are shown: %v", err)
		return nil
	} else if err != nil {
		return err
	}
	if slices.Contains(past.Dropped, provider) {
		n.doubt("It is NOT known which plans held the area, since this node's history was full.")
	}
	for _, h := range past.Holdings {
		switch {
		case h.Provider != provider:
		case h.Kind == client.KindReservation:
			held[h.ID] = true
		case h.Kind == client.KindHazard: // History does not name a hazard's flight.
			n.doubt("The provider's hazard %s covered the area. Its flight is shown only if its plan, or a recorded report, is there too.", h.ID)
		}
	}
	return nil
}

func (n *incident) tracks() (tracks []*client.Track) {
	for _, f := range n.Flights {
		tracks = append(tracks, f.Track)
	}
	return tracks
}

// features has each track, and each volume of each plan with the time from which that plan stood.
func (n *incident) features() map[string]any {
	all := []any{}
	for _, f := range n.Flights {
		plans := features{geojson.NewFeatureCollection()}
		for _, step := range f.Steps {
			plans.addVolumes(step.Volumes, geojson.Properties{
				"what": "plan", "since": step.At, "reservation": f.Track.Reservation, "operator": f.Track.Operator, "flight": f.Track.Flight,
			})
		}
		for _, feature := range plans.Features {
			all = append(all, feature)
		}
		for _, feature := range f.Track.Features() {
			all = append(all, feature)
		}
	}
	return map[string]any{"type": "FeatureCollection", "features": all}
}

func (p *printer) incident(n *incident, at time.Time) {
	if len(n.Flights) == 0 {
		p.sayf("None of the provider's flights is on record there at %s.", utc(at))
	}
	for _, f := range n.Flights {
		p.sayf("Flight %s of %s, with reservation %s.", nameOrLost(f.Track.Flight), nameOrLost(f.Track.Operator), f.Track.Reservation)
		if f.Held {
			p.sayf("Its plan held the area at %s.", utc(at))
		}
		if f.Flew {
			p.sayf("Its drone was in or beside the area between %s and %s.", utc(n.From), utc(n.Until))
		}
		p.steps(f.Steps)
		p.track(f.Track)
		p.sayf("")
	}
	for _, doubt := range n.Doubts {
		p.sayf("%s", doubt)
	}
}
