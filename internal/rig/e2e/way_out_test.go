// These tests clear the README's flight, catch it in a closure, and lead it out.

package e2e

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// halfWay is where the README's flight is 50 s after it has left, and aheadOfIt is 390 m further on.
var halfWay, aheadOfIt = client.LngLat{-97.04, 38.505}, client.LngLat{-97.0362, 38.5069}

// flyAsTheREADME files the README's route, but as having left 50 s ago.
func flyAsTheREADME(t *testing.T, id string) []string {
	readme, err := os.ReadFile("../../../README.md")
	require.NoError(t, err)
	route := regexp.MustCompile(`(?m)^route=\((.*) --depart \S+\)$`).FindStringSubmatch(string(readme))
	require.NotNil(t, route)
	return append(strings.Fields("fly "+route[1]), "--id", id, "--depart", time.Now().Add(-50*time.Second).UTC().Format(time.RFC3339))
}

func TestTheREADMEsFlightLeavesAClosureFromTheCommandLine(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Grid(1)})
	run := func(format string, args ...any) string {
		return airpact(t, append(strings.Fields(fmt.Sprintf(format, args...)), "--dir", p.Dir)...)
	}
	run("%s", strings.Join(flyAsTheREADME(t, "parcel"), " "))
	run("activate parcel")
	run("restrictions publish --near=%v,%v --radius 600 --until +1h", aheadOfIt[0], aheadOfIt[1])
	run("report parcel --at=%v,%v,520 --above sea_level", halfWay[0], halfWay[1])
	directions := regexp.MustCompile(`WAY OUT now: fly 2\d\d m at 20 m/s.*`)
	taken := directions.FindString(run("exit parcel --show-above sea_level"))
	require.NotEmpty(t, taken)
	require.Equal(t, taken, directions.FindString(run("exit parcel")), "a repeat gives the same waypoints")
	require.Equal(t, taken, directions.FindString(run("flights parcel")))
}

func TestConsoleTakesAWayOut(t *testing.T) { atDesks(t, theREADMEsFlightLeavesAClosure) }

func theREADMEsFlightLeavesAClosure(d *desk) {
	d.t.Log(airpact(d.t, append(flyAsTheREADME(d.t, "caught"), "--url", d.home.URL, "--token-file", saved(d.t, d.credential.Token))...))
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), "caught")))
	closed := client.Volume{Circle: &client.Circle{Center: aheadOfIt, RadiusM: 600}, CeilingM: 2000, Start: time.Now(), End: time.Now().Add(time.Hour)}
	require.NoError(d.t, errOf(d.provider.PutRestriction(patient(d.t), uuid.NewString(), "", client.RestrictionRequest{Volumes: []client.Volume{closed}})))
	d.pick("caught")
	d.sees("#selected", "No way out is on offer. One needs a report")
	eventually(d.t, "the card offers a way out", func() error {
		_, err := d.own.ReportPosition(patient(d.t), "caught", client.Position{Point: halfWay, AltitudeM: 491, Time: time.Now()})
		if err == nil && d.run(`return $("#selected .way-out") === null`) == true {
			err = errors.New("it does not")
		}
		return err
	})
	d.pressIn("#selected", "Take the way out")
	directions := d.sees("#selected .way-out", "must take its way out now: fly 2")
	require.Regexp(d.t, `, at 5\d\d(\.\d)? m above sea level`, directions)
	d.screenshot("way-out")

	d.reload()
	d.pick("caught")
	require.Equal(d.t, directions, d.sees("#selected .way-out", "must take its way out now"))
}
