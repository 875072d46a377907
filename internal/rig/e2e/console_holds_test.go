// These tests check that “Clear” is said of a plan that holds the whole flight, and that a place's card says what is there.

package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestConsoleClearsTheWholeFlight(t *testing.T) {
	atDesks(t, aDrawnRouteHoldsItsPads, aLineInAFileHoldsItsPads, noHeightClearsARivalOverThePad, aPlanWithNoClimbSaysSo,
		aNewRouteAsksForItsMargins, heightsMayBeAboveTheEllipsoid, aDroneInTheAirIsAskedWhereItStarts, anAeroplaneIsAskedForTheGroundAtItsLanding)
}

func TestConsoleSaysWhatIsAtAPlace(t *testing.T) {
	atDesks(t, aLaterFlightIsNotHere, aPlaceStaysAPlace)
}

// planFromPad types a flight at 60 m above a take-off at 400 m, which lands on ground that may be 30 m lower.
func (d *desk) planFromPad(id, latitude string) {
	d.click("#tab-plan")
	d.typePoints(latitude)
	d.set("flight", id)
	d.set("altitude_m", "60")
	d.set("above", "takeoff")
	d.set("takeoff_elevation_m", "400")
	d.set("climb_m_s", "2")
	d.set("descent_m_s", "2")
	d.set("ground_elevation_m", "370, 400")
}

// fileClear files a plan of which the page says just “Clear”.
func (d *desk) fileClear(id string) {
	d.t.Helper()
	d.until(`$("#verdict h3.good")?.innerText === "Clear"`)
	d.press(" this flight")
	d.sees("#selected h3", id)
}

// holds reports whether a flight's reservation has a point, at a height above sea level, so long after the departure.
func (d *desk) holds(id string, at client.LngLat, heightM float64, after time.Duration) bool {
	area := client.Volume{
		Circle: &client.Circle{Center: at, RadiusM: 1}, FloorM: heightM, CeilingM: heightM + 1,
		Start: departure.Add(after), End: departure.Add(after + time.Second), Datum: &client.Datum{Above: client.AboveSeaLevel},
	}
	var found struct{ Reservations []client.Reservation }
	require.NoError(d.t, d.own.Do(patient(d.t), client.Request{Method: http.MethodPost, Path: "/v1/query", Body: map[string]any{"area": area}}, &found))
	return len(found.Reservations) == 1 && found.Reservations[0].ID == mustRead(d.t, d.own, id).Reservation
}

// requirePads follows the flight of planFromPad up, along and down.
func (d *desk) requirePads(id string, latitude float64) {
	d.t.Helper()
	from, middle, to := client.LngLat{-97.2, latitude}, client.LngLat{-97.195, latitude}, client.LngLat{-97.19, latitude}
	require.True(d.t, d.holds(id, from, 400, 0), "the pad")
	require.True(d.t, d.holds(id, from, 430, 15*time.Second), "the climb")
	require.True(d.t, d.holds(id, middle, 460, 52*time.Second), "the cruise")
	require.False(d.t, d.holds(id, middle, 400, 52*time.Second), "the ground beneath the cruise")
	require.True(d.t, d.holds(id, to, 420, 94*time.Second), "the descent")
	require.True(d.t, d.holds(id, to, 370, 119*time.Second), "the landing")
}

func aDrawnRouteHoldsItsPads(d *desk) {
	d.planFromPad("drawn", "38.70")
	d.set("ground_elevation_m", "")
	d.sees("#verdict .needs", "Ground elevation")
	d.set("ground_elevation_m", "370, 400")
	d.sees("#verdict", "Clear")
	d.screenshot("pads")
	d.fileClear("drawn")
	d.requirePads("drawn", 38.70)
}

// openLine drops a file with the line of planFromPad, and fills in what no file has.
func (d *desk) openLine(id, content string) {
	d.run(drop, content, id)
	d.sees("#verdict .needs", "Speed")
	for name, value := range map[string]string{"flight": id, "depart": departure.Format(inputLayout), "speed_m_s": "20", "climb_m_s": "2", "descent_m_s": "2", "ground_elevation_m": "370, 400"} {
		d.set(name, value)
	}
}

func aLineInAFileHoldsItsPads(d *desk) {
	d.openLine("kml", `<kml><Placemark><LineString><altitudeMode>absolute</altitudeMode>
		<coordinates>-97.2,38.72,460 -97.19,38.72,460</coordinates></LineString></Placemark></kml>`)
	d.fileClear("kml")
	d.requirePads("kml", 38.72)
}

func anAeroplaneIsAskedForTheGroundAtItsLanding(d *desk) {
	d.run(drop, `{"fileType": "Plan", "mission": {"firmwareType": 3, "vehicleType": 1, "cruiseSpeed": 20, "plannedHomePosition": [38.62, -97.2, 400], "items": [
		{"frame": 3, "command": 22, "params": [0, 0, 0, 0, 38.62, -97.2, 40]},
		{"frame": 3, "command": 16, "params": [0, 0, 0, 0, 38.62, -97.18, 40]},
		{"frame": 3, "command": 21, "params": [0, 0, 0, 0, 38.62002, -97.2, 0]}]}}`, "glider")
	d.sees("#verdict .needs", "Speed")
	for name, value := range map[string]string{
		"flight": "glider", "depart": departure.Format(inputLayout), "speed_m_s": "20", "climb_m_s": "5", "descent_m_s": "5", "loiter_radius_m": "60", "ground_elevation_m": "300, 420",
	} {
		d.set(name, value)
	}
	d.sees("#verdict .needs", "Ground at the landing")
	d.set("landing_elevation_m", "399, 401")
	d.sees("#verdict", "Clear")
}

