package core

// Catching up takes entries from one peer, the source, outside Raft. A mirror always follows a
// source, and a seat does while the leader cannot bring it up to date. The source's side is in
// catchup_feed.go. Where it no longer has the entries, it sends a snapshot (catchup_fetch.go),
// which a majority has signed at a checkpoint (catchup_checkpoint.go). A node on a branch that
// has lost goes back first (catchup_undo.go).
//
// What the source sends is kept aside, as offered entries, until enough peers vouch that it is
// committed. One node of the same party is enough. Among rivals it takes two parties, since one
// may lie. A party vouches in a status, or by its signature on a checkpoint that the log carries.
//
// Invariants:
//
//   - The offered entries follow on from the committed ones, with no gap.
//   - An offered entry enters the log only if it is committed, or under its leader's signature (order.go).
//   - While a snapshot is on its way, the node keeps its source, and neither leads nor commits.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

type catchUp struct {
	*Core
	checkpoint  checkpoints
	restored    uint64       // the snapshot that the machine started from
	hasFallback bool         // the disk has a certified snapshot before that one
	leftFor     ledger.Point // the commit for which this node last undid entries

	source                   *peer           // whom this node follows, or nil
	sourceBoot               uint64          // the start of the source that it began to follow
	epoch                    uint64          // numbers each request for a feed, so that entries from an earlier one are ignored
	offered                  []*ledger.Entry // they follow the commit point
	takenBytes               uint64          // received in this epoch
	toldBytes                uint64          // how many of those the source has been told of, which lets it send more
	advancedAt               time.Duration   // when the commit index last rose
	offeredAt                time.Duration   // when entries last came over a link that has proved slow
	chosenAt                 time.Duration   // when the source was chosen, or last delivered steadyBytes
	steadyBytes, steadyIndex uint64
	behindAt                 time.Duration // since when a peer has been known to be ahead
	stalls                   int           // how often this node has asked its seat again since the commit index rose
	bypassUntil              uint64        // the entry up to which it does without its seat
	fetching                 bool          // a snapshot is on its way
	fetches                  fetches

	// patience multiplies the time for which a source may bring nothing. It grows whenever entries
	// come from one that was given up, as on a long or thin link, and lasts until this node is level.
	patience int
	gaveUp   bool // a source has been given up since patience last changed
}

func (cu *catchUp) checkInvariants() {
	assert(len(cu.offered) == 0 || cu.offered[0].Index <= cu.commit+1, "the offered entries follow the committed ones")
	assert(!cu.fetching || cu.source != nil && !cu.leading(), "a node that fetches a snapshot has a source, and does not lead")
}

func (cu *catchUp) start(stored *wire.State, hasFallback bool) {
	if stored.VoidedThrough >= cu.view.Applied.Index {
		cu.checkpoint.voided, cu.checkpoint.voidedThrough = stored.Voided, stored.VoidedThrough
		cu.checkpoint.voidedIn = one(stored.Voided != 0) * cu.reads.wantFresh()
	}
	cu.restored, cu.hasFallback, cu.patience = cu.view.Applied.Index, hasFallback, 1
	cu.epoch = cu.boot >> 44 // so that what was fed to the last start is not taken
}

// advanced notes that more of the log has been committed.
func (cu *catchUp) advanced() { cu.advancedAt, cu.stalls = cu.now, 0 }

// maxStalls is how often a mirror asks its seat in vain before it turns to other nodes. A seat
// can vote and serve while its disk fails to read what the mirror needs.
const maxStalls = 4

// bypassesSeat reports whether this mirror deals with the other seats itself, although its own serves.
func (cu *catchUp) bypassesSeat() bool {
	return cu.commit < cu.bypassUntil || cu.avoids(cu.peers.byName[cu.view.Seats.OfParty(cu.peers.party).Node])
}

// steadyBytes is what a source must deliver in each timeout to be kept while
// nothing can be confirmed yet.
const steadyBytes = 128 << 10

// maxFeedPatience lets the largest entry cross a link of 10 Mbit/s.
// Where the timeout has stretched too, longestFeedWait keeps a silent source from holding a node up for minutes.
const maxFeedPatience, longestFeedWait = 32, 10 * time.Second

// feedWait returns how long a source may bring nothing.
func (cu *catchUp) feedWait() time.Duration {
	return max(cu.timing.timeout, min(time.Duration(cu.patience)*cu.timing.timeout, longestFeedWait))
}

// vouches is what one peer has said is committed.
type vouches struct {
	open    []vouch // not yet comparable with what is offered
	through uint64  // the last offered entry that it vouched for
	latest  vouch   // the one that certified most of the offered entries, which may since have been dropped
}

