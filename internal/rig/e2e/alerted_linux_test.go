package e2e

// These tests cause each alert's condition in a real pool, scrape a node before and
// during it, and have promtool judge the shipped rules as if that went on for half
// an hour. They are skipped where promtool is not installed.

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

// samples gives each series of a node its value, labelled as Prometheus would.
func samples(t *testing.T, n *pool.Node) map[string]float64 {
	const target = `job="airpact",instance="node"`
	if !n.Running() {
		return map[string]float64{"up{" + target + "}": 0}
	}
	values := map[string]float64{"up{" + target + "}": 1}
	for _, match := range regexp.MustCompile(`(?m)^(airpact_\w+)(?:\{(.*)\})? (\S+)$`).FindAllStringSubmatch(scrape(t, n), -1) {
		value, err := strconv.ParseFloat(match[3], 64)
		require.NoError(t, err)
		values[match[1]+"{"+target+","+match[2]+"}"] = value
	}
	return values
}

// trends matches the series that go on changing while a condition lasts.
var trends = regexp.MustCompile(`^\w+(_total|_bucket|_count|_sum|_log_term|_disk_free_bytes)\{`)

// judgeAlerts asks promtool whether exactly so many of the alerts that match a pattern would fire,
// if every minute changed the node's metrics as the time between two scrapes did.
func judgeAlerts(t *testing.T, before, after map[string]float64, pattern string, count int) error {
	var series []map[string]string
	for name, value := range after {
		step := 0.0
		if trends.MatchString(name) {
			step = value - before[name]
		}
		series = append(series, map[string]string{"series": name, "values": fmt.Sprintf("%f%+fx30", value, step)})
	}
	for name, value := range before {
		if _, stays := after[name]; !stays && strings.HasPrefix(name, "airpact_backup_") { // An alert watches for these to end.
			series = append(series, map[string]string{"series": name, "values": fmt.Sprintf("%f stale", value)})
		}
	}
	rules, err := filepath.Abs("../../../" + alertRules)
	require.NoError(t, err)
	test, err := json.Marshal(map[string]any{"rule_files": []string{rules}, "tests": []any{map[string]any{
		"interval": "1m", "input_series": series,
		"promql_expr_test": []any{map[string]any{
			"eval_time":   "30m",
			"expr":        fmt.Sprintf(`count(count by (alertname) (ALERTS{alertstate="firing",alertname=~"%s"})) or vector(0)`, pattern),
			"exp_samples": []any{map[string]any{"labels": "{}", "value": count}},
		}},
	}}})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "test.yml")
	require.NoError(t, os.WriteFile(path, test, 0o600))
	if output, err := exec.Command("promtool", "test", "rules", path).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// watcher is a node's alerts.
type watcher struct {
	t    *testing.T
	node *pool.Node
}

func needProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		t.Skip("needs " + name)
	}
}

func newWatched(t *testing.T, providers, nodes int) *pool.Pool {
	needProgram(t, "promtool")
	t.Parallel()
	return newPool(t, pool.Options{Nodes: nodes, Regions: pool.Larkmoor()[:providers]})
}

// requireQuiet waits until no alert would fire, but for those of the machine's disk and time daemon, which no test controls.
func (w watcher) requireQuiet() {
	w.t.Helper()
	others := regexp.MustCompile("AirpactDiskFilling|AirpactNoTimeDaemon").ReplaceAllString(strings.Join(named(w.t, alertRules, `alert: (\w+)`), "|"), "none")
	eventually(w.t, "no alert", func() error { return judgeAlerts(w.t, samples(w.t, w.node), samples(w.t, w.node), others, 0) })
}

// require repeats a cause until all of some alerts would fire. A cause may be counted some time after
// it returns, so each interval begins with the scrape that ended the last, as it does for Prometheus.
func (w watcher) require(cause func(), alerts ...string) {
	w.t.Helper()
	latest := samples(w.t, w.node)
	eventually(w.t, fmt.Sprint(alerts), func() error {
		before := latest
		cause()
		latest = samples(w.t, w.node)
		return judgeAlerts(w.t, before, latest, strings.Join(alerts, "|"), len(alerts))
	})
}

func wait() { time.Sleep(time.Second) }

