package feed

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Limits on subscriptions.
const (
	// DefaultLifetime and MaxLifetime are how long one lasts unless it is renewed.
	DefaultLifetime = 24 * time.Hour
	MaxLifetime     = 30 * 24 * time.Hour
	// MaxVertices is the most vertices in one's area.
	MaxVertices = 1000
	// maxProviderBytes bounds the areas of all of a provider's subscriptions:
	// about half a million simple ones.
	maxProviderBytes = 256 << 20
)

const (
	keyPrefix = "s"
	// A record is its format, its expiry, its origin and its area. One in plainFormat has no origin.
	plainFormat, recordFormat = 1, versions.Subscription
	// unconfirmedBit is added to the format of one that came from a backup.
	unconfirmedBit = 0x80
	recordHead     = 9
	sweepBatch     = 256
)

var (
	// ErrNotFound means that the operator has no such subscription.
	ErrNotFound = errors.New("no such subscription; it may have expired")
	// ErrTooMany means that the provider has no room for another subscription.
	ErrTooMany = errors.New("the provider holds as many subscriptions as it can; delete some first")
)

// Subscription is an operator's standing interest in an area. It is immutable.
type Subscription struct {
	Operator, ID string
	Area         *geo.Plan
	// Expires is in pool time. A subscription counts until the book drops it,
	// shortly afterwards, so that all nodes agree on whether it exists.
	Expires int64
	// Unconfirmed says that it came from a backup, and so may have been moved or removed. Putting it again confirms it.
	Unconfirmed bool
	// origin is made whenever the id gets an area. No area was taken away from the id after its place,
	// nor after the mark that was then its operator's latest, from which nameAfter makes its name.
	origin mark
}

// version names the subscription with its area, and outlasts a renewal. It is 0 for nil.
// A cursor combines versions and a mark's name by exclusive or, and an origin's name holds a mark's
// in the same way. So it is hashed, or a mark that is in two of a cursor's parts would cancel out.
func (s *Subscription) version() uint64 {
	switch {
	case s == nil:
		return 0
	case s.origin.name == 0:
		return nameAfter(0, s.ID, s.Area)
	}
	var name [8]byte
	binary.BigEndian.PutUint64(name[:], s.origin.name)
	return xxhash.Sum64(name[:])
}

// nameAfter names an id's area, as of a mark. Only a new mark lets an id have the same area again.
func nameAfter(markName uint64, id string, area *geo.Plan) uint64 {
	return markName ^ xxhash.Sum64(area.AppendBinary([]byte(id)))
}

// Records is the part of the book that has the subscriptions.
func Records() book.Range { return book.Prefix(keyPrefix) }

// IsSubscription reports whether a key of the book is a subscription's.
func IsSubscription(key string) bool { return strings.HasPrefix(key, keyPrefix) && !IsMark(key) }

func keyOf(operator, id string) string { return keyPrefix + operator + "\x00" + id }

func splitKey(key string) (operator, id string) {
	at := strings.LastIndexByte(key, 0)
	return key[len(keyPrefix):max(at, len(keyPrefix))], key[at+1:]
}

func (s *Subscription) encode() []byte {
	head := binary.BigEndian.AppendUint64([]byte{plainFormat}, uint64(s.Expires))
	if s.origin.name != 0 {
		head[0] = recordFormat
		head = s.origin.append(head)
	}
	if s.Unconfirmed {
		head[0] |= unconfirmedBit
	}
	return s.Area.AppendBinary(head)
}

// Unconfirmed returns a backup's record as that of a subscription which lapses by a pool time, unless it is put again.
func Unconfirmed(record []byte, until int64) []byte {
	s, err := decode(keyOf("", ""), record)
	if err != nil {
		return record // Whoever reads it reports the damage.
	}
	s.Unconfirmed, s.Expires = true, min(s.Expires, until)
	return s.encode()
}

func decode(key string, value []byte) (s *Subscription, err error) {
	if len(value) < recordHead {
		return nil, errDamaged
	}
	s = &Subscription{Unconfirmed: value[0]&unconfirmedBit != 0}
	head := recordHead
	switch format := value[0] &^ unconfirmedBit; {
	case len(value) >= recordHead+markBytes && format == recordFormat:
		head += markBytes
		s.origin, _ = decodeMark(value[recordHead:head]) // It has the right length.
	case format != plainFormat:
		return nil, errDamaged
	}
	s.Area, err = geo.DecodeArea(value[head:])
	if err != nil {
		return nil, fmt.Errorf("read a subscription: %w", err)
	}
	s.Operator, s.ID = splitKey(key)
	s.Expires = int64(binary.BigEndian.Uint64(value[1:]))
	return s, nil
}

// Writer puts a record in the book, or deletes it if value is nil. It lets amend change each transaction that it tries,
// which fails if the record has been written since before a barrier of the index. That barrier comes before amend.
type Writer func(ctx context.Context, key string, value []byte, amend func(*book.Txn) error) (existed bool, err error)

// KeysOf is how the keys of all of an operator's subscriptions start.
func KeysOf(operator string) string { return keyOf(operator, "") }

