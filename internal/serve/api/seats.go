package api

// This file applies changes of the charter, unless one would stop the index or a book for good.

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
)

// handoverWait bounds how long the answer to a retirement waits for the book to let the node go.
const handoverWait = 2 * time.Second

// changeSeats refuses a change that would stop a log for good. The index knows neither
// the book nor which seats vote, so it applies a departure only to the charter that it was
// judged on here. Any other fault in the change is for apply to report.
func changeSeats[Change any](
	s *Server,
	preview func(*charter.Charter, *Change) (*charter.Charter, error),
	apply func(context.Context, provider.Caller, *Change, uint64) (*charter.Charter, error),
) Handler {
	return changeCharter(func(ctx context.Context, c *Call, change *Change) (*charter.Charter, error) {
		for {
			present, err := c.freshCharter(ctx)
			if err != nil {
				return nil, err
			}
			began := s.config.IndexLog.Status()
			var retiring []string
			if next, err := preview(present, change); errors.Is(err, charter.ErrApplied) && seatsFollow(began, present) {
				amendment, _ := any(change).(*charter.Amendment)
				return s.provider.AnswerOutdated(amendment)
			} else if err == nil {
				retiring, err = s.checkSeats(ctx, present, next)
				if err == nil {
					err = c.checkTier(ctx, present, next)
				}
				if err == nil {
					err = c.callRoll(ctx, began, present, next)
				}
				if err != nil {
					return nil, err
				}
			}
			for _, name := range retiring {
				s.config.IndexLog.Relieve(name)
			}
			next, err := apply(ctx, c.Caller, change, present.Version)
			if err == nil {
				s.awaitHandover(ctx, retiring)
				s.awaitRemovals(ctx, present, next)
			}
			if err == nil || Problem(err).Status != http.StatusConflict || s.config.Index.Charter().Version == present.Version {
				return next, err
			}
		}
	})
}

// checkSeats returns the nodes that would leave this provider's book.
func (s *Server) checkSeats(ctx context.Context, present, next *charter.Charter) (retiring []string, err error) {
	// Under certified_only, a seat that is down now could not move afterwards.
	status := s.config.IndexLog.Status()
	for _, seats := range status.Holders(next.CertifiedOnly) {
		if err := present.CheckSeats(next, seats, replica.Certifying); err != nil {
			return nil, harmful("%v", err)
		}
	}
	if err := checkVoters(status, present, next); err != nil {
		return nil, err
	}
	for _, p := range present.Providers {
		leavers := p.Leavers(next)
		if len(leavers) == 0 || next.Provider(p.ID) == nil {
			continue
		}
		if p.ID != s.provider.ID() {
			return nil, harmful("send this to a node of %s: no other can see whether its book can spare %s", p.ID, leavers[0])
		}
		if len(present.Providers) == 1 && !next.Lists(s.config.Node) {
			return nil, undecided("send this to a node that stays: no other can tell when one has copied the log")
		}
		if len(leavers) > 1 || slices.ContainsFunc(next.Provider(p.ID).Nodes, func(n charter.Node) bool { return !present.Lists(n.Name) }) {
			return nil, harmful("retire one node at a time, and add none in the same change")
		}
		r := retirement{leaver: leavers[0], judge: s.config.Node, provider: &p, staysListed: next.Lists(leavers[0])}
		r.fresh = s.config.BookLog.Barrier(ctx) == nil
		r.roster, r.book = s.config.Book.Roster(), s.config.BookLog.Status()
		return leavers, r.check()
	}
	return nil, nil
}

// checkVoters refuses to remove or retire a seat whose vote the rest need, because others are down.
// If those were lost for good, nobody could ever remove them. Nor may certified_only be turned on while nothing is certified.
func checkVoters(status replica.Status, present, next *charter.Charter) error {
	if next.CertifiedOnly && !present.CertifiedOnly && status.Certified < status.Commit {
		return undecided("the pool certifies nothing just now, so certified_only would stop it: see 'airpact status' at each provider")
	}
	for _, seats := range status.Holders(true) {
		var down []string
		staying, leaver := 0, ""
		for party, node := range seats {
			switch p := present.Provider(party); {
			case node == "" || p == nil:
				down = append(down, party)
			case slices.Contains(p.Leavers(next), node):
				leaver = node
			default:
				staying++
			}
		}
		if slices.Sort(down); leaver != "" && 2*staying <= len(seats) {
			return undecided("without %s only %d of the %d seats would be voting, and the pool would stop: first bring back or remove %s",
				leaver, staying, len(seats), strings.Join(down, ", "))
		}
	}
	return nil
}

