package backup

// This file lists what a provider holds in the index, which a backup carries beside the book.
//
// Say that the power fails just after a flight is certified. The node's log has the flight, but the node cannot learn that it
// was committed. A backup without the flight could not flag it in a successor that lacks it. Yet the same log may end in a
// cancellation that got 504 and never took effect, which must not be archived as fact. So a backup has two listings. A restore
// believes the committed one. It reads the stored one only in a successor, where that can raise flags (successor.go).

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// Every release leaves out the records under extraPrefix that it does not know, so a new kind needs no gate.
const (
	// entryPrefix and an id hold an entry of the index. The book has a flight's plan only once the
	// flight has closed, so without these a flight that closed after the backup could not be read.
	entryPrefix = extraPrefix + "1"
	// successionsKey holds how many successions led to the backup's pool, unless none did.
	successionsKey = extraPrefix + "3"
	// rawPrefix and an id hold a Raw.
	rawPrefix = extraPrefix + "4"
	// summaryKey holds a summary. The backups of 6fd9596b and earlier releases have none.
	summaryKey = extraPrefix + "5"
	// storedPrefix and one of those keys hold a record of the stored listing.
	storedPrefix = extraPrefix + "6"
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

// summary says how far the index had come, and has the provider's terms.
type summary struct {
	Seq    uint64          `json:"seq"`
	Cursor uint64          `json:"cursor"`
	Terms  []index.Closure `json:"terms,omitempty"`
	// Reach is a time before which the backup has all that was acknowledged, or 0 if that is not known.
	Reach int64 `json:"reach,omitzero"`
}

// Listing is all that a provider holds in an index at one point of its log. It does not change as that index goes on.
type Listing struct {
	summary
	flights map[index.ID]*index.Entry
	raws    map[index.ID]Raw
	// successions is how many led to the index's pool.
	successions uint
}

func newListing() *Listing {
	return &Listing{flights: map[index.ID]*index.Entry{}, raws: map[index.ID]Raw{}}
}

// List returns a provider's listing.
func List(x *index.Index, provider string) *Listing {
	l := newListing()
	l.Seq, l.Terms, l.successions = x.Seq(), x.Terms(provider), uint(len(x.Successions()))
	l.Reach = x.Present() // A node that runs knows better (extras.go).
	live, cursor := x.AllButCovers()
	l.Cursor = cursor
	for e := range live {
		if records.IsFlightOf(provider, e) {
			l.flights[e.ID] = e
		} else if isRawOf(provider, e) {
			l.raws[e.ID] = rawOf(x, e)
		}
	}
	// Tombstones come last, so a flight that has closed meanwhile is among them, or else in the archive.
	for _, e := range x.Tombstones(provider, 0, math.MaxInt) {
		l.flights[e.ID] = e
	}
	return l
}

func isRawOf(provider string, e *index.Entry) bool {
	return e.Owner == provider && e.Source == index.FromRaw
}

func rawOf(x *index.Index, e *index.Entry) Raw {
	raw := Raw{ID: e.ID, Token: e.Token.String(), Granted: e.Granted, Expires: e.Expires, Authority: e.Authority, Set: e.Set()}
	if raw.Set != "" {
		raw.Edition = x.SetEdition(raw.Authority, raw.Set).Since
	}
	return raw
}

// keepFlightsOf adds the flights that have left the index since an earlier listing.
func (l *Listing) keepFlightsOf(earlier *Listing) {
	for id, e := range earlier.flights {
		if l.flights[id] == nil {
			l.flights[id] = e
		}
	}
}

// records leaves out the versions of flights and raw entries that are listed already.
func (l *Listing) records(prefix string, listed *Listing) (puts []book.Put) {
	add := func(key string, value []byte) { puts = append(puts, book.Put{Key: prefix + key, Value: value}) }
	for id, e := range l.flights {
		was := listed.flights[id]
		if was == e { // An entry never changes in place.
			continue
		}
		if value := e.Append(nil); was == nil || !bytes.Equal(value, was.Append(nil)) {
			add(entryPrefix+string(id[:]), value)
		}
	}
	for id, raw := range l.raws {
		if raw != listed.raws[id] {
			value, _ := json.Marshal(raw) // It cannot fail.
			add(rawPrefix+string(id[:]), value)
		}
	}
	if l.successions > 0 {
		add(successionsKey, strconv.AppendUint(nil, uint64(l.successions), 10))
	}
	value, _ := json.Marshal(l.summary) // It holds only numbers.
	add(summaryKey, value)
	return puts
}

// keysGoneSince returns those of an earlier listing's records that this one lacks.
func (l *Listing) keysGoneSince(earlier *Listing) (keys []string) {
	for id := range earlier.flights {
		if l.flights[id] == nil {
			keys = append(keys, entryPrefix+string(id[:]))
		}
	}
	for id := range earlier.raws {
		if _, stays := l.raws[id]; !stays {
			keys = append(keys, rawPrefix+string(id[:]))
		}
	}
	return keys
}

// MarshalBinary encodes a listing for a sibling.
func (l *Listing) MarshalBinary() ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(l.records("", &Listing{}))
	return encoded.Bytes(), err
}

// UnmarshalBinary is the reverse of MarshalBinary.
func (l *Listing) UnmarshalBinary(data []byte) error {
	var puts []book.Put
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&puts); err != nil {
		return err
	}
	*l = *newListing()
	for _, put := range puts {
		if err := l.read(put.Key, put.Value); err != nil {
			return err
		}
	}
	return nil
}

// read takes in a record, if it is one of a listing.
func (l *Listing) read(key string, value []byte) (err error) {
	switch {
	case key == successionsKey:
		err = json.Unmarshal(value, &l.successions)
	case key == summaryKey:
		err = json.Unmarshal(value, &l.summary)
	case strings.HasPrefix(key, rawPrefix):
		var raw Raw
		err = json.Unmarshal(value, &raw)
		l.raws[raw.ID] = raw
	case strings.HasPrefix(key, entryPrefix):
		var e *index.Entry
		if e, err = index.DecodeEntry(value); err == nil {
			l.flights[e.ID] = e
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", book.ErrBadBackup, err)
	}
	return nil
}
