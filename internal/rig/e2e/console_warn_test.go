// These tests check that the console warns of what a change would do, and of what it cannot show.

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConsoleMovesNoFlightThatIsUnderWay(t *testing.T) {
	atDesks(t, sendAgainDelaysNothingUnderWay, sendAgainRaisesNothingUnderWay, aCheckedRouteLapses)
}

func TestConsoleWarns(t *testing.T) {
	atDesks(t, aRaisedPriorityDisplaces, lostRecordsAreNamed, theLargestFileIsRead)
}

// changeActivated opens a new flight that has been activated, and returns a check that it is unchanged.
func (d *desk) changeActivated(id string, latitude float64) (requireUnchanged func()) {
	d.file(d.own, id, over(latitude, departure))
	flight, err := d.own.Activate(patient(d.t), id)
	require.NoError(d.t, err)
	d.change(id)
	return func() { require.Equal(d.t, flight.Token, mustRead(d.t, d.own, id).Token) }
}

func (d *desk) sendAgainUnderWay(box string, latitude float64) {
	requireUnchanged := d.changeActivated("begun", latitude)
	d.set(box, "600")
	d.lose(false)
	d.press("Change this flight")
	d.sees("#verdict", "No verdict yet")
	d.setClock(departure.Add(time.Minute))
	d.press("Send again")
	d.sees("#verdict", "It was not sent again, since this flight is now under way")
	requireUnchanged()
}

func sendAgainDelaysNothingUnderWay(d *desk) { d.sendAgainUnderWay("delay", 38.70) }

func sendAgainRaisesNothingUnderWay(d *desk) { d.sendAgainUnderWay("raise", 38.72) }

func aCheckedRouteLapses(d *desk) {
	requireUnchanged := d.changeActivated("rerouted", 38.74)
	d.typeRoute("38.74", 900)
	d.set("depart", departure.Add(time.Hour).Format(inputLayout))
	d.sees("#verdict", "Change this flight")
	d.hold(`path.startsWith("/v1/flights/rerouted?")`) // So the verdict on show is from before the flight began.
	d.until("held.length > 0")
	d.setClock(departure.Add(time.Minute))
	d.press("Change this flight")
	d.release()
	d.sees("#verdict", "its new plan must have begun too")
	requireUnchanged()
}

func aRaisedPriorityDisplaces(d *desk) {
	emergency := d.own.WithToken(d.home.Credentials().Emergency)
	d.file(emergency, "mine", over(38.70, departure))
	require.NoError(d.t, errOf(emergency.Activate(patient(d.t), "mine")))
	for _, priority := range []int{20, 50, 70} {
		request := over(38.70, departure)
		request.Priority = priority
		d.file(emergency, fmt.Sprint("above-", priority), request)
	}
	d.click("#sign-out")
	d.signIn(d.home.Credentials().Emergency)
	d.change("mine")
	d.set("priority", "10")
	d.sees("#verdict", "Allowed")
	d.set("priority", "60")
	said := d.sees("#verdict", "Displaces 2 flights")
	require.Contains(d.t, said, "above-50")
	require.NotContains(d.t, said, "above-70")
	d.set("raise", "200")
	d.sees("#verdict", "Allowed")
}

func lostRecordsAreNamed(d *desk) {
	d.file(d.own, "restored", over(38.72, departure))
	d.amend("/v1/flights?", `unnamed: ["a", "b"]`)
	d.amend("/v1/flights/restored?", "details_missing: true")
	d.amend("/console/sky", `record: {state: "signed", dropped: ["gone"]}`)
	d.pick("restored")
	d.sees("#selected", "Its private details are missing")
	d.sees("#flight-list", "lost the names of 2 live flights")
	require.Contains(d.t, d.sees("#in-view", "no longer has what gone held"), "in and near the view")
}

func theLargestFileIsRead(d *desk) {
	d.run(`const dataTransfer = new DataTransfer();
		dataTransfer.items.add(new File([%q.padEnd(4 << 20)], "large.geojson"));
		$("#map").dispatchEvent(new DragEvent("drop", {dataTransfer, bubbles: true}))`, `{"type":"LineString","coordinates":[[-97.2,38.8],[-97.19,38.8]]}`)
	d.sees("#verdict", "More is needed")
	for name, value := range map[string]string{"speed_m_s": "20", "altitude_m": "900", "above": "sea_level", "aircraft": "timetable", "ends": "neither"} {
		d.set(name, value)
	}
	require.Equal(d.t, "timetable", d.valueOf("aircraft"))
	d.press("File this flight")
	d.sees("#selected", "accepted")
}
