// These tests check that the map and its cards show what is in the air, or say what they leave out, on any screen.

package e2e

import (
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/serve/console"
)

func TestConsoleLeavesNothingOutUnsaid(t *testing.T) {
	atDesks(t, aLoneFlightsCardFollowsTheMap, aFilterThatIsIgnoredSaysSo, aStrayDroneIsBroughtIntoView, aRefusedCredentialOnAPhone,
		aPhoneShowsEveryBox, dotsAreCountedAndOutlastTheNode)
}

func aLoneFlightsCardFollowsTheMap(d *desk) {
	d.file(d.own, "lower", stack(1, ""))
	d.file(d.own, "upper", stack(2, ""))
	d.set("from", departure.Format(inputLayout))
	d.onlyLayer(1)
	d.clickAt("#map", 0, 0)
	d.sees("#selected h3", "lower")
	d.onlyLayer(2)
	d.until(`/upper/.test($("#selected").innerText) && !/lower/.test($("#selected").innerText)`)

	d.pressIn("#legend", "Sky")
	d.clickAt("#map", 0, 0)
	require.Contains(d.t, d.sees("#selected", "are hidden"), "Nothing is here")
}

func aFilterThatIsIgnoredSaysSo(d *desk) {
	for name, slip := range map[string][2]string{"ceiling": {"250 metres", "“Below” must be a number"}, "from": {"12", "needs a whole date and time"}} {
		d.run(`$("[name=%s]").focus()`, name)
		d.keys(slip[0])
		d.sees("#in-view", slip[1])
		d.until(`$("[name=%s]").ariaInvalid`, name)
	}
	d.fill(map[string]string{"floor": "600", "ceiling": "550"})
	d.sees("#in-view", "Ignored: “Above” must be less than “Below”")
}

func aStrayDroneIsBroughtIntoView(d *desk) {
	d.fly("stray", 38.90, 38.92)
	d.pressIn("#troubles", "stray")
	d.sees("#selected", "lat 38.92000, lng -97.20000 · 900 m above sea level")
	d.until(`!$(".leaflet-zoom-anim") && $(".leaflet-control-scale").innerText.endsWith(" m") &&
		$(".drone")?.getBoundingClientRect().top > $("#map").getBoundingClientRect().top`)
	d.set("floor", "910")
	d.until(`!$(".drone")`)
	d.set("floor", "890")
	d.sees(".drone", "stray")
}

// onPhone gives the page a small screen until the case ends.
func (d *desk) onPhone(width, height int64) {
	d.resize(width, height)
	d.until("innerWidth === %d && innerHeight === %d", width, height)
	d.t.Cleanup(func() { d.resize(deskWidth, deskHeight) })
}

func aRefusedCredentialOnAPhone(d *desk) {
	d.onPhone(667, 375)
	d.visit("about:blank")
	d.visit(d.home.URL + "/#token=mistyped")
	d.sees("#sign-in", "Sign in again")
	d.screenshot("phone-sign-in")
	d.requireInReach("[name=token]", "#sign-in-problem", "#sign-in button")
	d.until(`$("#sign-out").hidden`)
	for token, problem := range map[string]string{"  ": "only spaces", strings.Repeat("x", 10_000): "too long"} {
		d.set("token", token)
		d.click("#sign-in button")
		d.run(`performance.clearResourceTimings()`)
		d.until(`performance.getEntriesByName(origin + "/console/session").length > 1`) // The old credential is refused again.
		d.sees("#sign-in", problem)
	}
}

func aPhoneShowsEveryBox(d *desk) {
	d.onPhone(390, 664)
	d.file(d.own, "pocket", over(38.86, departure))
	d.change("pocket")
	d.fill(map[string]string{"ahead": "1200", "floor": "100", "raise": "5"})
	d.sees("#verdict", "Change this flight")
	d.sees("#in-view", "Some heights only")
	d.screenshot("phone-change")
	d.requireInReach("[name=delay]")
	d.until(`$("#shown-time").getBoundingClientRect().right <= $("[name=ahead]").getBoundingClientRect().right`)
	d.until(`$("#in-view").getBoundingClientRect().top >= $("#map").getBoundingClientRect().bottom - $("#map").offsetHeight / 4`)

	// An on-screen keyboard takes the lower part of the page.
	d.click("[name=delay]")
	d.onPhone(390, 360)
	d.keys("90")
	d.sees("#verdict", "Change this flight")
	d.screenshot("phone-keyboard")
	d.requireInReach("[name=delay]")
	d.until(`!$("#filter").checkVisibility({visibilityProperty: true})`) // The map's boxes make room.
	require.Equal(d.t, "90", d.valueOf("delay"))
}

func streetsComeFromATileServer(d *desk) {
	var broken atomic.Bool
	tiles := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Regexp(d.t, `^/\d+/\d+/\d+\.png$`, r.RequestURI)
		assert.Empty(d.t, r.Header.Get("Authorization")+r.Referer())
		if broken.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = png.Encode(w, image.NewGray(image.Rect(0, 0, 256, 256))) // The page may have moved on.
	}))
	defer tiles.Close()
	config, err := node.ReadConfig(d.home.Dir)
	require.NoError(d.t, err)
	config.StreetMap = &console.Streets{URL: tiles.URL + "/{z}/{x}/{y}.png"}
	require.NoError(d.t, config.Write(d.home.Dir))
	require.NoError(d.t, d.home.Restart())
	eventually(d.t, "the node is back", func() error { return errOf(d.provider.Operator(patient(d.t), d.operator)) })
	d.reload()
	d.until(`$(".leaflet-tile-loaded")`)

	broken.Store(true)
	d.file(d.own, "streetless", over(38.84, departure))
	d.set("from", departure.Format(inputLayout))
	d.pick("streetless")
	d.until(`[...document.querySelectorAll(".leaflet-tile")].some((tile) => tile.complete && tile.naturalWidth === 0)`)
	d.sees("#in-view", "1 volume of")
}

func dotsAreCountedAndOutlastTheNode(d *desk) {
	for i := range 26 {
		latitude := 38.05 + 0.03*float64(i)
		d.fly(fmt.Sprint("drone-", i), latitude, latitude)
	}
	d.set("find", "none of them")
	d.sees("#flight-list", "None here")
	d.sees("#unfollowed", "Only 25 of the 26")
	d.until(`document.querySelectorAll(".drone").length === 25`)
	d.home.Kill()
	d.sees("#alert", "does not answer")
	d.run("const now = Date.now; Date.now = () => now() + 7_200_000")
	d.sees(".drone", ", 2 h")
}
