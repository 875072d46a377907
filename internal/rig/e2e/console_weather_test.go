// These tests hold flights for weather from the console.

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestConsoleShiftsFlights(t *testing.T) {
	atDesks(t, aShiftWhoseAnswerIsLostMovesOnce, aPreviewNamesWhatWillBeCancelled, aPreviewNamesWhatWillGoLater, aStalePreviewDoesNoMore,
		aProviderStopsAndHoldsAllItsOperators)
}

func TestConsoleShowsGroundStops(t *testing.T) {
	atDesks(t, aStopIsMadeOnceAndLiftedTruly, anOperatorSeesWhatAStopHolds)
}

// lineAlong is a flight of about 900 m, from a pad at 400 m.
func lineAlong(latitude float64, departs time.Time) client.FlightRequest {
	return client.FlightRequest{Route: &client.Route{
		Waypoints: [][]float64{{-97.2, latitude, 460}, {-97.19, latitude, 460}}, Above: client.AboveEllipsoid, GroundM: []float64{400, 400},
		TakesOff: new(true), Lands: new(true), SpeedMS: new(20.0), ClimbMS: new(2.0), DescentMS: new(2.0), Depart: departs,
	}}
}

// fileLines files flights a short way apart, and blocks the first at the time to which a shift of 20 minutes would take it.
func (d *desk) fileLines(latitude float64, isFirstBlocked bool, ids ...string) {
	for i, id := range ids {
		d.file(d.own, id, lineAlong(latitude+0.002*float64(i), departure))
	}
	if isFirstBlocked {
		d.file(d.rival, "before-"+ids[0], lineAlong(latitude, departure.Add(20*time.Minute)))
	}
}

// checkShift previews a shift of 20 minutes, and returns what the page says of it.
func (d *desk) checkShift(ifBlocked string) string {
	d.run(`$("#shifting").open = true`)
	d.fill(map[string]string{"minutes": "20", "blocked": ifBlocked})
	d.pressIn("#shift", "Check the shift")
	return d.sees("#shift-result", "can move by exactly that much")
}

func (d *desk) minutesLate(id string) float64 { return mustRead(d.t, d.own, id).DelayS / 60 }

func (d *desk) reloadPage() {
	d.run(`window.isOld = true`)
	d.reload()
	d.until(`!window.isOld`)
	d.sees("#in-view", "in and near the view")
}

func aShiftWhoseAnswerIsLostMovesOnce(d *desk) {
	d.fileLines(38.70, false, "held")
	require.Contains(d.t, d.checkShift("keep"), "1 can move")
	require.Zero(d.t, d.minutesLate("held"))
	d.lose(true)
	d.pressIn("#shift-result", "Shift 1 flight")
	d.sees("#shift-result", "some flights may have moved")

	d.reloadPage()
	d.sees("#unanswered", "A shift of flights to 20 min later may be half done")
	d.pressIn("#unanswered", "Show")
	d.screenshot("unanswered")
	require.Equal(d.t, true, d.run(`return $("#shift-inputs").disabled`))
	d.pressIn("#shift-result", "Send again")
	d.sees("#shift-result", "1 flight moved as asked")
	require.Equal(d.t, 20.0, d.minutesLate("held"))
	d.sees("#flight-list", "A shift has changed its times")
	d.until(`$("#unanswered").innerText === ""`)
	d.pick("held")
	d.sees("#selected .timeline", "Moved 20 min later")
}

func aPreviewNamesWhatWillBeCancelled(d *desk) {
	d.fileLines(38.66, true, "doomed", "free")
	require.Regexp(d.t, `(?s)will move 20 min later:\s+free: .*will be cancelled for good:\s+doomed: `, d.checkShift("cancel"))
	d.screenshot("preview")
	d.pressIn("#shift-result", "Shift 1 flight and cancel 1")
	d.sees("#shift-result", "doomed: cancelled")
	require.Equal(d.t, 20.0, d.minutesLate("free"))

	d.run(`$("[name=closed]").click()`)
	d.pick("doomed")
	require.NotContains(d.t, d.sees("#selected .mission", "is cancelled, so its route is not cleared"), ".plan")
}

func aPreviewNamesWhatWillGoLater(d *desk) {
	d.fileLines(38.62, true, "blocked", "free")
	require.Regexp(d.t, `will not move:\s+blocked: `, d.checkShift("keep"))
	require.Equal(d.t, "Shift 1 flight", d.sees("#shift-result button", "Shift"))
	require.Regexp(d.t, `first clear slot.*:\s+blocked: `, d.checkShift("delay"))
	d.pressIn("#shift-result", "Shift 1 flight and try 1 more")
	d.sees("#shift-result", "blocked: moved 2")
	require.Greater(d.t, d.minutesLate("blocked"), 20.0)
}