// awaitHandover waits for the book to drop retired nodes. That can need their
// votes, and whoever gets the answer may stop them at once.
func (s *Server) awaitHandover(ctx context.Context, retired []string) {
	ctx, cancel := context.WithTimeout(ctx, handoverWait)
	defer cancel()
	counts := func(name string) bool {
		party, _ := s.config.Book.Roster().Find(name)
		return party != nil || s.config.BookLog.Status().Seated(name)
	}
	for slices.ContainsFunc(retired, counts) && s.config.BookLog.Available() == nil && ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

func harmful(format string, args ...any) error {
	return Fail(http.StatusBadRequest, "invalid", format, args...)
}

// undecided is a refusal that another node, or this one in a moment, may not repeat.
func undecided(format string, args ...any) error {
	return Fail(http.StatusServiceUnavailable, "not_ready", format, args...)
}

// untilJoined chooses the refusal for a node that has no vote in the book. One that runs says that it
// is ready a moment before it has its seat, so the caller need only try again.
func untilJoined(runs bool) func(format string, args ...any) error {
	if runs {
		return undecided
	}
	return harmful
}

// retirement is what the node that is asked to retire a node, the judge, knows of its provider's
// book. Each of a provider's updates names the one before, so no other update can be applied
// between this judgement and the retirement.
type retirement struct {
	leaver, judge string
	provider      *charter.Provider
	fresh         bool // the judge has just proved that it has the whole book
	staysListed   bool // the change only marks the node as leaving
	roster        *replica.Roster
	book          replica.Status
}

// check refuses the retirement unless the nodes that stay hold the book and can carry on.
func (r retirement) check() error {
	switch {
	case r.fresh && (r.book.Moving || r.roster.Version <= r.provider.Revision):
		return undecided("the book of %s is still making its last change of nodes", r.provider.ID)
	case r.fresh && !r.book.Seated(r.leaver):
		return nil
	case r.fresh && !slices.Contains(r.provider.Staying(), r.leaver):
		return undecided("the book of %s has yet to let %s go", r.provider.ID, r.leaver)
	case !r.book.Seated(r.judge) || r.book.Commit == 0:
		return undecided("%s has no copy of the book, or no seat in it, so it cannot tell whether %s can be spared: "+
			"start the other nodes of %s. If every copy is lost, 'airpact charter add-node' takes the name with no retirement", r.judge, r.leaver, r.provider.ID)
	}
	seats := slices.Concat(r.book.Peers, r.book.Outgoing)
	for _, seat := range seats {
		if seat.Node != r.leaver && !slices.Contains(r.provider.Staying(), seat.Node) {
			return harmful("%s is retired but still has a seat in the book: start its successor, or add a node of that name", seat.Node)
		}
	}
	if r.fresh {
		return cmp.Or(r.checkStayers(), r.checkOrder())
	}
	// A lost machine is replaced under its own name, which needs no majority.
	if slices.ContainsFunc(seats, func(seat replica.Peer) bool { return seat.Node == r.leaver && seat.Heard }) {
		return undecided("%s still runs, and may hold what the others lack: wait until the book of %s is ready", r.leaver, r.provider.ID)
	}
	return nil
}

func (r retirement) checkStayers() error {
	for _, seat := range r.book.Peers {
		if seat.Node != r.leaver && !seat.Votes {
			return untilJoined(seat.Heard)("%s does not vote in the book, which would stop without %s: bring it back, or retire it first", seat.Node, r.leaver)
		}
	}
	for _, party := range r.roster.Parties {
		if !slices.ContainsFunc(r.book.Peers, func(seat replica.Peer) bool { return seat.Party == party.ID }) {
			return untilJoined(!slices.Contains(r.book.Silent, party.Nodes[0].Name))("%s has no seat in the book yet: start it and wait until it has caught up, or retire it first", party.Nodes[0].Name)
		}
	}
	if len(r.book.Silent) > 0 && !slices.ContainsFunc(r.book.Peers, func(seat replica.Peer) bool { return !seat.Votes }) {
		return undecided("%s may be the one to take the seat of %s, and is not heard: start it, or retire it first", r.book.Silent[0], r.leaver)
	}
	return nil
}

// checkOrder has a seat leave the book before it leaves the charter. Otherwise a power cut
// in between would leave the book waiting for a node that can no longer start.
func (r retirement) checkOrder() error {
	if r.staysListed {
		return nil
	}
	return harmful(`%s has a seat in the book: mark it with "leaving": true in one update, and leave it out of the next, as 'airpact charter retire-node' does`, r.leaver)
}
