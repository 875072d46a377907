package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

// foundPods follows docs/guides/kubernetes.md from the chart's installation on, and returns all the pods.
func foundPods(t *testing.T, releases ...*release) (all []*pod) {
	for _, r := range releases {
		all = append(all, r.pods...)
	}
	for range 2 { // A pod may be replaced while it waits.
		stopPods(syscall.SIGKILL, all...)
		startPods(all...)
		awaitPods("startup", all...)
	}
	for _, p := range all {
		require.NoError(t, p.probe("liveness"))
		require.ErrorContains(t, p.probe("readiness"), "503")
		awaitNode(t, p.node, "waits", func(s *client.Status) bool { return strings.Contains(s.Index.Waiting, "found to leave") })
		require.NoError(t, os.RemoveAll(filepath.Join(p.node.Dir, node.DataDir)))
	}
	for _, r := range releases {
		r.applySecrets()
	}
	awaitPods("readiness", all...)
	return all
}

func replacePods(t *testing.T, signal syscall.Signal, pods ...*pod) {
	stopPods(signal, pods...)
	began := time.Now()
	startPods(pods...)
	awaitPods("readiness", pods...)
	t.Logf("%d pods were %v, and ready %v after their start", len(pods), signal, time.Since(began).Round(time.Millisecond))
}

func TestPodsClearFlightsAsTheyRollAndRestartWithNoAdministrator(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, port := newPodPool(t, 5)
	var releases []*release
	for _, provider := range p.Describe().Providers {
		releases = append(releases, install(t, p, provider.ID, port))
	}
	all, clients := foundPods(t, releases...), operators(t, p.Describe())

	load := startJudgedLoad(t, p)
	for _, pod := range slices.Backward(releases[1].pods) {
		load.awaitMore(t, 2)
		replacePods(t, syscall.SIGTERM, pod)
	}
	load.judge(t)
	awaitNode(t, all[0].node, "knows the zones of its rivals' seats", func(s *client.Status) bool {
		return slices.ContainsFunc(s.Index.Peers, func(p client.Peer) bool { return p.Party == "corvid" && strings.HasPrefix(p.Zone, "zone-") })
	})

	number := 9100 // The load's flights are below this.
	for _, pods := range [][]*pod{releases[1].pods, all} {
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			number++
			flight := file(t, clients["corvid"], number)
			replacePods(t, signal, pods...)
			requireBlocks(t, flight, clients["halden"])
			require.Equal(t, flight.Token, mustRead(t, clients["corvid"], flight.ID).Token)
		}
	}
}

func TestPodsKeepWhatTheirSecretsHaveNotHeardOf(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, port := newPodPool(t, 1)
	r := install(t, p, "skyledger", port)
	pods, before := foundPods(t, r), memberOf(t, r.dir)
	file(t, operator(t, before), 1)
	stopPods(syscall.SIGTERM, pods...)
	for _, pod := range pods {
		outputOf(t, "cp", "-a", pod.volume("data"), pod.volume("snapshot"))
	}
	startPods(pods...)
	awaitPods("readiness", pods...)

	// A new key reaches a running pod through its Secret.
	airpact(t, "charter", "rotate-key", "--dir", r.dir, "skyledger-3")
	r.applySecrets()
	// The Secrets never get these changes.
	airpact(t, "rotate-credential", "--dir", r.dir, "operator")
	airpact(t, "charter", "rotate-key", "--dir", r.dir)
	for _, pod := range pods {
		eventually(t, pod.node.Name+" keeps both", func() error {
			standing, _ := os.ReadFile(pod.path("/node/charter-standing.json"))
			saved, _ := os.ReadFile(pod.path("/node/charter.json"))
			if min(gjson.GetBytes(standing, "certified").Int(), gjson.GetBytes(saved, "version").Int()) != 3 {
				return fmt.Errorf("it has %s", standing)
			}
			return errOf(os.Stat(pod.path("/node/rotated.json")))
		})
	}
	replacePods(t, syscall.SIGKILL, pods...)
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(errOf(operator(t, before).Flight(patient(t), "flight-1"))))
	file(t, operator(t, memberOf(t, r.dir)), 2)

	// Every data volume goes back, which only the newest charter can show.
	stopPods(syscall.SIGKILL, pods...)
	for _, pod := range pods {
		require.NoError(t, os.RemoveAll(pod.volume("data")))
		require.NoError(t, os.Rename(pod.volume("snapshot"), pod.volume("data")))
	}
	startPods(pods...)
	awaitNode(t, pods[0].node, "refuses the old disks", func(s *client.Status) bool {
		require.False(t, s.Index.Ready)
		// If its log ends with entries that it has not applied, it must apply them to learn that none is the charter.
		return strings.Contains(s.Index.Waiting, "has charter 3") || strings.Contains(s.Index.Waiting, "charter 3 was in force, but the log")
	})
	awaitPods("startup", pods...)
	for _, pod := range pods { // One of their Secrets has charter 2.
		charters, err := node.ReadCharters(pod.path("/node"))
		require.NoError(t, err)
		require.EqualValues(t, 3, charters.Present.Version, pod.node.Name)
		require.ErrorContains(t, pod.probe("readiness"), "503")
	}
}

