package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/paulmach/orb"
	orbgeo "github.com/paulmach/orb/geo"
	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/charter"
)

const (
	// poolMarginM is how far beyond the regions the default area reaches.
	poolMarginM = 20_000
	// watchLifetime bounds how long the subscription of a killed watch lingers.
	watchLifetime = 10 * time.Minute
	// boxSteps is how many edges stand for a parallel, from which one long edge would bow away.
	boxSteps = 128
)

const areaHelp = `The area is --near a point, or a --bbox. By default it is the pool's regions and
20 km around them, at all altitudes and times.`

// areaFlags describe an area.
type areaFlags struct {
	area       client.Area
	near, bbox []float64
	radiusM    *float64
}

func (f *areaFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	moment := func(into *time.Time) func(string) error {
		return func(text string) (err error) {
			*into, err = parseMoment(text)
			return err
		}
	}
	flags.Func("near", "the centre of a circle: `LNG,LAT`", setNumbers(&f.near, 2))
	flags.Func("radius", "its radius in `metres` (default 1000)", setNumber(&f.radiusM))
	flags.Func("bbox", "a box: `WEST,SOUTH,EAST,NORTH`", setNumbers(&f.bbox, 4))
	flags.Func("floor", "the lowest altitude, in `metres` above the WGS84 ellipsoid", setNumber(&f.area.FloorM))
	flags.Func("ceiling", "the highest altitude, in `metres`", setNumber(&f.area.CeilingM))
	flags.Func("from", "the first `TIME`: now, +10m or 2027-03-01T17:00:00Z", moment(&f.area.Start))
	flags.Func("until", "the last `TIME`", moment(&f.area.End))
	cmd.MarkFlagsMutuallyExclusive("near", "bbox")
}

func (f *areaFlags) resolve(ctx context.Context, c *client.Client) (area client.Area, err error) {
	switch area = f.area; {
	case f.near != nil:
		area.Circle = &client.Circle{Center: client.LngLat(f.near), RadiusM: 1000}
		if f.radiusM != nil {
			area.Circle.RadiusM = *f.radiusM
		}
	case f.radiusM != nil:
		err = errors.New("--radius needs --near")
	case f.bbox == nil:
		area.Polygon, err = poolOutline(ctx, c)
	case f.bbox[0] < f.bbox[2] && f.bbox[1] < f.bbox[3]:
		area.Polygon = boxOutline(orb.Bound{Min: orb.Point(f.bbox[:2]), Max: orb.Point(f.bbox[2:])})
	default:
		err = errors.New("--bbox is WEST,SOUTH,EAST,NORTH, with west below east and south below north")
	}
	return area, err
}

func poolOutline(ctx context.Context, c *client.Client) ([]client.LngLat, error) {
	var pact charter.Charter
	if err := c.Do(ctx, client.Request{Method: http.MethodGet, Path: "/v1/charter"}, &pact); err != nil {
		return nil, err
	}
	var corners orb.MultiPoint
	for _, p := range pact.Providers {
		for _, at := range p.Region {
			corners = append(corners, at)
		}
	}
	if len(corners) == 0 {
		return nil, errors.New("the pool has no regions, so give --near or --bbox")
	}
	return boxOutline(orbgeo.BoundPad(corners.Bound(), poolMarginM)), nil
}

func boxOutline(box orb.Bound) []client.LngLat {
	outline := make([]client.LngLat, 2*(boxSteps+1))
	for i := range boxSteps + 1 {
		lng := box.Left() + (box.Right()-box.Left())*float64(i)/boxSteps
		outline[i], outline[len(outline)-1-i] = client.LngLat{lng, box.Bottom()}, client.LngLat{lng, box.Top()}
	}
	return outline
}

