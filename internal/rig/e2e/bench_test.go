package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim"
)

type benchResult struct {
	Classes, Timings []struct {
		Name  string
		Count int
	}
	Metros      []struct{ Clearance, Queries, Reports struct{ Count int } }
	ViaGoClient []struct{ Count int } `json:"via_go_client"`
	Mix         struct {
		VolumesBefore int `json:"live_volumes_before"`
	}
	Check check.Report
}

func (r benchResult) count(name string) int {
	for _, row := range slices.Concat(r.Classes, r.Timings) {
		if row.Name == name {
			return row.Count
		}
	}
	return 0
}

// bench fails if any answer is wrong or any request fails.
func bench(t *testing.T, args ...string) (result benchResult, err error) {
	output, err := benchOutput(t, args...)
	if err != nil {
		return result, err
	}
	return result, json.Unmarshal(output, &result)
}

func benchOutput(t *testing.T, args ...string) ([]byte, error) {
	args = append([]string{"bench", "--scale", "0.01", "--duration", "2s", "--seed", "1", "--json"}, args...)
	var said bytes.Buffer
	bench := exec.CommandContext(patient(t), binary(t), args...)
	bench.Stderr = &said
	output, err := bench.Output()
	require.Empty(t, pool.PanicIn(said.Bytes()))
	if err != nil {
		return nil, fmt.Errorf("%w\n%s\n%s", err, &said, output)
	}
	if waits, _, isOne := bytes.Cut(output, []byte(`"check":`)); isOne && output[0] == '{' {
		beforeJudging, _, _ := strings.Cut(said.String(), "checked every answer")
		require.Contains(t, beforeJudging, string(waits)+`"check":null}`)
	}
	return output, nil
}

func TestBenchScenariosRunClean(t *testing.T) {
	t.Parallel()
	for scenario, row := range map[string]string{
		"hub": "rush", "deliveries": "delivery", "detours": "detour", "contested": "contested", "fanout-connections": "healthy readers: acknowledgement to delivery",
		"handoff": "custody: falling due to the operator's being told", "failover": "ordinary", "restart": "empty disk to voting",
		"shift": "shift by 20m0s", "peak": "report", "storm": "weather hold", "f3548": "ordinary", "aloft": "flown: a rival's try at the drone's place",
	} {
		t.Run(scenario, func(t *testing.T) {
			if scenario == "failover" || scenario == "contested" {
				effort.NeedsLong(t)
			} else if scenario != "hub" {
				effort.NeedsFull(t)
			}
			t.Parallel()
			result, err := bench(t, scenario, "--nodes", "1")
			require.NoError(t, err)
			require.Greater(t, result.Check.Queries, 500)
			require.Positive(t, result.count(row))
		})
	}
}

func TestBenchReadsAndChecksEachFormOfEvents(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, form := range []string{"binary", "notices", "json-notices"} {
		result, err := bench(t, "peak", "--providers", "3", "--nodes", "1", "--events", form)
		require.NoError(t, err, form)
		require.Positive(t, result.Check.Events, form)
		require.Positive(t, result.count("standing subscriptions: acknowledgement to delivery"), form)
	}
}

// TestBenchOverloadFloodsOneProvider gives a capacity that any machine has, since it judges answers and not speed.
func TestBenchOverloadFloodsOneProvider(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, sender := range []string{sim.GoClient, sim.PlainClient} {
		result, err := bench(t, "overload", "--providers", "3", "--nodes", "1", "--client", sender, "--capacity", "60", "--times", "5", "--warm-up", "0s")
		require.NoError(t, err)
		require.InEpsilon(t, 2*100+0.5*(300-100), result.count("flood"), 0.15)
		require.Greater(t, result.Check.Writes, result.count("flood"))
		require.Positive(t, result.count("emergency"))
		require.Equal(t, sender == sim.GoClient, result.count("emergency in the flood's client") > 0)
	}
}

