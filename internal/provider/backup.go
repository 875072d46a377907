package provider

// This file backs up a provider's book, and restores it beside an index that has moved on.
//
// The book holds a flight's name and details, but its plan only once it has closed.
// So a backup also carries the index's entries for the provider's flights, and a
// flight that closed between the backup and the loss of the book can still be read.
//
// A backup knows nothing of what came after it, so a restore takes the safe side and says so. Its
// credentials and logins come back unconfirmed, and a flight that has closed since is unrecorded.
// Nothing in a backup undoes what the book has been told since, so a restore can be repeated.

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// These are in a backup only. They sort after every key of the book.
const (
	// entryPrefix and an id hold an entry of the index.
	entryPrefix = "z1"
	// generationKey holds the book's generation as JSON. A backup of v0.4.0 or earlier lacks it.
	generationKey = "z2"
)

// bookOwner names the book in its backups, so that one is never restored at another provider.
func (p *Provider) bookOwner() string { return p.index.Charter().Pool + "/" + p.id }

// Backup writes every record of the book to w, once it has recorded who asked. While
// the pool has no majority, it takes the index's entries as this node last saw them.
func (p *Provider) Backup(ctx context.Context, c Caller, from string, w io.Writer) error {
	if err := c.mustBeProvider(); err != nil {
		return err
	}
	if err := p.writeBook(ctx, book.Txn{Puts: []book.Put{p.event(client.EventBackup, rand.Text(), "downloaded from "+from)}}); err != nil {
		return err
	}
	freshen := func() error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return p.Fresh(ctx)
	}
	stale := freshen()
	if stale != nil {
		// An index that was emptied, or is far behind the book, would leave flights out.
		if archived, err := p.records.Watermark(); err != nil || p.index.Cursor() < max(archived, 1) {
			return stale
		}
	}
	entries := map[index.ID]*index.Entry{}
	read := func() { // Live flights come first, so one that closes meanwhile is among the tombstones, or else in the archive.
		for _, e := range slices.Concat(p.live(p.owns), p.index.Tombstones(p.id, 0, math.MaxInt)) {
			entries[e.ID] = e
		}
	}
	// The index is read before the book's moment, for flights that leave it, and after, for those that are filed or changed.
	read()
	return p.book.Backup(ctx, p.bookOwner(), func() (extra []book.Put) {
		if stale == nil {
			_ = freshen() // If the pool has just stopped, this node's copy must do.
		}
		read()
		for id, e := range entries {
			extra = append(extra, book.Put{Key: entryPrefix + string(id[:]), Value: e.Append(nil)})
		}
		return append(extra, book.Put{Key: generationKey, Value: strconv.AppendUint(nil, p.index.Charter().BookGeneration(p.id), 10)})
	}, w)
}

// Restore adds the records of a backup that the book lacks. It adds none unless the
// whole backup is sound and was made with this provider's secret. It is safe to repeat.
func (p *Provider) Restore(ctx context.Context, c Caller, from string, r io.Reader) (book.Restored, error) {
	if err := c.mustBeProvider(); err != nil {
		return book.Restored{}, err
	}
	backup, err := p.book.OpenBackup(p.bookOwner(), r)
	if errors.Is(err, book.ErrBadBackup) || errors.Is(err, book.ErrOtherOwner) {
		return book.Restored{}, invalid("body", "%v; nothing was restored", err)
	} else if err != nil {
		return book.Restored{}, err
	}
	defer backup.Close()
	contents, err := p.inspectBackup(backup)
	if err != nil {
		return book.Restored{}, err
	}
	if err := p.freshLogs(ctx); err != nil {
		return book.Restored{}, err
	}
	contents.skipsABook = contents.generation != nil && p.index.Charter().BookGeneration(p.id) > *contents.generation+1
	if contents.skipsABook {
		maps.Copy(contents.reseals, contents.latest)
	}
	place := p.index.Position()
	event := p.event(client.EventRestore, rand.Text(), "uploaded from "+from)
	if err := p.refuseRevoked(ctx, contents, event, feed.NoteRestore(place)); err != nil {
		return book.Restored{}, unknownOutcome()
	}
	if err := p.restoreAccess(ctx, backup, contents); err != nil {
		return book.Restored{}, unknownOutcome()
	}
	gone := p.expiredIn(contents)
	expired := len(gone)
	err = p.addSuperseded(backup, contents, gone)
	if err != nil {
		return book.Restored{}, err
	}
	maps.DeleteFunc(contents.entries, func(id index.ID, _ *index.Entry) bool { return gone[id] })
	reseals, err := p.unfinishedReseals(backup, contents, gone)
	if err != nil {
		return book.Restored{}, err
	}
	revived, err := p.ordersForRevived(contents)
	if err != nil {
		return book.Restored{}, err
	}
	if err := p.overtake(ctx, backup, contents, gone); err != nil {
		return book.Restored{}, unknownOutcome()
	}
	// These go first, since the sweep drops a draft that neither the index nor the archive accounts for.
	standIns, err := p.keepReadable(backup, contents.entries)
	if err != nil {
		return book.Restored{}, err
	}
	wanted := func(key string) bool {
		if id, ok := records.ParseFlight(key); ok {
			return !gone[id]
		} else if name, ok := records.ParseListed(key); ok && len(gone) > 0 {
			plain := p.secret.flightID(name.Operator, name.Flight)
			return !gone[plain] && !gone[p.brand.On(plain)]
		}
		return !strings.HasPrefix(key, settingsPrefix) && !strings.HasPrefix(key, entryPrefix) && key != generationKey && !feed.IsMark(key) &&
			!strings.HasPrefix(key, resealPrefix) && !contents.isPending(key) && !contents.revoked[key] && !contents.isOwnBar(key) && revived[key] == nil
	}
	done, err := backup.Restore(ctx, standIns, wanted, p.judgeRestored(contents.shelves))
	if done.Expired = expired; err == nil {
		for _, key := range slices.Sorted(maps.Keys(revived)) {
			reseals = append(reseals, revived[key]...)
		}
		err = p.restoreRevocations(ctx, backup, contents, reseals, &done)
	}
	if err != nil {
		return done, unknownOutcome()
	}
	return done, nil
}

