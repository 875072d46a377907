// These tests run the console in other browsers, on other screens and on other pools than the usual ones.

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

func TestConsoleInFirefox(t *testing.T) {
	atDesksIn(t, newFirefox, aDrawnRouteHoldsItsPads, aLineInAFileHoldsItsPads, aNewRouteAsksForItsMargins, aPlaceStaysAPlace, aRestrictionIsNotAReservation,
		aMissionThatEndsAloft, theFormStaysStill)
}

func TestConsoleKeepsWorkInFirefox(t *testing.T) {
	atDesksIn(t, newFirefox, detailsNeedNoRawJSON, aPressIsShownUntilItIsSettled, aDraftIsDroppedOnlyByConsent, anEndedCredentialLeavesNothing, refusalsNameTheBoxes)
}

func TestConsoleWithAnIssuerAndTiles(t *testing.T) {
	atDesks(t, signingInAtTheIssuer, tilesGiveTheGround, streetsComeFromATileServer)
}

func signingInAtTheIssuer(d *desk) {
	issuer := startLoginIssuer(d.t)
	require.NoError(d.t, errOf(d.provider.SetLogins(patient(d.t), client.Logins{Issuer: issuer.Issuer(), Audience: issuer.ClientID})))
	token := issuer.signIn(d.t, &mockoidc.MockUser{Subject: "bea"})
	d.click("#sign-out")
	d.signIn(token)
	d.sees("#who", "bea")
	d.planFromPad("beas", "38.72")
	d.fileClear("beas")
	require.Equal(d.t, client.StateAccepted, mustRead(d.t, d.provider.WithToken(token), "beas").State)

	d.planFromPad("unfiled", "38.74")
	require.NoError(d.t, errOf(d.provider.SetLogins(patient(d.t), client.Logins{})))
	d.sees("#sign-in", "Sign in again")
	d.knowsNothingOf("beas", "unfiled")
	require.NoError(d.t, errOf(d.provider.SetLogins(patient(d.t), client.Logins{Issuer: issuer.Issuer(), Audience: issuer.ClientID})))
	d.signIn(issuer.signIn(d.t, &mockoidc.MockUser{Subject: "bea"}))
	d.fileClear("unfiled")
}

func tilesGiveTheGround(d *desk) {
	// The ground is at 400 m west of longitude -97.195, and at 370 m east of it.
	const side, west = 1201, 966
	row := append(bytes.Repeat([]byte{400 >> 8, 400 & 255}, west), bytes.Repeat([]byte{370 >> 8, 370 & 255}, side-west)...)
	config, err := node.ReadConfig(d.home.Dir)
	require.NoError(d.t, err)
	config.TerrainDir, config.TerrainErrorM = filepath.Join(d.home.Dir, "terrain"), new(2.0)
	require.NoError(d.t, os.Mkdir(config.TerrainDir, 0o700))
	require.NoError(d.t, os.WriteFile(filepath.Join(config.TerrainDir, "N38W098.hgt"), bytes.Repeat(row, side), 0o600))
	require.NoError(d.t, config.Write(d.home.Dir))
	require.NoError(d.t, d.home.Restart())

	d.planFromPad("tiled", "38.70")
	d.set("ground_elevation_m", "")
	d.fileClear("tiled")
	d.requirePads("tiled", 38.70)
	require.False(d.t, d.holds("tiled", client.LngLat{-97.2, 38.70}, 370, 0), "the take-off is on the higher ground")

	d.planFromPad("following", "38.76")
	d.set("ground_elevation_m", "")
	d.set("takeoff_elevation_m", "")
	d.set("above", "ground")
	d.fileClear("following")
	require.True(d.t, d.holds("following", client.LngLat{-97.2, 38.76}, 400, 0))

	d.planFromPad("beyond", "39.02")
	d.set("ground_elevation_m", "")
	d.sees("#verdict .needs", "Ground elevation")
}

