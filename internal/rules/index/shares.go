package index

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
)

// One reading of a clock does only so much work for alarms and expiry. With one budget for the pool, an operator
// whose long plans pause every few seconds would use it all, and no silent drone anywhere would get its hazard.
//
// So each queue is split into shares, and each share has a budget of its own. The index knows no operators, but what
// an operator can choose is the size of its plans. So a share is one provider's entries of about one size.

// share names one part of a queue.
type share struct {
	owner string
	// size rises by one as the volumes grow eightfold.
	size int
}

func shareOf(e *Entry) share { return share{e.Owner, bits.Len(uint(e.Plan.Len())) / 3} }

func (a share) compare(b share) int { return cmp.Or(strings.Compare(a.owner, b.owner), a.size-b.size) }

// sharesBudgets reports whether each share has its own budget. Delete it once the oldest live version is 7.
func (s *state) sharesBudgets() bool { return s.version() >= 7 }

// deadlines is a queue of entries, the earliest first and then by ID.
type deadlines interface {
	first() (at int64, id ID, found bool)
	// replace follows a change of row. Either may be absent.
	replace(old, next row)
}

// shared is a queue that is kept in shares.
type shared struct {
	parts map[share]deadlines
	// has reports whether a row, which may be absent, belongs in the queue.
	has     func(row) bool
	newPart func() deadlines
}

func sharedAlarms(of func(*Entry) (int64, bool)) shared {
	has := func(r row) bool {
		_, has := of(r.entry)
		return has
	}
	return shared{map[share]deadlines{}, has, func() deadlines { return &alarmQueue{newAlarms(of)} }}
}

func sharedExpiry() shared {
	return shared{map[share]deadlines{}, row.expires, func() deadlines { return new(expiry) }}
}

// alarmQueue is alarms as deadlines.
type alarmQueue struct{ alarms alarms }

func (q *alarmQueue) replace(old, next row) { q.alarms.replace(old.entry, next.entry) }

func (q *alarmQueue) first() (at int64, id ID, found bool) {
	a, found := q.alarms.Min()
	return a.at, a.id, found
}

func (q shared) partOf(r row) deadlines {
	if !q.has(r) {
		return nil
	}
	key := shareOf(r.entry)
	part := q.parts[key]
	if part == nil {
		part = q.newPart()
		q.parts[key] = part
	}
	return part
}

func (q shared) replace(old, next row) {
	from, to := q.partOf(old), q.partOf(next)
	if from != nil && from == to {
		from.replace(old, next)
		return
	}
	if from != nil {
		from.replace(old, row{})
	}
	if to != nil {
		to.replace(row{}, next)
	}
}

// first is that of the whole queue.
func (q shared) first() (at int64, id ID, found bool) {
	for _, part := range q.parts {
		if when, whose, ok := part.first(); ok && (!found || when < at || when == at && idLess(whose, id)) {
			at, id, found = when, whose, true
		}
	}
	return at, id, found
}

// dueBy returns the shares that have an entry due by a time, in an order that is the same at every node.
func (q shared) dueBy(now int64) (due []deadlines) {
	var keys []share
	for key, part := range q.parts {
		if at, _, found := part.first(); found && at <= now {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, share.compare)
	for _, key := range keys {
		due = append(due, q.parts[key])
	}
	return due
}

// workOff acts on the entries that are due by a time, while the budget lasts, and returns what is left of that.
// act returns its work, and leaves the entry with a later deadline or none.
func (s *state) workOff(q deadlines, now int64, budget int, act func(row) int) (left int, done bool) {
	for at, id, found := q.first(); found && at <= now; at, id, found = q.first() {
		if budget <= 0 {
			return budget, false
		}
		budget -= act(s.row(id))
	}
	return budget, true
}