func TestAlertsOfLostProviders(t *testing.T) {
	effort.NeedsFull(t)
	p := newWatched(t, 5, 1)
	require.NoError(t, p.Start(patient(t)))
	w := watcher{t, p.Nodes[0]}
	w.requireQuiet()
	w.require(func() {
		if leader := p.Leader(patient(t)); leader != nil {
			leader.Pause()
			wait()
			leader.Resume()
			require.NoError(t, pool.WaitReady(patient(t), p.Nodes...))
		}
	}, "AirpactElections")
	w.requireQuiet()

	// Three at once, so that no checkpoint shows who has stopped signing.
	for _, n := range p.Nodes[2:] {
		n.Kill()
	}
	w.require(wait, "AirpactSeatMissing", "AirpactNoSpareSeat", "AirpactProviderDown", "AirpactWaiting")
	watcher{t, p.Nodes[4]}.require(func() {}, "AirpactNodeDown")
}

func TestAlertOfABareMajority(t *testing.T) {
	effort.NeedsFull(t)
	p := newWatched(t, 5, 1)
	require.NoError(t, p.Start(patient(t)))
	w := watcher{t, p.Nodes[0]}
	w.requireQuiet()
	p.Nodes[3].Kill()
	p.Nodes[4].Kill()
	w.require(wait, "AirpactNotCertified")
}

func TestAlertOfSeatsInOneZone(t *testing.T) {
	effort.NeedsFull(t)
	p := newWatched(t, 3, 1)
	for _, n := range p.Nodes {
		n.Args = []string{"--zone", "use1-az1"}
	}
	require.NoError(t, p.Start(patient(t)))
	time.Sleep(time.Minute) // The alarm gives placement that long.
	watcher{t, p.Nodes[0]}.require(wait, "AirpactZones")
	require.Contains(t, airpact(t, "status", "--dir", p.Dir), "NOT SPREAD: 3 of the 3 seats are in use1-az1")
}

func TestAlertOfABookThatLags(t *testing.T) {
	effort.NeedsFull(t)
	p := newWatched(t, 1, 3)
	require.NoError(t, p.Start(patient(t)))
	w := watcher{t, p.Nodes[0]}
	w.requireQuiet()
	p.Nodes[1].Kill()
	p.Nodes[2].Kill()
	eventually(t, "the book alone would raise it", func() error {
		wait()
		book := samples(t, w.node)
		maps.DeleteFunc(book, func(name string, _ float64) bool { return !strings.Contains(name, `log="book"`) })
		return judgeAlerts(t, book, book, "AirpactLagging", 1)
	})
}

func TestAlertsOfABadDisk(t *testing.T) {
	effort.NeedsFull(t)
	p := newWatched(t, 1, 1)
	w := watcher{t, p.Nodes[0]}
	set := settable(t, w.node, "--disk-fault-file")
	require.NoError(t, p.Start(patient(t)))
	w.requireQuiet()
	c, number := oneTry(t, w.node, w.node.Credentials().Operator), 0
	try := func() error {
		number++
		_, err := c.File(patient(t), fmt.Sprint("flight-", number), plan(number))
		return err
	}
	w.require(func() {
		var disk syscall.Statfs_t
		require.NoError(t, syscall.Statfs(w.node.Dir, &disk))
		filler, err := os.CreateTemp(w.node.Dir, "filler")
		require.NoError(t, err)
		defer filler.Close()
		require.NoError(t, syscall.Fallocate(int(filler.Fd()), 0, 0, int64(disk.Bavail)*disk.Bsize/1000))
	}, "AirpactDiskFilling")

	set("slow 600ms")
	w.require(func() { _ = try() }, "AirpactSlowClearance", "AirpactSlowDisk")
	// A new flight first waits for the book, and gets 503 if that hangs. A raw commit goes straight to the log.
	commit := func() error {
		number++
		return errOf(c.WithToken(w.node.Credentials().Provider).PutReservation(patient(t), uuid.NewString(), "", client.ReservationRequest{Volumes: plan(number).Volumes}))
	}
	w.require(func() {
		set("")
		require.NoError(t, pool.WaitReady(patient(t), w.node))
		set("hang")
		// Only a write that is under way as the log stalls gets 504. A later one is not proposed.
		for limit := patient(t); commit() == nil && limit.Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
	}, "AirpactErrors", "AirpactAlarm", "AirpactWaiting", "AirpactProviderDown")
	set("")
}

