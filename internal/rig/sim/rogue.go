package sim

// This file is a dishonest provider's node. It runs in this process, from the folder and
// with the key of a real seat, and is only a copy of the index and its log. It has no API,
// admission or limits, so it signs and proposes whatever it is given. Its log is not told
// what commands cost, so as leader it holds none of them back.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/index"
)

type rogue struct {
	provider string
	mesh     *mesh.Mesh
	index    *index.Index
	log      *replica.Replica
	sent     atomic.Int64
}

// goRogue kills the nodes of the leader's provider, and takes the place of its seat. It restarts
// leaders until it leads or does not, as asked. The caller closes it.
func goRogue(ctx context.Context, local *pool.Pool, leads bool) (*rogue, error) {
	seat := local.Leader(ctx) // Seats stand in a fixed order, so the lead comes back to it soonest.
	if seat == nil {
		return nil, errors.New("the pool has no leader")
	}
	nodes := local.NodesOf(seat.Provider)
	each(nodes, (*pool.Node).Pause) // No sibling may see the seat die, and claim it.
	each(nodes, (*pool.Node).Kill)
	r := &rogue{provider: seat.Provider}
	if err := r.open(seat.Dir); err != nil {
		return nil, err
	}
	for began := time.Now(); pause(ctx, 100*time.Millisecond) && time.Since(began) < time.Minute; {
		switch s := r.log.Status(); {
		case !s.Ready || !s.Voter || s.Leader == "":
		case (s.Leader == seat.Name) == leads:
			return r, nil
		case s.Leader == seat.Name:
			if err := errors.Join(r.close(), r.open(seat.Dir)); err != nil {
				return nil, err
			}
		default:
			leader := local.Node(s.Leader)
			leader.Kill()
			if err := startUntil(ctx, leader, func() bool { return pool.WaitReady(ctx, leader) == nil }); err != nil {
				return nil, errors.Join(err, r.close())
			}
		}
	}
	return nil, errors.Join(errors.New("the dishonest node did not get its place in a minute"), r.close())
}

func (r *rogue) open(dir string) error {
	config, configErr := node.ReadConfig(dir)
	charters, charterErr := node.ReadCharters(dir)
	key, keyErr := node.ReadKey(filepath.Join(dir, node.KeyFile))
	if err := errors.Join(configErr, charterErr, keyErr); err != nil {
		return err
	}
	machine, err := node.NewIndexMachine(charters.First, "")
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.ListenPeers)
	if err != nil {
		return err
	}
	quiet := slog.New(slog.DiscardHandler)
	r.mesh, err = mesh.New(mesh.Config{Name: config.Name, Provider: config.Provider, Key: key, Listener: listener, Logger: quiet})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	var peers []mesh.Peer
	for _, p := range charters.Present.Providers {
		for _, n := range p.Nodes {
			peers = append(peers, mesh.Peer{Name: n.Name, Provider: p.ID, Key: n.Key, Addr: cmp.Or(config.PeerRoutes[n.Name], n.PeerAddr)})
		}
	}
	r.mesh.SetPeers(peers, charters.Present.RoundTrip())
	r.index = machine.Index()
	r.log, err = replica.Open(replica.Config{
		Group: node.IndexGroup(charters.First.Pool), Node: config.Name, Key: key, Dir: filepath.Join(dir, node.IndexDir),
		Machine: struct{ replica.Machine }{machine}, Roster: node.RosterOf(r.index, nil), Network: r.mesh.Network(mesh.Index), Logger: quiet,
	})
	if err != nil {
		return errors.Join(err, r.mesh.Close())
	}
	return nil
}

func (r *rogue) close() error { return errors.Join(r.log.Close(), r.mesh.Close()) }