// expiredIn returns a backup's flights that closed over a retention period ago.
func (p *Provider) expiredIn(contents backupContents) map[index.ID]bool {
	gone, expired := map[index.ID]bool{}, p.index.Now()-p.retentionUS()
	for id, archived := range contents.archived {
		if archived < expired && contents.entries[id] == nil {
			gone[id] = true
		}
	}
	return gone
}

// addSuperseded adds to gone a backup's flights whose ids a later flight has taken
// while the book lacked them. Their records would pass for that flight's, so none is restored.
func (p *Provider) addSuperseded(backup *book.Backup, contents backupContents, gone map[index.ID]bool) error {
	filedAt := map[index.ID]uint64{}
	for _, h := range p.steps.matching(func(h *heldStep) bool { return h.flag == nil && h.old == nil }) {
		filedAt[h.entry.ID] = h.entry.Cursor
	}
	look := func(last *index.Entry) error {
		filed := filedAt[last.ID]
		err := p.records.Steps(last.ID, (&records.Step{Cursor: last.Cursor}).Place(), func(s *records.Step) bool {
			if s.Flag == nil && s.After == 0 && !s.Unsure {
				filed = max(filed, s.Cursor)
			}
			return true
		})
		if filed > last.Cursor {
			gone[last.ID] = true
		}
		return err
	}
	for _, last := range contents.entries {
		if err := look(last); err != nil {
			return err
		}
	}
	return backup.Each(func(key string, value []byte) error {
		id, ok := records.ParseArchived(key)
		if !ok || contents.entries[id] != nil {
			return nil
		}
		if last, err := index.DecodeEntry(value); err == nil {
			return look(last)
		}
		return nil // One entry that cannot be read must not keep out all the rest.
	})
}

// judgeRestored decides each record of a backup with these shelves of stamps. The book may hold an older
// value under the same key, if it was cut short or has had an older backup restored.
func (p *Provider) judgeRestored(shelves map[string][]byte) book.Judge {
	return func(txn *book.Txn, record book.Put, current []byte, found bool) (err error) {
		takes := !found
		var held operatorRecord
		isOperator := strings.HasPrefix(record.Key, operatorPrefix)
		if isOperator && json.Unmarshal(current, &held) != nil { // It is missing or damaged.
			held = blankOperator()
		}
		switch key := record.Key; {
		case records.IsShelf(key):
			record.Value, err = records.MergeShelves(current, record.Value, p.index.Seq()+1)
			takes = !bytes.Equal(record.Value, current)
		case key == loginsKey || isOperator || feed.IsSubscription(key):
			takes, err = p.isLaterInBackup(txn, key, found && !held.Recalled, shelves)
		case !strings.HasPrefix(key, credentialPrefix):
			return book.AddIfAbsent(txn, record, current, found)
		}
		if isOperator && err == nil {
			record.Value, err = mergeOperator(held, record.Value, takes)
			takes = record.Value != nil
		}
		switch {
		case err != nil || !takes:
			return err
		case strings.HasPrefix(record.Key, credentialPrefix) || record.Key == loginsKey:
			record.Value, err = unconfirmed(record.Key, record.Value)
		}
		txn.Conditions, txn.Puts = append(txn.Conditions, book.Unchanged(record.Key, current)), append(txn.Puts, record)
		return err
	}
}

