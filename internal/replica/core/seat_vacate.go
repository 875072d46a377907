package core

// This file takes the seat from a party that has long been silent, so that the others can
// recover from a power cut without it (seat_absent.go).
//
// The seat moves to a member id that no node holds. It still counts as one of the seats, and
// one that is down, so no quorum shrinks. The party returns by an ordinary claim, which a
// majority must commit without it.
//
// Each seat sends the leader its signed word that it hears no node of that party. The entry
// carries as many as it takes to certify, so a leader cannot unseat a rival that others hear.
// A seat signs only once it has synced the move before, since a vacancy has no new holder to remember that.

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// VacateAfter outlasts a reboot or an upgrade, since a party that has lost its seat cannot help a bare majority to resume.
const VacateAfter = 3 * time.Minute

func (st *seating) vacateAfter() time.Duration { return cmp.Or(st.VacateAfter, VacateAfter) }

type vacancy struct {
	listeningSince time.Duration // since when this node has been a voter in touch with a majority
	signedAt       time.Duration
	// words holds, at the leader, each party's latest word.
	words map[string]*wire.Claim
}

// absentee returns the first party with a seat of which nothing has long been heard, or "".
func (st *seating) absentee() string {
	for _, seat := range st.view.Seats.Current {
		heard := slices.ContainsFunc(st.peers.list, func(p *peer) bool { return p.party == seat.Party && st.now-p.spokeAt < st.vacateAfter() })
		if !heard && seat.Party != st.peers.party && st.view.Roster.Has(seat.Party) {
			return seat.Party
		}
	}
	return ""
}

func (st *seating) beatVacancy() {
	v := &st.vacancy
	// An election is too short to start the minutes again, or a busy pool might never vacate a seat.
	if !st.counts() || v.listeningSince == 0 || st.now-st.reads.answeredAt > linkEvery {
		v.listeningSince = st.now
	}
	if st.Notary.Trusted || st.now-v.listeningSince < st.vacateAfter() || !st.election.led() || !st.view.Seats.MayVacate() || !st.every(&v.signedAt, st.timing.timeout) {
		return
	}
	if st.writer.held.Index < st.view.Seats.At || !st.reads.caughtUp() {
		return
	}
	word := &wire.Claim{Node: st.Notary.Node, Vacates: st.absentee(), SeatsAt: st.view.Seats.At}
	if word.Vacates == "" {
		v.words = nil
		return
	}
	word.Signature = st.Notary.Sign(st.Notary.Vacancy(word)).Signature
	if st.leading() {
		st.keepWord(st.peers.party, word)
		st.proposeVacancy(word.Vacates)
		return
	}
	st.envelope(st.election.leader, 0).Absence = word
}

// onAbsence takes a peer's word that a party is silent. Its signature is checked only when there are enough.
func (st *seating) onAbsence(p *peer, word *wire.Claim) {
	if st.leading() && st.view.Roster.Has(word.Vacates) && len(word.Signature) <= ed25519.SignatureSize {
		st.keepWord(p.party, &wire.Claim{Node: p.name, Vacates: word.Vacates, SeatsAt: word.SeatsAt, Signature: slices.Clone(word.Signature)})
	}
}

func (st *seating) keepWord(party string, word *wire.Claim) {
	if st.vacancy.words == nil {
		st.vacancy.words = map[string]*wire.Claim{}
	}
	st.vacancy.words[party] = word
}

func (st *seating) proposeVacancy(absentee string) {
	seats := st.view.Seats
	claim := &wire.Claim{Vacates: absentee, SeatsAt: seats.At}
	for _, seat := range seats.Current {
		word := st.vacancy.words[seat.Party]
		if word.GetVacates() == absentee && word.SeatsAt == seats.At {
			claim.Witnesses = append(claim.Witnesses, &wire.Signature{Node: word.Node, Signature: word.Signature})
		}
	}
	if !st.seatsMoving() && seats.Vacates(claim, st.view.Roster, st.Notary) && st.canSpare(nil, absentee) {
		st.Logger.Info("vacating the seat of a silent provider", "provider", absentee)
		st.proposeSeats(ledger.Encode(claim))
	}
}
