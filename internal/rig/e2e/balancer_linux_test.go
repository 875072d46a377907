package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

// startNginx runs deploy/nginx.conf in front of three nodes, and returns its address. Its own side is plain HTTP, for the browser's sake.
func startNginx(t *testing.T, nodes []*pool.Node) string {
	dir := t.TempDir()
	port, err := pool.FreeRange(0, 1)
	require.NoError(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	edits := []string{"443 ssl", address, "dss.corvid.example", "localhost", "/etc/airpact/nodes.crt", dir + "/api.crt", "/etc/airpact", dir}
	require.NoError(t, errOf(node.NewCertificate(dir, "all", "localhost")))
	for i, n := range nodes {
		edits = append(edits, fmt.Sprintf("%c.corvid.example:7400", 'a'+i), strings.TrimPrefix(n.URL, "http://"))
		config, err := node.ReadConfig(n.Dir)
		require.NoError(t, err)
		config.TLSCert, config.TLSKey = dir+"/api.crt", dir+"/api.key"
		require.NoError(t, config.Write(n.Dir))
	}
	config := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += fmt.Sprintf("%s_temp_path %[1]s;\n", kind)
	}
	example, err := os.ReadFile(deployDir + "/nginx.conf")
	require.NoError(t, err)
	config += strings.NewReplacer(edits...).Replace(string(example)) + "}"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	server := exec.CommandContext(t.Context(), "nginx", "-p", dir, "-c", "nginx.conf", "-e", "error.log")
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // It has been killed.
		checkLog(t, filepath.Join(dir, "error.log"))
	})
	return "http://" + address
}

func TestNodesServeBehindALoadBalancer(t *testing.T) {
	effort.NeedsFull(t)
	needProgram(t, "nginx")
	t.Parallel()
	const public = "https://dss.corvid.example" // Nothing dials it.
	p := newPool(t, pool.Options{Regions: pool.Larkmoor()[:3]})
	nodes := p.NodesOf("corvid")
	front := &pool.Node{URL: startNginx(t, nodes)}
	config, err := node.ReadConfig(nodes[0].Dir)
	require.NoError(t, err)
	certificate, err := os.ReadFile(config.TLSCert)
	require.NoError(t, err)
	at := func(url string) client.PoolProvider {
		return client.PoolProvider{Nodes: []client.PoolNode{{URL: url, Certificate: string(certificate)}}, Credentials: config.Credentials}
	}
	direct := func(n *pool.Node) string { return strings.Replace(n.URL, "http://127.0.0.1", "localhost", 1) }
	awaitReady := func(n *pool.Node) {
		c := operator(t, at("https://"+direct(n)))
		eventually(t, n.Name+" is ready", func() error {
			return c.Do(patient(t), client.Request{Method: http.MethodGet, Path: "/readyz"}, new([]byte))
		})
	}
	for _, n := range nodes {
		n.Args = []string{"--override", `{"public_url": "` + public + `", "idle_timeout_s": 2}`}
	}
	for _, n := range p.Nodes {
		require.NoError(t, n.Start())
	}
	for _, n := range nodes {
		awaitReady(n)
	}
	behind := at(front.URL)
	c := operator(t, behind)

	// One stream gets every event, although each node restarts under it.
	area := plan(1).Volumes[0].Area()
	require.NoError(t, errOf(c.Subscribe(patient(t), "pad", client.SubscriptionRequest{Area: area})))
	stream, err := c.Events(t.Context(), client.EventOptions{})
	require.NoError(t, err)
	defer stream.Close()
	for _, n := range nodes {
		flight, err := c.File(patient(t), n.Name, plan(1))
		require.NoError(t, err)
		n.Stop()
		require.NoError(t, errOf(c.Cancel(patient(t), flight.ID)))
		for range 2 {
			require.Contains(t, string(nextOf(t, stream, client.EventChange).Data), flight.Reservation)
		}
		require.NoError(t, n.Start())
		awaitReady(n)
	}

	// The standard's API takes a token for the public host, and sends a USS there for details.
	u, native := newStandardUSS(t, front, func(*http.Request) bool { return true }), file(t, c, 2)
	tokenFor := func(host string) string {
		return strings.TrimSpace(airpact(t, "token", "--dir", p.Dir, "--provider", "corvid", "--aud", host))
	}
	bearer, path := tokenFor("dss.corvid.example"), "/dss/v1/operational_intent_references/"+native.Reservation
	require.NotEmpty(t, u.file(bearer, plan(3), 0))
	_, answer := u.call(bearer, http.MethodGet, path, nil)
	require.Equal(t, public, answer.Get("operational_intent_reference.uss_base_url").Str, answer.Raw)
	status, _ := u.call(tokenFor("other.example"), http.MethodGet, path, nil)
	require.Equal(t, http.StatusUnauthorized, status)

	// A node closes an idle connection.
	idle, err := tls.Dial("tcp", direct(nodes[0]), behind.TLS())
	require.NoError(t, err)
	defer idle.Close()
	require.NoError(t, idle.SetDeadline(time.Now().Add(patience)))
	fmt.Fprint(idle, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
	said, err := io.ReadAll(idle)
	require.NoError(t, err)
	require.Contains(t, string(said), "200 OK")

	b := newBrowser(t)
	b.open(front.URL, config.Credentials.Operator)
	b.sees("#legend", "Corvid Ops")
	b.click("#tab-pool")
	b.sees("#pool-summary", "All 3 providers agree")
	b.plan("balanced", "38.61", 900)
	b.sees("#verdict", "File this flight")
	b.click("#verdict .primary")
	b.sees("#selected h3", "balanced")
}