// vouched returns the last offered entry that a peer vouches for. In a log with one seat, a peer
// vouches for no more than it has synced (commit_copies.go).
func (p *peer) vouched() uint64 {
	if p.status.GetSole() {
		return min(p.vouches.through, p.commit.Index)
	}
	return p.vouches.through
}

// chooseSource picks whom to follow, and picks again when that brings nothing.
func (cu *catchUp) chooseSource() {
	if cu.fetching || cu.leading() {
		return
	}
	ahead := slices.DeleteFunc(slices.Clone(cu.peers.contacts), func(p *peer) bool {
		return !cu.alive(p) || !cu.canLearnFrom(p)
	})
	steady := slices.DeleteFunc(slices.Clone(ahead), cu.avoids)
	if len(steady) > 0 {
		ahead = steady
	}
	if len(ahead) == 0 || cu.behindAt == 0 || cu.backlogged() {
		cu.behindAt = cu.now
	}
	if cu.reads.served() {
		cu.patience, cu.gaveUp = 1, false
	}
	wait := cu.timing.timeout
	if cu.source != nil && cu.source.heardAt != 0 {
		wait = cu.feedWait()
	}
	stuck := cu.now-max(cu.behindAt, cu.advancedAt, cu.chosenAt) > wait
	silent := cu.member == 0 && (cu.source == nil || cu.now-cu.source.heardAt >= wait)
	cu.gaveUp = cu.gaveUp || (stuck || silent) && cu.source != nil
	switch up := cmp.Or(cu.peers.upstream, cu.siblingToFollow()); {
	case up != nil && up == cu.peers.upstream && stuck && cu.stalls >= maxStalls:
		cu.stalls, cu.bypassUntil, cu.peers.stale = 0, up.commit.Index, true
	case up != nil && (cu.source != up || stuck):
		cu.stalls += int(one(stuck))
		cu.follow(up)
	case up != nil, len(ahead) == 0:
	case stuck, silent, len(steady) > 0 && cu.avoids(cu.source):
		own := slices.IndexFunc(ahead, func(p *peer) bool { return p.party == cu.peers.party && p != cu.source })
		if own < 0 {
			own = cu.Rand.IntN(len(ahead))
		}
		cu.follow(ahead[own])
	}
}

// canLearnFrom reports whether a peer has committed more than this node, or holds
// entries of the present term that this seat lacks.
func (cu *catchUp) canLearnFrom(p *peer) bool {
	starved := cu.takesUncommitted() && p.held.Term == cu.term && cu.log.last().Before(p.held)
	return starved || (p.commit.Index > cu.commit && cu.heeds(p))
}

func (cu *catchUp) takesUncommitted() bool { return cu.member != 0 && !cu.Notary.Trusted }

func (cu *catchUp) follow(source *peer) {
	if cu.source != nil {
		cu.source.owe(soon)
	}
	cu.source, cu.chosenAt, cu.takenBytes, cu.toldBytes = source, cu.now, 0, 0
	cu.steadyBytes, cu.steadyIndex = 0, 0
	cu.epoch++
	if source != nil {
		cu.sourceBoot = source.status.GetBoot()
	}
	cu.dropOffered(0)
	for _, p := range cu.peers.contacts {
		p.owe(soon)
	}
}

func (cu *catchUp) stopFollowing() {
	if cu.source != nil && !cu.fetching {
		cu.follow(nil)
	}
}

func (cu *catchUp) dropOffered(keep int) {
	cu.offered = slices.Clip(cu.offered[:keep])
	for _, p := range cu.peers.list {
		p.vouches.through = min(p.vouches.through, cu.commit+uint64(keep))
	}
}

func (cu *catchUp) describeFollowing(p *peer, s *wire.Status) {
	s.Sole = cu.commits.sole()
	if s.Sole {
		synced, _ := cu.log.point(cu.commits.syncedFor(p))
		s.Commit = synced.Wire()
	}
	s.Drawing = p.party == cu.peers.party && cu.drawing()
	if cu.source == nil || cu.fetching {
		return
	}
	s.Witness = s.Witness || p == cu.source || cu.source.party != cu.peers.party
	if p == cu.source {
		if !cu.backlogged() {
			cu.toldBytes = cu.takenBytes
		}
		s.FollowEpoch, s.FollowFrom, s.FollowBytes = cu.epoch, cu.commit+1, cu.toldBytes
		s.FollowAll = cu.takesUncommitted()
	}
}

