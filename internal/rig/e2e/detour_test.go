// These tests take a detour as each kind of user does.

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// wallAt books 100 m round a place, at every height that these tests fly.
func wallAt(centre client.LngLat) client.FlightRequest {
	return client.FlightRequest{Volumes: []client.Volume{{
		Circle: &client.Circle{Center: centre, RadiusM: 100}, FloorM: 300, CeilingM: 700, Start: departure.Add(-time.Minute), End: departure.Add(time.Hour),
	}}}
}

func (d *dispatcher) takesADetour() {
	lat := 30 + float64(d.first)/1000
	d.did(d.colleague.File(patient(d), "wall", wallAt(client.LngLat{-97.195, lat})))
	wanted := client.FlightRequest{
		Route:  &client.Route{Waypoints: [][]float64{{-97.2, lat, 500}, {-97.19, lat, 500}}, SpeedMS: new(15.0), Depart: departure},
		Detour: &client.DetourRequest{ExtraM: 300, HeightsM: []float64{480, 520}},
	}
	offered := obtain[client.Obstacles](d, 409, order{Do: "file", ID: "f", Body: wanted}).Detour
	require.Positive(d, offered.ExtraM)
	require.Empty(d, obtain[client.Obstacles](d, 0, order{Do: "check", Body: client.FlightRequest{Route: offered.Route}}).Conflicts)

	wanted.Detour.Take = true
	d.loseAnswer("/f", func(*pool.Node) { d.did(d.colleague.Cancel(patient(d), "wall")) })
	require.Equal(d, offered, d.flight(order{Do: "file", ID: "f", Body: wanted}).Detour)
}

func TestConsoleGoesRound(t *testing.T) { atDesks(t, aBlockedRouteTakesADetour) }

func aBlockedRouteTakesADetour(d *desk) {
	d.file(d.rival, "wall", wallAt(client.LngLat{-97.195, 38.70}))
	d.planFromPad("round", "38.70")
	d.press("Find a way round")
	d.press("Go round")
	d.sees("#verdict", "This is a detour")
	d.set("detour_extra_m", "5")
	require.NotContains(d.t, d.sees("#verdict", "No way round was found"), "This is a detour")
	d.set("detour_extra_m", "500")
	d.press("Go round")
	d.sees("#verdict", "This is a detour")
	d.screenshot("detour")
	d.fileClear("round")
	require.True(d.t, d.holds("round", client.LngLat{-97.2, 38.70}, 400, 0), "the pad")
}

func TestTheCommandLineGoesRound(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Grid(1)})
	dir := "--dir=" + p.Dir
	_, err := operator(t, p.Describe().Providers[0]).File(patient(t), "wall", wallAt(client.LngLat{-97.04, 38.5}))
	require.NoError(t, err)
	refused(t, "There is a way round", crossing("check", dir, "--detour-up-to=300")...)
	refused(t, "--detour-heights must be [lowest, highest]", crossing("fly", dir, "--detour-up-to=300", "--detour-heights=600,500")...)
	refused(t, "needs --detour-up-to", crossing("fly", dir, "--detour-heights=500,600")...)
	require.Regexp(t, `DETOUR.*\d+ m longer.*\nIts waypoints: -97.05,38.5,520 \S+.* -97.03,38.5,520`, airpact(t, crossing("fly", dir, "--detour-up-to=300")...))
}
