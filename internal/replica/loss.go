package replica

// This file decides when an administrator's word to accept a loss is taken.

import (
	"errors"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/host"
)

// lossPatience is how long other nodes are asked before an administrator's word to drop records is taken.
const lossPatience = 5 * time.Second

var errAwaitsSiblings = errors.New("this copy lacks entries, and no loss is accepted before a sibling runs, since the siblings may have them all")

// mayLose reports whether a loss is accepted, once the replica's owner has noted that.
func (r *Replica) mayLose(accepted bool) bool {
	if !accepted || r.cfg.BeforeLoss == nil {
		return accepted
	}
	err := r.cfg.BeforeLoss()
	if err != nil {
		r.cfg.Logger.Error("cannot note a loss, so it is not accepted", "error", err)
	}
	return err == nil
}

// noteLoss runs under the lock, and reports later that the replica's owner has noted a loss.
func (u *run) noteLoss(asked bool) {
	if !asked || u.stopped {
		return
	}
	u.tasks.Go(func() {
		if u.r.mayLose(true) {
			u.with((*core.Core).LossNoted)
		}
	})
}

// mayVoteLacking reports whether a disk that lacks entries is trusted all the same. Among trusted nodes it is
// not if the others hold everything. They get time to say so, from when the first runs: a lone node commits nothing.
func (r *Replica) mayVoteLacking(h *host.Host) (bool, error) {
	if !r.cfg.AcceptLoss || !r.cfg.TrustDisk {
		return false, nil
	}
	peers := r.peers(r.ctx)
	others := peers.others()
	if !r.cfg.Trusted || len(others) == 0 {
		return r.mayLose(true), nil
	}
	reports := peers.Ask(host.Question{})
	if h.OthersHoldAll(peers.roster, reports) {
		return false, nil
	}
	if r.siblingRanAt == 0 && (len(reports) > 0 || slices.ContainsFunc(others, peers.runs)) {
		r.siblingRanAt = now()
	}
	if len(reports) < len(others) && (r.siblingRanAt == 0 || now()-r.siblingRanAt < lossPatience) {
		return false, errAwaitsSiblings
	}
	return r.mayLose(true), nil
}

func (p peers) others() (names []string) {
	for _, party := range p.roster.Parties {
		for _, n := range party.Nodes {
			if n.Name != p.r.cfg.Node {
				names = append(names, n.Name)
			}
		}
	}
	return names
}

// runs reports whether a peer takes a connection. One whose own log waits gives no report.
func (p peers) runs(peer string) bool {
	s, err := p.dial(peer, host.Question{})
	if err == nil {
		_ = s.Close()
	}
	return err == nil
}
