package api

// This file keeps a removal from ending the tier certified, unless the administrator asks for that.

import (
	"context"
	"slices"
	"strings"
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
	if before.ForfeitedAt != 0 {
		return nil
	}
	if err := checkCertifiers(before, present, next); err != nil || !needsLeavers(before.Certifiers, present, next) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, certifiesWithin)
	defer cancel()
	if c.server.awaitIndex(ctx, func(log replica.Status) bool { return log.Certified > before.Commit }) {
		return nil
	}
	return undecided("too few providers run to certify this removal, so no later answer would be certified until the pool founds a successor: " +
		"bring back those that are down, or accept that with 'airpact charter apply --forfeit'")
}

// checkCertifiers is for five providers of which one is down, and the other four certify. If they remove one of
// those four, only the four that stay can certify that its seat is dropped, and the absent one may never return.
// So a provider that votes is removed only if enough of the others do.
func checkCertifiers(status replica.Status, present, next *charter.Charter) error {
	var down []string
	staying, leaver := 0, ""
	for _, seat := range status.Peers {
		votes, stays := seat.Votes || seat.Agrees, next.Provider(seat.Party) != nil
		switch {
		case present.Provider(seat.Party) == nil || !slices.Contains(status.Certifiers, seat.Party):
		case votes && stays:
			staying++
		case votes:
			leaver = seat.Party
		case stays:
			down = append(down, seat.Party)
		}
	}
	if leaver == "" || len(down) == 0 || staying >= replica.Certifying(len(status.Certifiers)) {
		return nil
	}
	return undecided("without %s too few providers would run to certify: first bring back or remove %s, or accept that with 'airpact charter apply --forfeit'",
		leaver, strings.Join(down, ", "))
}

// needsLeavers reports whether an amendment leaves too few of the certifiers for them to certify it alone.
func needsLeavers(certifiers []string, present, next *charter.Charter) bool {
	gone := func(id string) bool { return next.Provider(id) == nil }
	removes := slices.ContainsFunc(certifiers, func(id string) bool { return gone(id) && present.Provider(id) != nil })
	staying := slices.DeleteFunc(slices.Clone(certifiers), gone)
	return removes && !ledger.CertifyTheirRemoval(len(staying), len(certifiers))
}
