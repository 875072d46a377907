package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/airpact/airpact/internal/rig/sim/meter"
)

// memberCommand, as the first argument, makes this program etcd itself.
const memberCommand = "member"

// cluster is etcd members on loopback, each its own process with default settings.
type cluster struct {
	dir       string
	processes []*exec.Cmd
	clients   []*clientv3.Client
	servers   []meter.Server
}

func startCluster(ctx context.Context, members, firstPort int) (*cluster, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "airpact-etcd-")
	if err != nil {
		return nil, err
	}
	url := func(offset int) string { return fmt.Sprintf("http://127.0.0.1:%d", firstPort+offset) }
	peers := make([]string, members)
	for i := range peers {
		peers[i] = fmt.Sprintf("m%d=%s", i, url(2*i+1))
	}
	c := &cluster{dir: dir}
	for i := range members {
		name := fmt.Sprintf("m%d", i)
		process := exec.CommandContext(ctx, self, memberCommand, "--name", name, "--data-dir", filepath.Join(dir, name),
			"--listen-client-urls", url(2*i), "--advertise-client-urls", url(2*i),
			"--listen-peer-urls", url(2*i+1), "--initial-advertise-peer-urls", url(2*i+1),
			"--initial-cluster", strings.Join(peers, ","), "--log-level", "fatal")
		process.Stderr = os.Stderr
		if err := c.add(process, name, url(2*i)); err != nil {
			c.stop()
			return nil, err
		}
	}
	return c, nil
}

func (c *cluster) add(process *exec.Cmd, name, url string) error {
	if err := process.Start(); err != nil {
		return err
	}
	c.processes = append(c.processes, process)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{url}, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	c.clients = append(c.clients, client)
	c.servers = append(c.servers, meter.Server{Name: name, MetricsURL: url + "/metrics"})
	return nil
}

func (c *cluster) stop() {
	for _, client := range c.clients {
		_ = client.Close()
	}
	for _, process := range c.processes {
		_ = process.Process.Kill()
		_ = process.Wait()
	}
	_ = os.RemoveAll(c.dir)
}
