package core

// This file takes the lead from a node that cannot do the work which its owner gives to the leader,
// as when a book's leader is cut off from the pool. Only one owner's nodes are believed about that.
// While none is fit, an unfit one leads.

import (
	"slices"
	"time"
)

// unfitFor outlasts the moment in which siblings learn, one after another, of an outage that they share.
const unfitFor = 3 * time.Second

type fitness struct {
	unfit bool
	aptAt time.Duration // when this node last did not lead in place of a fitter one
}

func (el *election) setFit(fit bool) { el.fitness.unfit = !fit }

// outdone reports whether this node is unfit, and hears a seat that is not.
func (el *election) outdone() bool {
	return el.fitness.unfit && el.Notary.Trusted && slices.ContainsFunc(el.peers.contacts, func(p *peer) bool {
		return el.alive(p) && p.status.GetMember() != 0 && !p.status.Unfit && !p.status.Leaving
	})
}

// standsAside lets a fitter or steadier seat have its turn first. It may be unable to win, so that is brief.
func (el *election) standsAside() bool {
	return el.now-el.lostAt < 2*el.timing.timeout && (el.outdone() || el.stallsAmongSteady())
}

func (el *election) beatFitness() {
	if !el.leading() || !el.outdone() {
		el.fitness.aptAt = el.now
	} else if el.now-el.fitness.aptAt > unfitFor {
		el.resign("it cannot do the leader's work, and another can")
	}
}