func (cu *catchUp) onFeed(p *peer, w *wire.Feed) {
	if cu.gaveUp && w.Epoch < cu.epoch {
		cu.patience, cu.gaveUp = min(4*cu.patience, maxFeedPatience), false
	}
	if p != cu.source || w.Epoch != cu.epoch || cu.fetching {
		return
	}
	if w.Gone {
		cu.fetchSnapshot(p)
		return
	}
	if !cu.compareFeed(p, w) {
		return
	}
	if !cu.takeOffer(w.Entries) || cu.offersOtherThan(p.commit) {
		if cu.now-cu.chosenAt > cu.timing.trip && !p.clash.seen { // A source on another branch is given up instead.
			cu.follow(p) // something was lost: ask again from the commit point
		}
		return
	}
	if cu.patience > 1 {
		cu.offeredAt = cu.now
	}
	if cu.takenBytes-cu.toldBytes > (cu.windowEnd(p, cu.toldBytes)-cu.toldBytes)/8 {
		p.owe(soon)
	}
	if n := len(cu.offered); n > 0 && cu.takenBytes-cu.steadyBytes >= steadyBytes && cu.offered[n-1].Index > cu.steadyIndex {
		cu.chosenAt, cu.steadyBytes, cu.steadyIndex = cu.now, cu.takenBytes, cu.offered[n-1].Index
	}
	if w.Committed != nil {
		cu.onVouch(p, vouch{Point: ledger.PointOf(w.Committed), certified: w.Certified})
	}
	cu.confirm()
	p.word.within(&cu.log) // before the status that comes with this names a later point
	if head := ledger.PointOf(w.Head.GetPoint()); cu.takesUncommitted() && cu.isOffered(head) {
		cu.order.takeRun(cu.offered[:head.Index-cu.commit], w.Head)
	}
}

// takeOffer adds entries to those offered, and reports whether they fit.
func (cu *catchUp) takeOffer(entries []*wire.Entry) bool {
	for _, e := range entries {
		cu.takenBytes += uint64(ledger.SizeBytes(e.GetData()))
	}
	cu.trimOffered()
	for len(entries) > 0 && entries[0].GetIndex() <= cu.commit {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return true
	}
	keep := entries[0].Index - cu.commit - 1
	if keep > uint64(len(cu.offered)) || sizeBytes(cu.offered) > maxBacklogBytes {
		return false
	}
	previous := cu.committed()
	if keep > 0 {
		previous = cu.offered[keep-1].Point
	}
	if !wellFormed(entries, previous.Index, previous.Term, math.MaxInt64) {
		return false
	}
	if keep < uint64(len(cu.offered)) {
		cu.dropOffered(int(keep))
	}
	for _, w := range entries {
		e := ledger.NewEntry(previous, w.Term, uint8(w.Kind), w.Data)
		if cu.source.party == cu.peers.party {
			e.Verified.Store(w.Verified)
			e.SavingUS.Store(w.SavingUs)
			e.ApplyingUS.Store(w.ApplyingUs)
		}
		previous = e.Point
		cu.offered = append(cu.offered, e)
		if e.SizeBytes() >= earlyBytes && len(cu.offered) < 16*manyEntries {
			cu.prepare(e)
		}
		cu.vouchByCheckpoint(e)
	}
	return true
}

// trimOffered drops offered entries that were committed some other way.
func (cu *catchUp) trimOffered() {
	for len(cu.offered) > 0 && cu.offered[0].Index <= cu.commit {
		if !cu.log.has(cu.offered[0].Point) {
			cu.dropOffered(0)
			return
		}
		cu.offered = cu.offered[1:]
	}
}

func (cu *catchUp) isOffered(p ledger.Point) bool {
	offered := cu.offered
	return len(offered) > 0 && p.Index >= offered[0].Index && p.Index-offered[0].Index < uint64(len(offered)) &&
		offered[p.Index-offered[0].Index].Point == p
}

// offersOtherThan reports whether another entry is offered in the place of one that the source has committed.
// A new leader may replace entries that were fed early. If the message with their replacement is lost, the next
// still fits by its numbers, and is chained to the old ones. No vouch could then match again.
func (cu *catchUp) offersOtherThan(commit ledger.Point) bool {
	within := commit.Index > cu.commit && commit.Index <= cu.commit+uint64(len(cu.offered))
	return within && !cu.isOffered(commit)
}

