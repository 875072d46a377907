package core

// This file checks an administrator's word on who forked the log, once the signatures that would prove it are lost.
//
// A seat that knows the liar releases an entry which two other parties lack (election_fork.go). Say that the
// administrator names an honest party. The true liar is then one of those two, and can deny an entry that it
// helped to certify. So the word counts only once the logs bear it out: the named party led the term in which
// this log ends, and two other parties hold other entries of that term. One of them is honest, so that leader
// gave out two histories.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// heedBlame bars the party that the administrator has named, once. AcceptLoss stands in for the logs' word.
func (el *election) heedBlame() {
	if el.Blame == "" || el.forks.barred[el.Blame] != 0 {
		return
	}
	if el.AcceptLoss || el.ledLast(el.Blame) && el.witnessesAgainst(el.Blame) >= 2 {
		el.Logger.Warn("taking the administrator's word on who forked the log", "party", el.Blame)
		el.forks.barred[el.Blame] = el.now + barredFor
	}
}

// ledLast reports whether a party, and no other, has a node that owns the term of this log's last entry.
func (el *election) ledLast(party string) (led bool) {
	owns := func(n ledger.Node) bool { return ledger.Owns(n.Name, el.log.last().Term) }
	for _, p := range el.known.Parties {
		if !slices.ContainsFunc(p.Nodes, owns) {
			continue
		}
		if p.ID != party {
			return false
		}
		led = true
	}
	return led
}

// witnessesAgainst counts the parties, but for this one and the accused, that are on another branch.
func (el *election) witnessesAgainst(accused string) int {
	parties := map[string]bool{}
	for _, p := range el.peers.contacts {
		if el.onOtherBranch(p) {
			parties[p.party] = true
		}
	}
	delete(parties, accused)
	delete(parties, el.peers.party)
	return len(parties)
}
