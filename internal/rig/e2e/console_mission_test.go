// These tests save a flight's mission from its card.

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
	route := &client.Route{Waypoints: [][]float64{{-97, 38.5, 900}, {-96.99, 38.5, 900}}, SpeedMS: new(10.0), Depart: departs}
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
