// Package health turns nodes' accounts of themselves into one verdict on each
// provider, for the console and the command line alike.
package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/replica/core"
)

// freshS is the age at which a checkpoint no longer speaks for the present. There is one a second.
const freshS = 5

// The states of a Provider.
const (
	// Agrees means that it signed the same recent state of the index as a majority.
	Agrees = "agrees"
	// Lagging means that it is heard from, but has signed no recent checkpoint.
	Lagging = "lagging"
	// Silent means that no node that answered hears it.
	Silent = "silent"
	// Disagrees means that it signed another state, or two histories.
	Disagrees = "disagrees"
)

// Provider is how one provider stands in the index.
type Provider struct {
	ID    string `json:"id"`
	Seat  string `json:"seat"`
	Zone  string `json:"zone,omitempty"`
	Leads bool   `json:"leads"`
	State string `json:"state"`
	// Behind counts committed entries that its seat lacks. It is nil if no node hears the seat directly.
	Behind *uint64 `json:"behind"`
	// Remedy is the command with which the provider lets its seat help to certify again, if one is needed.
	Remedy string `json:"remedy,omitempty"`
}

// Pool is the verdict on all providers.
type Pool struct {
	// Agreed is whether every provider's state is Agrees.
	Agreed bool `json:"agreed"`
	// Assurance is the weakest that any of the nodes would give a clearance now, or "" if none is ready.
	Assurance string `json:"assurance"`
	// Slow names the providers whose disks or links any of the nodes finds slow.
	Slow []string `json:"slow,omitempty"`
	// Spread is whether the pool outlasts the loss of any one zone. If not, Unspread says why, unless no seat names a zone.
	Spread   bool   `json:"spread"`
	Unspread string `json:"unspread,omitempty"`
	// Checkpoint is the newest that any of the nodes matches, or nil.
	Checkpoint *client.Checkpoint `json:"checkpoint"`
	Providers  []Provider         `json:"providers"`
}

// Judge weighs the accounts of some nodes. The one furthest on says who holds the seats.
func Judge(nodes ...client.Status) Pool {
	pool := Pool{Providers: []Provider{}}
	if len(nodes) == 0 {
		return pool
	}
	latest := slices.MaxFunc(nodes, func(a, b client.Status) int { return cmp.Compare(a.Index.Commit, b.Index.Commit) })
	for _, n := range nodes {
		if n.Assurance != "" && pool.Assurance != client.Majority {
			pool.Assurance = n.Assurance
		}
		if c := n.Index.Checkpoint; c != nil && (pool.Checkpoint == nil || c.Index > pool.Checkpoint.Index) {
			pool.Checkpoint = c
		}
	}
	pool.Agreed = len(latest.Index.Peers) > 0
	for _, seat := range latest.Index.Peers {
		p := Provider{ID: seat.Party, Seat: seat.Node, Leads: seat.Node != "" && seat.Node == latest.Leader}
		p.judge(nodes)
		if slices.ContainsFunc(nodes, func(n client.Status) bool { return slices.Contains(n.Index.Slow, p.ID) }) {
			pool.Slow = append(pool.Slow, p.ID)
		}
		pool.Providers, pool.Agreed = append(pool.Providers, p), pool.Agreed && p.State == Agrees
	}
	pool.Spread, pool.Unspread = spread(pool.Providers, latest.CertifiedOnly)
	return pool
}

func (p *Provider) judge(nodes []client.Status) {
	var signed, accused, split bool
	for _, n := range nodes {
		for _, peer := range n.Index.Peers {
			if peer.Party != p.ID {
				continue
			}
			if peer.Node == p.Seat && (peer.Heard || p.Zone == "") {
				p.Zone = peer.Zone
			}
			signed = signed || peer.Agrees && n.Index.Checkpoint != nil && n.Index.Checkpoint.AgeS < freshS
			if behind := n.Index.Commit - min(peer.Commit, n.Index.Commit); peer.Heard && (p.Behind == nil || behind > *p.Behind) {
				p.Behind = &behind
			}
		}
		own := n.Provider == p.ID
		if own && n.Index.Awaits != "" {
			p.Remedy = fmt.Sprintf("airpact charter retire-node --dir %s %s", p.ID, n.Index.Awaits)
		}
		for _, alarm := range n.Index.Alarms {
			accused = accused || (alarm.Kind == core.AlarmConflict || alarm.Kind == core.AlarmFork) && alarm.Party == p.ID || alarm.Kind == core.AlarmDiverged && own
			split = split || alarm.Kind == core.AlarmHistory && alarm.Party == "" && own && !n.Index.Ready
		}
		split = split || own && contradicted(n.Index, nodes)
	}
	switch {
	case split, accused && !signed: // An alarm outlasts a repair, which a fresh signature shows.
		p.State = Disagrees
	case signed:
		p.State = Agrees
	case p.Behind != nil:
		p.State = Lagging
	default:
		p.State = Silent
	}
}

// contradicted is whether some node has another hash at the same place in the log. An honest
// node can be on a branch that will be undone, so only a certified place counts against it.
func contradicted(log client.LogStatus, nodes []client.Status) bool {
	c := log.Checkpoint
	return c != nil && c.Index <= log.Certified && slices.ContainsFunc(nodes, func(n client.Status) bool {
		other := n.Index.Checkpoint
		return other != nil && other.Index == c.Index && other.Index <= n.Index.Certified && other.Hash != c.Hash
	})
}
