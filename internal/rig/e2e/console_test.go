package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

const (
	markup      = `<img src=x onerror="document.title='ran'"><b>bold</b>`
	inputLayout = "2006-01-02T15:04:05"
)

// stack is a flight of 5 km round the middle of the map, in one of several layers.
func stack(layer int, note string) client.FlightRequest {
	details, _ := json.Marshal(map[string]string{"note": note})
	floorM := 100 * float64(layer)
	return client.FlightRequest{Details: details, Volumes: []client.Volume{{
		Circle: &client.Circle{Center: client.LngLat{-97, 38.5}, RadiusM: 5000},
		FloorM: floorM, CeilingM: floorM + 50, Start: departure, End: departure.Add(10 * time.Minute),
	}}}
}

func TestConsole(t *testing.T) {
	t.Parallel()
	all := pool.Larkmoor()
	regions := []pool.Region{all[0], all[1], all[3]} // Opposite corners, so the map's middle is Larkmoor's.
	regions[1].Name = "<i>Corvid</i>"
	p := startPool(t, pool.Options{Nodes: 1, Regions: regions})
	home, members := p.Nodes[0], p.Describe().Providers
	own := operator(t, members[0])
	var flights []*client.Flight
	for layer, c := range []*client.Client{own, own.WithToken(members[0].Credentials.Emergency), operator(t, members[1])} {
		flight, err := c.File(patient(t), fmt.Sprint("layer-", layer), stack(layer, markup))
		require.NoError(t, err)
		flights = append(flights, flight)
	}
	t.Run("without a credential", func(t *testing.T) { testConsoleGuards(t, home, flights) })

	b := newBrowser(t)
	t.Run("signing in", func(t *testing.T) { testConsoleSignIn(b.in(t), home) })
	t.Run("the map", func(t *testing.T) { testConsoleMap(b.in(t), own.WithToken(members[0].Credentials.Provider), flights) })
	t.Run("drawing a route", func(t *testing.T) { testConsoleDraw(b.in(t), own) })
	if !effort.Full() {
		return
	}
	t.Run("dropping a file", func(t *testing.T) { testConsoleDrop(b.in(t), own) })
	emergency := own.WithToken(members[0].Credentials.Emergency)
	t.Run("changing a flight", func(t *testing.T) { testConsoleChange(b.in(t), own, emergency) })
	t.Run("a lost answer", func(t *testing.T) { testConsoleLostAnswer(b.in(t), own) })
	t.Run("by keyboard", func(t *testing.T) { testConsoleKeyboard(b.in(t), own) })
	t.Run("on a phone", func(t *testing.T) { testConsolePhone(b.in(t), own) })
	t.Run("displacing", func(t *testing.T) { testConsoleDisplace(b.in(t), home) })
	t.Run("being admitted", func(t *testing.T) { testConsoleAdmitted(b.in(t), own.WithToken(members[0].Credentials.Provider)) })
	t.Run("custody and streets", func(t *testing.T) { testConsoleCustody(b.in(t), own, p.Nodes[1]) })
	t.Run("behind nginx", func(t *testing.T) { testConsoleBehindNginx(t, own, home) })
	t.Run("a read-only login", func(t *testing.T) {
		testConsoleReadOnlyLogin(b.in(t), own.WithToken(members[0].Credentials.Provider), home)
	})
	t.Run("killing providers", func(t *testing.T) {
		b := b.in(t)
		b.open(home.URL, home.Credentials().Operator)
		b.sees("#troubles", flights[0].ID)
		b.click("#tab-pool")
		b.sees("#pool-summary", "All 3 providers agree")
		b.sees("#pool-providers", "leads")
		b.sees("#pool-rates", "Filings")
		p.Nodes[1].Kill()
		b.sees("#alert", "<i>Corvid</i> is silent. The pool is still clearing flights, but with only a majority")
		b.sees("#pool-summary", "2 of 3")
		b.screenshot("killed")
		b.plan("stranded", "38.61", 900)
		b.sees("#verdict", "File this flight")
		b.hold(`method === "PUT"`)
		b.click("#verdict .primary")
		b.until("held.length > 0")
		p.Nodes[2].Kill()
		b.release()
		b.sees("#verdict", "No verdict yet")
		b.sees("#alert", "cannot clear flights")
		require.Equal(t, "Agreement not known", b.run(`return $("#pool-summary").innerText`))
		b.click("#tab-flights")
		require.Contains(t, b.sees("#troubles", "cannot tell just now"), flights[0].ID)
		b.screenshot("no-majority")

		// The majority returns, and the same request settles the filing.
		b.run(`window.said = ""; new MutationObserver(() => said += $("#pool-summary").innerText + "|" + $("#alert").innerText + "|").observe(document.body, {subtree: true, childList: true})`)
		require.NoError(t, p.Nodes[2].Start())
		b.sees("#alert", "still clearing flights")
		require.NotContains(t, b.run("return said"), "0 of 3")
		b.click("#tab-plan")
		b.click("#verdict .primary")
		b.sees("#selected h3", "stranded")
		require.Equal(t, client.StateAccepted, mustRead(t, own, "stranded").State)
		home.Kill()
		b.sees("#alert", home.Name+" does not answer")
		b.sees("#in-view", "out of date")
	})
}

