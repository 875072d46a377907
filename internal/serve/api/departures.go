package api

// This file holds back the answer to a change of the charter until the index can do without the nodes
// that it drops. Whoever gets that answer may stop them at once, and destroy their disks.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
)

// awaitIndex reports whether the index's log comes to meet a condition before ctx ends.
func (s *Server) awaitIndex(ctx context.Context, holds func(replica.Status) bool) bool {
	for !holds(s.config.IndexLog.Status()) {
		if ctx.Err() != nil {
			return false
		}
		time.Sleep(5 * time.Millisecond)
	}
	return true
}

// awaitRemovals gives the seats that stay a moment to drop those of removed providers, and to certify that. Each has
// then heard from the removed seats that they hold the amendment. One that never hears it may forfeit the tier.
func (s *Server) awaitRemovals(ctx context.Context, present, next *charter.Charter) {
	if !slices.ContainsFunc(present.Providers, func(p charter.Provider) bool { return next.Provider(p.ID) == nil }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handoverWait)
	defer cancel()
	s.awaitIndex(ctx, func(log replica.Status) bool { return seatsFollow(log, next) && log.Certified >= log.Applied })
}

// seatsFollow reports whether no seat is moving, and only a charter's providers have seats.
func seatsFollow(log replica.Status, pact *charter.Charter) bool {
	return !log.Moving && !slices.ContainsFunc(log.Peers, func(seat replica.Peer) bool { return pact.Provider(seat.Party) == nil })
}

// freshCharter returns the charter in force. It also finishes the check of a proof of the provider's key, which may have been replaced.
func (c *Call) freshCharter(ctx context.Context) (*charter.Charter, error) {
	present, err := c.server.provider.Charter(ctx)
	if err == nil {
		err = c.confirm()
	}
	return present, err
}
