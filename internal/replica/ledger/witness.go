package ledger

// This file is the pool's part as witness for each party's book. core/holders.go is the book's part.
//
// The pool keeps a few numbers for each party, which only that party's nodes can change, and
// which mean nothing to the machine. They travel as a command that the ledger applies itself.

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/wire"
)

// petitionTag starts no command of any machine's.
const petitionTag = "\xff\x00airpact witness\x00"

const (
	// BookSeats is the most holders that a book has.
	BookSeats = 3
	// EraTerms is more terms than a book can use up between two recoveries.
	EraTerms = 1 << 32
	// keptRecoveries is more nodes than a provider has at one time.
	keptRecoveries = 32
	// petitionWork is what a petition counts for in its party's share of the log. It is far more than one takes.
	petitionWork     = 100 * time.Microsecond
	maxPetitionBytes = 128
)

// ErrBadPetition is the result of a petition that is malformed, or is for a book that has been replaced.
var ErrBadPetition = errors.New("the petition is malformed, or is for an earlier book")

// PetitionCommand returns the command for a petition. Its result is the party's *wire.Holding, or ErrBadPetition.
func PetitionCommand(p *wire.Petition) []byte { return append([]byte(petitionTag), Encode(p)...) }

// petition is such a command, prepared. It is empty if that was malformed.
type petition struct{ *wire.Petition }

// PetitionIn returns the petition in a command, or nil.
func PetitionIn(command []byte) *wire.Petition {
	data, tagged := bytes.CutPrefix(command, []byte(petitionTag))
	p := &wire.Petition{}
	if !tagged || len(data) > maxPetitionBytes || p.UnmarshalVT(data) != nil || len(p.Holders) > BookSeats {
		return nil
	}
	return p
}

func (l *Ledger) prepareCommand(party string, command []byte) any {
	if !bytes.HasPrefix(command, []byte(petitionTag)) {
		return l.machine.Prepare(party, command)
	}
	return petition{PetitionIn(command)}
}

func (l *Ledger) applyCommand(party string, prepared any) any {
	p, isPetition := prepared.(petition)
	if !isPetition {
		return l.machine.Apply(party, prepared)
	}
	if p.Petition == nil || p.Book < l.holdings[party].GetBook() {
		return ErrBadPetition
	}
	next := Witness(l.holdings[party], p.Petition)
	next.Party, l.holdings[party] = party, next
	return next
}

// Witness returns what the pool holds after a petition. It leaves old, which may be nil, as it was.
func Witness(old *wire.Holding, p *wire.Petition) *wire.Holding {
	if old == nil || old.Book != p.Book {
		old = &wire.Holding{}
	}
	h := &wire.Holding{Book: p.Book, Term: old.Term, Serial: old.Serial, Led: old.Led, Holders: old.Holders, Recoveries: old.Recoveries}
	switch {
	case p.Recovers != 0:
		h.Term, h.Serial = max(h.Term, p.Term)+EraTerms, 0
		others := slices.DeleteFunc(slices.Clone(h.Recoveries), func(r *wire.Recovery) bool { return r.Node == p.Recovers })
		h.Recoveries = slices.Concat(others[max(0, len(others)+1-keptRecoveries):], []*wire.Recovery{{Node: p.Recovers, Term: h.Term}})
	case p.Serial == 0: // It only asks.
	case p.Term > h.Term, p.Term == h.Term && p.Serial > h.Serial:
		h.Term, h.Serial, h.Led, h.Holders = p.Term, p.Serial, p.Term, p.Holders
	}
	return h
}

// forgetRemovedBooks keeps the state bounded by the roster.
func (l *Ledger) forgetRemovedBooks() {
	maps.DeleteFunc(l.holdings, func(party string, _ *wire.Holding) bool { return !l.roster.Load().Has(party) })
}

func (l *Ledger) sortedHoldings() (all []*wire.Holding) {
	for _, party := range slices.Sorted(maps.Keys(l.holdings)) {
		all = append(all, l.holdings[party])
	}
	return all
}

func (l *Ledger) restoreHoldings(all []*wire.Holding) {
	clear(l.holdings)
	for _, h := range all {
		l.holdings[h.GetParty()] = h
	}
}
