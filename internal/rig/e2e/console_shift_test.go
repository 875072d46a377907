// These tests check that the console shows what is most urgent, and keeps what was typed.

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

func TestConsoleListsAPlaceByUrgency(t *testing.T) { atDesks(t, aBusyPad) }

func TestConsoleReturnsToThePresent(t *testing.T) { atDesks(t, anEmergencyAfterACause) }

func TestConsoleKeepsWhatWasTyped(t *testing.T) { atDesks(t, boxesOutlastAnEmptyRoute) }

func aBusyPad(d *desk) {
	var last *client.Flight
	var soonest []string
	for i := range 36 {
		request := stack(9, "")
		request.Volumes[0].Start = departure.Add(time.Duration(i) * 90 * time.Second)
		request.Volumes[0].End = request.Volumes[0].Start.Add(time.Minute)
		request.Volumes[0].Circle.RadiusM = 500
		last = d.file(d.own, fmt.Sprint("pad-", i), request)
		soonest = append(soonest, "Your flight "+last.ID)
	}
	d.restrict(last)
	d.set("span", "31536000")
	d.clickAt("#map", 0, 0)
	d.sees("#selected", "Several are here")
	titles := d.run(`return [...document.querySelectorAll("#selected .list .grow")].map((title) => title.innerText).join()`)
	require.Equal(d.t, pool.Authority+","+strings.Join(soonest[:29], ","), titles)
}

func anEmergencyAfterACause(d *desk) {
	d.restrict(d.file(d.own, "flagged", over(38.70, departure)))
	d.file(d.own, "quiet", over(38.74, departure))
	d.fly("failing", 38.78, 38.78)
	require.NoError(d.t, errOf(d.own.Declare(patient(d.t), "failing", client.Declaration{State: client.StateContingent})))
	for _, next := range []string{"failing", "quiet"} {
		d.pick("flagged")
		d.pressIn("#selected .causes", "restriction")
		d.sees("#shown-time", clockOf(departure))
		d.pick(next)
		d.until(`$("#live").ariaPressed === "true"`)
	}

	d.set("ahead", "1200")
	d.pick("flagged")
	d.sees("#shown-time", "20 min on")
	d.pressIn("#troubles", "failing")
	d.until(`$("#live").ariaPressed === "true"`)
	d.sees(".leaflet-marker-pane .drone span", "failing")
}

func boxesOutlastAnEmptyRoute(d *desk) {
	typed := map[string]string{"altitude_m": "900", "above": "sea_level", "speed_m_s": "20"}
	requireKept := func(after string) {
		for name, value := range typed {
			require.Equal(d.t, value, d.valueOf(name), "%s after %s", name, after)
		}
	}
	d.click("#tab-plan")
	d.fill(typed)
	d.reload()
	d.sees("#in-view", "in and near the view")
	requireKept("a reload")

	d.set("takeoff_elevation_m", "400")
	d.clickAt("#map", 0, 0)
	d.click("#plan-undo")
	d.sees("#plan-emptied", "Take-off elevation")
	requireKept("undoing the only waypoint")

	d.run(drop, `<kml><Placemark><LineString><coordinates>-97.2,38.7 -97.19,38.7</coordinates></LineString></Placemark></kml>`, "line.kml")
	d.sees("#plan-source", "line.kml")
	requireKept("opening a file")

	d.answer(false)
	d.click("#plan-clear")
	d.until("asked.length === 1")
	d.sees("#plan-source", "line.kml")
	requireKept("declining to clear")
	d.clearRoute()
	d.sees("#plan-emptied", "Height (m), Heights are above and Speed (m/s)")
	require.Empty(d.t, d.valueOf("speed_m_s"))
}

func TestConsoleNamesItsProvidersLostNodes(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	b := newBrowser(t)
	p := startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:3]})
	own := p.Nodes[:3]
	b.open(own[0].URL, own[0].Credentials().Operator)
	b.sees("#pool-summary.good", "All 3 providers agree")
	own[1].Kill()
	b.sees("#pool-summary.warn", "All 3 providers agree · nodes down")
	b.click("#pool-summary")
	b.sees("#pool-providers", "1 of your provider's 3 nodes is down")

	own[2].Kill()
	lost := fmt.Sprintf("2 of your provider's 3 nodes are down, or cut off from this one: %s and %s.", own[1].Name, own[2].Name)
	b.sees("#alert", lost)
	require.NotContains(t, b.sees("#alert", "a majority of your provider's nodes"), "seats")
	b.reload()
	b.sees("#alert", lost)
	b.sees("#waiting", "cannot check your credential")
	b.screenshot("nodes-down")

	require.NoError(t, own[1].Start())
	b.sees("#in-view", "in and near the view")
	require.Equal(t, true, b.run(`return $("#waiting").hidden`))
}

func TestConsoleSaysWhyNot(t *testing.T) {
	atDesks(t, aUnitIsNotDropped, aFirstWaypointIsNoError, aClosedIDAndAFlightUnderWay, tabsWaitForACredential)
}

