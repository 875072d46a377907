package core

// This file has the nodes of one owner compare their states. They sign nothing and wait for
// nobody, so each only tells the others what its state was at each checkpoint.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// tellSiblings sends this node's statement, and compares it with those that came before it was made.
func (cu *catchUp) tellSiblings(own *wire.Certificate) {
	if !hashed(own) || cu.replaying() {
		return
	}
	for _, p := range cu.peers.list {
		cu.sendCertificate(p, own)
	}
	for _, p := range cu.peers.list {
		cu.compareSibling(p)
	}
}

// hashed is false for a machine that has no hash to give, as when its storage has failed.
func hashed(statement *wire.Certificate) bool {
	return slices.ContainsFunc(statement.GetMachineHash(), func(b byte) bool { return b != 0 })
}

// compareSibling raises an alarm if a sibling's last statement contradicts this node's. If a
// majority make that statement, this node is the one at fault.
func (cu *catchUp) compareSibling(p *peer) {
	theirs := p.stated
	differs := slices.ContainsFunc(cu.checkpoint.own, func(own *wire.Certificate) bool {
		samePlace := ledger.PointOf(own.Point) == ledger.PointOf(theirs.GetPoint())
		return samePlace && hashed(own) && !bytes.Equal(own.MachineHash, theirs.MachineHash)
	})
	if !differs || !hashed(theirs) || cu.predatesVoid(theirs) {
		return
	}
	parties := map[string]bool{}
	for _, q := range cu.peers.list {
		if q.stated != nil && cu.Notary.Checkpoint(q.stated) == cu.Notary.Checkpoint(theirs) {
			parties[q.party] = true
		}
	}
	if len(parties) >= ledger.Majority(len(cu.known.Parties)) {
		cu.diverged(theirs)
		return
	}
	cu.alarm(Alarm{Kind: AlarmConflict, Party: p.party, Message: fmt.Sprintf("%s has a different state at entry %d", p.name, theirs.Point.Index)})
}
