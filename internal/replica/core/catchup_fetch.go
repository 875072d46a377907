package core

// This file takes a snapshot in place of entries that a peer no longer has.
//
// A rival's snapshot cannot be checked until its end, and meanwhile this node neither
// votes nor applies. So rivals send in turns. What a turn brought is kept for that party's
// next, and the party sits out for as long as it took. A snapshot that needs several
// turns alternates between two parties, of which at most one is lying.

import (
	"errors"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// Turn returns one turn at a rival's snapshot.
func Turn(peer, party string) Fetch {
	return Fetch{Peer: peer, Party: party, Within: 10 * time.Second, MaxBytes: 512 << 20}
}

// fetches is the record of attempts since the last that succeeded.
type fetches struct {
	startedAt time.Duration
	paused    *peer // the last whose turn ended part of the way through
	// known is the roster version that this node knew when the last attempt began. unsigned is the
	// newest version under which a snapshot was refused for its signatures.
	known, unsigned uint64
}

func (cu *catchUp) fetchFailed(from *peer, err error) {
	f := &cu.fetches
	from.limits.fetchAfter = cu.now + (cu.now - f.startedAt)
	if !errors.Is(err, ErrUnfinished) {
		return
	}
	if next := f.paused; next != nil && next.party != from.party {
		next.limits.fetchAfter = 0
		cu.follow(next)
	}
	f.paused = from
}

func (cu *catchUp) serveSnapshot(to string) (rival string, done func()) {
	const ownStreams = 4
	p := cu.peers.byName[to]
	if p == nil || p.limits.snapshots >= ownStreams || (p.limits.snapshots > 0 && p.party != cu.peers.party) {
		return "", nil
	}
	if !cu.trusts(p) {
		rival = p.party
	}
	l := p.limits
	l.snapshots++
	return rival, func() { l.snapshots-- }
}

// fetchSnapshot asks for a snapshot in place of entries that a peer no longer has.
func (cu *catchUp) fetchSnapshot(from *peer) {
	// A snapshot must not overtake a write. Left stuck, this node soon asks again.
	if cu.now-cu.fetches.startedAt < cu.timing.timeout || len(cu.writer.pending) > 0 {
		return
	}
	if !cu.Notary.Trusted && max(from.commit.Term, from.held.Term) < cu.log.last().Term {
		return // This node's later term may have undone it.
	}
	if !cu.trusts(from) && (cu.now < from.limits.fetchAfter || cu.levelWithMajority()) {
		return
	}
	if from.party != cu.peers.party && !cu.Notary.Trusted && cu.leavesFetchToSibling() {
		return
	}
	if cu.commits.doubtEveryMove() {
		cu.write(Write{Sync: true})
		return
	}
	cu.fetching = true
	fetch := Fetch{Peer: from.name}
	if !cu.trusts(from) {
		fetch = Turn(from.name, from.party)
		if !cu.onlyWitness(from) {
			fetch.Signers = cu.known
		}
	}
	fetch.After, cu.out.Fetch = cu.commit, &fetch
	cu.fetches.startedAt, cu.fetches.known = cu.now, cu.known.Version
	cu.restartRaft()
}

// levelWithMajority reports whether a majority of seats have committed no more
// than this node, so that they cannot have signed a later snapshot. One of them may
// be lying, so two rivals that are ahead outweigh them.
func (cu *catchUp) levelWithMajority() bool {
	if cu.commits.believed(func(p *peer) uint64 { return one(!cu.trusts(p) && p.commit.Index > cu.commit) }) == 1 {
		return false
	}
	return cu.quorum(ledger.Majority, 1, func(p *peer) uint64 {
		if cu.alive(p) && p.commit.Index <= cu.commit {
			return 1
		}
		return 0
	}) == 1
}

// The ways in which a fetched snapshot is refused. Nothing has changed.
var (
	// ErrDoctored means that its content is not what its certificate states.
	ErrDoctored = errors.New("the snapshot does not match its certificate")
	// ErrUnsigned means that a majority did not sign it with the keys that this
	// node knows. An honest peer's can be from before or after a change of roster.
	ErrUnsigned = errors.New("the snapshot lacks a majority's signatures")
	// ErrUnfinished means that a turn ended before it did.
	ErrUnfinished = errors.New("the snapshot's transfer is unfinished")
)

func (cu *catchUp) onFetched(view *ledger.View, err error) {
	cu.fetching = false
	if err != nil {
		// Among one owner's nodes a bad snapshot means a bad disk, which its own node finds and reports.
		if errors.Is(err, ErrDoctored) && !cu.Notary.Trusted {
			cu.alarm(Alarm{Kind: AlarmBadSnapshot, Party: cu.source.party, Message: cu.source.name + " served a snapshot that does not match a majority's signatures"})
		} else if errors.Is(err, ErrUnsigned) {
			cu.fetches.unsigned = max(cu.fetches.unsigned, cu.fetches.known)
			cu.alarm(Alarm{Kind: AlarmBadSnapshot, Message: "a snapshot from " + cu.source.name +
				" is forged or signed under another charter; if this lasts, give this node the newest charter.json"})
		}
		cu.fetchFailed(cu.source, err)
		return
	}
	if cu.fetches.unsigned != 0 && cu.fetches.unsigned < view.Roster.Version { // this node's keys were out of date
		cu.alarms = slices.DeleteFunc(cu.alarms, func(a Alarm) bool { return a.Kind == AlarmBadSnapshot && a.Party == "" })
	}
	cu.fetches = fetches{}
	at := view.Applied
	if at.Term > cu.term {
		cu.term, cu.vote = at.Term, 0
	}
	if last := cu.log.last(); !cu.log.has(at) && !cu.Notary.Trusted {
		// Nothing shows whether the snapshot follows from this log, or is of another branch.
		if cu.certified < cu.commit {
			cu.out.Undone = true
			cu.order.abandon()
		}
		if at.Term < last.Term && cu.seating.recovery.floor.Before(last) {
			cu.seating.gaveUpLog(last, last.Term)
		}
		if at.Term == last.Term && cu.certified < last.Index && cu.seating.keepsID() && cu.term == at.Term {
			cu.term, cu.vote = at.Term+1, 0 // It must not acknowledge two branches of one term.
		}
	}
	for _, p := range cu.peers.list {
		p.clash = clash{}
	}
	cu.restored, cu.hasFallback = at.Index, false
	cu.commits.skipTo(at.Index)
	cu.advanced()
	cu.order.missedEntries()
	if !cu.log.has(at) {
		cu.log.reset(at)
		// Writes under way describe the old log. The snapshot is on disk already.
		cu.writer.held, cu.writer.written = at, at.Index
		for i := range cu.writer.pending {
			cu.writer.pending[i].last = at
		}
		cu.write(Write{Restart: true, RestartAfter: at.Index, Sync: true})
	}
	cu.raft = nil
	cu.setView(*view)
	cu.commits.notePosition()
	cu.restartRaft()
	for _, cmd := range cu.order.takeOvertaken() {
		cu.order.finish(cmd, nil, ErrUnknown)
	}
	cu.follow(cu.source)
}
