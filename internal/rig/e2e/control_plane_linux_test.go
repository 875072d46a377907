package e2e

// This file gives the chart to Kubernetes' own API server, scheduler and controllers, on loopback. There is no kubelet, so no
// container runs: the test says which pods are ready.

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

type controlPlane struct {
	t   *testing.T
	dir string
}

func startControlPlane(t *testing.T) *controlPlane {
	for _, program := range []string{"helm", "kubectl", "etcd", "kube-apiserver", "kube-controller-manager", "kube-scheduler"} {
		needProgram(t, program)
	}
	c, token := &controlPlane{t, t.TempDir()}, rand.Text()
	port, err := pool.FreeRange(0, 3)
	require.NoError(t, err)
	_, err = node.NewCertificate(c.dir, "kubernetes", "127.0.0.1")
	require.NoError(t, err)
	cert, key, store := c.path(node.CertFile), c.path(node.CertKeyFile), fmt.Sprint("http://127.0.0.1:", port+1)
	c.write("tokens", token+",admin,admin,system:masters")
	c.write("config", fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: c, contexts: [{name: c, context: {cluster: c, user: c, namespace: sky}}],
  clusters: [{name: c, cluster: {server: "https://127.0.0.1:%d", certificate-authority: %q}}], users: [{name: c, user: {token: %s}}]}`, port, cert, token))

	c.start("etcd", "--data-dir="+c.path("store"), "--listen-client-urls="+store, "--advertise-client-urls="+store,
		fmt.Sprint("--listen-peer-urls=http://127.0.0.1:", port+2))
	c.start("kube-apiserver", "--etcd-servers="+store, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", fmt.Sprint("--secure-port=", port),
		"--tls-cert-file="+cert, "--tls-private-key-file="+key, "--token-auth-file="+c.path("tokens"), "--service-cluster-ip-range=192.0.2.0/24",
		"--service-account-issuer=test", "--service-account-key-file="+cert, "--service-account-signing-key-file="+key,
		"--endpoint-reconciler-type=none", "--disable-admission-plugins=TaintNodesByCondition,ServiceAccount")
	eventually(t, "the API server is ready", func() error { return c.command("kubectl", "get", "--raw=/readyz").Run() })
	alone := []string{"--kubeconfig=" + c.path("config"), "--secure-port=0", "--leader-elect=false"}
	c.start("kube-controller-manager", append(alone, "--controllers=statefulset,disruption,persistentvolume-binder", "--flex-volume-plugin-dir="+c.path("plugins"))...)
	c.start("kube-scheduler", alone...)
	return c
}

func (c *controlPlane) path(name string) string { return filepath.Join(c.dir, name) }

func (c *controlPlane) write(name, text string) {
	require.NoError(c.t, os.WriteFile(c.path(name), []byte(text), 0o600))
}

func (c *controlPlane) command(program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), program, args...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + c.dir, "KUBECONFIG=" + c.path("config"), "GOMAXPROCS=2"}
	return command
}

// start returns a function that stops the program, and one that reads what it has said.
func (c *controlPlane) start(program string, args ...string) (stop func(), said func() string) {
	log, err := os.CreateTemp(c.dir, filepath.Base(program))
	require.NoError(c.t, err)
	defer log.Close()
	command := c.command(program, args...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, command.Start())
	stop = func() { _, _ = command.Process.Kill(), command.Wait() }
	c.t.Cleanup(func() { stop(); checkLog(c.t, log.Name()) })
	return stop, func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
}

// run fails on a warning too, which is how a pod that breaks the namespace's standard of security shows.
func (c *controlPlane) run(input, program string, args ...string) string {
	command := c.command(program, args...)
	command.Stdin = strings.NewReader(input)
	said, err := command.CombinedOutput()
	require.NoError(c.t, err, "%s", said)
	require.NotContains(c.t, string(said), "Warning")
	return string(said)
}

func (c *controlPlane) apply(objects string) {
	c.run(objects, "kubectl", "apply", "--server-side", "--validate=strict", "--filename=-")
}

// addMachines makes two in each zone, and enough volumes.
func (c *controlPlane) addMachines(zones ...string) {
	for i := range 2 * len(zones) {
		c.apply(fmt.Sprintf(`---
{apiVersion: v1, kind: Node, metadata: {name: m%d, labels: {kubernetes.io/hostname: m%[1]d, topology.kubernetes.io/zone: %s, disk: ssd}}}
---
{apiVersion: v1, kind: PersistentVolume, metadata: {name: v%[1]d},
 spec: {storageClassName: fast, capacity: {storage: 50Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /unused}}}`, i, zones[i/2]))
		c.run("", "kubectl", "patch", "node", fmt.Sprint("m", i), "--subresource=status", "--patch", `{"status": {"allocatable": {"cpu": "4", "memory": "8Gi", "pods": "9"}}}`)
	}
}

// tend does a kubelet's part once. A pod becomes ready unless its image is "bad". It returns each ready pod's image.
func (c *controlPlane) tend() map[string]string {
	ready := map[string]string{}
	for _, pod := range gjson.Get(c.run("", "kubectl", "get", "pods", "--output=json"), "items").Array() {
		name, image := pod.Get("metadata.name").Str, pod.Get("spec.containers.0.image").Str
		switch {
		case pod.Get("metadata.deletionTimestamp").Exists():
			c.run(`{"gracePeriodSeconds": 0}`, "kubectl", "delete", "--raw=/api/v1/namespaces/sky/pods/"+name, "--filename=-")
		case pod.Get(`status.conditions.#(type=="Ready").status`).Str == "True":
			ready[name] = image
		case pod.Get("spec.nodeName").Exists():
			c.setReady(name, image != "bad")
		}
	}
	return ready
}

