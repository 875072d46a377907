package core

// This file takes the seat from a party that has long been silent, so that the others can
// recover from a power cut without it (absent.go).
//
// The seat moves to a member id that no node holds. It still counts as one of the seats, and
// one that is down, so no quorum shrinks. The party returns by an ordinary claim, which a
// majority must commit without it.
//
// Each seat sends the leader its signed word that it hears no node of that party. The entry
// carries as many as it takes to certify, so a leader cannot unseat a rival that others hear.
// A seat signs only once it has synced the move before, since a vacancy has no new holder to remember that.

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// vacateAfter outlasts a restart, and the gap between an idle mirror's messages.
const vacateAfter = linkEvery + time.Second

type vacancy struct {
	listeningSince time.Duration // since when this node has been a voter in touch with a majority
	signedAt       time.Duration
	// words holds, at the leader, each party's latest word.
	words map[string]*wire.Claim
}

// absentee returns the first party with a seat of which nothing has long been heard, or "".
func (c *Core) absentee() string {
	for _, seat := range c.view.Seats.Current {
		heard := slices.ContainsFunc(c.peers.list, func(p *peer) bool { return p.party == seat.Party && c.now-p.spokeAt < vacateAfter })
		if !heard && seat.Party != c.peers.party && c.view.Roster.Has(seat.Party) {
			return seat.Party
		}
	}
	return ""
}

func (c *Core) beatVacancy() {
	v := &c.vacancy
	if !c.counts() || v.listeningSince == 0 || !c.caughtUp() {
		v.listeningSince = c.now
	}
	if c.Notary.Trusted || c.now-v.listeningSince < vacateAfter || !c.led() || !c.view.Seats.MayVacate() || !c.every(&v.signedAt, c.timing.timeout) {
		return
	}
	if c.writer.held.Index < c.view.Seats.At {
		return
	}
	word := &wire.Claim{Node: c.Notary.Node, Vacates: c.absentee(), SeatsAt: c.view.Seats.At}
	if word.Vacates == "" {
		v.words = nil
		return
	}
	word.Signature = c.Notary.Sign(c.Notary.Vacancy(word)).Signature
	if c.leading() {
		c.keepWord(c.peers.party, word)
		c.proposeVacancy(word.Vacates)
		return
	}
	c.envelope(c.election.leader, 0).Absence = word
}

// onAbsence takes a peer's word that a party is silent. Its signature is checked only when there are enough.
func (c *Core) onAbsence(p *peer, word *wire.Claim) {
	if c.leading() && c.view.Roster.Has(word.Vacates) && len(word.Signature) <= ed25519.SignatureSize {
		c.keepWord(p.party, &wire.Claim{Node: p.name, Vacates: word.Vacates, SeatsAt: word.SeatsAt, Signature: slices.Clone(word.Signature)})
	}
}

func (c *Core) keepWord(party string, word *wire.Claim) {
	if c.vacancy.words == nil {
		c.vacancy.words = map[string]*wire.Claim{}
	}
	c.vacancy.words[party] = word
}

func (c *Core) proposeVacancy(absentee string) {
	seats := c.view.Seats
	claim := &wire.Claim{Vacates: absentee, SeatsAt: seats.At}
	for _, seat := range seats.Current {
		word := c.vacancy.words[seat.Party]
		if word.GetVacates() == absentee && word.SeatsAt == seats.At {
			claim.Witnesses = append(claim.Witnesses, &wire.Signature{Node: word.Node, Signature: word.Signature})
		}
	}
	if !c.seatsMoving() && seats.Vacates(claim, c.view.Roster, c.Notary) && c.canSpare(nil, absentee) {
		c.Logger.Info("vacating the seat of a silent provider", "provider", absentee)
		c.proposeSeats(ledger.Encode(claim))
	}
}
