package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geojson"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// crossing is the arguments of a command about one flight over Larkmoor.
func crossing(command string, more ...string) []string {
	return append([]string{command, "--via=-97.05,38.5,520", "--via=-97.03,38.5,520", "--above=ellipsoid", "--ground=370,390", "--speed=20", "--depart", departure.Format(time.RFC3339)}, more...)
}

func decoded[T any](t *testing.T, args ...string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(airpact(t, append(args, "--json")...)), &value))
	return value
}

func saved(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "plan")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestOperatorCommands(t *testing.T) {
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Grid(3)})
	for _, name := range []string{"AIRPACT_URL", "AIRPACT_TOKEN", "AIRPACT_PROVIDER"} {
		t.Setenv(name, "")
	}
	t.Setenv("AIRPACT_DIR", p.Dir)
	t.Run("a flight's life", testCommandsFly)
	t.Run("text stays text", testCommandsEscape)
	t.Run("plan files", testCommandsFiles)
	t.Run("watch", testCommandsWatch)
	t.Run("a replaced plan keeps its priority", func(t *testing.T) {
		fly := func(more ...string) int {
			args := append([]string{"fly", "--via=-97.3,38.3,520", "--via=-97.29,38.3,520", "--above=ellipsoid", "--ground=370,390", "--speed=20", "--depart=+2h", "--as=emergency", "--id=ranked"}, more...)
			return decoded[client.Flight](t, args...).Priority
		}
		require.Equal(t, 5, fly("--priority=5"))
		require.Equal(t, 5, fly("--replace"))
		require.Equal(t, 0, fly("--replace", "--priority=0"))
		airpact(t, "cancel", "--as=emergency", "ranked")
	})
	t.Run("a drone in the air is not asked for the ground", func(t *testing.T) {
		line := []string{"fly", "--id=aloft", "--via=-97.3,38.2,520", "--via=-97.29,38.2,520", "--above=ellipsoid", "--speed=20"}
		refused(t, "--ground-elevation", line...)
		airpact(t, append(line, "--takes-off=false", "--lands=false")...)
		airpact(t, "activate", "aloft")
		volumes := decoded[client.Flight](t, append(line, "--replace")...).Volumes
		require.Less(t, volumes[len(volumes)-1].FloorM, -420.0)
		airpact(t, "end", "aloft")
	})
	t.Run("credentials", func(t *testing.T) {
		url := "--url=" + p.Nodes[0].URL
		refused(t, "Set AIRPACT_TOKEN", "flights", url)
		airpact(t, "flights", url, "--token-file", saved(t, p.Nodes[0].Credentials().Operator+"\n"))
		refused(t, "are for a local pool", "flights", url, "--as=emergency")
		refused(t, "only provider1, provider2, provider3", "flights", "--provider=nobody")
		refused(t, "start one with 'airpact demo'", "flights", "--dir", t.TempDir())
		refused(t, "--as emergency", crossing("fly", "--priority=100")...)
	})
	t.Run("status", func(t *testing.T) {
		statusSays(t, "All 3 providers agree on the index")
		require.True(t, decoded[struct{ Agreed bool }](t, "status").Agreed)
		p.Nodes[2].Kill()
		statusSays(t, "2 of 3 providers agree")
		statusSays(t, "silent")
		refused(t, "NO ANSWER", "status")
	})
}

func statusSays(t *testing.T, want string) {
	eventually(t, want, func() error {
		if output, _ := exec.Command(binary(t), "status").CombinedOutput(); !strings.Contains(string(output), want) {
			return errors.New(string(output))
		}
		return nil
	})
}

func testCommandsFly(t *testing.T) {
	require.Contains(t, airpact(t, crossing("check")...), "It is clear.")
	first := decoded[client.Flight](t, crossing("fly", "--id=first", `--details={"payload":"insulin"}`)...)
	require.Equal(t, client.StateAccepted, first.State)

	const rival = "--provider=provider2"
	refused(t, first.Reservation, crossing("check", rival)...)
	refused(t, "--delay-up-to", crossing("fly", rival)...)
	require.Contains(t, airpact(t, crossing("check", rival, "--delay-up-to=1h")...), "clear after a delay")
	second := decoded[client.Flight](t, crossing("fly", rival, "--delay-up-to=1h")...)
	require.Positive(t, second.DelayS)

	table := airpact(t, "query", rival)
	require.Contains(t, table, first.Reservation)
	require.NotContains(t, table, "insulin")
	require.Empty(t, decoded[client.QueryResult](t, "query", "--ceiling=350").Reservations)
	require.Len(t, decoded[client.QueryResult](t, "query", "--bbox=-97.1,38.4,-97,38.6").Reservations, 2)
	shapes, err := geojson.UnmarshalFeatureCollection([]byte(airpact(t, "query", "--geojson")))
	require.NoError(t, err)
	require.Len(t, shapes.Features, len(first.Volumes)+len(second.Volumes))
	for _, feature := range shapes.Features {
		ring := feature.Geometry.(orb.Polygon)[0]
		require.True(t, ring.Closed())
		require.Equal(t, orb.CCW, ring.Orientation())
	}

	refused(t, "--replace", crossing("fly", "--id=first", "--margin=20")...)
	require.NotEqual(t, first.Token, decoded[client.Flight](t, crossing("fly", "--id=first", "--margin=20", "--replace")...).Token)
	require.Contains(t, airpact(t, "flights", "first"), "insulin")
	require.Contains(t, airpact(t, "__complete", "cancel", "fi"), "first\taccepted")

	refused(t, "first is cancelled.", "cancel", "unknown", "first")
	require.Empty(t, decoded[client.FlightList](t, "flights").Flights)
	require.Contains(t, airpact(t, "flights", "--all"), "cancelled")
	airpact(t, "cancel", rival, second.ID)
}

