package backup

// This file finds what the old pool decided, or may have decided, after the point from which a successor went on.
//
// A restriction leaves no tombstone, so the index cannot say whether it never had one or has lifted it since. Nor can it say which
// plan a forgotten flight had. But it knows where each successor began, and a backup says how many of those came before it.

import (
	"slices"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// successionSince returns the succession by which the backup's pool was left, or nil.
func (k *Keeper) successionSince(f *flights) *index.Succession {
	if all := k.index.Successions(); f.committed.successions < uint(len(all)) {
		return &all[f.committed.successions]
	}
	return nil
}

// losses gathers the flags for the raw entries, imports and terms that a successor neither has nor has written since.
type losses struct {
	id    string
	index *index.Index
	at    *index.Succession
	// entries and sets have one flag for each, by its id.
	entries, sets map[index.ID]Raw
}

// lostRaw returns the records of those flags.
func (k *Keeper) lostRaw(source Source, f *flights) (notes []book.Put, err error) {
	l := losses{k.id, k.index, k.successionSince(f), map[index.ID]Raw{}, map[index.ID]Raw{}}
	if l.at == nil {
		return nil, nil
	}
	for _, listing := range []*Listing{f.committed, f.stored} {
		l.addListed(listing)
		l.addUnlisted(listing)
		if listing.Seq > l.at.Seq && !slices.Equal(listing.Terms, k.index.Terms(k.id)) {
			notes = k.provider.FlagTerms(listing.Terms)
		}
	}
	err = source.Each(func(key string, value []byte) error {
		if removed := records.ParseRemoved(key, value); removed != nil {
			l.addRemoval(removed)
		}
		return nil
	})
	for _, raw := range l.entries {
		notes = append(notes, k.provider.FlagRaw(raw)...)
	}
	for _, zone := range l.sets {
		notes = append(notes, k.provider.FlagSet(zone)...)
	}
	return notes, err
}

// addListed flags the entries that the old pool went on to put.
func (l losses) addListed(listing *Listing) {
	for id, raw := range listing.raws {
		switch e := l.index.Get(id); {
		case raw.Granted <= l.at.Cursor, l.isImportedAgain(raw):
		case raw.Edition > l.at.Seq: // Only the set is flagged, since the next import would lift no zone's flag.
			l.sets[index.ImportedID(raw.Authority, raw.Set)] = raw
		case e == nil, l.isUnwrittenSince(e):
			l.entries[id] = raw
		}
	}
}

// addUnlisted flags the entries that the successor took over, and the old pool went on to remove or to lift by an import.
func (l losses) addUnlisted(listing *Listing) {
	if listing.Cursor <= l.at.Cursor {
		return
	}
	live, _ := l.index.AllButCovers()
	for e := range live {
		if _, listed := listing.raws[e.ID]; listed || !isRawOf(l.id, e) {
			continue
		}
		switch removal := (Raw{ID: e.ID, Granted: listing.Cursor, Authority: e.Authority, Set: e.Set(), Edition: listing.Seq}); {
		case !l.isUnwrittenSince(e), l.isImportedAgain(removal):
		case removal.Set != "":
			l.sets[index.ImportedID(removal.Authority, removal.Set)] = removal
		default:
			l.entries[e.ID] = removal
		}
	}
}

// addRemoval flags an entry by the book's note of its removal, which may be later than the listings.
func (l losses) addRemoval(removed *index.Entry) {
	e := l.index.Get(removed.ID)
	if e == nil || removed.Cursor <= l.at.Cursor {
		return
	}
	if l.isUnwrittenSince(e) && !l.isImportedAgain(Raw{Authority: e.Authority, Set: e.Set()}) {
		if _, putAgain := l.entries[e.ID]; !putAgain {
			l.entries[e.ID] = Raw{ID: e.ID, Granted: removed.Cursor, Authority: removed.Authority, Set: removed.Set()}
		}
	}
}

func (l losses) isImportedAgain(zone Raw) bool {
	return zone.Set != "" && l.index.SetEdition(zone.Authority, zone.Set).Since > l.at.Seq
}

// isUnwrittenSince reports whether an entry may be as the successor took it over. An admission that ends changes a token too.
func (l losses) isUnwrittenSince(e *index.Entry) bool {
	return e.Granted <= l.at.Cursor || e.IsOfNoRequest()
}
