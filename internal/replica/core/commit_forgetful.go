package core

// This file says when a provider's word that its seat has one holder may be false (commit_certify.go).
//
// A node whose disk is not proved may have forgotten a promise, or a seat that it took on another
// branch. After a change of roster, a sibling that has left may be voting on. Either makes a node forgetful,
// and its provider with it. That ends once every such branch is dead:
//
//   - A read round has since been proved with a seat to spare. So an honest seat has answered that held
//     any committed move, and its log has that move or an entry in its place.
//   - The log is certified as far as that round, and so is the id with which the provider now votes.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/wire"
)

type memory struct {
	// soundIn is the version of the roster, plus one, under which this node is not forgetful, or zero.
	soundIn uint64
	// Rounds count from round on, while the roster has this version.
	roster, round uint64
	covered       uint64 // the entry that proved the first of those with a seat to spare, or zero
}

func (cm *commitRule) forgetful() bool { return cm.memory.soundIn != cm.known.Version+1 }

// forgetfulParty is for a seat, which hears all its siblings. One that it does not hear gives no word at all.
func (cm *commitRule) forgetfulParty() bool {
	return cm.forgetful() || slices.ContainsFunc(cm.peers.list, func(p *peer) bool { return p.party == cm.peers.party && p.status.GetForgetful() })
}

// noteSparedRound takes a round that was proved with a seat to spare, once the log had reached an index.
func (cm *commitRule) noteSparedRound(round, index uint64) {
	if m := &cm.memory; m.covered == 0 && round >= m.round {
		m.covered = index
	}
}

func (cm *commitRule) advanceMemory() {
	m := &cm.memory
	if cm.Notary.Trusted || !cm.forgetful() {
		return
	}
	if m.round == 0 || m.roster != cm.known.Version || m.soundIn != 0 {
		*m = memory{roster: cm.known.Version, round: cm.reads.round + 1}
	}
	seat := cm.view.Seats.OfParty(cm.peers.party)
	votes := cm.valueAt(seat, 1, func(*peer) uint64 { return 1 }) == 1
	if m.covered != 0 && cm.certified >= max(m.covered, cm.view.Seats.At) && cm.certifiedID(seat.Member) && votes {
		m.soundIn = cm.known.Version + 1
		cm.write(Write{})
		cm.oweEveryone()
	}
}

func (cm *commitRule) describeMemory(p *peer, s *wire.Status) {
	s.Forgetful = !cm.Notary.Trusted && (cm.forgetful() || p.party != cm.peers.party && cm.forgetfulParty())
}