func testCommandsEscape(t *testing.T) {
	const details = "{\n\t\"note\": \"\\u001b[2J \u009b31m \u202e \x7f \U000e0001 café\"}"
	airpact(t, crossing("fly", "--id=noisy", "--details", details)...)
	mistake, err := exec.Command(binary(t), "fly", "\x1b[2Jmissing").CombinedOutput()
	require.Error(t, err)
	for _, output := range []string{airpact(t, "flights", "noisy"), airpact(t, "flights", "noisy", "--json"), string(mistake)} {
		require.Contains(t, output, `\u001b[2J`)
		require.False(t, strings.ContainsFunc(output, func(r rune) bool { return r != '\n' && !unicode.IsGraphic(r) }), "%q", output)
	}
	require.JSONEq(t, details, string(decoded[client.Flight](t, "flights", "noisy").Details))
	airpact(t, "cancel", "noisy")
}

func testCommandsFiles(t *testing.T) {
	line := saved(t, `{"type": "LineString", "coordinates": [[-97.2, 38.3], [-97.2, 38.31]]}`)
	refused(t, "--speed", "check", line)
	refused(t, "--altitude", "check", line)
	refused(t, "--speed must be between", "check", line, "--speed=-1", "--altitude=500")
	refused(t, "--above", "check", line, "--speed=15", "--altitude=500")
	require.Contains(t, airpact(t, "check", line, "--speed=15", "--altitude=500", "--above=ellipsoid", "--ground=370,390"), "360 to 510 m")
	pilots := []string{"check", line, "--speed=15", "--altitude=60", "--takeoff-elevation=420"}
	refused(t, "set --above to takeoff", pilots...)
	refused(t, "--takes-off", append(pilots, "--above=takeoff")...)
	pilots = append(pilots, "--takes-off=false", "--lands=false")
	require.Contains(t, airpact(t, append(pilots, "--above=takeoff")...), "50 to 70 m above take-off")
	require.Contains(t, airpact(t, append(pilots, "--above=takeoff", "--show-above=sea_level")...), "470 to 490 m above sea level")
	largest := `{"type": "LineString", "coordinates": [[-97.2, 38.3, 500], [-97.2, 38.31, 500]]}`
	require.Contains(t, airpact(t, "check", saved(t, largest+strings.Repeat("\n", 4<<20-len(largest))), "--speed=15", "--above=ellipsoid", "--ground=370,390"), "360 to 510 m")
	refused(t, "is empty", "check", saved(t, ""))

	want := plan(7)
	body, err := json.Marshal(want)
	require.NoError(t, err)
	require.Equal(t, want.Volumes, decoded[client.Flight](t, "fly", saved(t, string(body))).Volumes)
	refused(t, "is for routes", "fly", saved(t, string(body)), "--depart=+1h")
	refused(t, "volumes[0].floor_m: is missing", "fly", saved(t, strings.Replace(string(body), `"floor_m":400,`, "", 1)))
	refused(t, "floor_ft: is not a known field", "fly", saved(t, strings.Replace(string(body), "floor_m", "floor_ft", 1)))
	const circle = `{"volumes": [{"circle": {"center": [%s, 38.5], "radius_m": 30}, "floor_m": 480, "ceiling_m": 510, "start": %q, "end": "2099-01-01T00:00:00Z"}]}`
	refused(t, "volumes[0].circle.center: must be two numbers", "fly", saved(t, fmt.Sprintf(circle, "null", "2098-12-31T23:00:00Z")))
	refused(t, "volumes[0].start: must be an RFC 3339 time", "fly", saved(t, fmt.Sprintf(circle, "-97", "2098-12-31 23:00:00Z")))
}

func testCommandsWatch(t *testing.T) {
	watch := exec.CommandContext(patient(t), binary(t), "watch", "--near=-97.04,38.5", "--provider=provider2")
	output, err := watch.StdoutPipe()
	require.NoError(t, err)
	watch.Stderr = watch.Stdout
	require.NoError(t, watch.Start())
	lines := bufio.NewScanner(output)
	next := func() string {
		require.True(t, lines.Scan())
		return lines.Text()
	}
	require.Contains(t, next(), "Watching")
	flight := decoded[client.Flight](t, crossing("fly")...)
	airpact(t, "cancel", flight.ID)
	require.Regexp(t, "put +"+flight.Reservation, next())
	require.Regexp(t, "removed +"+flight.Reservation, next())
	require.NoError(t, watch.Process.Signal(os.Interrupt))
	require.NoError(t, watch.Wait())
}
