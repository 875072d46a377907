package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestConsoleShiftsFlights(t *testing.T) {
	atDesks(t, aShiftWhoseAnswerIsLostMovesOnce, aProviderStopsAndHoldsAllItsOperators)
}

func aShiftWhoseAnswerIsLostMovesOnce(d *desk) {
	d.file(d.own, "held", over(38.70, departure))
	d.pick("held")
	d.run(`$("#shifting summary").click()`)
	d.set("minutes", "20")
	d.pressIn("#shift", "Check the shift")
	d.sees("#shift-result", "1 can move by exactly that much")
	require.Zero(d.t, mustRead(d.t, d.own, "held").DelayS)
	d.lose(true)
	d.pressIn("#shift-result", "Shift 1 flight")
	d.sees("#shift-result", "some flights may have moved")
	d.pressIn("#shift-result", "Send again")
	d.sees("#shift-result", "1 flight moved as asked")
	require.Equal(d.t, (20 * time.Minute).Seconds(), mustRead(d.t, d.own, "held").DelayS)
	d.sees("#flight-list", "A shift has changed its times")
}

func aProviderStopsAndHoldsAllItsOperators(d *desk) {
	d.file(d.own, "held", over(38.68, departure))
	d.run(`$("#stopping summary").click()`)
	d.sees("#stop-list", "There is no ground stop")
	require.Equal(d.t, false, d.run(`return $("#stop").checkVisibility()`))

	d.visit("about:blank")
	d.open(d.home.URL, d.providersToken)
	d.run(`$("#stopping summary").click(); $("#shifting summary").click()`)
	d.set("stop_minutes", "44000")
	d.set("stop_reason", "squall")
	d.lose(true)
	d.pressIn("#stop", "Stop take-offs in view")
	d.pressIn("#stop-result", "Send again")
	d.sees("#stop-result", "Take-offs are stopped")
	d.sees("#stop-list", "squall: in an area")
	stops, err := d.provider.GroundStops(patient(d.t))
	require.NoError(d.t, err)
	require.Len(d.t, stops.GroundStops, 1)
	require.ErrorContains(d.t, errOf(d.own.Activate(patient(d.t), "held")), client.CodeGroundStop)

	d.set("minutes", "20")
	d.pressIn("#shift", "Check the shift")
	d.sees("#shift-result", "Of your operators'")
	d.pressIn("#shift-result", "Shift ")
	d.sees("#shift-result", "moved as asked")
	require.Equal(d.t, (20 * time.Minute).Seconds(), mustRead(d.t, d.own, "held").DelayS)

	d.pressIn("#stop-list", "Lift")
	d.sees("#stop-list", "There is no ground stop")
}
