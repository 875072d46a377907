package core

// This file finds a second certified history where the entries that would show it have left memory.
// Only faults beyond the budget make one, such as most disks being put back to old copies.
//
// Each status names the term of its sender's last certified entry, and the hash of that term's first
// entry. Each node remembers how its log's terms began (ledger.Terms). The node with the longer history
// compares the two, and tells the other. Every start of a leader begins a term, so histories that part
// differ in these. If they part before any term that the peers remember, those can only say that they cannot tell.

import (
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// reign names one leader's stretch of one history. Either part is zero if it is not known.
type reign struct {
	term    uint64
	opening uint64 // from the chain of its first entry
}

func (r reign) differs(other reign) bool {
	return r.term != 0 && other.term != 0 && (r.term != other.term || r.opening != 0 && other.opening != 0 && r.opening != other.opening)
}

// certifiedReign returns that of a certified entry, or zero if this node cannot tell or has not certified it.
func (cu *catchUp) certifiedReign(index uint64) reign {
	if index > cu.certified || cu.commits.sole() { // What one seat commits can be lost until it is copied.
		return reign{}
	}
	first := cu.view.Terms.At(index)
	if point, inMemory := cu.log.point(index); inMemory && point.Term != first.Term {
		return reign{term: point.Term}
	}
	return reign{term: first.Term, opening: first.ShortChain()}
}

// disowns reports whether a peer's last certified entry cannot be in one log with this node's.
func (cu *catchUp) disowns(p *peer) bool {
	theirs, index := reign{p.status.GetCertifiedTerm(), p.status.GetCertifiedOpening()}, p.status.GetCertified()
	mine := cu.certifiedReign(min(index, cu.certified))
	return mine.differs(theirs) && (index <= cu.certified || theirs.term <= mine.term)
}

func (cu *catchUp) describeHistory(p *peer, s *wire.Status) {
	mine := cu.certifiedReign(cu.certified)
	s.CertifiedTerm, s.CertifiedOpening = mine.term, mine.opening
	if cu.disowns(p) {
		s.Disowns, s.DisownsOpening = &wire.Point{Term: p.status.CertifiedTerm, Index: p.status.Certified}, p.status.CertifiedOpening
	}
}

// compareHistory takes a peer's status. What that disowns may be from an earlier start of this node's.
func (cu *catchUp) compareHistory(p *peer) {
	disowned := ledger.PointOf(p.status.Disowns)
	if cu.disowns(p) || disowned.Term != 0 && cu.certifiedReign(disowned.Index) == (reign{disowned.Term, p.status.DisownsOpening}) {
		p.clash.certified = true
		cu.onOtherHistory(p, min(cu.certified, p.status.Certified))
	}
	// A pool that has forfeited the tier certifies nothing for good, so the peer must be behind in its commits too.
	if p.status.CertifiedTerm != 0 && cu.view.Terms.Forgets(p.commit.Index) {
		cu.alarm(Alarm{Kind: AlarmHistory, Party: p.party, Message: p.name +
			" is too many elections behind to tell whether it holds another history; if disks were put back since it last ran, what only it held is lost"})
	}
}
