package core

// This file spares a provider the doubt (commit_settled.go) that a forged claim would bring.
//
// A lying leader gives one seat a claim in a rival's name, and falls silent. The seat drops it. If it then doubted that
// rival, one dead mirror there would keep the pool from certifying. A claim that is not signed moves no seat on any
// branch, so it needs no doubt. But the keys that judge a claim are those at its place in the log, which is dropped
// unapplied. So a claim counts as forged only if no unapplied entry could have changed its party's keys.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// withoutForged leaves out the moves that no branch can make.
func (cm *commitRule) withoutForged(moves []*wire.Doubt) []*wire.Doubt {
	switch {
	case cm.Rekeys == nil || !slices.ContainsFunc(moves, cm.unsigned):
		return moves
	case cm.catchUp.fetching || cm.nextRoster(cm.commit) != 0: // The machine may have other keys than the view by now.
		return moves
	}
	rekeyed := cm.Rekeys(cm.uncommittedChanges())
	return slices.DeleteFunc(moves, func(move *wire.Doubt) bool { return !slices.Contains(rekeyed, move.Party) && cm.unsigned(move) })
}

// unsigned reports whether a move is uncommitted, and its claim is not signed by the applied roster's key.
func (cm *commitRule) unsigned(move *wire.Doubt) bool {
	if move.Index <= cm.commit {
		return false
	}
	claim := ledger.ClaimIn(cm.log.at(move.Index))
	if party, _ := cm.view.Roster.Find(claim.Node); party == nil || party.ID != move.Party {
		return false
	}
	return cm.Notary.Signer(cm.view.Roster, cm.Notary.Claim(claim), claim.Node, claim.Signature) == ""
}

// uncommittedChanges returns the commands after the commit that could change the roster.
func (cm *commitRule) uncommittedChanges() (changes [][]byte) {
	for _, e := range cm.log.between(cm.commit, cm.log.last().Index) {
		var payload wire.Payload
		if e.Kind != ledger.KindPayload || payload.UnmarshalVT(e.Data) != nil {
			continue
		}
		for _, command := range payload.Batch.GetCommands() {
			if cm.ChangesRoster(command) {
				changes = append(changes, command)
			}
		}
	}
	return changes
}
