package provider

// This file lets an import know of its earlier tries, and of later imports, through notes in the book.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// importKey names the stamp of an operator's latest refused import of a set, and starts the notes of those under way.
func importKey(c Caller, set string) string { return "import\x00" + c.Operator + "\x00" + set + "\x00" }

// FenceImports is Fence for one of the caller's sets of geozones. A verdict on the set would end a colleague's
// import too. So it leaves a stamp, which stops the caller's late tries, and ends only an import that is the caller's.
//
// It writes before it reads, and so does GuardImport. So of a refusal and an import, one sees the other.
func (p *Provider) FenceImports(ctx context.Context, c Caller, set string) error {
	authority, err := p.authorityOf(ctx, c, index.ID{})
	if err == nil {
		_, err = p.FenceRecord(ctx, importKey(c, set), nil)
	}
	if err != nil {
		return err
	}
	var begun book.Txn
	err = p.book.Scan(book.Prefix(records.NoteKey(importKey(c, set))), func(key string, _ []byte) bool {
		begun.Deletes = append(begun.Deletes, key)
		return true
	})
	if err != nil {
		return unavailable(theBook, err)
	} else if len(begun.Deletes) == 0 {
		return nil
	}
	if err = p.Fence(ctx, (&Import{p: p, authority: authority}).idOf(set)); err == nil {
		_ = p.book.Do(ctx, begun) // They expire anyway.
	}
	return err
}

// GuardImport refuses a request whose stated basis is from before FenceImports left its caller a stamp.
// Otherwise it notes that the caller's import is under way, until end is called.
func (p *Provider) GuardImport(ctx context.Context, c Caller, set string) (end func(), err error) {
	if !attempts.StatesBasis(ctx) {
		return func() {}, nil
	}
	note := p.note(importKey(c, set)+rand.Text(), nil)
	end = func() { p.dropNote(ctx, note) }
	if err = p.checkImportStamp(ctx, importKey(c, set), note); err != nil {
		end()
	}
	return end, err
}

func (p *Provider) dropNote(ctx context.Context, note []book.Put) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), optionalWriteWait)
	defer cancel()
	_ = p.book.Do(ctx, book.Txn{Deletes: []string{note[0].Key, note[1].Key}}) // It expires anyway.
}

func (p *Provider) checkImportStamp(ctx context.Context, key string, note []book.Put) error {
	ctx, cancel := context.WithTimeout(ctx, importStepWait)
	defer cancel()
	if err := p.book.Do(ctx, book.Txn{Puts: note}); err != nil {
		return unavailable(theBook, err)
	}
	next, err := p.nextStamp(ctx)
	if err != nil {
		return err
	}
	shelfKey, name := records.ShelfOf(key)
	_, shelf, err := p.readShelf(shelfKey, next)
	if err != nil {
		return err
	}
	stamp, _ := shelf.Get(name)
	return Explain(p.proposer.GuardRecord(ctx, stamp.Basis, index.UndoesNothing))
}

// firstArrival returns the Seq at which an earlier try of the request's call arrived, or else notes and returns now.
// A try that was answered counts too, such as one that was sent back for a basis.
func (p *Provider) firstArrival(ctx context.Context, now uint64) (first uint64, err error) {
	call, _ := attempts.CallOf(ctx)
	if call == "" {
		return now, nil
	}
	if err := p.freshBook(ctx); err != nil {
		return 0, err
	}
	name := fmt.Sprintf("arrival\x00%016x", p.secret.callName(call))
	var damage error
	err = p.book.Scan(book.Prefix(records.NoteKey(name)), func(_ string, value []byte) bool {
		damage = json.Unmarshal(value, &first)
		return false
	})
	err = errors.Join(err, damage)
	if err == nil && first == 0 {
		first, err = now, p.book.Do(ctx, book.Txn{Puts: p.note(name, fmt.Append(nil, now))})
	}
	if err != nil {
		return 0, unavailable(theBook, err)
	}
	return first, nil
}