// Put creates, changes or renews a subscription, until a pool time. From its return on, every
// stream at every node of the provider takes it into account.
func (f *Feed) Put(ctx context.Context, write Writer, operator, id string, area *geo.Plan, expires int64) (s *Subscription, created bool, err error) {
	if err := f.config.Index.Available(); err != nil {
		return nil, false, err
	}
	s = &Subscription{Operator: operator, ID: id, Area: area, Expires: expires, origin: mark{name: newName()}}
	key, value := keyOf(operator, id), s.encode()
	existing, _, err := f.config.Book.Get(key)
	if err != nil {
		return nil, false, err
	}
	if len(value) > len(existing) && f.areaBytes.Load() > maxProviderBytes {
		return nil, false, ErrTooMany
	}
	existed, err := write(ctx, key, value, func(txn *book.Txn) (err error) {
		s.origin, err = f.takeAway(ctx, txn, operator, key, area)
		txn.Puts[slices.IndexFunc(txn.Puts, func(p book.Put) bool { return p.Key == key })].Value = s.encode()
		return err
	})
	return s, !existed, err
}

// takeAway adds a mark to a transaction, if giving a key an area, or none, takes another away. It returns that area's origin.
func (f *Feed) takeAway(ctx context.Context, txn *book.Txn, operator, key string, area *geo.Plan) (mark, error) {
	current, found, err := f.config.Book.Get(key)
	if err != nil {
		return mark{}, err
	}
	txn.Conditions = append(txn.Conditions, book.Unchanged(key, current))
	origin := func(at index.Position, latest mark) mark {
		if area == nil {
			return mark{}
		}
		_, id := splitKey(key)
		return mark{place: at, name: nameAfter(latest.name, id, area)}
	}
	if !found {
		value, marked, err := f.config.Book.Get(markPrefix + operator)
		if !marked { // Nothing was ever taken away.
			return mark{place: never, name: newName()}, err
		}
		latest, damage := decodeMark(value)
		if !f.ring.Load().knows(latest.place) { // The operator's mark may be newer than the writer's barrier.
			err = f.config.Index.Barrier(ctx)
		}
		now := f.markHere()
		if damage != nil {
			latest = now
		}
		return origin(now.place, latest), err
	}
	if old, err := decode(key, current); err == nil && area != nil && bytes.Equal(old.Area.AppendBinary(nil), area.AppendBinary(nil)) {
		return old.origin, nil
	}
	taken := f.markHere()
	txn.Puts = append(txn.Puts, taken.of(operator))
	return origin(taken.place, taken), nil
}

// Delete removes a subscription, if there is one, so a repeat succeeds too.
func (f *Feed) Delete(ctx context.Context, write Writer, operator, id string) error {
	if err := f.config.Index.Available(); err != nil {
		return err
	}
	key := keyOf(operator, id)
	_, err := write(ctx, key, nil, func(txn *book.Txn) error {
		_, err := f.takeAway(ctx, txn, operator, key, nil)
		return err
	})
	return err
}

// Get returns a subscription.
func (f *Feed) Get(ctx context.Context, operator, id string) (*Subscription, error) {
	if err := f.config.Book.Barrier(ctx); err != nil {
		return nil, err
	}
	value, found, err := f.config.Book.Get(keyOf(operator, id))
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, ErrNotFound
	}
	return decode(keyOf(operator, id), value)
}

// List visits an operator's subscriptions whose ids come after the given one, in order.
func (f *Feed) List(ctx context.Context, operator, after string, visit func(*Subscription) bool) error {
	if err := f.config.Book.Barrier(ctx); err != nil {
		return err
	}
	var damage error
	err := f.config.Book.Scan(book.Prefix(keyOf(operator, "")).After(keyOf(operator, after)), func(key string, value []byte) bool {
		var s *Subscription
		s, damage = decode(key, value)
		return damage == nil && visit(s)
	})
	return errors.Join(err, damage)
}

// sweep drops expired subscriptions. Each delete holds only if the record is
// unchanged, so a renewal always wins and two nodes may sweep at once.
func (f *Feed) sweep(ctx context.Context) error {
	for expired := f.expired(f.config.Now()); len(expired) > 0; {
		var txn book.Txn
		if err := f.config.Index.Barrier(ctx); err != nil {
			return err
		}
		taken := f.markHere()
		taken.expired = true
		marked := map[string]bool{}
		batch := expired[:min(len(expired), sweepBatch)]
		for _, s := range batch {
			key := keyOf(s.Operator, s.ID)
			txn.Conditions = append(txn.Conditions, book.Equals(key, s.encode()))
			txn.Deletes = append(txn.Deletes, key)
			if !marked[s.Operator] {
				marked[s.Operator], txn.Puts = true, append(txn.Puts, taken.of(s.Operator))
			}
		}
		if err := f.config.Book.Do(ctx, txn); err != nil && !errors.Is(err, book.ErrCondition) {
			return err
		}
		expired = expired[len(batch):]
	}
	return nil
}
