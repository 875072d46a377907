package undone

// This file makes sure that an authority or a provider learns when the pool undoes a restriction, a raw reservation, an import, terms or a pad.
//
// An authority is told `majority` of a restriction, and a fork then undoes it. The sky is open, and the restriction
// reads like one that never was. So the book notes each such answer before it is given. Once a fresh index lacks what
// a note says, that entry or set reads `undone` until its owner writes it again. A healthy pool writes no note.

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const answeredPrefix = "answered/"

// ErrEntryUndone takes the place of a plain 404 for an entry that a fork has taken away.
var ErrEntryUndone = fail.New(http.StatusNotFound, "undone",
	"the pool has undone this, since only a bare majority held it, and its sky is open; put it again if it is still needed")

// Subject is what a raw write is about: an entry, an authority's set of geozones, the terms of the provider's region, or one of its pads.
type Subject struct {
	Entry     index.ID `json:"entry,omitzero"`
	Authority string   `json:"authority,omitzero"`
	Set       string   `json:"set,omitzero"`
	Terms     bool     `json:"terms,omitzero"`
	// Pad is a pointer because any id will do for a pad, even zero.
	Pad *index.ID `json:"pad,omitzero"`
}

func (s Subject) noteName() string {
	if s.Terms {
		return answeredPrefix + "terms"
	}
	if s.Pad != nil {
		return answeredPadPrefix + s.Pad.String()
	}
	if s.Set != "" {
		return answeredPrefix + index.ImportedID(s.Authority, s.Set).String() + "/set"
	}
	return answeredPrefix + s.Entry.String()
}

// RawAnswer is what a raw write's owner is told.
type RawAnswer struct {
	Subject
	// Place is the entry's cursor, the set's edition, or the Seq at which a pad was seen. Terms have none.
	Place uint64 `json:"place"`
	// Token and Expires are those of a live entry, and zero for one that was removed. A pad's Token is all that it says.
	Token   string `json:"token,omitzero"`
	Expires int64  `json:"expires,omitzero"`
	// ZoneOf is the set of an entry that was imported.
	ZoneOf string `json:"zone_of,omitzero"`
	// Closures are those of the terms.
	Closures []index.Closure `json:"closures,omitempty"`
}

// AnswerOf returns the answer that shows a version of a raw entry.
func AnswerOf(e *index.Entry) RawAnswer {
	answer := RawAnswer{Subject: Subject{Entry: e.ID, Authority: e.Authority}, Place: records.DecidedAt(e), ZoneOf: e.Set()}
	if !e.State.Closed() {
		answer.Token, answer.Expires = e.Token.String(), e.Expires
	}
	return answer
}

// answerNote is the last `majority` answer about a subject.
type answerNote struct {
	RawAnswer
	// Basis names the branch that had it.
	Basis  attempts.Basis `json:"basis"`
	Undone bool           `json:"undone,omitzero"`
	// stored is the note as it was read, or nil if there is none.
	stored []byte
}

// RawAnswers keeps those notes, for one request or duty.
type RawAnswers struct{ h Lineage }

// RawAnswers returns the keeper for what is seen in this lineage.
func (h Lineage) RawAnswers() RawAnswers { return RawAnswers{h} }

