package core

// This file compares nodes by the time that their machines lose to stalls, which each measures
// for itself and tells in its statuses. A rival's word can only take work from the rival, or
// from a node that does keep stalling. The lead moves in election_stalling.go, a seat in seat_stalling.go,
// and a mirror's feed in catchup_stalling.go.

import (
	"time"

	"github.com/airpact/airpact/internal/base/stalls"
	"github.com/airpact/airpact/internal/replica/wire"
)

func (c *Core) readStalls() {
	if c.Stalls != nil {
		c.stalled = c.Stalls()
	}
}

// knowsOwnStalls is false for a node that has just started, and so has had no time to stall.
func (c *Core) knowsOwnStalls() bool {
	return c.Stalls != nil && c.now-c.reads.begunAt >= stalls.HalfLife
}

func (c *Core) describeStalls(s *wire.Status) {
	if c.knowsOwnStalls() {
		s.LostMillis = 1 + uint32(c.stalled.Lost.Milliseconds())
	}
	if c.stalled.Stalling {
		s.RepeatedMillis = uint32(c.stalled.Repeated.Milliseconds())
	}
}

// stallsMoreThan reports whether this node keeps stalling, and hears a peer that is known to be far steadier.
func (c *Core) stallsMoreThan(p *peer) bool {
	lost := p.status.GetLostMillis()
	return lost != 0 && c.alive(p) && c.stalled.WorseThan(stalls.Reading{Lost: time.Duration(lost) * time.Millisecond})
}

// stallsLessThan reports whether a peer keeps stalling, and this node is far steadier.
func (c *Core) stallsLessThan(p *peer) bool {
	theirs := stalls.Reading{Repeated: p.repeatedStalls(), Stalling: p.repeatedStalls() != 0}
	return c.knowsOwnStalls() && theirs.WorseThan(c.stalled)
}

// repeatedStalls is zero unless the peer says that it keeps stalling.
func (p *peer) repeatedStalls() time.Duration {
	return time.Duration(p.status.GetRepeatedMillis()) * time.Millisecond
}