func testConsoleGuards(t *testing.T, home *pool.Node, flights []*client.Flight) {
	for _, path := range []string{"/", "/console/console.js", "/console/health"} {
		response, err := http.Get(home.URL + path)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.NotContains(t, string(body), home.Credentials().Operator)
		require.NotRegexp(t, "innerHTML|outerHTML|insertAdjacentHTML", string(body))
		if path == "/" {
			require.Contains(t, response.Header.Get("Content-Security-Policy"), "default-src 'none'; script-src 'self';")
		}
	}
	stranger, err := home.Client("")
	require.NoError(t, err)
	defer stranger.Close()
	for _, call := range []string{
		"GET /console/session", "POST /console/sky", "POST /console/sketch", "GET /console/custody", "GET /console/flight/" + flights[0].Reservation,
		"POST /console/gaps", "POST /console/sea", "POST /console/drone/" + flights[0].ID, "GET /console/grant/" + flights[0].ID,
	} {
		method, path, _ := strings.Cut(call, " ")
		require.Equal(t, http.StatusUnauthorized, client.StatusOf(stranger.Do(patient(t), client.Request{Method: method, Path: path}, nil)), call)
	}
	for i, want := range []string{flights[0].ID, "", ""} {
		var found struct{ ID string }
		request := client.Request{Method: http.MethodGet, Path: "/console/flight/" + flights[i].Reservation}
		require.NoError(t, stranger.WithToken(home.Credentials().Operator).Do(patient(t), request, &found))
		require.Equal(t, want, found.ID)
	}
}

func testConsoleSignIn(b *browser, home *pool.Node) {
	b.visit(home.URL)
	b.sees("#sign-in", "Paste a credential")
	b.sees("#pool-providers", "agrees")
	b.sees("#pool-node", "The pool is in version")
	b.sees("#pool-node", ", up to version")
	b.set("token", "mistyped")
	b.click("#sign-in button")
	b.sees("#sign-in", "the credential is unknown here")
	b.screenshot("sign-in")
	b.run(`window.old = true; location.hash = "token=stray%%E2%%80%%8B"`)
	b.until("!window.old")
	b.sees("#sign-in", "the credential is unknown here")
	b.open(home.URL, home.Credentials().Operator)
	require.Equal(b.t, home.URL+"/", b.run("return location.href"))
	b.sees("#legend", "<i>Corvid</i>")
}

