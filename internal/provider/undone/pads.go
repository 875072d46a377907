package undone

// This file makes sure that a provider learns when the pool undoes the registration or the removal of a pad.
// Its notes are those of raw.go.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const answeredPadPrefix = answeredPrefix + "pad/"

// padAnswer returns what the local index holds of one of the provider's pads.
func (k *Keeper) padAnswer(id index.ID) RawAnswer {
	answer, pads := RawAnswer{Subject: Subject{Pad: &id}, Place: k.index.Seq()}, k.index.Pads()
	if at := slices.IndexFunc(pads, func(p *index.Pad) bool { return p.ID == id && p.Owner == k.id }); at >= 0 {
		pad, v := pads[at], pads[at].Space.Volume(0)
		answer.Token = fmt.Sprint(v.Center.Lng, v.Center.Lat, v.RadiusM, v.FloorM, v.CeilingM, pad.Guests, pad.Group)
	}
	return answer
}

// TellPad comes before the answer to a pad's registration or removal, and reports whether that is certified. It lifts any flag.
func (r RawAnswers) TellPad(ctx context.Context, id index.ID) (certified bool, err error) {
	answer := r.h.k.padAnswer(id)
	certified, err = r.h.AllCertified()
	if err != nil || r.h.k.book.PoolVersion() < 7 { // An earlier release would take the note for an entry's.
		return certified, err
	}
	return certified, r.Tell(ctx, answer, certified)
}

// UndonePads returns the ids of the provider's pads whose last answer the pool has undone.
func (r RawAnswers) UndonePads(ctx context.Context) (ids []string, err error) {
	var notes []answerNote
	var damage error
	err = r.h.k.book.Scan(book.Prefix(records.NoteKey(answeredPadPrefix)), func(_ string, value []byte) bool {
		var note answerNote
		note, damage = decodeAnswer(value)
		notes = append(notes, note)
		return damage == nil
	})
	if err = errors.Join(err, damage); err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	for _, note := range notes {
		switch isUndone, err := r.isUndone(ctx, note); {
		case err != nil:
			return nil, err
		case isUndone:
			ids = append(ids, note.Pad.String())
		}
	}
	return ids, nil
}