// Tell comes before an answer to a write that states the whole of its subject. It lifts any flag.
func (r RawAnswers) Tell(ctx context.Context, answer RawAnswer, certified bool) error {
	k := r.h.k
	if k.book.PoolVersion() < 5 {
		return nil
	}
	wait := attempts.DutyTimeout
	removes := answer.Token == "" && (answer.Entry != index.ID{} || answer.Pad != nil)
	if removes { // It can do without the book, since to undo it only holds more sky.
		wait = book.OptionalWait
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	err := book.ErrCondition
	for errors.Is(err, book.ErrCondition) {
		err = r.tellOnce(ctx, answer, certified)
	}
	if err != nil && !removes {
		return fail.UnknownOutcome()
	}
	return nil
}

func (r RawAnswers) tellOnce(ctx context.Context, answer RawAnswer, certified bool) error {
	k := r.h.k
	was, err := r.read(answer.Subject)
	if err != nil || was.stored == nil && certified {
		return err
	}
	note := answerNote{RawAnswer: answer, Basis: attempts.BasisAt(k.log, k.index.Seq()), stored: was.stored}
	if was.stored != nil {
		overtaken := !answer.Terms && was.Place >= answer.Place && r.stands(was)
		if !r.shows(answer) || overtaken { // This may be the repeat of an older call.
			return nil
		}
	}
	if certified {
		return r.drop(ctx, was)
	}
	return r.put(ctx, note)
}

// Undone reports whether the pool has undone the last answer about a subject.
func (r RawAnswers) Undone(ctx context.Context, subject Subject) (bool, error) {
	note, err := r.read(subject)
	if err != nil {
		return false, fail.Unavailable(fail.TheBook, err)
	}
	return r.isUndone(ctx, note)
}

func (r RawAnswers) isUndone(ctx context.Context, note answerNote) (bool, error) {
	if note.stored == nil || r.stands(note) {
		return false, nil
	}
	if err := r.h.k.logs.Fresh(ctx); err != nil { // The note may be newer than the local index.
		return false, err
	}
	undone := !r.stands(note)
	if r.h.Ended() {
		return false, fail.Unavailable(fail.ThePool, ErrIndexReplaced)
	}
	return undone, nil
}

// shows reports whether the local index holds just what an answer says.
func (r RawAnswers) shows(answer RawAnswer) bool {
	x := r.h.k.index
	if answer.Terms {
		return slices.Equal(x.Terms(r.h.k.id), answer.Closures)
	}
	if answer.Pad != nil {
		return r.h.k.padAnswer(*answer.Pad).Token == answer.Token
	}
	if answer.Set != "" {
		return x.SetEdition(answer.Authority, answer.Set).Since == answer.Place
	}
	if e := x.Get(answer.Entry); e != nil {
		return e.Token.String() == answer.Token
	}
	return answer.Token == ""
}

// stands reports whether the local index holds what a note says, or what has followed from it.
func (r RawAnswers) stands(note answerNote) bool {
	k := r.h.k
	switch seq := note.Basis.Seq(); {
	case r.shows(note.RawAnswer):
		return true
	case seq > k.index.Seq():
		return false
	case attempts.BasisAt(k.log, seq) != 0:
		return attempts.BasisAt(k.log, seq) == note.Basis
	}
	return !note.Undone && r.hasMovedOn(note)
}

// hasMovedOn is for a node that has forgotten the log's hash at an answer. It reports whether something later explains why that does not show.
func (r RawAnswers) hasMovedOn(answer answerNote) bool {
	k := r.h.k
	if answer.Terms || answer.Pad != nil { // A later answer would have replaced the note.
		return false
	}
	if answer.Set != "" {
		return k.index.SetEdition(answer.Authority, answer.Set).Since > answer.Place
	}
	if e := k.index.Get(answer.Entry); e != nil {
		return e.Granted > answer.Place
	}
	if answer.ZoneOf != "" && k.index.SetEdition(answer.Authority, answer.ZoneOf).Since > answer.Basis.Seq() {
		return true // An import lifts a zone with no note of its removal.
	}
	removed := k.provider.Removed(answer.Entry)
	return answer.Expires <= k.index.Now() || removed != nil && removed.Cursor >= answer.Place
}

func (r RawAnswers) read(subject Subject) (answerNote, error) {
	value, found, err := r.h.k.book.Get(records.NoteKey(subject.noteName()))
	if !found {
		return answerNote{}, err
	}
	return decodeAnswer(value)
}

func decodeAnswer(value []byte) (answerNote, error) {
	note := answerNote{stored: slices.Clone(value)}
	err := json.Unmarshal(value, &note)
	return note, err
}

// records returns those that save a note at a time of the pool.
func (note answerNote) records(now int64) []book.Put {
	value, _ := json.Marshal(note)     // It cannot fail.
	if note.Terms || note.Pad != nil { // These never expire, so nor do their notes.
		return []book.Put{{Key: records.NoteKey(note.noteName()), Value: value}}
	}
	return records.Note(note.noteName(), value, now)
}

func (r RawAnswers) put(ctx context.Context, note answerNote) error {
	return r.replace(ctx, note, book.Txn{Puts: note.records(r.h.k.index.Present())})
}

func (r RawAnswers) drop(ctx context.Context, note answerNote) error {
	return r.replace(ctx, note, book.Txn{Deletes: []string{records.NoteKey(note.noteName())}})
}

// replace applies txn, if the book still has the note that was read and the lineage has not ended.
func (r RawAnswers) replace(ctx context.Context, read answerNote, txn book.Txn) error {
	if r.h.Ended() {
		return ErrIndexReplaced
	}
	txn.Urgent, txn.Conditions = true, []book.Condition{book.Unchanged(records.NoteKey(read.noteName()), read.stored)}
	return r.h.k.book.Do(ctx, txn)
}

// RawReviewer returns a duty that passes over the notes. It logs and marks each loss, and drops each note that is certified.
// While the pool cannot certify, it passes over them only once in each lineage.
func (k *Keeper) RawReviewer() attempts.Step {
	var reviewed, begun Lineage
	after := ""
	return func(ctx context.Context) (bool, error) {
		r, seen := k.Lineage().RawAnswers(), k.index.Seq()
		certified := k.log.IsCertified(math.MaxUint64)
		if after == "" {
			begun = r.h
		}
		if !certified && reviewed == r.h {
			return false, nil
		}
		note, key, err := r.next(after)
		if err != nil {
			return false, err
		} else if key == "" {
			after, reviewed = "", begun
			return false, nil
		}
		switch undone, failure := r.isUndone(ctx, note); {
		case failure != nil:
			return false, failure
		case undone && !note.Undone:
			k.logger.Warn("the pool has undone a restriction, a raw reservation, an import, terms or a pad",
				"reservation", note.Entry, "authority", note.Authority, "set", note.Set, "terms", note.Terms, "pad", note.Pad)
			note.Undone = true
			err = r.put(ctx, note)
		case !undone && certified && note.Basis.Seq() <= seen:
			err = r.drop(ctx, note)
		}
		if err != nil && !errors.Is(err, book.ErrCondition) {
			return false, err
		}
		after = key
		return true, nil
	}
}

// next returns the first note whose key is after another, or no key.
func (r RawAnswers) next(after string) (note answerNote, key string, err error) {
	notes := book.Prefix(records.NoteKey(answeredPrefix))
	var damage error
	err = r.h.k.book.Scan(notes.After(max(after, notes.Start)), func(found string, value []byte) bool {
		key = found
		note, damage = decodeAnswer(value)
		return false
	})
	return note, key, errors.Join(err, damage)
}