func TestBenchEchoTakesTheWholePeak(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, sender := range []string{sim.GoClient, sim.PlainClient} {
		result, err := bench(t, "echo", "--client", sender, "--round-trip", "5ms")
		require.NoError(t, err)
		for _, row := range []string{"ordinary", "query", "report", "standing subscriptions: acknowledgement to delivery"} {
			require.Positive(t, result.count(row), row)
		}
		require.InEpsilon(t, (result.count("query")+result.count("hub query"))/sim.DefaultViaClient, result.ViaGoClient[len(result.ViaGoClient)-2].Count, 0.3)
	}
}

func TestBenchNationLoadsEveryMetro(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	result, err := bench(t, "nation", "--scale", "0.004", "--duration", "4s", "--providers", "4", "--total-nodes", "5")
	require.NoError(t, err)
	require.Equal(t, 60, result.count("weather hold"))
	require.Len(t, result.Metros, 40)
	for i, m := range result.Metros {
		require.Positive(t, m.Queries.Count+m.Reports.Count, "metro %d", i+1)
	}
	require.Greater(t, result.Metros[29].Queries.Count, 2*result.Metros[19].Queries.Count, "the smaller one surged")
	require.Greater(t, result.Check.Reports, 1500)
	require.Greater(t, result.Check.Queries, 2000)
}

func TestBenchRunsAgainAndAgainFromASavedScheduleAndPreload(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	schedule, preload := filepath.Join(t.TempDir(), "schedule"), t.TempDir()
	_, err := benchOutput(t, "peak", "--save-schedule", schedule)
	require.NoError(t, err)
	_, err = benchOutput(t, "peak", "--schedule", schedule, "--save-preload", preload, "--nodes", "1")
	require.NoError(t, err)
	for _, sender := range []string{sim.GoClient, sim.PlainClient} {
		result, err := bench(t, "peak", "--schedule", schedule, "--preloaded", preload, "--client", sender)
		require.NoError(t, err)
		require.Greater(t, result.Mix.VolumesBefore, 2900)
		require.Greater(t, result.Check.Queries, 500)
	}
	_, err = bench(t, "peak", "--preloaded", preload, "--seed", "2")
	require.ErrorContains(t, err, "was saved for")
}

// TestBenchNeighboursFailNobody runs the cases at a twentieth of their size. It judges answers, and not speed.
func TestBenchNeighboursFailNobody(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	cases := []string{"region", "hazard"}
	if effort.Long() {
		cases = nil
		for _, c := range sim.Cases() {
			cases = append(cases, c.Name)
		}
	}
	for _, name := range cases {
		output, err := exec.CommandContext(patient(t), binary(t), "bench", "neighbours", "--case", name,
			"--nodes", "1", "--scale", "0.01", "--duration", "2s", "--warm-up", "0s", "--seed", "1").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Empty(t, pool.PanicIn(output))
	}
}

func TestBenchSplitsOverPartsAndLeavesThePoolEmpty(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1})
	port, err := pool.FreeRange(0, 3)
	require.NoError(t, err)
	file := filepath.Join(p.Dir, pool.File)
	var parts errgroup.Group
	var results [2]benchResult
	for i := range results {
		parts.Go(func() (err error) {
			results[i], err = bench(t, "peak", "--pool", file, "--part", fmt.Sprintf("%d/2", i+1), "--meet", fmt.Sprint("127.0.0.1:", port))
			return err
		})
	}
	require.NoError(t, parts.Wait())
	require.Positive(t, results[1].Check.Queries)
	require.Greater(t, results[0].count("query"), 2*results[1].count("query"), "part 1 has three providers, and reports both parts")
	require.Greater(t, results[0].Check.Queries, 2*(results[0].count("query")+results[0].count("hub query")), "the warm-up's are judged too")

	_, err = bench(t, "peak", "--pool", file, "--keep")
	require.NoError(t, err, "the first run left something behind")
	_, err = bench(t, "peak", "--pool", file)
	require.ErrorContains(t, err, "needs an empty pool")
}
