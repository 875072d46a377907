package shifts

// This file keeps a shift's record in the book, for the retention period.

import (
	"context"
	"crypto/rand"
	"encoding/json"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// record has Chosen and Unnamed until the shift is over, and then Answer.
type record struct {
	Mark    uint64        `json:"mark"`
	Chosen  []chosen      `json:"chosen,omitempty"`
	Unnamed []string      `json:"unnamed,omitempty"`
	Answer  *client.Shift `json:"answer,omitempty"`

	// owner is the random name of the try that has taken the record over. It has a key of its own, so that a condition on it is short.
	owner []byte
}

// chosen is the version of a flight that a shift is about. One that does not exist has only its name.
type chosen struct {
	// Operator is set if the request names one, or all.
	Operator  string      `json:"operator,omitempty"`
	Flight    string      `json:"flight"`
	ID        index.ID    `json:"reservation,omitzero"`
	Token     index.Token `json:"token,omitzero"`
	Delay     int64       `json:"delay,omitzero"`
	WasClosed bool        `json:"was_closed,omitzero"`
	// Firm says that it moves by exactly ByUS, or keeps its plan.
	Firm bool `json:"firm,omitzero"`
	// Unshown says that the shift's dry run kept it, or never saw it. It must not move.
	Unshown bool `json:"unshown,omitzero"`
	// Again says that a repeat chose it, after the first try's record was lost. It must not move.
	Again bool `json:"again,omitempty"`
}

// keptBytes is about what the answer keeps of each flight, beside its name.
const keptBytes = 256

func (t *try) recordName() string { return "shift\x00" + string(t.head.ID[:]) }
func (t *try) ownerName() string  { return "shifter\x00" + string(t.head.ID[:]) }

// takeOver returns the shift's record, which it makes if there is none. Unless that has an answer, this try then owns it.
func (t *try) takeOver(ctx context.Context) (saved record, err error) {
	key, ownerKey := records.NoteKey(t.recordName()), records.NoteKey(t.ownerName())
	// A record is saved before its shift begins. So if this is true, a book that is read afterwards has the record or has lost it.
	hasBegun := t.index.HasBegun(&t.head)
	if err := t.logs.FreshBook(ctx); err != nil {
		return record{}, err
	}
	// Every write changes the owner. That is read first, so the condition below holds only if the record is as it was read too.
	owner, _, err := t.records.Book.Get(ownerKey)
	if err != nil {
		return record{}, fail.Unavailable(fail.TheBook, err)
	}
	if err := t.logs.ReadJSON(key, &saved); err != nil {
		return record{}, err
	}
	saved.owner = []byte(rand.Text())
	txn := book.Txn{Conditions: []book.Condition{book.Unchanged(ownerKey, owner)}, Puts: []book.Put{{Key: ownerKey, Value: saved.owner}}}
	switch {
	case saved.Mark == 0:
		saved.Mark = t.head.Mark
		if saved.Chosen, saved.Unnamed, err = t.choose(ctx); err != nil {
			return record{}, err
		}
		for i := range saved.Chosen {
			saved.Chosen[i].Again = hasBegun
		}
		// Only a first try is refused. A repeat may follow one that moved some flights, and must say which.
		if err := t.refuse(ctx, saved.Chosen); err != nil {
			return record{}, err
		}
		now := t.index.Present()
		txn.Puts = append(records.Note(t.recordName(), saved.encode(), now), records.Note(t.ownerName(), saved.owner, now)...)
	case saved.Mark != t.head.Mark:
		return record{}, fail.Invalid("id", "names an earlier shift, which asked for something else; give each shift an id of its own")
	case saved.Answer != nil:
		return saved, nil
	}
	if err := t.writes.MayCertify(ctx, t.call, t.head.ID, t.head.HasDone); err != nil {
		return record{}, err
	}
	if len(owner) == 0 {
		t.usage.CountKept(t.caller, len(txn.Puts[0].Value)+keptBytes*(1+len(saved.Chosen)))
	}
	if t.records.Book.Do(ctx, txn) != nil { // Only a later try can move anything now, but that would use this one's choice.
		return record{}, fail.UnknownOutcome()
	}
	return saved, nil
}

// finish saves the answer, unless another try has taken the record over.
func (t *try) finish(ctx context.Context, saved record) error {
	ownerKey := records.NoteKey(t.ownerName())
	saved.Chosen, saved.Unnamed = nil, nil
	return t.records.Book.Do(ctx, book.Txn{
		Conditions: []book.Condition{book.Equals(ownerKey, saved.owner)},
		Puts:       []book.Put{{Key: records.NoteKey(t.recordName()), Value: saved.encode()}, {Key: ownerKey, Value: []byte("none")}},
	})
}

func (r record) encode() []byte {
	value, _ := json.Marshal(r) // It holds only text, finite numbers and the times of plans.
	return value
}
