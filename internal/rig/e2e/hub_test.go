package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

func guideScripts(t *testing.T, name string) (scripts []string) {
	guide, err := os.ReadFile("../../../docs/guides/" + name)
	require.NoError(t, err)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(guide), -1) {
		scripts = append(scripts, block[1])
	}
	return scripts
}

// shellIn returns a function that runs a script in a folder, as a user of the pool would.
func shellIn(t *testing.T, dir string, p *pool.Pool) func(script string) string {
	return func(script string) string {
		cmd := exec.CommandContext(patient(t), "sh", "-ec", script)
		cmd.Dir, cmd.Env = dir, []string{"AIRPACT_DIR=" + p.Dir, "PATH=" + filepath.Dir(binary(t)) + string(os.PathListSeparator) + os.Getenv("PATH")}
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
}

// The guide's commands are run as they are written.
func TestTheHubGuide(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("needs jq")
	}
	p, dir := startPool(t, pool.Options{Nodes: 1, Regions: pool.Grid(3)}), t.TempDir()
	scripts, run := guideScripts(t, "hubs.md"), shellIn(t, dir, p)
	require.NotContains(t, run(scripts[0]), "Alternative")
	require.Regexp(t, `Alternative +3\n`, run(strings.NewReplacer("order-7", "order-8", "38.52", "38.48").Replace(scripts[0])))
	require.Contains(t, run("airpact activate order-7; airpact report order-7 --at=-97,38.5,395 --status ground --give-back"), "on the ground. The flight is activated")
	require.Contains(t, run("airpact end order-7; airpact cancel order-8"), "ended")

	operator, err := p.Nodes[0].Client(p.Nodes[0].Credentials().Operator)
	require.NoError(t, err)
	defer operator.Close()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "orders"), 0o700))
	for i := range 40 {
		from := func(pad int) *client.Route {
			lng := -97 + 0.001*float64(pad%8)
			return &client.Route{
				Waypoints: [][]float64{{lng, 38.5, 400}, {lng, 38.5}, {lng, 38.52}, {lng, 38.5}, {lng, 38.5, 400}}, CruiseHeightsM: [][]float64{{440}, {470}},
				Above: client.AboveEllipsoid, GroundM: []float64{400, 400}, DescentMS: new(3.0),
				Aircraft: "timetable", Depart: departure.Add(time.Duration(i) * 6 * time.Second), SpeedMS: new(20.0), ClimbMS: new(3.0), MarginM: new(10.0), TimeMarginS: new(10.0),
			}
		}
		order := client.FlightRequest{Route: from(i), Alternatives: []client.Alternative{{Route: from(i + 1)}}, DelayUpToS: 600}
		_, err := operator.File(patient(t), fmt.Sprint("o", i), order)
		require.NoError(t, err)
		text, err := json.Marshal(order)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, "orders", fmt.Sprint("o", i, ".json")), text, 0o600))
	}
	owner := operator.WithToken(p.Nodes[0].Credentials().Provider)
	tower, err := owner.IssueCredential(patient(t), client.CredentialRequest{Operator: "tower", Authority: pool.Authority})
	require.NoError(t, err)
	_, err = owner.WithToken(tower.Token).PutRestriction(patient(t), uuid.NewString(), "", client.RestrictionRequest{Volumes: []client.Volume{{
		Circle: &client.Circle{Center: client.LngLat{-97, 38.51}, RadiusM: 1000}, FloorM: 0, CeilingM: 1000, Start: departure, End: departure.Add(time.Hour),
	}}})
	require.NoError(t, err)
	flagged := func() (live, count int) {
		for f, err := range operator.Flights(patient(t)) {
			require.NoError(t, err)
			if f.State == client.StateAccepted {
				live, count = live+1, count+len(f.Flags)
			}
		}
		return live, count
	}
	live, count := flagged()
	require.Equal(t, [2]int{40, 40}, [2]int{live, count})
	run(scripts[1])
	live, count = flagged()
	require.Equal(t, [2]int{40, 0}, [2]int{live, count})
}