func TestAlertsOfWrongClocks(t *testing.T) {
	p := newWatched(t, 3, 1)
	w := watcher{t, p.Nodes[0]}
	own, rivals := settable(t, w.node, "--clock-offset-file"), settable(t, p.Nodes[1], "--clock-offset-file")
	require.NoError(t, p.Start(patient(t)))
	w.requireQuiet()
	own("-1h")
	w.require(wait, "AirpactClockSkew", "AirpactNoTimeDaemon")
	rivals("-1h")
	w.require(wait, "AirpactPoolTime")
}

func TestAlertsOfGreedyClients(t *testing.T) {
	effort.NeedsFull(t)
	p := newWatched(t, 1, 1)
	require.NoError(t, p.Start(patient(t)))
	w := watcher{t, p.Nodes[0]}
	w.requireQuiet()
	w.require(func() {
		for range 20 {
			conn, err := net.Dial("tcp", w.node.PeerAddr)
			require.NoError(t, err)
			_, err = conn.Write([]byte("this is not a peer"))
			require.NoError(t, errors.Join(err, conn.Close()))
		}
		wait()
	}, "AirpactMeshDrops")

	provider := oneTry(t, w.node, w.node.Credentials().Provider)
	credential, err := provider.IssueCredential(patient(t), client.CredentialRequest{Operator: "greedy"})
	require.NoError(t, err)
	_, err = provider.SetOperator(patient(t), "greedy", client.OperatorSettings{Limits: client.Limits{RequestsPerSecond: 1}})
	require.NoError(t, err)
	greedy := oneTry(t, w.node, credential.Token)
	w.require(func() {
		for range 50 {
			_, _ = greedy.Flight(patient(t), "none")
		}
	}, "AirpactShedding")

	for number := 0; ; number++ { // until the quota is used up
		request := plan(number)
		v := &request.Volumes[0]
		v.Circle.RadiusM, v.FloorM, v.CeilingM, v.End = 3000, float64(number), float64(number)+0.5, v.Start.Add(48*time.Hour)
		if _, err := provider.File(patient(t), fmt.Sprint("large-", number), request); err != nil {
			require.Equal(t, http.StatusForbidden, client.StatusOf(err), "%v", err)
			break
		}
	}
	w.require(func() {}, "AirpactQuota")
}

func TestAlertOfACertificateThatRunsOut(t *testing.T) {
	needProgram(t, "promtool")
	t.Parallel()
	a := newAuthority(t)
	p, _ := a.start(1)
	w := watcher{t, p.Nodes[0]}
	w.requireQuiet()
	a.renew(10)
	w.require(wait, "AirpactCertificate")
}

func TestAlertsOfAStandardUSS(t *testing.T) {
	effort.NeedsFull(t)
	p := newWatched(t, 1, 1)
	require.NoError(t, p.Start(patient(t)))
	w := watcher{t, p.Nodes[0]}
	w.requireQuiet()
	signer, err := pool.Signer(p.Dir, w.node.Provider)
	require.NoError(t, err)
	u := newStandardUSS(t, w.node, func(*http.Request) bool { return true })
	bearer, err := signer.Mint("uss", "127.0.0.1", "utm.strategic_coordination", time.Now().Add(time.Hour))
	require.NoError(t, err)
	number := 0
	w.require(func() {
		number++
		u.file(bearer, plan(number), 1_000_001)
		wait()
	}, "AirpactPriorities")

	u = newStandardUSS(t, w.node, func(*http.Request) bool { return false })
	w.require(func() {
		number++
		u.subscribe(bearer, plan(number))
		file(t, nodeClient(t, w.node), number)
		wait()
	}, "AirpactNotifications")
}

func TestEveryAlertIsCaused(t *testing.T) {
	caused := named(t, "internal/rig/e2e/alerted_linux_test.go", `"(Airpact\w+)"`)
	caused = append(caused, named(t, "internal/rig/e2e/shipping_linux_test.go", `"(Airpact\w+)"`)...)
	for _, alert := range named(t, alertRules, `alert: Airpact(\w+)`) {
		if alert != "Fork" { // It takes lying providers, which only the simulation has.
			require.Contains(t, caused, "Airpact"+alert)
		}
	}
}