var errOvertaken = failure(http.StatusPreconditionFailed, "wrong_token", "another import of this set has begun since this one did, and sending this one anew would undo it")

// turnsName starts the notes of the set's imports that have had a turn, or are taking one. Each holds the Seq of one's arrival.
func (m *Import) turnsName() string { return "turn\x00" + m.idOf(m.set).String() }

// noteTurn comes before the turn, so an import whose basis is past that turn finds the note.
// retract is for a try that does not get its turn, and so writes nothing.
func (m *Import) noteTurn(ctx context.Context) (retract func(), err error) {
	note := m.p.note(m.turnsName()+rand.Text(), fmt.Append(nil, cmp.Or(m.arrived, m.p.index.Seq())))
	if err := m.p.book.Do(ctx, book.Txn{Puts: note}); err != nil {
		return nil, unavailable(theBook, err)
	}
	return func() { m.p.dropNote(ctx, note) }, nil
}

// yieldToLater refuses the import if one that arrived after it has left such a note.
// A Seq that the log has not reached is from a history that was undone.
func (m *Import) yieldToLater(ctx context.Context) error {
	p := m.p
	if err := cmp.Or(p.freshBook(ctx), p.Fresh(ctx)); err != nil {
		return err
	}
	now, overtaken := p.index.Seq(), false
	var damage error
	err := p.book.Scan(book.Prefix(records.NoteKey(m.turnsName())), func(_ string, value []byte) bool {
		var arrived uint64
		damage = json.Unmarshal(value, &arrived)
		overtaken = cmp.Or(m.arrived, now) < arrived && arrived <= now
		return damage == nil && !overtaken
	})
	if err = errors.Join(err, damage); err != nil {
		return unavailable(theBook, err)
	} else if overtaken {
		return errOvertaken
	}
	return nil
}

// keepAnswer notes what a named call is about to change. A repeat finds some or all of that done,
// so its answer is first given the changes that the call's earlier tries noted.
func (m *Import) keepAnswer(ctx context.Context, done *client.Imported) error {
	p := m.p
	call, repeats := attempts.CallOf(ctx)
	if call == "" {
		return nil
	}
	name := fmt.Sprintf("answer\x00%016x", p.secret.callName(call))
	if repeats != 0 {
		if err := p.recallAnswer(name, done); err != nil {
			return unavailable(theBook, err)
		}
	}
	var changes []client.ImportedZone
	for _, zone := range done.Zones {
		if zone.Change != client.ZoneUnchanged && zone.Change != client.ZoneSkipped {
			zone.Notes = nil
			changes = append(changes, zone)
		}
	}
	part := 0
	for some := range slices.Chunk(changes, zonesInNote) {
		value, _ := json.Marshal(some) // It holds only strings.
		ctx, cancel := context.WithTimeout(ctx, importStepWait)
		err := p.book.Do(ctx, book.Txn{Puts: p.note(fmt.Sprint(name, part), value)})
		if cancel(); err != nil {
			return unavailable(theBook, err)
		}
		part++
	}
	return nil
}

const zonesInNote = 1000

// recallAnswer needs a fresh book, as GuardImport leaves it.
func (p *Provider) recallAnswer(name string, done *client.Imported) error {
	places := map[string]int{}
	for i, zone := range done.Zones {
		places[zone.Zone] = i
	}
	var damage error
	err := p.book.Scan(book.Prefix(records.NoteKey(name)), func(_ string, value []byte) bool {
		var earlier []client.ImportedZone
		damage = json.Unmarshal(value, &earlier)
		for _, zone := range earlier {
			if i, listed := places[zone.Zone]; !listed {
				places[zone.Zone], done.Zones = len(done.Zones), append(done.Zones, zone)
			} else if done.Zones[i].Change == client.ZoneUnchanged {
				done.Zones[i].Change = zone.Change
			}
		}
		return damage == nil
	})
	slices.SortStableFunc(done.Zones, func(a, b client.ImportedZone) int { return cmp.Compare(a.Zone, b.Zone) })
	return errors.Join(err, damage)
}
