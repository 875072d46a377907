package usage

// This file keeps filings that are under way at several nodes from passing an operator's limit together.
//
// The pool must not learn whose a flight is, so it is the book that puts them in order. A filing first
// writes a hold there, with what it asks for. It then counts the operator's live flights and the holds
// that came before its own. Once it has its verdict it releases the hold, and says how far the pool's
// log had come. Each node counts the hold until its own index is that far, and so shows the outcome.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	holdsPrefix = "q1"
	// holdPrefix and a nonce hold a holdRecord. releaseKey holds the latest holdRelease, for the book's watchers.
	holdPrefix, releaseKey = holdsPrefix + "h", holdsPrefix + "r"
	// holdLife outlasts a request and the fence. It ends a hold whose node has died.
	holdLife = 20 * time.Second
	// holdPatience is how long a filing that only holds stand in the way of waits for their outcomes.
	holdPatience = time.Second
)

type holdRecord struct {
	Operator string   `json:"operator"`
	ID       index.ID `json:"reservation"`
	M2Hours  int64    `json:"m2_hours"`
	Bytes    int64    `json:"bytes"`
}

type holdRelease struct {
	Key string `json:"key"`
	Seq uint64 `json:"seq"`
}

// hold is a holdRecord as this node knows it.
type hold struct {
	holdRecord
	// turn rises in the book's order. It is 0 if that is not known, which puts it before all others.
	turn    uint64
	arrived time.Time
	// releasedAt is 0 until it is released.
	releasedAt uint64
}

// holds follows the holds in the book. It is safe for concurrent use.
type holds struct {
	mu    sync.Mutex
	turns uint64
	byKey map[string]hold

	// astray is this node's alone, and needs the lock of its tally.
	astray []*astrayHold
}

func (m *Meter) watchHolds() (stop func()) {
	h := &m.tally.holds
	h.byKey = map[string]hold{}
	add := func(key string, value []byte, turn uint64) bool {
		next := hold{turn: turn, arrived: time.Now()}
		if _, known := h.byKey[key]; !known && json.Unmarshal(value, &next.holdRecord) == nil {
			h.byKey[key] = next
		}
		return true
	}
	return m.book.Watch(holdsPrefix, func(e book.Event) {
		h.mu.Lock()
		defer h.mu.Unlock()
		var release holdRelease
		switch {
		case e.Reset: // A book that cannot be read stops the node.
			_ = m.book.Scan(book.Prefix(holdPrefix), func(key string, value []byte) bool { return add(key, value, 0) })
		case e.Deleted:
		case strings.HasPrefix(e.Key, holdPrefix):
			h.turns++
			add(e.Key, e.Value, h.turns)
		case json.Unmarshal(e.Value, &release) == nil:
			h.release(release)
		}
	})
}

// release needs mu.
func (h *holds) release(r holdRelease) {
	if held, known := h.byKey[r.Key]; known {
		held.releasedAt = max(r.Seq, 1)
		h.byKey[r.Key] = held
	}
}

// before returns what an operator's holds from before the one with this key ask for, by flight.
// It leaves out those whose outcomes an index shows once it has applied seq.
func (h *holds) before(key, operator string, seq uint64) map[index.ID]share {
	return h.asked(operator, seq, func(other string, held hold) bool {
		own := h.byKey[key].turn
		return other != key && (held.turn < own || own == 0)
	})
}

// lingering is before for a dry run. It counts only the holds that a filing would not wait out, as of one that got no verdict.
func (h *holds) lingering(operator string, seq uint64) map[index.ID]share {
	return h.asked(operator, seq, func(_ string, held hold) bool { return time.Since(held.arrived) >= holdPatience })
}

func (h *holds) asked(operator string, seq uint64, counts func(key string, held hold) bool) map[index.ID]share {
	h.mu.Lock()
	defer h.mu.Unlock()
	asked := map[index.ID]share{}
	for key, held := range h.byKey {
		if held.Operator == operator && !held.shownBy(seq) && counts(key, held) {
			asked[held.ID] = asked[held.ID].atLeast(share{1, held.M2Hours, held.Bytes})
		}
	}
	return asked
}

func (h hold) shownBy(seq uint64) bool { return h.releasedAt != 0 && h.releasedAt <= seq }

// dropHolds forgets the holds that no longer count, and releases those that nobody else has.
func (m *Meter) dropHolds() {
	h, seq := &m.tally.holds, m.index.Seq()
	var abandoned []string
	h.mu.Lock()
	maps.DeleteFunc(h.byKey, func(key string, held hold) bool {
		lapsed := time.Since(held.arrived) > holdLife
		if lapsed && held.releasedAt == 0 {
			abandoned = append(abandoned, key)
		}
		return lapsed || held.shownBy(seq)
	})
	h.mu.Unlock()
	for _, key := range abandoned {
		m.releaseHold(key)
	}
}

// releaseHold tells every node to count a hold only until its index is as far as this one's.
// If that word is lost, the hold lapses.
func (m *Meter) releaseHold(key string) {
	done, h := holdRelease{key, m.index.Seq()}, &m.tally.holds
	value, _ := json.Marshal(done)
	h.mu.Lock()
	h.release(done)
	h.mu.Unlock()
	_, _ = m.book.Submit(book.Txn{Deletes: []string{key}, Puts: []book.Put{{Key: releaseKey, Value: value}}, Urgent: true})
}

// takeHold holds a filing's share until release is called, or refuses it.
// If the filing may still land by then, its hold is left to lapse.
func (m *Meter) takeHold(ctx context.Context, c access.Caller, id index.ID, priority int, asked share) (release func(), err error) {
	// A filing that waited out a stall in the log is counted once it has been applied, since its hold may have lapsed.
	if err := m.proposer.AwaitPresent(ctx); err != nil {
		return nil, fail.Explain(err)
	}
	key := holdPrefix + rand.Text()
	value, _ := json.Marshal(holdRecord{c.Operator, id, asked.m2Hours, asked.bytes}) // It holds only text and numbers.
	pending, err := m.book.Submit(book.Txn{Puts: []book.Put{{Key: key, Value: value}}, Urgent: priority > 0})
	if err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	release = func() {
		if !attempts.MayStillLand(ctx) {
			m.releaseHold(key)
		}
	}
	if err := pending.Wait(ctx); err != nil {
		m.releaseHold(key)
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	for began, fresh := time.Now(), false; ; attempts.Pause(ctx, 10*time.Millisecond) {
		// The holds are read first, so that none passes unseen from them to the index.
		err := m.checkLimits(c, id, priority, asked, m.tally.holds.before(key, c.Operator, m.index.Seq()))
		switch {
		case err == nil:
			return release, nil
		case !fresh: // This node may not yet have heard of a cancellation.
			fresh, err = true, m.logs.Fresh(ctx)
		case time.Since(began) < holdPatience && ctx.Err() == nil && m.checkLimits(c, id, priority, asked, nil) == nil:
			err = nil
		}
		if err != nil {
			m.releaseHold(key)
			return nil, err
		}
	}
}