func queryCommand() *cobra.Command {
	var (
		o     operator
		where areaFlags
	)
	cmd := &cobra.Command{
		Use:   "query",
		Short: "List the reservations, restrictions and hazards in an area",
		Long:  "List what every provider holds in an area, each with only its volumes there.\n\n" + areaHelp,
		Example: `  airpact query --near=-97.0,38.5 --radius 5000 --until +10m
  airpact query --geojson > sky.geojson`,
		Args: cobra.NoArgs,
	}
	where.register(cmd)
	return o.mapCommand(cmd, func(ctx context.Context, _ []string) error {
		area, err := where.resolve(ctx, o.client)
		if err != nil {
			return err
		}
		found, err := o.client.Query(ctx, area)
		if err != nil {
			return err
		}
		list := found.Reservations
		return o.show(found, func(f *features) { f.addReservations(list) }, func() {
			if len(list) == 0 {
				o.sayf("Nothing is reserved there.")
				return
			}
			slices.SortStableFunc(list, func(a, b client.Reservation) int { return extentOf(a.Volumes).start.Compare(extentOf(b.Volumes).start) })
			o.reservations(list)
		})
	})
}

func watchCommand() *cobra.Command {
	var (
		o     operator
		where areaFlags
	)
	cmd := &cobra.Command{
		Use:     "watch",
		Short:   "Print changes in an area, and news of your flights, as they happen",
		Long:    "Print a line for each event until interrupted. If a node fails, another takes over\nwith no gap.\n\n" + areaHelp,
		Example: `  airpact watch --near=-97.0,38.5 --radius 5000`,
		Args:    cobra.NoArgs,
	}
	where.register(cmd)
	return o.command(cmd, func(ctx context.Context, _ []string) error {
		area, err := where.resolve(ctx, o.client)
		if err == nil {
			err = o.watch(ctx, area, func() { cmd.PrintErrln("Watching. Ctrl-C stops it.") })
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // An interrupt is how a watch ends.
		}
		return err
	})
}

func (o *operator) watch(ctx context.Context, area client.Area, started func()) error {
	id := "watch-" + rand.Text()
	release, err := o.subscribe(ctx, id, area)
	if err != nil {
		return err
	}
	defer release()
	stream, err := o.client.Events(ctx, client.EventOptions{Subscriptions: []string{id}, Flights: true})
	if err != nil {
		return err
	}
	defer stream.Close()
	for started(); err == nil; {
		var event client.Event
		if event, err = stream.Next(); err == nil {
			err = o.showEvent(event)
		}
	}
	return err
}

// subscribe keeps a subscription renewed until release removes it.
func (o *operator) subscribe(ctx context.Context, id string, area client.Area) (release func(), err error) {
	want := client.SubscriptionRequest{Area: area, LifetimeS: watchLifetime.Seconds()}
	if _, err := o.client.Subscribe(ctx, id, want); err != nil {
		return nil, err
	}
	renewing, stop := context.WithCancel(ctx)
	go func() {
		for tick := time.Tick(watchLifetime / 4); ; {
			select {
			case <-renewing.Done():
				return
			case <-tick:
				_, _ = o.client.Subscribe(renewing, id, want) // If every renewal fails, the stream ends with an error.
			}
		}
	}()
	return func() {
		stop()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
		defer cancel()
		_ = o.client.Unsubscribe(ctx, id) // Otherwise it expires.
	}, nil
}

func (o *operator) showEvent(event client.Event) error {
	line := struct {
		Event  string          `json:"event"`
		Cursor string          `json:"cursor,omitempty"`
		Data   json.RawMessage `json:"data"`
	}{event.Type, event.ID, event.Data}
	return o.show(line, nil, func() {
		text := "resync   events were missed; 'airpact query' shows the sky as it now is"
		if c := event.Change; c != nil {
			r, cells := c.Reservation, extentOf(c.Reservation.Volumes).cells()
			text = fmt.Sprintf("%-8s %s  %-11s  %-10s  %-13s  %s until %s  %s", c.Change, r.ID, r.Kind, r.Provider, r.State, cells[0], cells[1], cells[2])
		} else if f := event.Flight; f != nil {
			text = fmt.Sprintf("flight   %s is %s, with %s  %s", f.ID, f.State, f.Custodian, flagReasons(f.Flags, f.HandoffOverdue))
		}
		o.sayf("%s  %s", time.Now().UTC().Format("15:04:05Z"), text)
	})
}