// unconfirmed returns the record of a credential, or of the settings for logins, as one that waits to be confirmed.
func unconfirmed(key string, record []byte) ([]byte, error) {
	if key == loginsKey {
		return edited(record, func(l *client.Logins) { l.Unconfirmed = l.Issuer != "" })
	}
	return edited(record, func(c *Credential) { c.Unconfirmed = true })
}

// edited returns a record of JSON after an edit.
func edited[T any](record []byte, edit func(*T)) ([]byte, error) {
	var value T
	if err := json.Unmarshal(record, &value); err != nil {
		return nil, err
	}
	edit(&value)
	return json.Marshal(value)
}

// isLaterInBackup reports whether a backup's record is from a later write than the book has seen, by their
// stamps. If so, it adds the condition that keeps that true.
func (p *Provider) isLaterInBackup(txn *book.Txn, key string, found bool, backedUp map[string][]byte) (bool, error) {
	shelfKey, name := records.ShelfOf(key)
	seen, _, err := p.book.Get(shelfKey)
	ours, oursErr := records.DecodeShelf(seen, math.MaxUint64)
	theirs, theirsErr := records.DecodeShelf(backedUp[shelfKey], p.index.Seq()+1)
	if err := errors.Join(err, oursErr, theirsErr); err != nil {
		return false, err
	}
	now, stamped := ours.Get(name)
	then, _ := theirs.Get(name)
	later := theirs.IsLater(ours, name) || !found && !stamped && now.Basis <= then.Basis
	if later {
		txn.Conditions = append(txn.Conditions, book.Unchanged(shelfKey, seen))
	}
	return later, nil
}

// backupContents is what a restore must know before it adds anything.
type backupContents struct {
	settings settings
	// entries are the flights that were in the index, and not yet in the archive.
	entries map[index.ID]*index.Entry
	// archived says when each closed flight was last archived.
	archived map[index.ID]int64
	// unrecorded are the archived flights whose entries were made from an earlier backup's.
	unrecorded map[index.ID]bool
	// shelves has the records of stamps, by key.
	shelves map[string][]byte
	// reseals has the nonce of each order for new seals that was pending, by what follows resealPrefix.
	reseals map[string][]byte
	// latest has the same of each operator's latest order, pending or not. v0.4.0 made none, so a revocation's nonce stands in.
	latest map[string][]byte
	// generation is that of the backup's book, if it names one. skipsABook says that another came between that and this one.
	// Any revoked credential may have been in force there, so the latest orders then count as pending.
	generation *uint64
	skipsABook bool
	// orders are all that there had been, the pending ones too.
	orders map[orderTag]bool
	// revoked has the keys of the credentials that had been revoked.
	revoked map[string]bool
	// inForce has the records under inForcePrefix.
	inForce map[string]string
}

// inspectBackup reads a backup, and refuses one whose flights this provider's secret cannot find.
func (p *Provider) inspectBackup(backup *book.Backup) (backupContents, error) {
	contents := backupContents{
		settings: settings{Secret: p.own.Secret}, entries: map[index.ID]*index.Entry{}, archived: map[index.ID]int64{},
		unrecorded: map[index.ID]bool{}, shelves: map[string][]byte{}, reseals: map[string][]byte{}, orders: map[orderTag]bool{},
		revoked: map[string]bool{}, inForce: map[string]string{}, latest: map[string][]byte{},
	}
	err := backup.Each(func(key string, value []byte) error {
		if id, at, ok := records.ParseExpiry(key, value); ok {
			contents.archived[id] = at
		} else if id, ok := records.ParseUnrecorded(key); ok {
			contents.unrecorded[id] = true
		}
		switch {
		case key == settingsKey:
			return json.Unmarshal(value, &contents.settings)
		case strings.HasPrefix(key, credentialPrefix) && len(value) == 0:
			contents.revoked[key] = true
		case strings.HasPrefix(key, inForcePrefix):
			contents.inForce[key] = string(value)
		case records.IsShelf(key):
			contents.shelves[key] = bytes.Clone(value)
		case strings.HasPrefix(key, resealPrefix):
			contents.reseals[strings.TrimPrefix(key, resealPrefix)] = bytes.Clone(value)
		case strings.HasPrefix(key, revokedPrefix) && len(value) >= revocationNonceBytes: // These sort before the latest orders.
			contents.latest[strings.TrimPrefix(key, revokedPrefix)] = bytes.Clone(value[:revocationNonceBytes])
		case strings.HasPrefix(key, latestOrderPrefix):
			contents.latest[strings.TrimPrefix(key, latestOrderPrefix)] = bytes.Clone(value)
		case key == generationKey:
			return json.Unmarshal(value, &contents.generation)
		case strings.HasPrefix(key, notedOrderPrefix):
			contents.orders[tagOf([]byte(strings.TrimPrefix(key, notedOrderPrefix)))] = true
		case strings.HasPrefix(key, entryPrefix):
			e, err := index.DecodeEntry(value)
			if err == nil {
				contents.entries[e.ID] = e
			}
			return err
		}
		return nil
	})
	if err != nil {
		return contents, invalid("body", "%v; nothing was restored", err)
	}
	matches, err := p.matchesFlights(func(visit func(index.ID, records.Name) bool) error {
		more := true
		return backup.Each(func(key string, value []byte) error {
			if version, ok := records.ParseVersion(key, value); ok && more {
				more = visit(version.ID, version.Name)
			}
			return nil
		})
	})
	if err == nil && (!matches || contents.settings.Secret != p.own.Secret) {
		err = invalid("secret", "the backup was made with another secret than this provider's, so none of its flights could be found "+
			"and nothing was restored: copy secret from an old provider.json or node.json into this provider's and its nodes', "+
			"empty each node's data folder, start the nodes, and run 'airpact charter found-book'")
	}
	return contents, err
}

