package e2e

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

func TestAnOperatorShiftsAFlightAndRefilesItsMission(t *testing.T) {
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Grid(3)})
	for _, name := range []string{"AIRPACT_URL", "AIRPACT_TOKEN", "AIRPACT_PROVIDER"} {
		t.Setenv(name, "")
	}
	t.Setenv("AIRPACT_DIR", p.Dir)
	before := decoded[client.Flight](t, crossing("fly", "--id=first")...)

	shift := []string{"shift", "--id=squall", "--by=20m", "--near=-97.04,38.5"}
	said := airpact(t, append(shift, "--from=now", "--until=+48h")...)
	require.Contains(t, said, "Flights moved by 20m0s: 1.")
	times := strings.Fields(regexp.MustCompile(`--from \S+ --until \S+`).FindString(said))
	require.Contains(t, airpact(t, append(shift, times...)...), "Flights moved by 20m0s: 1.")
	refused(t, "names another shift", append(shift, "--until=+47h")...)
	after := decoded[client.Flight](t, "flights", "first")
	require.Equal(t, 20*time.Minute, after.Volumes[0].Start.Sub(before.Volumes[0].Start))

	file := filepath.Join(t.TempDir(), "first.plan")
	airpact(t, "mission", "first", "--output", file)
	require.Contains(t, airpact(t, "shift", "--id=give-up", "--cancel", "first"), "Flights cancelled: 1.")
	refused(t, "1 of 1 flights are as they were", "shift", "--id=too-late", "--by=1m", "first")
	again := decoded[client.Flight](t, "fly", file)
	require.WithinRange(t, again.Volumes[0].Start, after.Volumes[0].Start, after.Volumes[0].End)
}
