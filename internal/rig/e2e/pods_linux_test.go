package e2e

// This file stands in for a kubelet. It runs the commands, mounts and probes that the chart renders as plain processes.

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"go.yaml.in/yaml/v3"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

const deployDir = "../../../deploy"

// release is the chart, installed for one provider.
type release struct {
	t *testing.T
	// dir is the provider's folder.
	dir     string
	objects gjson.Result
	secrets map[string]map[string][]byte
	pods    []*pod
}

// pod has a folder for each volume, and one for its root, in which each mount is a link.
type pod struct {
	*release
	node    *pool.Node
	spec    gjson.Result
	home    string
	user    *syscall.Credential
	process *exec.Cmd
}

func outputOf(t *testing.T, program string, args ...string) []byte {
	var complaint bytes.Buffer
	command := exec.CommandContext(patient(t), program, args...)
	command.Stderr = &complaint
	output, err := command.Output()
	require.NoError(t, err, complaint.String())
	return output
}

// newPodPool gives each node an address of its own on loopback, and the same ports, as pods have.
func newPodPool(t *testing.T, providers int) (p *pool.Pool, port int) {
	needProgram(t, "helm")
	port, err := pool.FreeRange(0, 2)
	require.NoError(t, err)
	return newPool(t, pool.Options{Regions: pool.Larkmoor()[:providers], Hosts: loopbackHosts(3 * providers), Port: port, TLS: true}), port
}

func loopbackHosts(count int) (hosts []string) {
	for i := range count {
		hosts = append(hosts, fmt.Sprint("127.0.0.", i+2))
	}
	return hosts
}

// render returns the chart's objects, as a list.
func render(t *testing.T, values ...string) gjson.Result {
	text := outputOf(t, "helm", append([]string{"template", deployDir + "/chart", "--kube-version=1.30.0"}, values...)...)
	var objects []any
	for documents := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var object any
		err := documents.Decode(&object)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		objects = append(objects, object)
	}
	asJSON, err := json.Marshal(objects)
	require.NoError(t, err)
	return gjson.ParseBytes(asJSON)
}

// install puts a provider's nth node in the zone n.
func install(t *testing.T, p *pool.Pool, provider string, port int) *release {
	values := fmt.Sprintf("image=airpact,provider=%s,port=%d", provider, port)
	for i, n := range p.NodesOf(provider) {
		values += fmt.Sprintf(",nodes.%s.zone=zone-%d", n.Name, i+1)
	}
	r := &release{t: t, dir: filepath.Join(p.Dir, provider), objects: render(t, "--set", values), secrets: map[string]map[string][]byte{}}
	for _, n := range p.NodesOf(provider) {
		r.pods = append(r.pods, r.newPod(n))
	}
	r.applySecrets()
	return r
}

func (r *release) newPod(n *pool.Node) *pod {
	t := r.t
	p := &pod{release: r, node: n, home: t.TempDir()}
	p.spec = r.objects.Get(fmt.Sprintf(`#(kind=="StatefulSet")#|#(metadata.name==%q).spec.template.spec`, n.Name))
	require.NoError(t, errors.Join(os.Chmod(filepath.Dir(p.home), 0o755), os.Mkdir(p.path("/"), 0o755), os.Link(binary(t), p.path("/airpact")))) //nolint:gosec // The pod's user must enter them.
	p.user = &syscall.Credential{Uid: uint32(p.spec.Get("securityContext.runAsUser").Uint()), Gid: uint32(p.spec.Get("securityContext.fsGroup").Uint())}
	if err := p.command("version").Run(); err != nil {
		t.Logf("%s runs as this user, and not as the chart's: %v", n.Name, err)
		p.user = nil
	}
	for _, mount := range p.spec.Get("containers.0.volumeMounts").Array() {
		volume, mode := p.volume(mount.Get("name").Str), os.FileMode(0o770)
		if mount.Get("readOnly").Bool() {
			mode = 0o750
		}
		require.NoError(t, errors.Join(os.Mkdir(volume, mode), p.share(volume, mode), os.Symlink(volume, p.path(mount.Get("mountPath").Str))))
	}
	t.Cleanup(func() {
		p.signal(syscall.SIGKILL)
		p.awaitExit()
		checkLog(t, p.volume("log"))
		p.checkSettings()
	})
	return p
}

func (p *pod) volume(name string) string { return filepath.Join(p.home, name) }
func (p *pod) path(inside string) string { return filepath.Join(p.home, "root", inside) }

// share gives a file to the pod's group, and leaves its owner.
func (p *pod) share(path string, mode os.FileMode) error {
	if p.user == nil {
		return nil
	}
	return errors.Join(os.Chown(path, -1, int(p.user.Gid)), os.Chmod(path, mode))
}