func (c *controlPlane) setReady(pod string, isReady bool) {
	status := map[bool]string{true: "True", false: "False"}[isReady]
	c.run("", "kubectl", "patch", "pod", pod, "--subresource=status", "--patch",
		`{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "`+status+`"}]}}`)
}

func TestAControlPlaneTakesTheChartAndNeverStopsASecondNode(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	c := startControlPlane(t)
	c.apply(`{"apiVersion": "v1", "kind": "Namespace", "metadata": {"name": "sky", "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}}`)
	c.addMachines("us-east-1a", "us-east-1b", "us-east-1c")

	p, _ := newPodPool(t, 3)
	asksForFounding := func() bool {
		c.apply(string(outputOf(t, binary(t), "init", "secrets", "--dir", filepath.Join(p.Dir, "corvid"))))
		return gjson.Get(c.run("", "kubectl", "get", "secret", "corvid-1", "--output=json"), "data.found").Exists()
	}
	require.True(t, asksForFounding())
	require.NoError(t, os.RemoveAll(filepath.Join(p.Node("corvid-1").Dir, node.DataDir)))
	require.False(t, asksForFounding())

	values := func(image string) []string {
		return []string{"--values", allValues, "--set", "monitor.enabled=false,image=" + image}
	}
	release := func(image string) {
		c.run("", "helm", append([]string{"upgrade", "--install", "corvid", deployDir + "/chart"}, values(image)...)...)
	}
	for _, object := range render(t, values("first")...).Array() {
		c.run(object.Raw, "kubectl", "apply", "--dry-run=server", "--validate=strict", "--filename=-")
	}
	release("first")
	await := func(what string, leastReady int, isOver func(ready map[string]string) bool) {
		eventually(t, what, func() error {
			ready := c.tend()
			if require.GreaterOrEqual(t, len(ready), leastReady); !isOver(ready) {
				return fmt.Errorf("these are ready: %v", ready)
			}
			return nil
		})
	}
	allRun := func(image string) func(map[string]string) bool {
		return func(ready map[string]string) bool {
			return ready["corvid-1-0"] == image && ready["corvid-2-0"] == image && ready["corvid-3-0"] == image
		}
	}
	await("the pods start", 0, allRun("first"))
	for i, machine := range gjson.Get(c.run("", "kubectl", "get", "pods", "--output=json"), "items.#.spec.nodeName").Array() {
		require.Contains(t, []string{fmt.Sprint("m", 2*i), fmt.Sprint("m", 2*i+1)}, machine.Str, "each is in its own zone")
	}

	release("bad")
	stop, said := c.start(deployDir+"/roll", "corvid")
	await("the roll stops at the first pod", 2, func(map[string]string) bool { return strings.Contains(said(), "Waiting for corvid-1-0") })
	eventually(t, "a drain is refused too", func() error {
		c.tend()
		drain := c.command("kubectl", "create", "--raw=/api/v1/namespaces/sky/pods/corvid-2-0/eviction", "--filename=-")
		drain.Stdin = strings.NewReader(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "corvid-2-0"}}`)
		refusal, err := drain.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(refusal), "disruption budget")
		return c.command("kubectl", "wait", "pod/corvid-1-0", "--for=jsonpath={.spec.containers[0].image}=bad", "--timeout=0").Run()
	})
	stop()

	release("second")
	_, said = c.start(deployDir+"/roll", "corvid")
	await("the roll ends", 2, func(ready map[string]string) bool {
		return allRun("second")(ready) && strings.Contains(said(), "up to date")
	})
}
