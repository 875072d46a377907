package core

// This file describes a node for people and for metrics. It changes nothing.

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// Ready reports whether this node can serve and has a leader to write through.
func (c *Core) Ready() bool { return c.reads.available() && c.election.leaderAlive() }

// CaughtUp reports whether this node has all that its disk may once have lacked. A rival's seat
// that counts has, even if the pool has yet to serve a read: commits already rest on its disk.
//
// It waits for any note that the log lacks entries, since the host clears that note only once.
func (c *Core) CaughtUp() bool {
	if slices.ContainsFunc(c.writer.pending, func(w pendingWrite) bool { return w.lacking }) {
		return false
	}
	return c.reads.available() || !c.Notary.Trusted && c.counts() && !c.returning()
}

// Status describes this node.
func (c *Core) Status() Status {
	k := c.catchUp.checkpoint
	s := Status{
		Ready: c.Ready(), Voter: c.counts() && !c.incoming(), Moving: c.seatsMoving(), IsLeader: c.leading(), Term: c.term,
		Commit: c.commit, Certified: c.certified, Overdue: c.commits.overdue(), Applied: c.view.Applied.Index, Fetching: c.catchUp.fetching, Waiting: c.waiting(), Alarms: slices.Clone(c.alarms),
	}
	s.Returning, s.Awaits = c.returning(), c.commits.awaitedSibling()
	c.describeZones(&s)
	s.MemoryBytes, s.Slow = c.log.bytesAfter(0), c.slowParties()
	s.Outdated, s.ForfeitedAt = c.outdated, c.commits.standingForfeit()
	s.Stalls = c.stallsAlone()
	s.Holder = c.Witnessed && c.holders.named()
	s.Stale = c.now - max(c.reads.freshAt, c.reads.begunAt)
	if c.election.leaderAlive() {
		s.Leader = c.election.proof.GetNode()
	}
	if k.cosigned != nil {
		hash := c.Notary.Checkpoint(k.cosigned)
		s.Checkpoint = Checkpoint{
			Index: k.cosigned.Point.Index, Hash: hex.EncodeToString(hash[:]),
			Signers: slices.Sorted(slices.Values(k.signers)), Age: c.now - k.cosignedAt,
		}
	}
	for _, p := range c.peers.list {
		if c.now-p.heardAt > 2*linkEvery {
			s.Silent = append(s.Silent, p.name)
		}
	}
	s.Certifiers = slices.Clone(c.commits.settling.parties)
	s.Peers, s.Outgoing = c.describeSeats(c.view.Seats.Current), c.describeSeats(c.view.Seats.Outgoing)
	return s
}

func (c *Core) describeSeats(seats []ledger.Seat) (rows []Peer) {
	if len(seats) == 0 {
		return nil
	}
	k, signers := c.catchUp.checkpoint, c.catchUp.recentSigners()
	for _, seat := range seats {
		row := Peer{Party: seat.Party, Node: seat.Node, Zone: c.zoneOf(seat.Node), Heard: true, Votes: c.counts(), Commit: c.commit}
		if seat.Node != c.Notary.Node {
			p := c.peers.byName[seat.Node]
			row.Heard, row.Commit = p != nil && c.alive(p), 0
			if p != nil {
				row.Commit = p.commit.Index
			}
			row.Votes = row.Heard && c.voter(seat) != nil
		}
		row.Agrees = slices.Contains(signers, seat.Party)
		if c.Notary.Trusted || c.now-k.cosignedAt > uncosignedFor { // there is no recent checkpoint to judge by
			row.Agrees = row.Votes
		}
		row.RoundTrip, row.Sync = c.paceOf(seat)
		rows = append(rows, row)
	}
	return rows
}

// incoming reports whether this node's seat is so new that the old seats still decide too.
func (c *Core) incoming() bool {
	outgoing := c.view.Seats.Outgoing
	return len(outgoing) > 0 && !slices.ContainsFunc(outgoing, func(s ledger.Seat) bool { return s.Member == c.member })
}

