package core

// This file marks messages with the pool version, and stops a node whose program the pool has left behind.

import (
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica/wire"
)

// newEnvelope returns a message that names the version in force and this founding.
func (c *Core) newEnvelope() *wire.Envelope {
	return &wire.Envelope{Version: uint32(c.view.PoolVersion), Origin: c.view.Origin}
}

// understands reports whether this program runs a message's version. That need not be the
// version in force here, since nodes pass a gate at different times.
//
// A node that ignores its peers is never sent the gate, so it stops on their word instead, and
// a sibling can take its seat. One rival's word is not enough, since that may be a lie.
func (c *Core) understands(p *peer, env *wire.Envelope) bool {
	p.speaks = versions.Pool(env.Version)
	if p.speaks.Runs() {
		return true
	}
	seconded := slices.ContainsFunc(c.peers.list, func(q *peer) bool { return q.party != p.party && q.speaks > versions.Newest })
	if tooNew := p.speaks.Check(); tooNew != nil && (c.trusts(p) || seconded) {
		c.Outdate(tooNew)
		return false
	}
	c.alarm(Alarm{Kind: AlarmRelease, Party: p.party, Message: fmt.Sprintf(
		"%s speaks pool version %d and this program runs %d to %d, so it is ignored: upgrade the older of the two", p.name, p.speaks, versions.First, versions.Newest)})
	return false
}

// Outdate halts this node, because its log has a gate that its program cannot pass.
func (c *Core) Outdate(why error) {
	c.outdated = !c.halted() || c.outdated
	c.halt(Alarm{Kind: AlarmRelease, Message: why.Error()})
}
