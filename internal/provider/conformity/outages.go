package conformity

// This file finds the times in which the pool's log stood still.
//
// No report could change a flight's state then, so its timeline says nothing of that time. The pool's time leaps when the log
// goes on, and its run time does not. Every node looks for that, and saves what it finds.

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/timeline"
)

const (
	// outagePrefix is followed by an outage's end and start (8 bytes each). It is empty.
	outagePrefix = "k1o"
	// outageVersion is the pool version from which a book holds them.
	outageVersion = 7
	// leastOutage is longer than an election.
	leastOutage = int64(10 * time.Second / time.Microsecond)
	// maxUnsaved bounds those that a node remembers while its book takes none.
	maxUnsaved    = 256
	watchInterval = 250 * time.Millisecond
)

type outage struct{ from, until int64 }

// outages has those that this node has seen, and the book may lack.
type outages struct {
	mu      sync.Mutex
	unsaved []outage
}

func (o *outages) list() []outage {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.unsaved)
}

func outageKey(until int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(outagePrefix), uint64(max(until, 0))))
}

// outageWatcher returns the duty that finds them. A node that was itself away cannot place one, and so doubts all the time that it missed.
func (l *Ledger) outageWatcher() func() {
	before, runBefore := l.index.Earliest(), l.index.RunTime()
	return func() {
		now, run := l.index.Earliest(), l.index.RunTime()
		if before > 0 && now-before > run-runBefore+leastOutage {
			o := &l.outages
			o.mu.Lock()
			o.unsaved = append(o.unsaved[max(len(o.unsaved)+1-maxUnsaved, 0):], outage{before, now})
			o.mu.Unlock()
		}
		before, runBefore = now, run
	}
}

func (l *Ledger) saveOutages(ctx context.Context) {
	seen := l.outages.list()
	if len(seen) == 0 || l.version() < outageVersion || !l.config.BookIsOpen() {
		return
	}
	var txn book.Txn
	for _, o := range seen {
		txn.Puts = append(txn.Puts, book.Put{Key: outageKey(o.until) + string(binary.BigEndian.AppendUint64(nil, uint64(o.from)))})
	}
	ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
	defer cancel()
	if l.book.Do(ctx, txn) == nil {
		l.outages.mu.Lock()
		defer l.outages.mu.Unlock()
		l.outages.unsaved = slices.DeleteFunc(l.outages.unsaved, func(o outage) bool { return slices.Contains(seen, o) })
	}
}

// outagesSince returns those that ended after a time, and perhaps others. They may overlap.
func (l *Ledger) outagesSince(from int64) ([]outage, error) {
	all := l.outages.list()
	err := l.book.Scan(book.Range{Start: outageKey(from), End: book.Prefix(outagePrefix).End}, func(key string, _ []byte) bool {
		times := []byte(key[len(outagePrefix):])
		all = append(all, outage{int64(binary.BigEndian.Uint64(times[8:])), int64(binary.BigEndian.Uint64(times))})
		return true
	})
	return all, err
}

// doubt takes the state from the parts of spells that seem to conform during an outage.
func (o outage) doubt(spells []timeline.Spell) (parts []timeline.Spell) {
	for _, s := range spells {
		from, until := max(s.From, o.from), min(s.Until, o.until)
		if s.State != client.StateActivated || from >= until {
			parts = append(parts, s)
			continue
		}
		parts = append(parts,
			timeline.Spell{From: s.From, Until: from, State: s.State}, timeline.Spell{From: from, Until: until},
			timeline.Spell{From: until, Until: s.Until, State: s.State})
	}
	return parts
}
