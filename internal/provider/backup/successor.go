package backup

// This file finds what the old pool decided after the point from which a successor went on.
//
// A restriction leaves no tombstone, so the index cannot say whether it never had one or has lifted it since. Nor can it say which
// plan a forgotten flight had. But it knows where each successor began, and a backup says how many of those came before it.

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// successionsKey holds how many successions led to the backup's pool, unless none did.
	successionsKey = extraPrefix + "3"
	// rawPrefix and an id hold a Raw.
	rawPrefix = extraPrefix + "4"
)

// Raw is what a backup keeps of one of the provider's restrictions or raw reservations. It has no plan, since geozones are large.
type Raw struct {
	ID        index.ID `json:"id"`
	Token     string   `json:"token"`
	Granted   uint64   `json:"granted"`
	Expires   int64    `json:"expires"`
	Authority string   `json:"authority,omitzero"`
	// Set and its Edition are those of a zone that was imported.
	Set     string `json:"set,omitzero"`
	Edition uint64 `json:"edition,omitzero"`
}

// successorRecords returns the records that only a restore into a successor reads.
func successorRecords(x *index.Index, provider string) (extra []book.Put) {
	live, _ := x.All()
	for e := range live {
		if e.Owner != provider || e.Source != index.FromRaw {
			continue
		}
		raw := Raw{ID: e.ID, Token: e.Token.String(), Granted: e.Granted, Expires: e.Expires, Authority: e.Authority, Set: e.Set()}
		if raw.Set != "" {
			raw.Edition = x.SetEdition(raw.Authority, raw.Set).Since
		}
		value, _ := json.Marshal(raw) // It cannot fail.
		extra = append(extra, book.Put{Key: rawPrefix + string(e.ID[:]), Value: value})
	}
	if count := len(x.Successions()); count > 0 {
		extra = append(extra, book.Put{Key: successionsKey, Value: []byte(strconv.Itoa(count))})
	}
	return extra
}

// successionSince returns the succession by which the backup's pool was left, or nil.
func (k *Keeper) successionSince(f *flights) *index.Succession {
	if all := k.index.Successions(); f.successions < uint(len(all)) {
		return &all[f.successions]
	}
	return nil
}

// lostRaw returns the records that flag the backup's raw entries and removals, if the successor neither has them nor has written them since.
func (k *Keeper) lostRaw(source Source, at *index.Succession) (notes []book.Put, err error) {
	if at == nil {
		return nil, nil
	}
	flaggedSets := map[index.ID]bool{}
	err = source.Each(func(key string, value []byte) error {
		if removed := records.ParseRemoved(key, value); removed != nil && k.lacksRemoval(removed, at) {
			notes = append(notes, k.provider.FlagRaw(Raw{ID: removed.ID, Granted: removed.Cursor, Authority: removed.Authority, Set: removed.Set()})...)
		}
		if !strings.HasPrefix(key, rawPrefix) {
			return nil
		}
		var raw Raw
		if err := decode(value, &raw); err != nil || raw.Granted <= at.Cursor {
			return err
		}
		e, set := k.index.Get(raw.ID), index.ImportedID(raw.Authority, raw.Set)
		switch {
		case raw.Set != "" && k.index.SetEdition(raw.Authority, raw.Set).Since > at.Seq: // It has been imported again.
		case raw.Edition > at.Seq: // Only the set is flagged, since the next import would lift no zone's flag.
			if !flaggedSets[set] {
				notes, flaggedSets[set] = append(notes, k.provider.FlagSet(raw)...), true
			}
		case e == nil, isUnwrittenSince(e, at):
			notes = append(notes, k.provider.FlagRaw(raw)...)
		}
		return nil
	})
	return notes, err
}

// lacksRemoval reports whether a successor still has an entry that the old pool went on to remove.
func (k *Keeper) lacksRemoval(removed *index.Entry, at *index.Succession) bool {
	e := k.index.Get(removed.ID)
	if e == nil || removed.Cursor <= at.Cursor {
		return false
	}
	importedAgain := e.Set() != "" && k.index.SetEdition(e.Authority, e.Set()).Since > at.Seq
	return isUnwrittenSince(e, at) && !importedAgain
}

// isUnwrittenSince reports whether an entry may be as the successor took it over. An admission that ends changes a token too.
func isUnwrittenSince(e *index.Entry, at *index.Succession) bool {
	return e.Granted <= at.Cursor || e.IsOfNoRequest()
}

func decode(value []byte, into any) error {
	if err := json.Unmarshal(value, into); err != nil {
		return fmt.Errorf("%w: %w", book.ErrBadBackup, err)
	}
	return nil
}
