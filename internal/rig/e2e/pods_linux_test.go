package e2e

// This file stands in for a kubelet. It runs the commands, mounts and probes that the chart renders as plain processes.

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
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
	spec    gjson.Result
	secrets map[string]map[string][]byte
	pods    []*pod
}

// pod has a folder for each volume, and one for its root, in which each mount is a link.
type pod struct {
	*release
	node    *pool.Node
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

func install(t *testing.T, p *pool.Pool, provider, values string) *release {
	r := &release{t: t, dir: filepath.Join(p.Dir, provider), secrets: map[string]map[string][]byte{}}
	text := outputOf(t, "helm", "template", deployDir+"/chart", "--kube-version=1.31.0", "--set", "image=airpact,provider="+provider+","+values)
	for documents := yaml.NewDecoder(bytes.NewReader(text)); !r.spec.Exists(); {
		var document any
		require.NoError(t, documents.Decode(&document))
		asJSON, err := json.Marshal(document)
		require.NoError(t, err)
		r.spec = gjson.GetBytes(asJSON, "spec.template.spec")
	}
	for _, n := range p.NodesOf(provider) {
		r.pods = append(r.pods, r.newPod(n))
	}
	r.applySecrets()
	return r
}

func (r *release) newPod(n *pool.Node) *pod {
	t := r.t
	p := &pod{release: r, node: n, home: t.TempDir()}
	require.NoError(t, errors.Join(os.Chmod(filepath.Dir(p.home), 0o755), os.Mkdir(p.path("/"), 0o755), os.Link(binary(t), p.path("/airpact")))) //nolint:gosec // The pod's user must enter them.
	p.user = &syscall.Credential{Uid: uint32(r.spec.Get("securityContext.runAsUser").Uint()), Gid: uint32(r.spec.Get("securityContext.fsGroup").Uint())}
	if err := p.command("version").Run(); err != nil {
		t.Logf("%s runs as this user, and not as the chart's: %v", n.Name, err)
		p.user = nil
	}
	for _, mount := range r.spec.Get("containers.0.volumeMounts").Array() {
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
	for _, secret := range volume.Get("projected.sources.#.secret").Array() {
		var keys []string
		for _, item := range secret.Get("items").Array() {
			keys = append(keys, item.Get("key").Str)
			content, has := p.secrets[secret.Get("name").Str][item.Get("key").Str]
			if !has {
				continue
			}
			path, top := filepath.Join(root, version, item.Get("path").Str), filepath.Dir(item.Get("path").Str)
			require.NoError(p.t, errors.Join(
				os.MkdirAll(filepath.Dir(path), 0o750), os.WriteFile(path, content, mode), renameio.Symlink("..data/"+top, filepath.Join(root, top)),
				p.share(path, mode), p.share(filepath.Dir(path), 0o750), p.share(filepath.Join(root, version), 0o750),
			))
		}
		require.Equal(p.t, pool.SettingsFiles, keys)
	}
	require.NoError(p.t, renameio.Symlink(version, filepath.Join(root, "..data")))
}

func (p *pod) start() {
	container := p.spec.Get("containers.0")
	ownName := container.Get(`env.#(valueFrom.fieldRef.fieldPath=="metadata.name").name`).Str
	inside := strings.NewReplacer("$("+ownName+")", p.node.Name, "=/", "="+p.path("/")+"/")
	p.process = p.command()
	for _, arg := range container.Get("args").Array() {
		p.process.Args = append(p.process.Args, inside.Replace(arg.Str))
	}
	for name, value := range p.secrets[container.Get("envFrom.0.secretRef.name").Str] {
		p.process.Env = append(p.process.Env, name+"="+string(value))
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
