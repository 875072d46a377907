// These tests reload the console while a write has had no answer, or a detour has been chosen.

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestConsoleOutlastsAReload(t *testing.T) {
	atDesks(t, aLostPressKeepsItsDoubtAndItsName, aLostFilingCanBeForgotten, aReloadSaysThatItDroppedADetour)
}

func aLostPressKeepsItsDoubtAndItsName(d *desk) {
	const noteName = `const fetch = window.fetch; window.fetch = (path, options) => {
		if (options.method !== "DELETE") return fetch(path, options);
		window.named = options.headers["Airpact-Call"];
		return %t ? fetch(path, options) : Promise.reject(new Error("lost"));
	}`
	d.fileLines(38.70, false, "dropped")
	d.pick("dropped")
	d.answer(true)
	d.run(noteName, false)
	d.pressIn("#selected", "Cancel flight")
	d.sees("#selected", "dropped may or may not be cancelled")
	name := d.run(`return window.named`)

	d.reloadPage()
	d.sees("#unanswered", "dropped may or may not be cancelled")
	d.pressIn("#unanswered", "Show")
	d.sees("#selected", "dropped may or may not be cancelled")
	d.answer(true)
	d.run(noteName, true)
	d.pressIn("#selected", "Cancel flight")
	d.sees("#selected .badge", "cancelled")
	require.Equal(d.t, name, d.run(`return window.named`))
	d.until(`$("#unanswered").innerText === ""`)
}

func aLostFilingCanBeForgotten(d *desk) {
	d.planFromPad("unsent", "38.72")
	d.lose(false)
	d.press("File this flight")
	d.sees("#verdict", "unsent may or may not be filed")
	d.reloadPage()
	d.sees("#verdict", "unsent may or may not be filed")
	d.click("#tab-flights")
	d.answer(true)
	d.pressIn("#unanswered", "Forget")
	d.sees("#verdict", "File this flight")
	d.fileClear("unsent")
}

func aReloadSaysThatItDroppedADetour(d *desk) {
	d.file(d.rival, "wall", wallAt(client.LngLat{-97.195, 38.66}))
	d.planFromPad("round", "38.66")
	d.press("Find a way round")
	d.press("Go round")
	d.sees("#verdict", "This is a detour")
	d.reloadPage()
	d.sees("#plan-emptied", "The reload dropped the detour")
}
