// These tests take a detour in the console, and save a mission from it.

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestConsoleSavesMissions(t *testing.T) { atDesks(t, aCardSavesTheMissionThatIsInForce) }

func aCardSavesTheMissionThatIsInForce(d *desk) {
	departs := time.Now().UTC().Truncate(time.Minute).Add(30 * time.Minute)
	route := &client.Route{Waypoints: [][]float64{{-97, 38.5, 900}, {-96.99, 38.5, 900}}, Above: client.AboveEllipsoid, GroundM: []float64{750, 750}, SpeedMS: new(10.0), Depart: departs}
	require.NoError(d.t, errOf(d.own.File(patient(d.t), "survey", client.FlightRequest{Route: route})))
	d.pick("survey")
	d.sees("#selected .mission", departs.Format("15:04"))
	require.NoError(d.t, errOf(d.own.Shift(patient(d.t), "squall", client.ShiftRequest{Flights: []string{"survey"}, ByS: 1200})))
	d.sees("#selected .mission", departs.Add(20*time.Minute).Format("15:04"))

	d.run(`URL.createObjectURL = (blob) => (blob.text().then((text) => (window.saved = text)), "blob:"); HTMLAnchorElement.prototype.click = () => {}`)
	d.pressIn("#selected", ".plan")
	want, err := d.own.Mission(patient(d.t), "survey", client.FormatPlan)
	require.NoError(d.t, err)
	d.sees("#selected .mission", "Saved "+want.FileName)
	d.until(`window.saved`)
	require.Equal(d.t, want.File, d.run(`return window.saved`))
	d.screenshot("mission")
}

func TestConsoleGoesRound(t *testing.T) {
	atDesks(t, aBlockedRouteTakesADetour, aCardSaysThatAFileHasADetour, aFlaggedFlightIsToldHowToGoRound, aDetourInTheAirLapsesTruly)
}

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
	require.Contains(d.t, d.sees("#verdict", "This is a detour"), "Added: 38.")
	d.fileClear("round")
	require.True(d.t, d.holds("round", client.LngLat{-97.2, 38.70}, 400, 0), "the pad")
}

func aCardSaysThatAFileHasADetour(d *desk) {
	d.file(d.rival, "second-wall", wallAt(client.LngLat{-97.195, 38.74}))
	d.openLine("kml", `<kml><Placemark><LineString><altitudeMode>absolute</altitudeMode>
		<coordinates>-97.2,38.74,460 -97.19,38.74,460</coordinates></LineString></Placemark></kml>`)
	d.press("Find a way round")
	d.press("Go round")
	d.fileClear("kml")
	d.sees("#selected .mission", "This is a detour")
}

func aFlaggedFlightIsToldHowToGoRound(d *desk) {
	d.restrict(d.file(d.own, "flagged", lineAlong(38.62, departure)))
	d.change("flagged")
	d.sees("#verdict", "To go round, draw or open its route again")
}

func aDetourInTheAirLapsesTruly(d *desk) {
	d.fly("aloft", 38.56, 38.56)
	require.NoError(d.t, errOf(d.own.Declare(patient(d.t), "aloft", client.Declaration{State: client.StateContingent})))
	wall := wallAt(client.LngLat{-97.195, 38.50})
	wall.Volumes[0].Start, wall.Volumes[0].CeilingM = time.Now(), 2000
	d.file(d.rival, "third-wall", wall)
	d.change("aloft")
	d.typeRoute("38.50", 900)
	d.fill(map[string]string{"time_margin_s": "900", "depart": time.Now().Add(-10 * time.Second).UTC().Format(inputLayout)})
	d.press("Find a way round")
	require.NotContains(d.t, d.sees("#verdict", "a departure that is over 5 s ago"), "within these limits")
}