func (p *pod) command(args ...string) *exec.Cmd {
	command := exec.Command(p.path("/airpact"), args...)
	command.Dir, command.SysProcAttr = p.path("/"), &syscall.SysProcAttr{Credential: p.user}
	command.Env = []string{"TMPDIR=" + p.path("/tmp"), "GOMAXPROCS=2"} // The image has no such folder.
	return command
}

// applySecrets is the manual's 'airpact init secrets | kubectl apply'.
func (r *release) applySecrets() {
	var list struct {
		Items []struct {
			Metadata struct{ Name string }
			Data     map[string][]byte
		}
	}
	require.NoError(r.t, json.Unmarshal(outputOf(r.t, binary(r.t), "init", "secrets", "--dir", r.dir), &list))
	for _, secret := range list.Items {
		r.secrets[secret.Metadata.Name] = secret.Data
	}
	for _, p := range r.pods {
		p.project()
	}
}

// project writes the Secrets to a new folder, and turns the link ..data to it.
func (p *pod) project() {
	volume := p.spec.Get("volumes.0")
	root, version := p.volume(volume.Get("name").Str), ".."+rand.Text()
	mode := os.FileMode(volume.Get("projected.defaultMode").Uint())
	files := p.secrets[volume.Get("projected.sources.0.secret.name").Str]
	require.NoError(p.t, errors.Join(os.Mkdir(filepath.Join(root, version), 0o750), p.share(filepath.Join(root, version), 0o750)))
	for name, content := range files {
		path := filepath.Join(root, version, name)
		require.NoError(p.t, errors.Join(os.WriteFile(path, content, mode), p.share(path, mode), renameio.Symlink("..data/"+name, filepath.Join(root, name))))
	}
	require.NoError(p.t, renameio.Symlink(version, filepath.Join(root, "..data")))
}

// checkSettings is for a pod that runs as their owner, and so could write them.
func (p *pod) checkSettings() {
	entries, err := os.ReadDir(p.volume("settings"))
	require.NoError(p.t, err)
	for _, entry := range entries {
		require.True(p.t, entry.Type() == os.ModeSymlink || strings.HasPrefix(entry.Name(), ".."), "%s wrote %s", p.node.Name, entry.Name())
	}
}

func (p *pod) start() {
	container := p.spec.Get("containers.0")
	inside := strings.NewReplacer("=/", "="+p.path("/")+"/")
	p.process = p.command()
	for _, arg := range container.Get("args").Array() {
		p.process.Args = append(p.process.Args, inside.Replace(arg.Str))
	}
	log, err := os.OpenFile(p.volume("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(p.t, err)
	defer log.Close()
	p.process.Stderr = log
	require.NoError(p.t, p.process.Start())
}

func (p *pod) signal(signal syscall.Signal) {
	if p.process != nil {
		require.NoError(p.t, p.process.Process.Signal(signal))
	}
}

// awaitExit also empties the pod's shared memory.
func (p *pod) awaitExit() {
	if p.process != nil {
		_ = p.process.Wait() // It may have been killed.
	}
	p.process = nil
	require.NoError(p.t, node.RemoveMarks(p.path("/node")))
}

func (p *pod) probe(kind string) error {
	container := p.spec.Get("containers.0")
	get := container.Get(kind + "Probe.httpGet")
	host, _, _ := net.SplitHostPort(p.node.PeerAddr)
	port := container.Get(fmt.Sprintf("ports.#(name==%q).containerPort", get.Get("port").Str)).String()
	member := memberOf(p.t, p.dir)
	prober := http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: member.TLS(), DisableKeepAlives: true}}
	answer, err := prober.Get(get.Get("scheme").Str + "://" + net.JoinHostPort(host, port) + get.Get("path").Str)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return errors.New(answer.Status)
	}
	return nil
}

// empty leaves a volume as new.
func (p *pod) empty(volume string) {
	dir := p.volume(volume)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Type() != os.ModeSymlink { // That is a mount.
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	require.NoError(p.t, err)
}

func startPods(pods ...*pod) {
	for _, p := range pods {
		p.start()
	}
}

func stopPods(signal syscall.Signal, pods ...*pod) {
	for _, p := range pods {
		p.signal(signal)
	}
	for _, p := range pods {
		p.awaitExit()
	}
}

func awaitPods(probe string, pods ...*pod) {
	for _, p := range pods {
		eventually(p.t, p.node.Name+" passes its probe of "+probe, func() error { return p.probe(probe) })
	}
}
