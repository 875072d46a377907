// These tests check the console at the edges of its rules: an early drone, a short route, a file's own heights, a long list and a small screen.

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestConsoleHoldsAtItsEdges(t *testing.T) {
	atDesks(t, anEarlyDroneIsUnderWay, aFilesOwnHeightsAreAboveTheGround, aDelayedShortRouteStaysAloft, aSmallPhoneTakesTheFirstTap,
		aShortRouteIsDelayedInAnotherTab, aHalfTypedGroundAsksForTheTakeOff, aPostponedFlightIsActivatedAgain)
}

func anEarlyDroneIsUnderWay(d *desk) {
	d.file(d.own, "early", over(38.60, departure))
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), "early")))
	report := client.Position{Point: client.LngLat{-97.2, 38.60}, AltitudeM: 871, Status: client.StatusAirborne}
	require.NoError(d.t, errOf(d.own.ReportPosition(patient(d.t), "early", report)))
	// It would become contingent in a minute, under a new token.
	require.NoError(d.t, errOf(d.own.Declare(patient(d.t), "early", client.Declaration{State: client.StateContingent})))
	d.change("early")
	d.sees("#verdict", "Change this flight") // Its note and priority can still be changed.
	require.Equal(d.t, true, d.run(`return $("[name=delay]").closest("label").hidden`))
	d.typePoints("38.62")
	d.fill(map[string]string{"altitude_m": "900", "above": "sea_level", "ends": "neither"})
	d.press("Use the default margins")
	d.sees("#verdict", "its new plan must have begun too")
}

func aFilesOwnHeightsAreAboveTheGround(d *desk) {
	d.openLine("buried", `<kml><Placemark><LineString><altitudeMode>absolute</altitudeMode>
		<coordinates>-97.2,38.72,460 -97.19,38.72,60 -97.18,38.72,460</coordinates></LineString></Placemark></kml>`)
	d.sees("#verdict", "The file puts the route on the ground, or beneath it")
}

// fileShortRoute files a line that stays in the air, and is flown so soon that its plan is one volume, as an area's is.
func (d *desk) fileShortRoute(id, latitude string) {
	d.click("#tab-plan")
	for _, longitude := range []string{"-97.2", "-97.198"} {
		d.run(`$("#plan-lat").focus()`)
		d.keys(latitude + "\t" + longitude + "\r")
	}
	d.fill(map[string]string{"flight": id, "depart": departure.Format(inputLayout), "speed_m_s": "20", "altitude_m": "900", "above": "sea_level", "ends": "neither"})
	d.sees("#verdict", "Clear aloft only")
	d.press("File this flight")
	d.sees("#selected h3", id)
}

func (d *desk) verdictOnDelay(id string) any {
	d.change(id)
	d.set("delay", "60")
	d.until(`(window.title = $("#verdict h3")?.innerText)?.startsWith("Clear")`)
	return d.run("return window.title")
}

func aDelayedShortRouteStaysAloft(d *desk) {
	d.fileShortRoute("short", "38.80")
	require.Equal(d.t, "Clear aloft only", d.verdictOnDelay("short"))
}

func aShortRouteIsDelayedInAnotherTab(d *desk) {
	d.fileShortRoute("short", "38.82")
	d.run("sessionStorage.clear()")
	d.visit("about:blank")
	d.open(d.home.URL, d.credential.Token)
	require.Equal(d.t, "Clear for these volumes", d.verdictOnDelay("short"))
	d.sees("#verdict", "cannot tell whether they reach the ground")
	require.Nil(d.t, d.run(`return $("#verdict .good")?.innerText ?? null`))
}

func aSmallPhoneTakesTheFirstTap(d *desk) {
	d.onPhone(360, 480)
	for _, tab := range []string{"pool", "plan", "flights"} {
		d.run("document.activeElement.blur()")
		d.click("#tab-" + tab)
		d.until("document.body.dataset.tab === %q", tab)
	}
}

func aHalfTypedGroundAsksForTheTakeOff(d *desk) {
	d.openMission("typed", "38.92")
	d.set("duration_s", "600")
	d.sees("#verdict", "File this flight")
	d.run(`$("#plan-more").open = true; $("[name=finish]").scrollIntoView(); $("[name=ground_elevation_m]").focus()`)
	const place = "const {left, top} = document.activeElement.getBoundingClientRect(); return [left, top].map(Math.round)"
	before := d.run(place)
	d.keys("4")
	d.until(`$("[name=takeoff_elevation_m]").ariaInvalid === "true"`)
	require.Equal(d.t, before, d.run(place))
	d.run(`$("#plan-more").open = false`)
	d.until(`$("#plan-asked [name=takeoff_elevation_m]") && $("#plan-asked [name=ground_elevation_m]")`)
}

func aPostponedFlightIsActivatedAgain(d *desk) {
	d.file(d.own, "postponed", over(38.66, departure))
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), "postponed")))
	later := over(38.66, departure.Add(10*time.Minute))
	d.replace("postponed", later.Volumes)
	later.Priority = 1
	d.file(d.own, "urgent", later)
	d.pick("postponed")
	d.sees("#selected", "activate it again before take-off")
	d.answer(true)
	d.pressIn("#selected", "Activate again")
	d.until(`asked.some((text) => text.startsWith("postponed: "))`) // It is refused while it is outranked.
	require.NotContains(d.t, d.sees("#selected", "postponed"), "Activated again")

	require.NoError(d.t, errOf(d.own.Cancel(patient(d.t), "urgent")))
	d.until(`!$("#selected .actions :disabled")`)
	d.pressIn("#selected", "Activate again")
	d.sees("#selected", "Activated again at")
	d.until(`!$("#selected .actions :disabled")`)
}