// returning reports whether the other seats may know this one by an id that its disk lacks. They commit its claim
// without it, and it takes two rivals to tell it so. Until then, it cannot make a majority with just one of them.
func (c *Core) returning() bool {
	seated := c.view.Seats.OfNode(c.Notary.Node).Member != 0
	return seated && !c.Notary.Trusted && (c.member == 0 || !ledger.MadeBy(c.member, c.writer.held.Index))
}

func (c *Core) waiting() string {
	var silent []string
	floorStands := c.seating.floorStands()
	for _, name := range c.seating.recovery.asking {
		if c.seating.answered(name) == nil && !floorStands {
			silent = append(silent, c.nameAwaited(name))
		}
	}
	switch {
	case c.outdated:
		return "a newer program: " + c.haltedFor
	case c.halted():
		return "an administrator or a rebuild: " + c.haltedFor
	case c.diskStalled():
		return "the disk, which has not finished a write"
	case c.catchUp.fetching:
		return "a snapshot from " + c.catchUp.source.name
	case c.seating.recovery.after != 0 && !c.seating.notesAreSpent() && (c.election.leaderAlive() || c.seating.farewell.proved || c.seating.awaitsSibling() && (c.TrustDisk || len(silent) == 0)):
		return "another node of its provider, as witness to its return"
	case c.seating.recovery.after != 0 && c.election.leaderAlive():
		return "a new member id, because this disk may have lost writes"
	case len(silent) > 0 && c.holders.areAllSilent():
		return "a leader, or an answer from " + strings.Join(silent, ", ") + ", because this disk may have lost writes, and the pool names no other holder"
	case len(silent) > 0:
		return "a leader, or an answer from " + strings.Join(silent, ", ") + ", because this disk may have lost writes"
	case c.seating.recovery.lacks != "":
		return c.seating.recovery.lacks
	case c.holders.waiting() != "":
		return c.holders.waiting()
	case c.commits.awaitsCopy():
		return "another node, to keep a second copy of the log"
	case c.view.Roster.CertifiedOnly && !c.reads.served() && c.quorum(ledger.Majority, 1, func(p *peer) uint64 { return one(c.alive(p)) }) == 1:
		return "enough seats to certify, since the charter forbids a bare majority" + c.silentSeats()
	case !c.election.leaderAlive() && c.election.seesFork():
		return "the end of a fork. If no fork alarm names its author, restart the other providers' seats with --blame and the provider that led last"
	case !c.reads.served() && !c.reads.caughtUp():
		return "a majority of seats" + c.silentSeats()
	case !c.election.leaderAlive():
		return "a leader"
	case !c.reads.served():
		return "a cosigned checkpoint, since only a bare majority answers"
	case !c.reads.available():
		return "the log, with which it is catching up"
	case c.commits.forfeited():
		return "a successor: too few providers certified a removal, so this pool's answers say majority"
	case c.commits.awaitsEarlierNewcomer(c.peers.party):
		return "a seat, which a newcomer gets once the present seats are certified: bring back any provider that is down, or remove it"
	case c.commits.awaitedSibling() != "":
		return "the word of " + c.commits.awaitedSibling() + ", without which this seat does not help to certify: start it, or retire it"
	}
	return ""
}

// silentSeats names the nodes to bring back: without a majority, no other can take their seats.
func (c *Core) silentSeats() (text string) {
	separator := "; it does not hear "
	for _, seat := range c.view.Seats.All() {
		if p := c.peers.byName[seat.Node]; seat.Node != "" && seat.Node != c.Notary.Node && (p == nil || !c.alive(p)) {
			text, separator = text+separator+c.nameAwaited(seat.Node), ", "
		}
	}
	return text
}

// nameAwaited adds what to do about a node that one owner's log still needs, and has retired.
// A node that is behind knows only seats that may be long gone, and gives no advice.
func (c *Core) nameAwaited(node string) string {
	behind := c.commit == 0 || c.view.Applied.Index < c.commit || c.view.Seats.OfNode(c.Notary.Node).Member == 0 ||
		slices.ContainsFunc(c.peers.list, func(p *peer) bool { return p.commit.Index > c.commit })
	if party, _ := c.newestRoster().Find(node); party == nil && c.Notary.Trusted && !behind {
		return node + " (retired: add a node of that name, or start it if it is only leaving)"
	}
	return node
}
