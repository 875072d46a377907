// These tests check what the console says of a flight that is being changed.

package e2e

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

func TestConsoleChangesAsItSays(t *testing.T) {
	atDesks(t, aNewRouteAsksForItsDeparture, anOpenPlanHasNotDeparted, aFlaggedFlightIsNotClearBeforeItStarts, aNewFlagTakesClearBack, aMoveLapsesOnceUnderWay)
}

func TestConsoleForgetsNothingOfWhatHasJustPassed(t *testing.T) {
	atDesks(t, aMovedHazardInTheLastMinute, aDelayedCutPlanIsNotClearOnceUnderWay)
}

// amend adds fields to the answers that the page gets for paths with a prefix.
func (d *desk) amend(prefix, fields string) {
	d.run(`const fetch = window.fetch; window.fetch = async (path, options) => {
		const answer = await fetch(path, options);
		return path.startsWith(%q) ? Response.json({...await answer.json(), %s}, answer) : answer;
	}`, prefix, fields)
}

// setClock stops the page's clock, which it takes from the node's health.
func (d *desk) setClock(at time.Time) {
	d.amend("/console/health", "now_ms: "+strconv.FormatInt(at.UnixMilli(), 10))
	d.sees("#clock", at.Format("15:04:"))
}

// restrict closes a flight's sky, and waits until the flight is flagged.
func (d *desk) restrict(flight *client.Flight) {
	issued, err := d.provider.IssueCredential(patient(d.t), client.CredentialRequest{Operator: "police", Authority: pool.Authority})
	require.NoError(d.t, err)
	require.NoError(d.t, errOf(d.provider.WithToken(issued.Token).PutRestriction(patient(d.t), uuid.NewString(), "", client.RestrictionRequest{Volumes: flight.Volumes})))
	eventually(d.t, "the flight is flagged", func() error {
		if len(mustRead(d.t, d.own, flight.ID).Flags) == 0 {
			return errors.New("it has no flag")
		}
		return nil
	})
}

func aNewRouteAsksForItsDeparture(d *desk) {
	d.plan("redrawn", "38.70", 900)
	d.press("File this flight")
	d.sees("#selected h3", "redrawn")
	start := mustRead(d.t, d.own, "redrawn").Volumes[0].Start

	d.change("redrawn")
	d.set("delay", "600")
	d.clickAt("#map", -20, 0)
	d.clickAt("#map", 20, 0)
	d.sees("#verdict .needs", "Speed")
	require.Empty(d.t, d.valueOf("depart"))
	d.set("speed_m_s", "20")
	d.set("altitude_m", "900")
	d.set("above", "sea_level")
	d.set("ends", "neither")
	d.press("Use the default margins")
	d.until(`$("#verdict .needs")?.innerText.trim() === "Departure (UTC)"`)
	d.sees("#plan-changing", clockOf(start))
	d.set("depart", departure.Format(inputLayout))
	d.press("Change this flight")
	d.sees("#selected", "Given a new plan")
	require.Equal(d.t, start, mustRead(d.t, d.own, "redrawn").Volumes[0].Start)
}

func anOpenPlanHasNotDeparted(d *desk) {
	marginS := 600.0
	d.file(d.own, "early", client.FlightRequest{Route: &client.Route{
		Waypoints: [][]float64{{-97.2, 38.72, 900}, {-97.19, 38.72, 900}}, Above: client.AboveEllipsoid, GroundM: []float64{750, 750}, SpeedMS: new(20.0), TimeMarginS: &marginS, Depart: departure,
	}})
	d.change("early")
	d.setClock(departure.Add(-5 * time.Minute).Truncate(time.Minute))
	require.NotContains(d.t, d.sees("#verdict", "Its plan has begun"), "has passed")
	require.Nil(d.t, d.run(`return $("#verdict .primary")?.innerText ?? null`), "putting it off is not urged")
	d.setClock(departure.Add(time.Hour).Truncate(time.Minute))
	d.sees("#verdict", "The departure has passed")
}

func aFlaggedFlightIsNotClearBeforeItStarts(d *desk) {
	flight := d.file(d.own, "waiting", over(38.74, departure))
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), "waiting")))
	d.restrict(flight)
	d.change("waiting")
	d.sees("#verdict h3", "Allowed")
	d.sees("#verdict", "its flags may stay")
}