func aStalePreviewDoesNoMore(d *desk) {
	d.fileLines(38.58, false, "overtaken", "shifted", "free")
	require.Contains(d.t, d.checkShift("cancel"), "3 can move")
	d.file(d.rival, "newcomer", lineAlong(38.58, departure.Add(20*time.Minute)))
	d.file(d.own, "filed-since", lineAlong(38.57, departure))
	require.NoError(d.t, errOf(d.own.Shift(patient(d.t), "colleagues", client.ShiftRequest{Flights: []string{"shifted"}, ByS: 1200})))
	d.pressIn("#shift-result", "Shift 3 flights")
	result := d.sees("#shift-result", "1 flight moved as asked, and 3 did not")
	require.Contains(d.t, result, "shifted: it has been shifted, changed or activated since your check")
	require.Contains(d.t, result, "filed-since: it was not checked as one that would move")
	for id, minutes := range map[string]float64{"overtaken": 0, "shifted": 20, "free": 20, "filed-since": 0} {
		require.Equal(d.t, minutes, d.minutesLate(id), id)
		require.Equal(d.t, client.StateAccepted, mustRead(d.t, d.own, id).State, id)
	}
}

func (d *desk) becomeTheProvider() {
	d.visit("about:blank")
	d.open(d.home.URL, d.providersToken)
	d.run(`$("#stopping").open = true`)
}

func (d *desk) groundStops() []client.GroundStop {
	stops, err := d.provider.GroundStops(patient(d.t))
	require.NoError(d.t, err)
	return stops.GroundStops
}

func aProviderStopsAndHoldsAllItsOperators(d *desk) {
	d.fileLines(38.54, false, "held")
	d.run(`$("#stopping").open = true`)
	d.sees("#stop-list", "There is no ground stop")
	require.Equal(d.t, false, d.run(`return $("#stop").checkVisibility()`))

	d.becomeTheProvider()
	d.fill(map[string]string{"stop_minutes": "44000", "stop_reason": "squall"})
	d.lose(true)
	d.pressIn("#stop", "Stop take-offs in view")
	d.sees("#stop-result", "No answer yet")
	d.reloadPage()
	d.pressIn("#unanswered", "Show")
	d.pressIn("#stop-result", "Send again")
	d.sees("#stop-result", "Take-offs are stopped")
	d.sees("#stop-list", "squall: in an area")
	require.Len(d.t, d.groundStops(), 1)
	require.ErrorContains(d.t, errOf(d.own.Activate(patient(d.t), "held")), client.CodeGroundStop)

	require.Contains(d.t, d.checkShift("keep"), "Of your operators'")
	d.pressIn("#shift-result", "Shift ")
	d.sees("#shift-result", "moved as asked")
	require.Equal(d.t, 20.0, d.minutesLate("held"))

	d.pressIn("#stop-list", "Lift")
	d.sees("#stop-list", "There is no ground stop")
}

func aStopIsMadeOnceAndLiftedTruly(d *desk) {
	d.becomeTheProvider()
	stop := func() {
		d.set("stop_minutes", "600")
		d.pressIn("#stop", "Stop take-offs in view")
		d.sees("#stop-result", "Take-offs are stopped")
	}
	stop()
	d.pressIn("#stop", "Stop take-offs in view")
	require.Equal(d.t, false, d.run(`return $("#stop-inputs").disabled`), "a second press sends nothing")
	made := d.groundStops()
	require.Len(d.t, made, 1)
	require.NoError(d.t, d.provider.LiftGroundStop(patient(d.t), made[0].ID))
	d.sees("#stop-list", "There is no ground stop")
	d.until(`$("#stop-result").innerText === ""`)

	require.NoError(d.t, errOf(d.provider.PutGroundStop(patient(d.t), "other", client.GroundStop{End: departure.Add(time.Hour)})))
	stop()
	d.pressIn("#stop-list", "Lift")
	d.sees("#stop-result", "The stop is lifted. Take-offs are still held by 1 other stop")
	require.NoError(d.t, d.provider.LiftGroundStop(patient(d.t), "other"))
}

func anOperatorSeesWhatAStopHolds(d *desk) {
	d.fileLines(38.70, false, "held")
	d.fileLines(38.60, false, "far")
	area := &client.Area{Circle: &client.Circle{Center: client.LngLat{-97.2, 38.71}, RadiusM: 3000}}
	require.NoError(d.t, errOf(d.provider.PutGroundStop(patient(d.t), "hub", client.GroundStop{Area: area, End: departure.Add(time.Hour), Reason: "squall"})))
	d.sees("#stopped", "Ground stop, squall: in an area")
	d.until(painted+" > 20", "0xff, 0xc2, 0x47")
	d.pick("far")
	require.NotContains(d.t, d.sees("#selected", "far"), "ground stop")
	d.pick("held")
	d.sees("#selected", "A ground stop holds this flight")
	d.screenshot("ground-stop")
	d.planFromPad("new", "38.72")
	require.Contains(d.t, d.sees("#verdict", "Clear, but held on the ground"), "squall")
}