func TestConsoleInFirefoxDropsNoUnit(t *testing.T) { atDesksIn(t, newFirefox, aUnitIsNotDropped) }

func aUnitIsNotDropped(d *desk) {
	retype := func(name, text string) {
		d.set(name, "")
		d.run(`$("[name=%s]").focus()`, name)
		d.keys(text)
	}
	retype("ceiling", "400ft")
	require.NotContains(d.t, d.sees("#in-view", "“Below” must be a number of metres"), "Some heights only")
	retype("ceiling", "120")
	require.NotContains(d.t, d.sees("#in-view", "Some heights only"), "Ignored")

	d.plan("feet", "38.70", 900)
	retype("altitude_m", "900 feet")
	d.sees("#verdict", "Height (m) takes a number alone")
	retype("altitude_m", "900")
	d.sees("#verdict", "File this flight")
}

func aFirstWaypointIsNoError(d *desk) {
	d.click("#tab-plan")
	d.clickAt("#map", 0, 0)
	d.sees("#verdict h3.warn", "More is needed")
}

func aClosedIDAndAFlightUnderWay(d *desk) {
	d.fly("flown", 38.74, 38.74)
	d.change("flown")
	d.sees("#plan-changing", "It is under way, so it cannot be delayed")
	d.pressIn("#plan-changing", "Leave it")
	require.NoError(d.t, errOf(d.own.End(patient(d.t), "flown")))
	d.plan("flown", "38.76", 900)
	d.sees("#verdict", "which is ended")
}

func tabsWaitForACredential(d *desk) {
	d.click("#sign-out")
	d.until(`$("#sign-in-title")?.textContent === "Sign in to %s"`, d.home.Provider)
	require.Equal(d.t, true, d.run(`return $("#tab-flights").disabled && $("#tab-plan").disabled`))
}

func TestConsoleShowsTheWay(t *testing.T) {
	atDesks(t, aFarDepartureIsMarked, aLimitIsInPlainWords, theOldRouteStaysInSight, aDiamondOpensItsFlight)
}

func aFarDepartureIsMarked(d *desk) {
	d.plan("mistimed", "38.70", 900)
	for want, by := range map[string]time.Duration{"The departure has passed": -5 * time.Hour, "This is too far ahead": 60 * 24 * time.Hour} {
		d.set("depart", departure.Add(by).Format(inputLayout))
		d.sees("#verdict h3", want)
		require.Equal(d.t, "true", d.run(`return $("[name=depart]").ariaInvalid`))
		d.press("Depart at")
		d.sees("#verdict", "File this flight")
	}
}

func aLimitIsInPlainWords(d *desk) {
	require.NoError(d.t, errOf(d.provider.ChangeOperator(patient(d.t), d.operator, client.OperatorChange{Limits: client.LimitsChange{HeldKm2Hours: new(1)}})))
	d.plan("wide", "38.72", 900)
	d.fill(map[string]string{"margin_m": "1000", "time_margin_s": "900"})
	require.NotContains(d.t, d.sees("#verdict", "your limit of 1 km²·h of airspace"), "_")
}

func theOldRouteStaysInSight(d *desk) {
	const grey = "0x93, 0xa3, 0xb8"
	d.file(d.own, "old", over(38.74, departure))
	d.change("old")
	d.until(`!$(".leaflet-zoom-anim") && $(".leaflet-control-scale").innerText.endsWith(" m")`)
	d.clickAt("#map", 0, 0)
	d.sees("#verdict", "only one waypoint")
	d.until(painted+" > 500", grey)
	d.pressIn("#plan-changing", "Leave it")
	d.until(painted+" < 500", grey)
}

func aDiamondOpensItsFlight(d *desk) {
	crossing := d.file(d.own, "crossing", client.FlightRequest{Route: &client.Route{
		Waypoints: [][]float64{{-97, 38.5, 2000}, {-97.4, 38.85, 2000}}, Above: client.AboveEllipsoid, GroundM: []float64{1850, 1850}, SpeedMS: new(50.0), Depart: departure,
	}})
	d.run(`const fetch = window.fetch; window.fetch = async (path, options) => {
		const answer = await fetch(path, options);
		if (path === "/console/sky" && answer.ok) window.sky = {picture: await answer.clone().json()};
		return answer;
	}; L.Map.prototype.getSize = ((getSize) => function () { window.leaflet = this; return getSize.call(this) })(L.Map.prototype.getSize); true`)
	d.set("from", crossing.Legs[1].Start.Add(-110*time.Second).UTC().Format(inputLayout))
	d.until(`window.leaflet && window.sky?.picture.handoffs?.length > 0`)
	d.run(`const [lng, lat] = sky.picture.handoffs[0].point; leaflet.setView([lat, lng], 11, {animate: false})`)
	d.clickAt("#map", 0, 0)
	d.sees("#selected h3", "crossing")
}