func noHeightClearsARivalOverThePad(d *desk) {
	rival := over(38.74, departure.Add(-time.Minute))
	v := &rival.Volumes[0]
	v.Circle, v.FloorM, v.CeilingM = &client.Circle{Center: client.LngLat{-97.2, 38.74}, RadiusM: 30}, 422, 442
	d.file(d.rival, "over-the-pad", rival)
	d.planFromPad("under", "38.74")
	require.NotContains(d.t, d.sees("#verdict", "Blocked: 1 conflict"), "m higher")
	d.set("altitude_m", "110")
	d.sees("#verdict", "to 520 m above sea level")
	d.sees("#verdict h3", "Blocked")
}

func aPlanWithNoClimbSaysSo(d *desk) {
	d.plan("aloft", "38.76", 900)
	require.Contains(d.t, d.sees("#verdict", "holds no climb or descent"), "Clear aloft only")
	d.press("File this flight")
	d.sees("#selected h3", "aloft")
	d.change("aloft")
	d.set("raise", "25")
	require.Contains(d.t, d.sees("#verdict", "for its new height"), "Clear aloft only")
}

func aNewRouteAsksForItsMargins(d *desk) {
	margins := map[string]string{"time_margin_s": "900", "vertical_margin_m": "40", "margin_m": "150", "speed_tolerance": "0.2"}
	d.planFromPad("wide", "38.78")
	for name, value := range margins {
		d.set(name, value)
	}
	d.sees("#verdict", "150 m to each side, 40 m above and below, 900 s, and 20% of speed")
	d.fileClear("wide")
	filed := mustRead(d.t, d.own, "wide").Volumes
	d.planFromPad("narrow", "38.80")
	d.set("margin_m", "5")
	d.fileClear("narrow")

	d.change("wide")
	d.planFromPad("wide", "38.78")
	for name := range margins {
		d.until(`$("[name=%s]").checkVisibility()`, name)
		require.Empty(d.t, d.valueOf(name))
	}
	d.reload()
	require.NotContains(d.t, d.sees("#verdict", "Side margin"), "Clear")
	for name, value := range margins {
		d.set(name, value)
	}
	d.fileClear("wide")
	require.Equal(d.t, filed, mustRead(d.t, d.own, "wide").Volumes)

	d.reload()
	d.sees("#in-view", "in and near the view")
	d.planFromPad("next", "38.86")
	d.sees("#verdict", "5 m to each side, 40 m above and below, 900 s") // Those of the last new flight.
}

func heightsMayBeAboveTheEllipsoid(d *desk) {
	const seaM = -28 // above the ellipsoid, to within a metre
	d.openLine("geojson", fmt.Sprintf(`{"type":"LineString","coordinates":[[-97.2,38.82,%[1]d],[-97.19,38.82,%[1]d]]}`, 460+seaM))
	d.set("above", "ellipsoid")
	d.fileClear("geojson")
	d.requirePads("geojson", 38.82)
}

func aDroneInTheAirIsAskedWhereItStarts(d *desk) {
	d.changeActivated("flying", 38.84)
	d.pressIn("#plan-changing", "Leave it")
	d.setClock(departure.Add(time.Minute))
	d.change("flying")
	d.planFromPad("flying", "38.84")
	d.press("Use the default margins")
	d.until(`$("#verdict .needs")?.innerText.trim() === "The drone"`)
	d.set("ends", "lands")
	require.NotContains(d.t, d.sees("#verdict", "no report from the drone"), "holds no climb")
	d.press("Change it all the same")
	d.sees("#selected h3", "flying")
	require.True(d.t, d.holds("flying", client.LngLat{-97.2, 38.84}, 460, 0))
	require.False(d.t, d.holds("flying", client.LngLat{-97.2, 38.84}, 400, 0))
	require.True(d.t, d.holds("flying", client.LngLat{-97.19, 38.84}, 370, 89*time.Second))
}

func aLaterFlightIsNotHere(d *desk) {
	d.onlyLayer(1)
	d.set("from", departure.Add(-5*time.Minute).Format(inputLayout))
	d.clickAt("#map", 0, 0)
	require.Contains(d.t, d.sees("#selected", "Nothing comes within the hour"), "Only the heights on show")
	d.file(d.own, "later", stack(1, ""))
	d.pressIn("#selected", "×")
	d.clickAt("#map", 0, 0)
	d.sees("#selected .list", "Your flight later")
	d.sees("#selected h3", "Nothing is here at the time shown")
	d.screenshot("place")
	d.set("from", time.Now().UTC().Add(-time.Hour).Format(inputLayout))
	d.sees("#selected h3", "Nothing is on record here")
}

func aPlaceStaysAPlace(d *desk) {
	d.file(d.own, "stays", stack(3, ""))
	d.file(d.own, "leaves", stack(4, ""))
	d.set("floor", "300")
	d.set("from", departure.Format(inputLayout))
	d.clickAt("#map", 0, 0)
	d.sees("#selected", "Several are here")
	d.click("#tab-plan")
	d.click("[name=note]")
	require.NoError(d.t, errOf(d.own.Cancel(patient(d.t), "leaves")))
	d.until(`/stays/.test($("#selected").textContent) && !/leaves/.test($("#selected").textContent)`)
	require.Equal(d.t, []any{"plan", "note"}, d.run(`return [document.body.dataset.tab, document.activeElement.name]`))
	d.click("#tab-flights")
	d.sees("#selected h3", "One is here")
	d.set("floor", "500")
	d.sees("#selected h3", "Nothing is here")
	d.set("floor", "300")
	d.sees("#selected h3", "One is here")
	d.set("ahead", "900")
	d.sees("#selected h3", "Nothing is here")
}
