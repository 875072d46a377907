package provider

// This file lets a later try of an import know of an earlier one, through notes in the book.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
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
	end = func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), optionalWriteWait)
		defer cancel()
		_ = p.book.Do(ctx, book.Txn{Deletes: []string{note[0].Key, note[1].Key}}) // It expires anyway.
	}
	if err = p.checkImportStamp(ctx, importKey(c, set), note); err != nil {
		end()
	}
	return end, err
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
