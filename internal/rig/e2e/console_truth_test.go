// These tests check that the console says only what is true, when flights move, answers are lost and credentials end.

package e2e

import (
	"encoding/json"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

// desk is a dispatcher at the console, as an operator who has no flights yet.
type desk struct {
	*browser
	providersToken string
	home           *pool.Node
	// own is a colleague of the same operator.
	own, rival, provider *client.Client
	operator             string
	credential           *client.Credential
}

// atDesks runs cases in turn on one pool, whose map has Larkmoor's middle at its own. Each keeps to its own sky.
func atDesks(t *testing.T, cases ...func(*desk)) { atDesksIn(t, newBrowser, cases...) }

func atDesksIn(t *testing.T, start func(*testing.T) *browser, cases ...func(*desk)) {
	effort.NeedsFull(t)
	t.Parallel()
	b, all := start(t), pool.Larkmoor()
	p := startPool(t, pool.Options{Nodes: 1, Regions: []pool.Region{all[0], all[1], all[3]}})
	members := p.Describe().Providers
	provider, rival := operator(t, members[0]).WithToken(members[0].Credentials.Provider), operator(t, members[1])
	for _, run := range cases {
		name := nameOfCase(run)
		t.Run(name, func(t *testing.T) {
			d := &desk{browser: b.in(t), home: p.Nodes[0], rival: rival, provider: provider, operator: name, providersToken: members[0].Credentials.Provider}
			d.own, d.credential = provider.WithToken(d.issue().Token), d.issue()
			d.visit("about:blank")
			d.open(d.home.URL, d.credential.Token)
			run(d)
		})
	}
}

func nameOfCase(run func(*desk)) string {
	name := runtime.FuncForPC(reflect.ValueOf(run).Pointer()).Name()
	return name[strings.LastIndex(name, ".")+1:]
}

func (d *desk) issue() *client.Credential {
	issued, err := d.provider.IssueCredential(patient(d.t), client.CredentialRequest{Operator: d.operator, MaxPriority: 1})
	require.NoError(d.t, err)
	return issued
}

func (d *desk) file(c *client.Client, id string, request client.FlightRequest) *client.Flight {
	flight, err := c.File(patient(d.t), id, request)
	require.NoError(d.t, err)
	return flight
}

// replace is a colleague's change of a flight's volumes.
func (d *desk) replace(id string, volumes []client.Volume) {
	old := mustRead(d.t, d.own, id)
	require.NoError(d.t, errOf(d.own.Change(patient(d.t), id, old.Token, client.FlightRequest{Volumes: volumes, Details: old.Details})))
}

// pressIn waits for a button and presses it in the same step, so that no poll can move it between the two.
func (d *desk) pressIn(selector, label string) {
	d.t.Helper()
	d.until(`[...document.querySelectorAll("%s button")].some((b) => b.checkVisibility() && b.innerText.includes(%q) && (b.click(), true))`, selector, label)
}

func (d *desk) press(label string) {
	d.t.Helper()
	d.pressIn("#verdict", label)
}

func (d *desk) pick(id string) {
	d.click("#tab-flights")
	d.pressIn("#flight-list", id)
	d.sees("#selected h3", id)
}

func (d *desk) change(id string) {
	d.pick(id)
	d.pressIn("#selected", "Change")
	d.sees("#plan-changing", id)
}

// lose makes the next PUT get no answer, with or without reaching the node.
func (d *desk) lose(arrives bool) {
	d.run(`const fetch = window.fetch; window.fetch = async (path, options) => {
		if (options.method !== "PUT") return fetch(path, options);
		window.fetch = fetch;
		if (%t) await %s;
		throw new Error("lost");
	}`, arrives, getVerdict)
}

func (d *desk) valueOf(name string) any { return d.run(`return $("[name=%s]").value`, name) }

func (d *desk) signIn(token string) {
	d.sees("#sign-in", "Paste a credential")
	d.set("token", token)
	d.click("#sign-in button")
	d.sees("#in-view", "in and near the view")
}

func (d *desk) revoke() {
	require.NoError(d.t, d.provider.RevokeCredential(patient(d.t), d.credential.ID))
}

// knowsNothingOf looks at hidden text and at boxes too.
func (d *desk) knowsNothingOf(secrets ...string) {
	d.t.Helper()
	all := d.run(`return document.body.textContent + [...document.querySelectorAll("[name]")].map((e) => e.value)`)
	for _, secret := range secrets {
		require.NotContains(d.t, all, secret)
	}
}

func clockOf(at time.Time) string { return at.UTC().Format(time.TimeOnly) }

func TestConsoleHoldsWhatItSays(t *testing.T) {
	atDesks(t, timesComeFromThePlan, aCutPlanIsNotClear, anElevationStaysWithItsRoute, untouchedDetailsStay,
		typingLosesNothing, aBadFileHasItsOwnVerdict, clearIsTakenBack)
}

func TestConsoleSettlesLostAnswers(t *testing.T) {
	atDesks(t, aLostChangeIsFoundInForce, aLostChangeIsOvertaken, aLostAnswerOutlastsItsCredential, sendAgainWarnsOfDisplacing, sendAgainWarnsOfLateness)
}

func TestConsoleKeepsUsersApart(t *testing.T) {
	atDesks(t, anEndedCredentialLeavesNothing, backAfterSigningOut, signingInWithALogin)
}

func TestConsoleShowsWhatIsThere(t *testing.T) {
	atDesks(t, anEmptyPlaceIsEmpty, hiddenProvidersAreNamed, aMovedFlightIsFollowed, heightsAreByTheSeaThere, theLastClickWins,
		theLastMinuteHasNoLaterFlight, aHazardLeadsToYourFlight, aSearchNamesOtherPages)
}

func timesComeFromThePlan(d *desk) {
	d.plan("moved", "38.70", 900)
	d.press("File this flight")
	d.sees("#selected h3", "moved")
	volumes := mustRead(d.t, d.own, "moved").Volumes
	for i, v := range volumes {
		volumes[i].Start, volumes[i].End = v.Start.Add(40*time.Minute), v.End.Add(40*time.Minute)
	}
	d.replace("moved", volumes)
	require.NotContains(d.t, d.sees("#selected", clockOf(volumes[0].Start)), clockOf(departure))

	urgent := over(38.70, volumes[0].Start)
	urgent.Priority = 1
	d.file(d.own, "urgent", urgent)
	d.change("moved")
	offer := d.sees("#verdict .primary", "Start its plan at")
	d.press("Start its plan at")
	d.press("Change this flight")
	d.sees("#selected h3", "moved")
	require.Contains(d.t, offer, clockOf(mustRead(d.t, d.own, "moved").Volumes[0].Start))
}

func aCutPlanIsNotClear(d *desk) {
	left := time.Now().Add(-150 * time.Second)
	before := over(38.72, left)
	before.Volumes[0].End = left.Add(30 * time.Second)
	before.Volumes = append(before.Volumes, over(38.74, departure).Volumes...)
	d.file(d.rival, "before", before)
	route := over(38.72, left)
	route.Volumes[0].End = left.Add(time.Minute)
	route.Volumes = append(route.Volumes, over(38.76, left.Add(time.Minute)).Volumes...)
	require.Len(d.t, d.file(d.own, "cut", route).Volumes, 1, "its take-off is cut off")
	d.file(d.own, "whole", over(38.78, left))

	for range 2 { // It is as short once it has been delayed.
		d.change("cut")
		d.set("delay", "600")
		require.NotContains(d.t, d.sees("#verdict", "take-off point may not be held"), "Clear")
		d.press("Delay only what the map shows")
		d.sees("#selected h3", "cut")
	}
	d.change("cut")
	d.set("raise", "10")
	d.sees("#verdict", "Its start may be gone")
	d.press("Change only what the map shows")
	d.sees("#selected h3", "cut")

	d.change("whole")
	d.set("delay", "600")
	require.NotContains(d.t, d.sees("#verdict", "Clear"), "cut off")
}

func anElevationStaysWithItsRoute(d *desk) {
	draw := func(latitude string) {
		d.plan("low", latitude, 60)
		d.set("above", "takeoff")
		d.sees("#verdict .needs", "Take-off elevation")
	}
	draw("38.80")
	d.set("takeoff_elevation_m", "420")
	d.sees("#verdict", "Clear")
	d.reload()
	d.sees("#verdict", "Clear")
	require.Equal(d.t, true, d.run(`return $("[name=takeoff_elevation_m]").checkVisibility()`), "what counts is in sight")
	d.clearRoute()
	draw("38.82")
}

func untouchedDetailsStay(d *desk) {
	request := over(38.84, departure)
	request.Details = []byte(`{"departure":"Hub 7","note":"one\r\ntwo","mass":1.10,"pi":3.14159265358979323846}`)
	d.file(d.own, "kept", request)
	d.change("kept")
	d.set("delay", "60")
	d.reload()
	d.press("Change this flight")
	d.sees("#selected", "Hub 7")
	require.Equal(d.t, string(request.Details), string(mustRead(d.t, d.own, "kept").Details))

	d.change("kept")
	d.typeRoute("38.84", 900)
	d.set("note", fmt.Sprint(d.valueOf("note"), "!"))
	d.press("Change this flight")
	d.sees("#selected", "two!")
	require.Equal(d.t, strings.Replace(string(request.Details), `\r\ntwo`, `\ntwo!`, 1), string(mustRead(d.t, d.own, "kept").Details))
}

func typingLosesNothing(d *desk) {
	d.plan("typed", "38.86", 60)
	d.click("#plan-more summary")
	for name, text := range map[string]string{"home": "38.86, -97.2", "ground_elevation_m": "400, 420"} {
		d.run(`$("[name=%s]").focus()`, name)
		first := strings.Index(text, ",") + 1 // Half of a pair is refused.
		d.keys(text[:first])
		d.until(`$("[name=%s]").ariaInvalid`, name)
		d.keys(text[first:])
		require.Equal(d.t, text, d.valueOf(name))
	}
	d.set("home", "")
	d.set("climb_m_s", "3")
	d.set("descent_m_s", "3")
	d.set("above", "ground")
	require.Equal(d.t, "400, 420", d.valueOf("ground_elevation_m"))
	d.sees("#verdict", "Clear")
	d.set("takeoff_elevation_m", "410")
	require.Contains(d.t, d.sees("#verdict", "This cannot be checked"), "Take-off elevation", "one that does not count is named")
}

func aBadFileHasItsOwnVerdict(d *desk) {
	d.plan("earlier", "38.90", 900)
	d.sees("#verdict", "File this flight")
	d.run("window.confirm = () => true")
	d.run(drop, "", "empty.kml")
	require.NotContains(d.t, d.sees("#verdict", "The file is empty"), "File this flight")
	require.Equal(d.t, "empty.kml", d.sees("#plan-source", "empty.kml"))
}

func clearIsTakenBack(d *desk) {
	d.file(d.own, "gone", over(38.92, departure))
	d.change("gone")
	d.sees("#verdict", "Clear")
	d.hold("true") // As at a node that is frozen. These never time out, so the page must notice by itself.
	require.NotContains(d.t, d.sees("#verdict", "Checking again"), "Clear")
	d.release()
	d.sees("#verdict", "Clear")
	require.NoError(d.t, errOf(d.own.Cancel(patient(d.t), "gone")))
	d.sees("#verdict", "gone is cancelled")
}

func (d *desk) loseAChange(id string) {
	d.lose(true)
	d.press("Change this flight")
	d.sees("#verdict", id+" may or may not be changed")
}

func aLostChangeIsFoundInForce(d *desk) {
	for id, edit := range map[string]func(){"delayed": func() { d.set("delay", "60") }, "rerouted": func() { d.typeRoute("38.70", 900) }} {
		d.file(d.own, id, over(38.70, departure))
		d.change(id)
		edit()
		d.loseAChange(id)
		require.NoError(d.t, errOf(d.own.Activate(patient(d.t), id)))
		d.press("Send again")
		require.Contains(d.t, d.sees("#selected", "activated"), id)
		require.NoError(d.t, errOf(d.own.End(patient(d.t), id)))
	}
}

func aLostChangeIsOvertaken(d *desk) {
	d.file(d.own, "twice", over(38.72, departure))
	d.change("twice")
	d.set("delay", "60")
	d.loseAChange("twice")
	d.replace("twice", over(38.74, departure).Volumes)
	d.press("Send again")
	require.NotContains(d.t, d.sees("#verdict", "The first try may have taken effect"), "Not filed")
}

func aLostAnswerOutlastsItsCredential(d *desk) {
	d.plan("unsure", "38.76", 900)
	d.lose(true)
	d.press("File this flight")
	d.sees("#verdict", "No verdict yet")
	d.hold(`path === "/console/session"`)
	d.until("held.length > 0")
	d.revoke()
	d.press("Send again")
	require.Contains(d.t, d.sees("#verdict", "credential"), "may or may not be filed")
	d.release()
	d.signIn(d.issue().Token)
	d.press("Send again")
	d.sees("#selected h3", "unsure")
}

func sendAgainWarnsOfDisplacing(d *desk) {
	d.plan("urgent", "38.78", 900)
	d.set("priority", "1")
	d.lose(false)
	d.press("File this flight")
	d.sees("#verdict", "No verdict yet")
	d.file(d.rival, "since", over(38.78, departure))
	d.press("Send again")
	d.sees("#verdict", "Displaces 1 flight")
	require.Empty(d.t, mustRead(d.t, d.rival, "since").Flags)

	d.lose(false)
	d.press("and displace them")
	d.press("Send again") // A warning that was heeded is not given twice.
	d.sees("#selected h3", "urgent")
}

func sendAgainWarnsOfLateness(d *desk) {
	d.plan("late", "38.80", 900)
	d.lose(false)
	d.press("File this flight")
	d.sees("#verdict", "No verdict yet")
	// The page takes its clock from the node's health, which now runs two hours ahead.
	d.run(`const fetch = window.fetch; window.fetch = async (path, options) => {
		const answer = await fetch(path, options);
		return path === "/console/health" ? Response.json({...await answer.json(), now_ms: %d}, answer) : answer;
	}`, departure.Add(time.Hour).UnixMilli())
	d.sees("#clock", departure.Add(time.Hour).Format("15:04"))
	d.press("Send again")
	d.sees("#verdict", "The departure has passed")
	require.Equal(d.t, 404, client.StatusOf(errOf(d.own.Flight(patient(d.t), "late"))))
}

// withSecrets puts a flight's card and a draft on the page.
func (d *desk) withSecrets(latitude float64) []string {
	request := over(latitude, departure)
	request.Details = []byte(`{"note":"insulin"}`)
	d.file(d.own, "filed-secret", request)
	d.pick("filed-secret")
	d.plan("drafted-secret", "38.60", 900)
	d.set("note", "plasma")
	return []string{"filed-secret", "insulin", "drafted-secret", "plasma"}
}

func anEndedCredentialLeavesNothing(d *desk) {
	secrets := d.withSecrets(38.70)
	d.revoke()
	d.sees("#sign-in", "Sign in again")
	d.knowsNothingOf(secrets...)
	d.credential = d.issue()
	d.signIn(d.credential.Token)
	d.sees("#plan-source", "2 waypoints")
	require.Equal(d.t, "plasma", d.valueOf("note"))

	d.revoke()
	d.signIn(d.home.Credentials().Operator)
	d.knowsNothingOf(secrets...)
	require.Nil(d.t, d.run(`return sessionStorage.getItem("airpact-draft")`))
}

func backAfterSigningOut(d *desk) {
	secrets := d.withSecrets(38.72)
	d.visit(d.home.URL + "/?again")
	d.sees("#plan-source", "2 waypoints")
	d.answer(true)
	d.click("#sign-out")
	d.sees("#sign-in", "Paste a credential")
	d.run("setTimeout(() => history.back())")
	d.until(`location.search === "" && $("#sign-in").checkVisibility()`)
	d.knowsNothingOf(secrets...)
	require.Equal(d.t, []any{d.home.URL + "/", 0.0}, d.run("return [location.href, sessionStorage.length]"))
}

func signingInWithALogin(d *desk) {
	issuer := startLoginIssuer(d.t)
	require.NoError(d.t, errOf(d.provider.SetLogins(patient(d.t), client.Logins{Issuer: issuer.Issuer(), Audience: issuer.ClientID})))
	d.click("#sign-out")
	d.sees("#sign-in", "Paste a credential")
	d.set("token", issuer.token(d.t, "ann", jwt.MapClaims{"exp": time.Now().Add(-time.Hour).Unix()}))
	d.click("#sign-in button")
	d.sees("#sign-in", "expired")
	token := issuer.token(d.t, "ann", nil)
	d.signIn(token + "\n")
	d.sees("#who", "ann")
	d.plan("anns", "38.74", 900)
	d.press("File this flight")
	d.sees("#selected h3", "anns")
	require.Equal(d.t, client.StateAccepted, mustRead(d.t, d.provider.WithToken(token), "anns").State)
}

// onlyLayer narrows the map to the heights of one layer of stack.
func (d *desk) onlyLayer(layer int) {
	d.set("floor", fmt.Sprint(100*layer+40))
	d.set("ceiling", fmt.Sprint(100*layer+60))
}

func anEmptyPlaceIsEmpty(d *desk) {
	d.file(d.own, "first", stack(1, ""))
	d.file(d.own, "second", stack(2, ""))
	d.set("from", departure.Add(-5*time.Minute).Format(inputLayout))
	d.clickAt("#map", 0, 0)
	card := d.sees("#selected", "Your flight second")
	require.Contains(d.t, card, "Nothing is here at the time shown")
	require.NotContains(d.t, card, "Several are here")
}

func hiddenProvidersAreNamed(d *desk) {
	d.file(d.own, "held", stack(3, ""))
	d.set("from", departure.Format(inputLayout))
	d.onlyLayer(3)
	d.sees("#in-view", "1 volume of")
	name := strings.Fields(d.sees("#legend button", "Sky"))[0]
	d.click("#legend button")
	require.Contains(d.t, d.sees("#in-view", "0 volumes"), "Hidden: "+name)
}

func aMovedFlightIsFollowed(d *desk) {
	request := stack(4, "")
	d.file(d.own, "roving", request)
	d.set("from", departure.Format(inputLayout))
	d.onlyLayer(4)
	d.clickAt("#map", 0, 0)
	d.sees("#selected", "Where clicked")
	row := d.sees("#flight-list", "roving")

	// Its row reads as before, at a place where the sea is as high.
	request.Volumes[0].Circle = &client.Circle{Center: client.LngLat{-97.002, 38.5}, RadiusM: 5000}
	d.replace("roving", request.Volumes)
	d.until(`/Given a new plan/.test($("#selected").innerText) && !/Where clicked/.test($("#selected").innerText)`)
	require.Equal(d.t, row, d.sees("#flight-list", "roving"))
	d.run(`const fetch = window.fetch; window.fetch = (path, options) => {
		if (path === "/console/sky") window.view = JSON.parse(options.body);
		return fetch(path, options);
	}`)
	d.pick("roving")
	d.until("window.view && view.east - view.west < 0.2 && Math.abs((view.east + view.west) / 2 + 97.002) < 0.0005")
}

func heightsAreByTheSeaThere(d *desk) {
	for i, at := range []client.LngLat{{-97.55, 38.1}, {-96.45, 38.9}} { // The sea is higher than at the middle at one, and lower at the other.
		request := over(0, departure)
		v := &request.Volumes[0]
		v.Circle.Center, v.FloorM, v.CeilingM = at, float64(2000+1000*i), float64(2100+1000*i)
		d.file(d.own, fmt.Sprint("corner-", i), request)
		var shown client.Flight
		require.NoError(d.t, d.own.Do(patient(d.t), client.Request{Method: "GET", Path: fmt.Sprintf("/v1/flights/corner-%d?above=sea_level", i)}, &shown))
		floorM := shown.Volumes[0].FloorM
		d.set("from", departure.Format(inputLayout))
		d.set("floor", fmt.Sprint(floorM-100))
		d.set("ceiling", fmt.Sprint(floorM+0.1))
		d.sees("#in-view", "1 volume of")
		d.set("ceiling", fmt.Sprint(floorM-0.1))
		d.sees("#in-view", "0 volumes of")
	}
}

func theLastClickWins(d *desk) {
	d.file(d.own, "slow", over(38.70, departure))
	urgent := over(38.70, departure)
	urgent.Priority = 1
	d.file(d.own, "quick", urgent)
	d.sees("#troubles", "slow")
	d.sees("#flight-list", "quick")
	d.hold(`path.startsWith("/v1/flights/slow?")`)
	d.pressIn("#troubles", "slow")
	d.until("held.length > 0")
	d.pick("quick")
	// Two more readings of the card follow the slow answer.
	d.run(`const fetch = window.fetch; window.read = []; window.fetch = (path, options) => (path.endsWith("/timeline") && read.push(path), fetch(path, options))`)
	d.release()
	d.until("read.length > 2")
	require.Equal(d.t, "quick", d.run(`return $("#selected h3").innerText`))
}

func theLastMinuteHasNoLaterFlight(d *desk) {
	d.onlyLayer(6)
	tries := 0
	eventually(d.t, "the time before a filing is in the minute that is not over", func() error {
		tries++
		id, before, request := fmt.Sprint("new-", tries), time.Now().UTC().Add(-10*time.Second), stack(6, "")
		request.Volumes[0].Start, request.Volumes[0].End = before.Add(-time.Minute), before.Add(time.Hour)
		d.file(d.own, id, request)
		require.NoError(d.t, errOf(d.own.Activate(patient(d.t), id)))
		d.click("#live")
		d.until(`!$("#in-view .record") && /1 volume of/.test($("#in-view").innerText)`)
		d.set("from", before.Format(inputLayout))
		d.until(`$("#in-view .record")`)
		shown := d.sees("#in-view", "Not live")
		require.NotContains(d.t, shown, "1 volume of")
		require.NoError(d.t, errOf(d.own.End(patient(d.t), id)))
		if !strings.Contains(shown, "not in history yet") {
			return fmt.Errorf("it shows %q", shown)
		}
		return nil
	})
}

func aHazardLeadsToYourFlight(d *desk) {
	request := stack(8, "")
	request.Volumes[0].Circle = &client.Circle{Center: client.LngLat{-97.04, 38.5}, RadiusM: 600}
	request.Volumes[0].Start = time.Now()
	d.file(d.own, "stray", request)
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), "stray")))
	require.NoError(d.t, errOf(d.own.ReportPosition(patient(d.t), "stray", client.Position{Point: client.LngLat{-97, 38.5}, AltitudeM: 820, Time: time.Now(), Status: client.StatusAirborne})))
	d.onlyLayer(8)
	d.sees("#troubles", "stray")
	d.clickAt("#map", 0, 0)
	d.sees("#selected", "hazard")
	d.until(`[...document.querySelectorAll("#selected button")].some((b) => /hazard|Show its flight/.test(b.innerText) && (b.click(), b.innerText === "Show its flight"))`)
	require.NotContains(d.t, d.sees("#selected", "End flight"), "Another operator")
	d.sees("#selected h3", "stray")
	require.NoError(d.t, errOf(d.own.End(patient(d.t), "stray")))
}

func aSearchNamesOtherPages(d *desk) {
	var filing errgroup.Group
	filing.SetLimit(8)
	for i := range 201 {
		request, ctx := plan(i), patient(d.t)
		request.Details, _ = json.Marshal(map[string]string{"note": fmt.Sprint("parcel-", i)})
		filing.Go(func() error { return errOf(d.own.File(ctx, fmt.Sprintf("f-%03d", i), request)) })
	}
	require.NoError(d.t, filing.Wait())
	d.sees("#flight-pages", "Next")
	d.sees("#unfollowed", "past the first page may have no dots")
	d.set("find", "parcel-200")
	d.sees("#flight-list", "f-200")
	d.set("find", "")
	d.pressIn("#flight-pages", "Next")
	d.sees("#flight-pages", "Previous")
	d.sees("#flight-list", "f-200")
	d.set("find", "parcel-0")
	d.sees("#flight-list", "None on this page, but there may be some on another")
}