func aNewFlagTakesClearBack(d *desk) {
	request := over(38.76, time.Now().Add(-time.Minute))
	request.Volumes[0].End = departure
	flight := d.file(d.own, "flying", request)
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), "flying")))
	d.change("flying")
	d.sees("#verdict h3", "Clear")
	d.restrict(flight)
	d.sees("#verdict h3", "Allowed")
}

func aMoveLapsesOnceUnderWay(d *desk) {
	d.file(d.own, "starting", over(38.78, departure))
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), "starting")))
	d.change("starting")
	d.set("raise", "100")
	d.set("delay", "3")
	d.sees("#verdict h3", "Clear")
	d.reload()
	d.sees("#verdict h3", "Clear")
	d.setClock(departure.Add(2 * time.Minute).Truncate(time.Minute))
	for _, name := range []string{"delay", "raise"} {
		d.until(`$("[name=%s]").ariaInvalid && /now under way/.test($("#verdict").innerText)`, name)
		require.Equal(d.t, true, d.run(`return $("[name=%s]").checkVisibility()`, name))
		d.set(name, "")
	}
	d.sees("#verdict h3", "Clear")
}

func aMovedHazardInTheLastMinute(d *desk) {
	d.onlyLayer(8)
	d.run(`const fetch = window.fetch; window.fetch = async (path, options) => {
		const answer = await fetch(path, options);
		if (path === "/console/sky" && answer.ok) window.sky = {view: JSON.parse(options.body), picture: await answer.clone().json()};
		return answer;
	}`)
	tries, drawn := 0, false
	eventually(d.t, "a moment before the hazard moved is in the minute that is not over", func() error {
		tries++
		id, request := fmt.Sprint("stray-", tries), stack(8, "")
		request.Volumes[0].Circle = &client.Circle{Center: client.LngLat{-97.04, 38.5}, RadiusM: 600}
		request.Volumes[0].Start = time.Now()
		d.file(d.own, id, request)
		require.NoError(d.t, errOf(d.own.Activate(patient(d.t), id)))
		defer func() { require.NoError(d.t, errOf(d.own.End(patient(d.t), id))) }()
		report := func(latitude float64) {
			require.NoError(d.t, errOf(d.own.ReportPosition(patient(d.t), id, client.Position{Point: client.LngLat{-97, latitude}, AltitudeM: 820, Time: time.Now(), Status: client.StatusAirborne})))
		}
		report(38.5)
		at := time.Now().UTC().Add(time.Second).Truncate(time.Second)
		d.until("Date.now() > %d", at.Add(6*time.Second).UnixMilli()) // The page takes a later moment for the present.
		report(38.504)
		d.set("from", at.Format(inputLayout))
		d.until(`window.sky?.view.from_ms === %d && sky.picture.record && $("#in-view .record")`, at.UnixMilli())
		seen := d.run(`return [sky.picture.record.state, (sky.picture.shapes ?? []).some((s) => s.kind === "hazard"), $("#in-view").innerText]`).([]any)
		if seen[0] != "remembered" || !strings.Contains(seen[2].(string), "not in history yet") {
			return fmt.Errorf("it shows %v", seen)
		}
		drawn = seen[1].(bool)
		return nil
	})
	require.True(d.t, drawn, "a hazard that has since moved is missing from a moment of the minute that is not over")
}

func aDelayedCutPlanIsNotClearOnceUnderWay(d *desk) {
	for id, latitude := range map[string]float64{"cut-delayed": 38.80, "prompt": 38.82} {
		// Each starts as it is granted, as a cut plan does.
		flight := d.file(d.own, id, over(latitude, time.Now()))
		if id == "cut-delayed" {
			require.NoError(d.t, errOf(d.own.Change(patient(d.t), id, flight.Token, over(latitude, time.Now().Add(time.Minute)))))
		}
		require.NoError(d.t, errOf(d.own.Activate(patient(d.t), id)))
	}
	d.setClock(time.Now().UTC().Add(3 * time.Minute).Truncate(time.Minute))
	d.change("prompt")
	d.sees("#verdict h3", "Clear")
	d.change("cut-delayed")
	require.NotContains(d.t, d.sees("#verdict", "take-off point may not be held"), "Clear")
}
