// Package conformity says for how long each operator's flights have kept to their plans.
//
// A regulator asks for a month at a time, after the month. By then its first flights have expired, and a large provider's
// would take hours to read. So the book's leader adds up each hour from the flights' timelines, soon after that hour, and the book keeps
// those totals for over a year. An hour's totals replace any that were written before, so two leaders do no harm.
package conformity

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/lookup"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/timeline"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// firstVersion is the pool version from which a book holds totals.
	firstVersion = 6
	hour         = int64(time.Hour / time.Microsecond)
	// kept is how long totals outlast their flights.
	kept = 400 * 24 * hour
	// settle lets an hour's last steps be certified and saved.
	settle       = hour / 12
	lookInterval = time.Minute

	// totalsPrefix is followed by an hour's start (8 bytes) and an operator. It holds totals, as varints.
	totalsPrefix = "k1h"
	// addedKey holds the first hour that has totals, and the first after that which has none yet (8 bytes each).
	addedKey = "k1a"
)

// Config is what a Ledger works with.
type Config struct {
	Proposer  *attempts.Proposer
	Book      *book.Book
	Logs      *logs.Pair
	Flights   *lookup.Finder
	Timelines *timeline.Keeper
	// MayLead reports whether this node leads a book that is open.
	MayLead func() bool
	// BookIsOpen is false while a restore could drop what is written.
	BookIsOpen func() bool
}

// Ledger adds up and reads the totals at one node. It is safe for concurrent use.
type Ledger struct {
	config  Config
	index   *index.Index
	book    *book.Book
	records records.Store
	outages outages
}

// New returns a Ledger, which saves nothing before Start.
func New(c Config) *Ledger {
	return &Ledger{config: c, index: c.Proposer.Index, book: c.Book, records: records.Store{Book: c.Book}}
}

// version goes by the pool too, since a book can stay behind that for days.
func (l *Ledger) version() versions.Pool { return max(l.book.PoolVersion(), l.index.PoolVersion()) }

// states name the parts of totals. The last is for a state that is not recorded.
var states = [...]string{client.StateActivated, client.StateNonconforming, client.StateContingent, ""}

// totals are microseconds in each of states.
type totals [len(states)]int64

type row struct {
	hour     int64
	operator string
}

func hourKey(start int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(totalsPrefix), uint64(max(start, 0))))
}

// added is the record under addedKey.
type added struct {
	from, until int64
	stored      []byte
}

// readAdded begins with the present hour in a book that has no totals.
func (l *Ledger) readAdded(now int64) (added, error) {
	a := added{from: now / hour * hour, until: now / hour * hour}
	stored, found, err := l.book.Get(addedKey)
	if found {
		a = added{int64(binary.BigEndian.Uint64(stored)), int64(binary.BigEndian.Uint64(stored[8:])), stored}
	}
	return a, err
}

// replacedBy returns the transaction that moves a to other hours.
func (a added) replacedBy(from, until int64) book.Txn {
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(from)), uint64(until))
	return book.Txn{Conditions: []book.Condition{book.Unchanged(addedKey, a.stored)}, Puts: []book.Put{{Key: addedKey, Value: value}}}
}

// Start adds up each hour until ctx ends. A turn that fails is done again.
func (l *Ledger) Start(ctx context.Context, duties *attempts.Duties) {
	duties.Every(ctx, watchInterval, l.outageWatcher())
	duties.Every(ctx, time.Second, func() { l.saveOutages(ctx) })
	duties.Every(ctx, lookInterval, func() {
		if l.config.MayLead() && l.version() >= firstVersion {
			ctx, cancel := context.WithTimeout(ctx, time.Hour)
			defer cancel()
			_ = l.addUp(ctx)
		}
	})
}

func (l *Ledger) addUp(ctx context.Context) error {
	now := l.index.Present()
	a, err := l.readAdded(now)
	due := (now - settle) / hour * hour
	switch {
	case err != nil:
		return err
	case a.stored == nil: // The book may have opened in the hour before.
		return l.book.Do(ctx, a.replacedBy(due, due))
	case a.until > now: // The pool's time has been set back, so those hours are yet to come.
		txn := a.replacedBy(min(a.from, due), due)
		txn.DeleteRanges = []book.Range{{Start: hourKey(due), End: book.Prefix(totalsPrefix).End}}
		return l.book.Do(ctx, txn)
	case due <= a.until:
		return nil
	}
	forgotten := l.index.Forgotten(l.config.Proposer.Provider)
	if watermark, err := l.records.Watermark(); err != nil || watermark < forgotten {
		return err // The book may have lost flights of these hours, and NoteLoss must see the hours first.
	}
	rows, err := l.tally(ctx, a.until, due, func() { attempts.Pause(ctx, time.Millisecond) })
	if err != nil {
		return err
	}
	for some := range slices.Chunk(slices.Collect(maps.Keys(rows)), records.BatchRecords) {
		txn := book.Txn{Conditions: []book.Condition{book.Unchanged(addedKey, a.stored)}}
		for _, r := range some {
			var value []byte
			for _, us := range rows[r] {
				value = binary.AppendVarint(value, us)
			}
			txn.Puts = append(txn.Puts, book.Put{Key: hourKey(r.hour) + r.operator, Value: value})
		}
		if err := l.book.Do(ctx, txn); err != nil {
			return err
		}
	}
	return l.book.Do(ctx, a.replacedBy(a.from, due))
}