func TestConsoleAtAProviderOfThreeNodes(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	b := newBrowser(t)
	p := startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:3]})
	own := operator(t, p.Describe().Providers[0])
	d := &desk{browser: b, own: own}
	token, filedAt, sibling := p.Nodes[0].Credentials().Operator, p.Nodes[0], p.Nodes[2]
	require.Equal(t, filedAt.Provider, sibling.Provider)

	d.open(filedAt.URL, token)
	d.planFromPad("shared", "38.70")
	d.set("note", "seen at every node")
	d.fileClear("shared")
	for _, n := range p.Nodes[:3] {
		d.visit("about:blank")
		d.open(n.URL, token)
		d.sees("#flight-list", "seen at every node")
		d.click("#tab-pool")
		d.sees("#pool-node", n.Name)
		d.sees("#pool-summary", "All 3 providers agree")
	}

	filedAt.Kill()
	d.sees("#pool-node .bad", filedAt.Name)
	d.sees("#pool-summary", "All 3 providers agree")
	d.pick("shared")
	d.answer(true)
	d.until(`$("#selected .badge")?.innerText === "activated" || ($("#selected .change + button")?.click(), false)`)
	require.Equal(t, client.StateActivated, mustRead(t, own, "shared").State)
	d.requirePads("shared", 38.70)
	sibling.Kill()
	d.sees("#alert", sibling.Name+" does not answer")
}

// requireInReach checks that each control is on the screen, and that nothing covers its middle.
func (b *browser) requireInReach(selectors ...string) {
	b.t.Helper()
	for _, selector := range selectors {
		b.until(`((e, r = e.getBoundingClientRect()) => r.left >= 0 && r.right <= innerWidth && r.bottom <= innerHeight &&
			[0.1, 0.5, 0.9].every((share) => e.contains(document.elementFromPoint(r.x + share * r.width, r.y + r.height / 2))))($(%q))`, selector)
	}
}

func TestConsoleInAnOutage(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	b, regions := newBrowser(t), pool.Larkmoor()
	p := startPool(t, pool.Options{Nodes: 1, Regions: regions})
	home := p.Nodes[0]
	require.NoError(t, errOf(operator(t, p.Describe().Providers[0]).File(patient(t), "watched", over(38.70, departure))))
	b.open(home.URL, home.Credentials().Operator)
	b.sees("#pool-summary", "All 5 providers agree")
	p.Nodes[1].Kill()
	b.sees("#alert", regions[1].Name+" is silent")

	t.Run("every control is in reach", func(t *testing.T) {
		b := b.in(t)
		for _, size := range [][2]int64{{844, 390}, {667, 375}, {390, 844}, {360, 640}, {820, 1180}, {deskWidth, deskHeight}} {
			b.resize(size[0], size[1])
			b.reload()
			b.sees("#in-view", "in and near the view")
			b.sees("#alert", "is silent")
			b.screenshot(fmt.Sprintf("outage-%dx%d", size[0], size[1]))
			b.requireInReach("#alert", "#live", "[name=ahead]", "[name=from]", "[name=span]", "[name=floor]", "[name=ceiling]",
				"#tab-flights", "#tab-plan", "#tab-pool", "#sign-out", "#legend summary")
			b.click("#legend summary")
			b.requireInReach("#live", "[name=ahead]", "#tab-flights", "#legend summary")
		}
	})
	t.Run("the banner names all who are down", func(t *testing.T) {
		b := b.in(t)
		b.resize(deskWidth, deskHeight)
		b.choose("watched")
		p.Nodes[2].Kill()
		b.sees("#alert", regions[2].Name)
		p.Nodes[3].Kill()
		b.sees("#alert", "cannot clear flights")
		b.until(`!/agrees/.test($("#pool-providers").textContent)`)
		for _, down := range regions[1:4] {
			b.sees("#alert", down.Name)
		}
		b.until(`!$("#alert").innerText.includes(%q)`, regions[4].Name)
		b.sees("#selected p.bad", "This node ")
		b.sees("#selected h3", "watched")
		b.screenshot("three-down")
	})
}
