package backup

// This file keeps a restore and the book's users apart. One record says which of them has the book,
// and each takes it by a transaction that fails if the other has.

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
)

// stateKey holds a state. It is among the records that describe this book's own nodes, which outlast a restore.
const stateKey = "g1b"

// stage is how far a book has come. These are the only changes:
//
//	waiting, filling or unused → filling   a restore begins, or begins again
//	filling → unused                       the restore ends
//	unused → used                          a caller writes
type stage string

const (
	// waiting is the first stage of a book that replaces a lost one. It is closed.
	waiting stage = "waiting"
	// filling is closed too. The book has any part of a backup.
	filling stage = "filling"
	// unused is open, and holds nothing that a restore would lose. It is the first stage of a new provider's book.
	unused stage = "unused"
	// used is open for good. A book that an earlier release began has no state, and is used.
	used stage = ""
)

var (
	// ErrClosed means that the book serves nobody until a restore has ended.
	ErrClosed = errors.New("the provider has lost its records, and serves nobody until its administrator has run 'airpact restore'")
	// ErrInUse means that the book has records which a restore would lose.
	ErrInUse = errors.New("the book is in use, and a restore would lose what it has been told, so it was not restored. " +
		"To give that up, empty every node's data folder, and run 'airpact charter found-book' first")
)

type state struct {
	Stage stage `json:"stage,omitempty"`
	// Attempt names the latest restore, so that any earlier one which still runs writes nothing more.
	Attempt string `json:"attempt,omitempty"`
	// Digest names the backup that filled the book, and Done is what its restore answered.
	Digest string          `json:"digest,omitempty"`
	Done   client.Restored `json:"done,omitzero"`

	// stored is the record that this was read from.
	stored []byte
}

func (s *state) closed() bool { return s.Stage == waiting || s.Stage == filling }

func (s *state) unchanged() book.Condition { return book.Unchanged(stateKey, s.stored) }

func (s *state) put() book.Put {
	s.stored, _ = json.Marshal(s) // It holds only strings and numbers.
	return book.Put{Key: stateKey, Value: s.stored}
}

// watched is the state in the local book, which may be stale.
type watched struct {
	state atomic.Pointer[state]
	era   atomic.Uint64
}

func (k *Keeper) readState() {
	stored, found, err := k.book.Get(stateKey)
	s := &state{stored: stored}
	if found {
		err = json.Unmarshal(stored, s)
	}
	if err != nil { // Nothing is known of the book, so it neither serves nor is replaced.
		s = &state{Stage: filling}
	}
	if was := k.state.Swap(s); was == nil || was.Attempt != s.Attempt || was.closed() != s.closed() {
		k.era.Add(1)
	}
}

// freshState returns a state that is no older than the call.
func (k *Keeper) freshState(ctx context.Context) (*state, error) {
	err := k.book.Barrier(ctx)
	return k.state.Load(), err
}

// First returns the state of a book that has no caller's records yet. replaces says that an earlier book was lost.
func First(replaces bool) book.Put {
	if replaces {
		return (&state{Stage: waiting}).put()
	}
	return (&state{Stage: unused}).put()
}

// Closed reports whether the local book waits for a restore to begin or to end.
func (k *Keeper) Closed() bool { return k.state.Load().closed() }

// Era is never 0, and changes whenever a restore begins or ends in the local book.
func (k *Keeper) Era() uint64 { return k.era.Load() }

// Use must come before a caller writes. No restore can begin after it has returned nil.
func (k *Keeper) Use(ctx context.Context) error {
	for {
		was := k.state.Load()
		switch {
		case was.Stage == used:
			return nil
		case was.closed():
			return ErrClosed
		}
		next := *was
		next.Stage = used
		err := k.book.Do(ctx, book.Txn{Conditions: []book.Condition{was.unchanged()}, Puts: []book.Put{next.put()}, Urgent: true})
		if !errors.Is(err, book.ErrCondition) {
			return err
		}
	}
}

// IsUsed reports whether Use would have nothing to do.
func (k *Keeper) IsUsed() bool { return k.state.Load().Stage == used }