// NoteLoss returns the record, if one is due, which says that the book has lost some closed flights. Only the hours that it has added up are whole.
func (l *Ledger) NoteLoss() ([]book.Put, error) {
	now := l.index.Present()
	a, err := l.readAdded(now - settle)
	if err != nil || l.version() < records.LostVersion {
		return nil, err
	}
	from := a.until
	noted, err := l.records.Lost(from, now)
	for _, lost := range noted { // A restore has just said exactly what it lost.
		from = max(from, lost.Until.UnixMicro())
	}
	if err != nil || len(noted) > 0 && now-from < leastOutage {
		return nil, err
	}
	return []book.Put{records.NoteLost(from, now)}, nil
}

// Expire is given the time before which closed flights expire. It drops old totals, a day at once.
func (l *Ledger) Expire(ctx context.Context, before int64) error {
	from := (before - kept) / (24 * hour) * (24 * hour)
	a, err := l.readAdded(before)
	if err != nil || a.stored == nil || from <= a.from {
		return err
	}
	txn := a.replacedBy(from, max(from, a.until))
	txn.DeleteRanges = []book.Range{{Start: totalsPrefix, End: hourKey(from)}}
	if l.version() >= outageVersion {
		txn.DeleteRanges = append(txn.DeleteRanges, book.Range{Start: outagePrefix, End: outageKey(from)})
	}
	return l.book.Do(ctx, txn)
}

// tally reads every flight that may have been in the air since from. It calls rest between flights now and then.
func (l *Ledger) tally(ctx context.Context, from, until int64, rest func()) (map[row]totals, error) {
	if err := l.config.Logs.Fresh(ctx); err != nil {
		return nil, err
	}
	// A flight passes from the sky to the tombstones and then to the archive, so they are read in that order.
	flights := map[index.ID]bool{}
	live := records.Live(l.index, func(e *index.Entry) bool { return l.config.Flights.Owns(e) && e.State.Flying() })
	for _, e := range append(live, l.index.Tombstones(l.config.Proposer.Provider, 0, math.MaxInt)...) {
		flights[e.ID] = true
	}
	if err := l.config.Logs.FreshBook(ctx); err != nil {
		return nil, err
	}
	for page, more := "", true; more; more = page != "" {
		archived, next, err := l.records.ArchivedSince(from, page)
		if err != nil {
			return nil, fail.Unavailable(fail.TheBook, err)
		}
		for _, id := range archived {
			flights[id] = true
		}
		page = next
	}
	outages, err := l.outagesSince(from)
	if err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	rows, read := map[row]totals{}, 0
	for id := range flights {
		if read++; read%32 == 0 {
			rest()
		}
		if ctx.Err() != nil {
			return nil, fail.Explain(attempts.ErrTooLate)
		}
		if err := l.addFlight(ctx, rows, id, from, until, outages); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (l *Ledger) addFlight(ctx context.Context, rows map[row]totals, id index.ID, from, until int64, outages []outage) error {
	e, err := l.config.Flights.Find(ctx, id)
	if e == nil {
		return err
	}
	if err := l.config.Timelines.AwaitChanges(ctx, e.Cursor); err != nil {
		return err
	}
	spells, err := l.config.Timelines.Spells(e, until)
	if len(spells) == 0 {
		return err
	}
	named, err := l.records.Any(id)
	if err != nil {
		return fail.Unavailable(fail.TheBook, err)
	}
	operator := cmp.Or(named, &records.Record{}).Operator
	for _, o := range outages {
		spells = o.doubt(spells)
	}
	for _, s := range spells {
		for at := max(s.From, from); at < s.Until; at = at/hour*hour + hour {
			r := row{at / hour * hour, operator}
			t := rows[r]
			t[slices.Index(states[:], s.State)] += min(s.Until, r.hour+hour) - at
			rows[r] = t
		}
	}
	return nil
}

// Report takes two whole hours. It reads the timelines of those that have no totals yet.
func (l *Ledger) Report(ctx context.Context, from, until int64) (*client.ConformanceReport, error) {
	switch {
	case from%hour != 0:
		return nil, fail.Invalid("from", "must be a whole hour in UTC")
	case until%hour != 0, until <= from:
		return nil, fail.Invalid("until", "must be a whole hour in UTC, after from")
	}
	if err := cmp.Or(l.config.Logs.Fresh(ctx), l.config.Logs.FreshBook(ctx)); err != nil {
		return nil, err
	}
	if err := admission.Of(ctx).WorkLong(); err != nil {
		return nil, fail.Explain(err)
	}
	now := l.index.Present()
	a, err := l.readAdded(now - settle)
	if err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	until = min(until, now)
	from = min(max(from, a.from), until)
	sums := map[string]totals{}
	add := func(operator string, t totals) {
		for i, us := range sums[operator] {
			t[i] += us
		}
		sums[operator] = t
	}
	err = l.book.Scan(book.Range{Start: hourKey(from), End: hourKey(max(from, min(until, a.until)))}, func(key string, value []byte) bool {
		var t totals
		for i := range t {
			us, size := binary.Varint(value)
			t[i], value = us, value[max(size, 0):]
		}
		add(key[len(hourKey(0)):], t)
		return true
	})
	lost, unread := l.records.Lost(from, until)
	if err := cmp.Or(err, unread); err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	if rest := max(from, a.until); rest < until {
		rows, err := l.tally(ctx, rest, until, func() {})
		if err != nil {
			return nil, err
		}
		for r, t := range rows {
			add(r.operator, t)
		}
	}
	report := &client.ConformanceReport{Period: records.Period(from, until), Operators: []client.OperatorConformance{}, Lost: lost}
	for _, operator := range slices.Sorted(maps.Keys(sums)) {
		seconds := func(state int) float64 { return float64(sums[operator][state]) / 1e6 }
		report.Operators = append(report.Operators, client.OperatorConformance{
			Operator: operator, ConformingS: seconds(0), NonconformingS: seconds(1), ContingentS: seconds(2), UnknownS: seconds(3),
		})
	}
	return report, nil
}