func testConsoleMap(b *browser, provider *client.Client, flights []*client.Flight) {
	t := b.t
	b.sees("#in-view", "0 volumes")
	b.set("from", time.Now().UTC().Add(-time.Hour).Format(inputLayout))
	b.sees("#in-view", "no record of that time")
	b.set("from", departure.Add(-time.Minute).Format(inputLayout))
	b.set("ahead", "120")
	b.sees("#in-view", "3 volumes")
	b.sees("#in-view", "Not live")
	const rival = "#legend button:nth-child(2)"
	b.click(rival)
	b.sees("#in-view", "2 volumes")
	b.click(rival)
	b.sees("#in-view", "3 volumes")
	b.clickAt("#map", 0, 0)
	b.sees("#selected", "Several are here")
	for layer, flight := range flights {
		b.set("floor", fmt.Sprint(100*layer+60)) // Sea level is about 28 m below the ellipsoid here.
		b.set("ceiling", fmt.Sprint(100*layer+70))
		b.sees("#in-view", "1 volume of")
		if layer == 0 {
			b.sees("#selected", "One is here") // The choice of several has followed the map.
		}
		b.clickAt("#map", 0, 0)
		card := b.sees("#selected", flight.Reservation)
		require.Equal(t, layer == 0, strings.Contains(card, markup), card)
		require.Equal(t, layer == 0, strings.Contains(card, flight.ID), card)
		require.Nil(t, b.run(`return $("#selected img, #selected b")?.tagName`))
	}

	authority, err := provider.IssueCredential(patient(t), client.CredentialRequest{Operator: "tower", Authority: pool.Authority})
	require.NoError(t, err)
	closed := stack(2, "").Volumes
	closed[0].Circle = &client.Circle{Center: client.LngLat{-97.4, 38.2}, RadiusM: 12_000}
	const red = `const c = $("#map canvas"), d = c.getContext("2d").getImageData(0, 0, c.width, c.height).data; let n = 0;
		for (let i = 0; i < d.length; i += 4) if (d[i] > 240 && d[i+1] < 130 && d[i+2] < 130 && d[i+3] > 50) n++; return n > 5000`
	require.Equal(t, false, b.run(red))
	_, err = provider.WithToken(authority.Token).PutRestriction(patient(t), uuid.NewString(), "", client.RestrictionRequest{Volumes: closed})
	require.NoError(t, err)
	eventually(t, "the restriction is painted", func() error {
		if b.run(red) == false {
			return errors.New("too little is red")
		}
		return nil
	})
	b.screenshot("rival")

	_, err = provider.WithToken(authority.Token).PutRestriction(patient(t), uuid.NewString(), "", client.RestrictionRequest{Volumes: flights[0].Volumes, Reason: "<b>Fire</b>"})
	require.NoError(t, err)
	require.Contains(t, b.sees("#troubles", flights[0].ID), "Flagged")
	b.click("#troubles button")
	b.sees("#selected", "Flagged")
	b.click("#live")
	require.Contains(t, b.sees("#selected .causes", "restriction"), "<b>Fire</b>")
	b.click("#selected .causes button")
	b.sees("#shown-time", departure.Format(time.TimeOnly))
}

func testConsoleDraw(b *browser, own *client.Client) {
	b.click("#tab-plan")
	b.set("depart", departure.Format(inputLayout))
	b.clickAt("#map", -45, 10)
	b.clickAt("#map", 45, -10)
	require.Contains(b.t, b.sees("#verdict", "More is needed"), "Heights are above")
	b.set("speed_m_s", "25")
	b.set("altitude_m", "60")
	b.set("above", "takeoff")
	b.set("ends", "neither")
	b.sees("#plan-asked label:has([name=takeoff_elevation_m])", "Take-off elevation")
	b.set("takeoff_elevation_m", "193")
	b.set("flight", "drawn")
	require.Contains(b.t, b.sees("#verdict", "1 conflict"), "m higher")
	b.screenshot("conflict")
	b.click("#verdict .primary")
	b.sees("#verdict", "File this flight")
	b.click("#verdict .primary")
	b.sees("#selected", "drawn")
	flight, err := own.Flight(patient(b.t), "drawn")
	require.NoError(b.t, err)
	require.Equal(b.t, client.StateAccepted, flight.State)
	require.True(b.t, flight.Volumes[0].Start.After(departure), "it leaves later than first asked")
	require.NotContains(b.t, b.sees("#in-view", "0 volumes"), "Not live", "the map is not left at the time of the last conflict")
}

