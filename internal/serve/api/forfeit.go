package api

// This file keeps a removal from ending the tier certified, unless the administrator asks for that.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/rules/charter"
)

// certifiesWithin leaves a request the time to apply the removal.
const certifiesWithin = 2500 * time.Millisecond

// checkTier refuses a removal that the pool would not certify.
//
// Only all of three providers can certify that one of them is removed. If it is down, no later answer is
// certified, for good. A seat that has just died still looks alive, so the pool must first certify a new entry.
// Readings of the clocks make several a second.
func (c *Call) checkTier(ctx context.Context, present, next *charter.Charter) error {
	forfeits, err := c.flag("forfeit")
	if err != nil || forfeits {
		return err
	}
	before := c.server.config.IndexLog.Status()
	if before.ForfeitedAt != 0 || !needsLeavers(before.Certifiers, present, next) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, certifiesWithin)
	defer cancel()
	if c.server.awaitIndex(ctx, func(log replica.Status) bool { return log.Certified > before.Commit }) {
		return nil
	}
	return undecided("too few providers run to certify this removal, so no later answer would be certified until the pool founds a successor: " +
		"bring back those that are down, or accept that with 'airpact charter apply --forfeit'")
}

// needsLeavers reports whether an amendment leaves too few of the certifiers for them to certify it alone.
func needsLeavers(certifiers []string, present, next *charter.Charter) bool {
	gone := func(id string) bool { return next.Provider(id) == nil }
	removes := slices.ContainsFunc(certifiers, func(id string) bool { return gone(id) && present.Provider(id) != nil })
	staying := slices.DeleteFunc(slices.Clone(certifiers), gone)
	return removes && !ledger.CertifyTheirRemoval(len(staying), len(certifiers))
}