func TestPodsThatLoseEveryVolumeFoundNothingAndComeBackFromABackup(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, port := newPodPool(t, 3)
	r := install(t, p, "corvid", port)
	foundPods(t, r, install(t, p, "skyledger", port), install(t, p, "halden", port))
	request, backup := plan(1), filepath.Join(t.TempDir(), "book.backup")
	request.Details = json.RawMessage(`{"payload":"insulin"}`)
	require.NoError(t, errOf(operator(t, memberOf(t, r.dir)).File(patient(t), "kept", request)))
	airpact(t, "backup", "--dir", r.dir, backup)

	stopPods(syscall.SIGKILL, r.pods...)
	for _, pod := range r.pods {
		pod.empty("state")
		pod.empty("data")
	}
	r.applySecrets()
	startPods(r.pods...)
	for _, pod := range r.pods {
		awaitNode(t, pod.node, "waits only for its book", func(s *client.Status) bool {
			require.False(t, s.Book.Ready)
			return s.Index.Ready && s.Book.Waiting != ""
		})
	}
	airpact(t, "charter", "found-book", "--dir", r.dir)
	airpact(t, "restore", "--dir", r.dir, backup)
	replacePods(t, syscall.SIGKILL, r.pods...) // Their Secrets have the credentials that the restore replaced.
	require.JSONEq(t, string(request.Details), string(mustRead(t, operator(t, memberOf(t, r.dir)), "kept").Details))
}

const allValues = deployDir + "/chart/ci/all-values.yaml"

func TestTheChartRefusesMistakenValues(t *testing.T) {
	needProgram(t, "helm")
	outputOf(t, "helm", "lint", "--strict", "--kube-version=1.30.0", deployDir+"/chart", "--values", allValues)
	for mistake, named := range map[string]string{
		"provider=": "provider", "replicas=5": "replicas", "nodes.corvid-1.zome=a": "zome", "nodes.corvid-3.zone=us-east-1a": "us-east-1a has 2 of 3",
	} {
		said, err := exec.CommandContext(patient(t), "helm", "template", "--kube-version=1.30.0", deployDir+"/chart", "--values", allValues, "--set", mistake).CombinedOutput()
		require.Error(t, err, mistake)
		require.Contains(t, string(said), named)
	}
}

func TestTheChartsAlertsSeeOnlyItsOwnNodes(t *testing.T) {
	needProgram(t, "helm")
	needProgram(t, "promtool")
	dir, rules := t.TempDir(), render(t, "--values", allValues, "--namespace", "sky").Get(`#(kind=="PrometheusRule").spec`)
	require.Len(t, rules.Get("groups.0.rules").Array(), len(named(t, alertRules, `- alert: (\w+)`)))
	const cases = `
rule_files: [rules.yml]
tests:
  - name: two pods are not ready, the third does not exist, and another release is well
    interval: 1m
    input_series:
      - {series: 'up{job="sky/corvid",instance="1"}', values: 1+0x5}
      - {series: 'up{job="sky/corvid",instance="2"}', values: 1+0x5}
      - {series: 'up{job="sky/halden",instance="3"}', values: 1+0x5}
      - {series: 'airpact_log_ready{job="sky/halden",log="index"}', values: 1+0x5}
      - {series: 'airpact_log_ready{job="sky/halden",log="book"}', values: 1+0x5}
      - {series: 'airpact_log_waiting{job="sky/halden",log="book"}', values: 1+0x5}
    promql_expr_test:
      - eval_time: 4m
        expr: group by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="AirpactProviderDown"}', value: 1}, {labels: '{alertname="AirpactPodMissing"}', value: 1}]
`
	require.NoError(t, os.WriteFile(filepath.Join(dir, "rules.yml"), []byte(rules.Raw), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "cases.yml"), []byte(cases), 0o600))
	outputOf(t, "promtool", "test", "rules", filepath.Join(dir, "cases.yml"))
}