// vouchByCheckpoint counts the signers of a certificate in the log as having vouched.
func (cu *catchUp) vouchByCheckpoint(e *ledger.Entry) {
	if cu.believes(cu.source) || e.Kind != ledger.KindPayload || senderOf(e.Data) != nil {
		return
	}
	var payload wire.Payload
	if payload.UnmarshalVT(e.Data) != nil {
		return
	}
	cert := payload.GetCheckpoint().GetPrevious()
	point := ledger.PointOf(cert.GetPoint())
	if !cu.isOffered(point) {
		return
	}
	for _, sig := range cert.Signatures[:min(len(cert.Signatures), len(cu.known.Parties))] {
		signer := cu.Notary.Cosigner(cu.known, cert, sig)
		for _, p := range cu.peers.list {
			if v := &p.vouches; p.party == signer {
				v.through = max(v.through, point.Index)
				if sig.Certified && point.Index > cu.vouchedCertified(p) {
					v.latest = vouch{Point: point, certified: point.Index}
				}
			}
		}
	}
}

// believes reports whether one peer's word is enough.
func (cu *catchUp) believes(p *peer) bool { return cu.trusts(p) || cu.onlyWitness(p) }

// onlyWitness reports whether a peer's party is the only rival that has ever had a seat, as far as
// this node's log and every node of the other rivals can tell. That happens while a young pool
// grows. There is then no second rival to vouch for the log, so this one is believed alone.
func (cu *catchUp) onlyWitness(p *peer) bool {
	seats := cu.view.Seats.Current
	if len(seats) > 2 || slices.ContainsFunc(seats, func(s ledger.Seat) bool { return s.Party != p.party && s.Party != cu.peers.party }) {
		return false
	}
	heard := map[string]bool{p.party: true, cu.peers.party: true}
	for _, q := range cu.peers.list {
		ahead := q.commit.Index > cu.commit
		switch {
		case q.party == p.party:
		case q.party != cu.peers.party && (q.status == nil || ahead): // Any of its nodes may have had a seat.
			return false
		case cu.alive(q) && ahead:
			return false
		case cu.alive(q):
			heard[q.party] = true
		}
	}
	return len(heard) == len(cu.known.Parties)
}

func (cu *catchUp) onVouch(p *peer, word vouch) {
	if !cu.heeds(p) {
		return
	}
	p.word.latest = word
	open := p.vouches.open
	if word.Index <= cu.commit || (len(open) > 0 && open[len(open)-1] == word) {
		return
	}
	if cu.source == nil {
		open = open[:0]
		cu.peers.stale = cu.peers.stale || cu.member == 0
	}
	p.vouches.open = bounded(open, word)
	cu.confirm()
}

// confirm commits the offered entries that are sufficiently vouched for.
func (cu *catchUp) confirm() {
	cu.trimOffered()
	if len(cu.offered) == 0 || cu.fetching {
		return
	}
	for _, p := range cu.peers.list {
		v := &p.vouches
		v.open = slices.DeleteFunc(v.open, func(word vouch) bool {
			if cu.isOffered(word.Point) {
				v.through = max(v.through, word.Index)
				if min(word.Index, word.certified) >= cu.vouchedCertified(p) {
					v.latest = word
				}
				return true
			}
			return word.Index <= cu.commit
		})
	}
	certified := cu.commits.believedCertified(cu.vouchedCertified)
	if through := cu.commits.permitted(cu.commits.believed((*peer).vouched), certified); through > cu.commit {
		cu.adopt(cu.offered[:through-cu.commit])
		cu.commits.certifyTo(min(certified, cu.commit))
		cu.trimOffered()
	}
}

// vouchedCertified returns how many of the committed and offered entries a peer calls certified.
func (cu *catchUp) vouchedCertified(p *peer) uint64 {
	if word := p.vouches.latest; cu.isOffered(word.Point) {
		return min(word.Index, word.certified)
	}
	return 0
}

// adopt puts committed entries into the log. They replace only entries of their own
// term or an earlier one: a later term may have undone them (catchup_undo.go).
func (cu *catchUp) adopt(entries []*ledger.Entry) {
	end, last := entries[len(entries)-1].Point, cu.log.last()
	entries = cu.log.lacking(entries)
	replaces := len(entries) > 0 && entries[0].Index <= last.Index
	if replaces && end.Term < last.Term && !cu.Notary.Trusted {
		return
	}
	if replaces && end.Term == last.Term {
		cu.election.leaveTerm(last.Term)
	}
	if end.Term > cu.term {
		cu.term, cu.vote = end.Term, 0
	}
	if len(entries) > 0 {
		cu.appendEntries(slices.Clone(entries), nil, end.Index)
	}
	cu.commits.commitTo(end.Index)
	if cu.raft != nil {
		cu.restartRaft()
	}
}