// keepReadable returns the records that archive those of a backup's flights which have since left the
// index, and are in neither its archive nor the book's.
func (p *Provider) keepReadable(backup *book.Backup, entries map[index.ID]*index.Entry) (puts []book.Put, err error) {
	err = backup.Each(func(key string, _ []byte) error {
		if id, ok := records.ParseArchived(key); ok {
			delete(entries, id)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	// Steps that this node has just replayed may not be in the book yet. They hold the very entry that closed.
	for _, h := range p.steps.matching(func(h *heldStep) bool { return h.flag == nil && h.entry.State.Closed() }) {
		if entries[h.entry.ID] != nil {
			entries[h.entry.ID] = h.entry
		}
	}
	for id, last := range entries {
		if e := p.index.Get(id); e != nil && p.owns(e) {
			continue
		}
		if closed, err := p.records.Archived(id); err != nil {
			return nil, err
		} else if closed != nil {
			continue
		}
		if !last.State.Closed() {
			puts = append(puts, records.NoteUnrecorded(id, p.index.Now())...)
			if last, err = p.closedSince(*last); err != nil {
				return nil, err
			}
		}
		puts = append(puts, records.ArchiveLost(last, p.index.Now())...)
	}
	return puts, nil
}

// closedSince closes the entry of a flight that has left the index unrecorded. If the nodes saw it close
// as they replayed the log, its timeline says how. Otherwise one that was on the ground and has not run out
// of time counts as cancelled, and any other as ended, at a cursor that is after any step that it took.
func (p *Provider) closedSince(e index.Entry) (*index.Entry, error) {
	backedUp := e.Cursor
	if e.State == index.Accepted && e.Expires > p.index.Now() {
		e.State = index.Cancelled
	} else {
		e.State = index.Ended
	}
	e.Cursor = max(p.index.Forgotten(p.id), backedUp+1)
	return &e, p.records.Steps(e.ID, "", func(s *records.Step) bool {
		for _, closed := range []index.State{index.Ended, index.Cancelled} {
			if s.Flag == nil && s.Cursor > backedUp && s.State == closed.String() {
				e.State, e.Cursor = closed, s.Cursor
			}
		}
		return true
	})
}

// Unnamed returns, in order, the provider's live flights whose names the book has lost.
func (p *Provider) Unnamed(ctx context.Context) (ids []index.ID, err error) {
	p.withUsage(func(u *usage) {
		if u.byOperator[""].flights == 0 {
			return
		}
		for id, flight := range u.flights {
			if flight.operator == "" {
				ids = append(ids, id)
			}
		}
	})
	// The name of a flight that is being filed may still be on its way.
	recent := func(id index.ID) bool {
		e := p.index.Get(id)
		return e != nil && e.StateSince > p.index.Now()-dutyTimeout.Microseconds()
	}
	for try := 0; try < detailsTries && len(ids) > 0 && (try == 0 || slices.ContainsFunc(ids, recent)); try++ {
		if try > 0 {
			attempts.Pause(ctx, attempts.RetryPause)
		}
		if err := p.freshBook(ctx); err != nil {
			return nil, err
		}
		p.withUsage(func(u *usage) {
			ids = slices.DeleteFunc(ids, func(id index.ID) bool { return u.flights[id].operator != "" || u.flights[id].live.flights == 0 })
		})
	}
	slices.SortFunc(ids, index.ID.Compare)
	return ids, nil
}

// rememberName saves the name under which an operator has found a flight, if the book has lost it.
func (p *Provider) rememberName(ctx context.Context, id index.ID, name records.Name) {
	if record, err := p.records.Any(id); record == nil && err == nil {
		_ = p.book.Do(ctx, book.Txn{Puts: records.KeepName(id, name)}) // The next read tries again.
	}
}
