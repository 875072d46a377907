package api

// This file keeps a seat that has just died from being counted as one that stays.
//
// Of four providers, D dies, and a moment later C is removed. D still looks alive, for up to three seconds at
// a mirror. If the removal were taken, A and B could never drop C's seat, and the pool would stop until D returned.

import (
	"cmp"
	"context"
	"slices"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
)

// callRoll waits until the seats that have shown life since a status are enough for a change, and refuses it otherwise.
func (c *Call) callRoll(ctx context.Context, before replica.Status, present, next *charter.Charter) error {
	forfeits, err := c.flag("forfeit")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, certifiesWithin)
	defer cancel()
	keepsTier := !forfeits && before.ForfeitedAt == 0
	c.server.awaitIndex(ctx, func(now replica.Status) bool {
		now.Peers = slices.Clone(now.Peers)
		for i, seat := range now.Peers {
			p := present.Provider(seat.Party)
			if stays := p != nil && !slices.Contains(p.Leavers(next), seat.Node); stays && !livedSince(before, now, seat) {
				now.Peers[i].Votes, now.Peers[i].Agrees = false, false
			}
		}
		if err = checkVoters(now, present, next); keepsTier {
			err = cmp.Or(err, checkCertifiers(now, present, next))
		}
		return err == nil
	})
	return err
}

// livedSince reports whether a seat has committed, signed or helped to certify a new entry.
func livedSince(before, now replica.Status, seat replica.Peer) bool {
	if seats := len(now.Peers); replica.Certifying(seats) == seats && now.Certified > before.Commit {
		return true
	}
	known := before.Commit
	for _, earlier := range before.Peers {
		if earlier.Node == seat.Node {
			known = max(known, earlier.Commit)
		}
	}
	return seat.Commit > known || now.Checkpoint.Index > known && slices.Contains(now.Checkpoint.Signers, seat.Party)
}
