package node

// This file is a node's part in an upgrade: it takes part in the census of programs, and takes its book through the gate.

import (
	"context"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/releases"
	"github.com/airpact/airpact/internal/replica/mesh"
)

func (n *node) openCensus() error {
	network := n.mesh.Network(mesh.Releases)
	n.knownCharter.Store(n.charters.Present)
	n.census = releases.New(releases.Config{
		Node: n.config.Name, Provider: n.config.Provider, Program: releases.Program{Release: Version(), Newest: versions.Newest},
		Network: network, Charter: n.knownCharter.Load,
		Mirrors: func() bool {
			log := n.indexLog.Status()
			return log.Ready && !log.Voter
		},
		BookRuns: func() bool { return n.book.Available() == nil },
	})
	network.Listen(n.census.Hear, nil, nil)
	return nil
}

func (n *node) describeUpgrade() *client.Upgrade {
	u := n.census.Describe(n.book.PoolVersion())
	if n.indexLog.Status().Outdated {
		u.Waiting = "The pool has passed a gate, and " + n.config.Name + " waits for a newer program."
	}
	return u
}

// passBookGate brings the book to the pool's version, once that cannot be undone and the book can run without its stragglers.
// Until then a straggler goes on voting in the book, so that one upgraded node can serve for its provider.
func (n *node) passBookGate(ctx context.Context) {
	pact := n.charters.Present
	// A later change on a bare majority takes nothing from a certified gate. And a pool that has forfeited will never certify one.
	if n.standing.Certified >= pact.Version || n.indexLog.Status().ForfeitedAt != 0 {
		n.settledVersion = pact.InForce()
	}
	own := pact.Provider(n.config.Provider)
	if n.book.PoolVersion() >= pact.InForce() || own == nil || n.settledVersion < pact.InForce() {
		return
	}
	if !n.census.MostRun(own, pact.InForce()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, memberChoreInterval)
	defer cancel()
	if err := n.book.PassGate(ctx, pact.InForce()); err != nil {
		n.log.Debug("cannot pass the book's gate yet", "error", err)
	}
}
