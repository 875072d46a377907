package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/airpact/airpact/client"
)

// flyDrones adds a drone for each provider to the load. The next provider keeps asking for that drone's place.
func (load *judgedLoad) flyDrones(t *testing.T) {
	providers := slices.Sorted(maps.Keys(load.clients))
	for i, provider := range providers {
		own, rival := load.clients[provider], load.clients[providers[(i+1)%len(providers)]]
		load.running.Go(func() {
			for trip := 0; !load.stopping.Load(); trip++ {
				pad := client.LngLat{-97.5 + 0.1*float64(i), 37 + 0.05*float64(trip%10)}
				if err := flyTrip(t.Context(), own, rival, fmt.Sprint("trip-", i, "-", trip), pad); err != nil && t.Context().Err() == nil {
					t.Errorf("a trip failed at %s: %v", provider, err)
					return
				}
			}
		})
	}
}

// flyTrip flies a drone out of its plan and back, and lands it.
func flyTrip(ctx context.Context, own, rival *client.Client, id string, pad client.LngLat) error {
	if _, err := own.File(ctx, id, client.FlightRequest{Volumes: aloftVolumes(pad, 50, time.Now(), 10*time.Minute)}); err != nil {
		return err
	}
	if _, err := own.Activate(ctx, id); err != nil {
		return err
	}
	const reports, degreesPerReport = 30, 0.0001 // about 9 m
	for i := range reports {
		at := client.LngLat{pad[0] + degreesPerReport*float64(min(i, reports-i)), pad[1]}
		if _, err := own.ReportPosition(ctx, id, client.Position{Point: at, AltitudeM: 420, Time: time.Now()}); err != nil {
			return err
		}
		_, err := rival.File(ctx, fmt.Sprint("onto-", id, "-", i), client.FlightRequest{Volumes: aloftVolumes(at, 5, time.Now(), time.Minute)})
		if client.Refusal(err) == nil {
			return errors.Join(fmt.Errorf("a rival was not refused the place of report %d of %s", i, id), err)
		}
		time.Sleep(250 * time.Millisecond)
	}
	_, err := own.End(ctx, id)
	return err
}
