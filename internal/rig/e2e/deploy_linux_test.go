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
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

// foundPods follows docs/guides/deploying.md from the chart's installation on, and returns all the pods.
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

func TestPodsRestartWithNoMarksAndNoAdministrator(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, port := newPodPool(t, 5)
	var releases []*release
	for _, provider := range p.Describe().Providers {
		releases = append(releases, install(t, p, provider.ID, fmt.Sprint("port=", port)))
	}
	all, clients := foundPods(t, releases...), operators(t, p.Describe())

	load := startJudgedLoad(t, p)
	for _, pod := range slices.Backward(releases[1].pods) {
		load.awaitMore(t, 2)
		replacePods(t, syscall.SIGTERM, pod)
	}
	load.judge(t)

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
	r := install(t, p, "skyledger", fmt.Sprint("port=", port))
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
		return strings.Contains(s.Index.Waiting, "has charter 3")
	})
	awaitPods("startup", pods...)
	for _, pod := range pods { // One of their Secrets has charter 2.
		charters, err := node.ReadCharters(pod.path("/node"))
		require.NoError(t, err)
		require.EqualValues(t, 3, charters.Present.Version, pod.node.Name)
		require.ErrorContains(t, pod.probe("readiness"), "503")
	}
}

func TestPodsThatLoseEveryVolumeFoundNothingAndComeBackFromS3(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, port := newPodPool(t, 3)
	s3, key, values := startS3(t), filepath.Join(t.TempDir(), "backup.key"), fmt.Sprint("port=", port)
	recipient := strings.TrimSpace(airpact(t, "backup-key", key))
	r := install(t, p, "corvid", fmt.Sprintf("%s,backup.store=%s,backup.recipients={%s},backup.credentialsSecret=s3", values, s3.writer.Store, recipient))
	r.secrets["s3"] = map[string][]byte{"AWS_ACCESS_KEY_ID": []byte(s3.writer.AccessKey), "AWS_SECRET_ACCESS_KEY": []byte(s3.writer.SecretKey)}
	foundPods(t, r, install(t, p, "skyledger", values), install(t, p, "halden", values))
	request := plan(1)
	request.Details = json.RawMessage(`{"payload":"insulin"}`)
	require.NoError(t, errOf(operator(t, memberOf(t, r.dir)).File(patient(t), "kept", request)))
	awaitShipped(t, p.NodesOf("corvid")...)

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
			return s.Index.Ready && strings.Contains(s.Book.Waiting, "no node holds one")
		})
	}
	backup := filepath.Join(t.TempDir(), "book.backup")
	outputOf(t, "env", "AWS_ACCESS_KEY_ID="+s3.reader.AccessKey, "AWS_SECRET_ACCESS_KEY="+s3.reader.SecretKey, "AWS_SESSION_TOKEN=",
		binary(t), "fetch-backup", "--dir", r.dir, "--store", s3.reader.Store, "--key", key, backup)
	airpact(t, "charter", "found-book", "--dir", r.dir)
	airpact(t, "restore", "--dir", r.dir, backup)
	replacePods(t, syscall.SIGKILL, r.pods...) // Their Secrets have the credentials that the restore replaced.
	require.JSONEq(t, string(request.Details), string(mustRead(t, operator(t, memberOf(t, r.dir)), "kept").Details))
}

// Each service's name becomes an address on loopback, and the volume a folder.
func TestTheComposeFilesCommandsMakeAPool(t *testing.T) {
	needProgram(t, "docker-compose")
	t.Parallel()
	services := gjson.GetBytes(outputOf(t, "docker-compose", "--file", deployDir+"/compose.yaml", "--profile=tools", "config", "--format=json"), "services").Map()
	tool, volume := services["airpact"], t.TempDir()
	delete(services, "airpact")
	dir := filepath.Join(volume, pool.DefaultDir)
	t.Cleanup(func() { forgetMarks(t, dir) })
	port, err := pool.FreeRange(0, 2)
	require.NoError(t, err)
	hosts, hostOf := loopbackHosts(len(services)), map[string]string{}
	argsOf := func(service gjson.Result) (args []string) {
		inside := strings.NewReplacer("="+service.Get("volumes.0.target").Str, "="+volume, "=7400", fmt.Sprint("=", port))
		for _, arg := range service.Get("command").Array() {
			if name := arg.Str; services[name].Exists() {
				hostOf[name] = hosts[len(hostOf)]
				arg.Str = hostOf[name]
			}
			args = append(args, inside.Replace(arg.Str))
		}
		return args
	}
	require.Equal(t, tool.Get("volumes.0.target").Str, tool.Get("working_dir").Str)
	layOut := exec.CommandContext(patient(t), binary(t), argsOf(tool)...)
	layOut.Dir = volume
	placed, err := layOut.CombinedOutput()
	require.NoError(t, err, "%s", placed)
	for name, service := range services {
		args := argsOf(service)
		require.Contains(t, string(placed), hostOf[name]+" "+strings.TrimPrefix(args[1], "--dir="+volume+"/"))
		background(t, args...)
	}
	described, err := client.ReadPool(filepath.Join(dir, pool.File))
	require.NoError(t, err)
	clients := operators(t, described)
	for _, c := range clients {
		awaitStatus(t, c, "it is ready", votes)
	}
	requireBlocks(t, file(t, clients["skyledger"], 1), clients["meridian"])
	eventually(t, "status succeeds", func() error { return exec.CommandContext(patient(t), "env", "-C", volume, binary(t), "status").Run() })
	issued := outputOf(t, "env", "-C", volume, binary(t), "credentials", "issue", "me")
	file(t, clients["skyledger"].WithToken(strings.TrimSpace(string(issued))), 2)
}
