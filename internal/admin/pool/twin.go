package pool

import (
	"errors"
	"os"

	"github.com/airpact/airpact/internal/node"
)

// Twin copies a paused node's folder and marks, as a restored image of its machine would, and gives
// the copy ports of its own. It is for fault runs: two such nodes make their provider a liar.
func (n *Node) Twin(dir string) (*Node, error) {
	port, err := FreeRange(0, 2)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.CopyFS(dir, os.DirFS(n.Dir)), node.CopyMarks(dir, n.Dir)); err != nil {
		return nil, err
	}
	config, err := node.ReadConfig(dir)
	if err != nil {
		return nil, err
	}
	config.ListenAPI, config.ListenPeers = hostPort(loopback, port), hostPort(loopback, port+1)
	twin := &Node{
		Name: n.Name, Provider: n.Provider, Dir: dir, URL: "http://" + config.ListenAPI, PeerAddr: config.ListenPeers,
		Args: n.Args, Env: n.Env, pool: n.pool, member: n.member, config: config,
	}
	return twin, config.Write(dir)
}
