// These tests check that the console does not take a drone's giving back for a colleague's change.

package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestConsoleChangesAFlightThatGivesBack(t *testing.T) { atDesks(t, aNewRouteAfterGivingBack) }

func TestConsoleEndsAFlightThatGivesBack(t *testing.T) { atDesks(t, anEndAfterGivingBack) }

func TestConsoleSeesAColleagueAmidGivingBack(t *testing.T) { atDesks(t, aColleagueAfterGivingBack) }

// flyGivingBack activates a flight that may be 10 minutes late. Each call of giveBack reports it until it has a new token.
func (d *desk) flyGivingBack(id string) (giveBack func()) {
	d.run("AbortSignal.timeout = () => new AbortController().signal") // A write is held for as long as giving back takes.
	marginS := 600.0
	d.file(d.own, id, client.FlightRequest{Route: &client.Route{
		Waypoints: [][]float64{{-97.2, 38.7, 871}, {-97.19, 38.7, 871}}, Above: client.AboveEllipsoid, GroundM: []float64{721, 721}, SpeedMS: new(20.0), TimeMarginS: new(marginS), Depart: time.Now(),
	}})
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), id)))
	return func() {
		marginS -= 100
		before := mustRead(d.t, d.own, id).Token
		report := client.Position{Point: client.LngLat{-97.2, 38.7}, AltitudeM: 871, Status: client.StatusAirborne, GiveBack: true, TimeMarginS: marginS}
		eventually(d.t, "the flight gives back", func() error {
			require.NoError(d.t, errOf(d.own.ReportPosition(patient(d.t), id, report)))
			if mustRead(d.t, d.own, id).Token == before {
				return errors.New("its token is the same")
			}
			return nil
		})
	}
}

func aNewRouteAfterGivingBack(d *desk) {
	giveBack := d.flyGivingBack("rerouted")
	d.change("rerouted")
	giveBack()
	d.typePoints("38.7")
	d.fill(map[string]string{"altitude_m": "900", "above": "sea_level", "ends": "neither", "time_margin_s": "900", "depart": time.Now().UTC().Format(inputLayout)})
	d.press("Use the default margins")
	d.hold(`method === "PUT"`)
	d.press("Change this flight")
	d.until("held.length > 0")
	giveBack()
	d.release()
	require.Regexp(d.t, `(?s)Activated.*Gave back time that it no longer needs, the last of 2 times\s+\S+\s+Given a new plan`, d.sees("#selected .timeline", "Given a new plan"))
}

func anEndAfterGivingBack(d *desk) {
	giveBack := d.flyGivingBack("landed")
	d.pick("landed")
	d.answer(true)
	d.hold(`path.endsWith("/end")`)
	d.pressIn("#selected", "End flight")
	d.until("held.length > 0")
	giveBack()
	require.Contains(d.t, d.sees("#selected", "Gave back"), "Ending…")
	d.release()
	require.NotContains(d.t, d.sees("#selected", "ended"), "Given a new plan")
	require.Len(d.t, d.run("return asked"), 1, "one question, and no alert of a failure")
}

func aColleagueAfterGivingBack(d *desk) {
	giveBack := d.flyGivingBack("shared")
	shorten := func() { // Its volumes alone do not tell this change from giving back.
		volumes := mustRead(d.t, d.own, "shared").Volumes
		volumes[0].End = volumes[0].End.Add(-10 * time.Second)
		d.replace("shared", volumes)
	}
	d.answer(true)
	d.change("shared")
	giveBack()
	given := mustRead(d.t, d.own, "shared").Volumes
	d.set("note", "first")
	d.press("Change this flight")
	d.sees("#selected", "first")
	require.Equal(d.t, given, mustRead(d.t, d.own, "shared").Volumes, "a new note takes no sky again")

	d.change("shared")
	shorten()
	d.sees("#verdict", "changed or activated meanwhile")

	d.change("shared")
	d.set("note", "second")
	d.hold(`method === "PUT"`)
	d.press("Change this flight")
	d.until("held.length > 0")
	shorten()
	d.release()
	d.sees("#verdict", "Not filed: it has been changed or activated meanwhile")
	require.JSONEq(d.t, `{"note": "first"}`, string(mustRead(d.t, d.own, "shared").Details))
}