// drop is a script that drops a file on the map, given its text and name.
const drop = `const dataTransfer = new DataTransfer(); dataTransfer.items.add(new File([%q], %q));
	$("#map").dispatchEvent(new DragEvent("drop", {dataTransfer, bubbles: true}))`

func testConsoleDrop(b *browser, own *client.Client) {
	b.run(drop, "not a plan", markup)
	b.sees("#plan-source", markup)
	b.sees("#verdict", "This cannot be checked")
	b.run(drop, "QGC WPL 110\n0 1 0 16 0 0 0 0 38.7 -97.2 400 1\n1 0 3 22 0 0 0 0 0 0 60 1\n2 0 3 21 0 0 0 0 38.7 -97.19 0 1\n", "hop.waypoints")
	require.NotContains(b.t, b.sees("#verdict", "Climb"), "elevation", "the mission has its own")
	b.set("aircraft", "copter")
	b.set("speed_m_s", "10")
	b.set("climb_m_s", "2")
	b.set("descent_m_s", "2")
	b.set("ground_elevation_m", "400")
	b.sees("#verdict", "to 470 m above sea level")
	b.run(drop, `<kml><Placemark><LineString><altitudeMode>absolute</altitudeMode>
		<coordinates>-97.2,38.7,600 -97.19,38.7,600</coordinates></LineString></Placemark></kml>`, "line.kml")
	b.sees("#verdict", "Speed") // The last route's speed must not carry over.
	require.Contains(b.t, b.run(`return $(".sketch").getAttribute("d")`), "L", "the route is drawn before its speed is known")
	require.Equal(b.t, false, b.run(`return $("[name=above]").checkVisibility()`), "the file says what its heights are above")
	b.screenshot("missing")
	b.set("speed_m_s", "15")
	b.set("ends", "neither")
	b.sees("#verdict", "590 to 610 m above sea level")
	b.set("flight", "drawn")
	b.sees("#verdict", "you have another flight with this id")
	b.set("flight", "dropped")
	b.set("note", "blood samples")
	b.sees("#verdict", "File this flight")
	b.click("#verdict .primary")
	b.sees("#selected", "blood samples")

	b.run("window.confirm = () => true")
	b.click("#selected .actions button:last-child")
	b.sees("#selected", "cancelled")
	flight, err := own.Flight(patient(b.t), "dropped")
	require.NoError(b.t, err)
	require.Equal(b.t, client.StateCancelled, flight.State)

	// A colleague activates a flight while the question about cancelling it is on the screen.
	_, err = own.File(patient(b.t), "0-shared", client.FlightRequest{Volumes: flight.Volumes})
	require.NoError(b.t, err)
	b.choose("0-shared")
	b.sees("#selected", "Cancel flight")
	b.run(`window.alert = (text) => { document.body.append(Object.assign(document.createElement("p"), {id: "told", textContent: text})) };
		window.confirm = () => {
			const colleague = new XMLHttpRequest();
			colleague.open("POST", "/v1/flights/0-shared/activate", false);
			colleague.setRequestHeader("Authorization", "Bearer " + sessionStorage.getItem("airpact-credential"));
			colleague.send();
			return true;
		}; true`)
	b.click("#selected .actions button:last-child")
	b.sees("#told", "nothing was done")
	flight, err = own.End(patient(b.t), "0-shared")
	require.NoError(b.t, err)
	require.Equal(b.t, client.StateEnded, flight.State)
}
