package usage

// This file keeps filings that are under way at several nodes from passing an operator's limit together.
//
// The pool must not learn whose a flight is, so it is the book that puts them in order. A filing first
// writes a hold there, with what it asks for. It then counts the operator's live flights and the holds
// that came before its own. Once it has its verdict it releases the hold, and says how far the pool's
// log had come. Each node counts the hold until its own index is that far, and so shows the outcome.
// Far from its limits, one hold stands for many filings (standing.go).

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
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
	// releaseBatch is the most holds that one transaction releases.
	releaseBatch = 64
)

type holdRecord struct {
	Operator string   `json:"operator"`
	ID       index.ID `json:"reservation"`
	M2Hours  int64    `json:"m2_hours"`
	Bytes    int64    `json:"bytes"`
	Filed    int64    `json:"filed,omitempty"`
	// Flights is set in a standing hold, which has no ID.
	Flights int64 `json:"flights,omitempty"`
	// At is no earlier than when it was asked for. It is 0 in a hold of release 89deb96.
	At int64 `json:"at,omitempty"`
}

func (r holdRecord) isStanding() bool { return r.Flights > 0 }

func (r holdRecord) share() share { return share{max(r.Flights, 1), r.M2Hours, r.Bytes, r.Filed} }

// saving returns the transaction that saves a hold, with its date.
func (m *Meter) saving(key string, r holdRecord, urgent bool) book.Txn {
	r.At = max(m.proposer.Time(), m.proposer.Now().UnixMicro())
	value, _ := json.Marshal(r) // It holds only text and numbers.
	return book.Txn{Puts: []book.Put{{Key: key, Value: value}}, Urgent: urgent}
}

// errRoomInDoubt is for a filing that only a standing hold is in the way of. What was drawn on that is not yet known.
var errRoomInDoubt = fail.New(http.StatusServiceUnavailable, "no_majority",
	"the operator is near a limit, and one of the provider's nodes has yet to say what it has filed; nothing was proposed, so try again")

type holdRelease struct {
	Key string `json:"key"`
	Seq uint64 `json:"seq"`
}

// hold is a holdRecord as this node knows it. Its Filed is 0 once it has been settled.
type hold struct {
	holdRecord
	// turn rises in the book's order. It is 0 if that is not known, which puts it before all others.
	turn    uint64
	arrived time.Time
	// releasedAt is 0 until it is released.
	releasedAt uint64
	// wantedAt is when a filing first asked for a standing hold back, and inUse that its node has said why it cannot give it.
	wantedAt time.Time
	inUse    bool
}

// holds follows the holds in the book. It is safe for concurrent use.
type holds struct {
	mu    sync.Mutex
	turns uint64
	byKey map[string]*hold
	// byOperator has the same holds, and released those of them that have been released.
	byOperator map[string]*operatorHolds
	released   map[string]*hold
	// standing has this node's own standing holds by operator, oldest first.
	standing map[string][]*standingHold
	// changed says that some hold may soon be dropped or released, and not only by its age.
	changed bool
	// lookedAt is when every hold's age was last looked at.
	lookedAt time.Time
	// snapshots counts those that the book has loaded. The index has been fresh since the first caughtUp of them.
	snapshots, caughtUp int

	// astray is this node's alone, and needs the lock of its tally.
	astray []*astrayHold
}

type operatorHolds struct {
	byKey map[string]*hold
	// sum is always that of their shares.
	sum share
}

// add needs mu.
func (h *holds) add(key string, value []byte, turn uint64) {
	next := &hold{turn: turn, arrived: time.Now()}
	if h.byKey[key] != nil || json.Unmarshal(value, &next.holdRecord) != nil {
		return
	}
	of := h.byOperator[next.Operator]
	if of == nil {
		of = &operatorHolds{byKey: map[string]*hold{}}
		h.byOperator[next.Operator] = of
	}
	h.byKey[key], of.byKey[key], of.sum = next, next, of.sum.plus(next.share(), +1)
	h.followStanding(key, next.holdRecord)
}

// forget needs mu.
func (h *holds) forget(key string, held *hold) {
	of := h.byOperator[held.Operator]
	of.sum = of.sum.plus(held.share(), -1)
	delete(h.byKey, key)
	delete(h.released, key)
	delete(of.byKey, key)
	if len(of.byKey) == 0 {
		delete(h.byOperator, held.Operator)
	}
}

// sum returns what all of an operator's holds ask for, in a time that does not grow with them.
func (h *holds) sum(operator string) share {
	h.mu.Lock()
	defer h.mu.Unlock()
	if of := h.byOperator[operator]; of != nil {
		return of.sum
	}
	return share{}
}

func (m *Meter) watchHolds() (stop func()) {
	h := &m.tally.holds
	h.byKey, h.byOperator, h.standing = map[string]*hold{}, map[string]*operatorHolds{}, map[string][]*standingHold{}
	h.released = map[string]*hold{}
	h.caughtUp = 1 // Every watch begins with a Reset, and a node that starts waits for its index anyway.
	return m.book.Watch(holdsPrefix, func(e book.Event) {
		h.mu.Lock()
		defer h.mu.Unlock()
		var release holdRelease
		switch {
		case e.Reset: // A book that cannot be read stops the node.
			h.snapshots++
			_ = m.book.Scan(book.Prefix(holdPrefix), func(key string, value []byte) bool { h.add(key, value, 0); return true })
			for _, own := range h.standing { // The book may have lost them.
				for _, s := range own {
					s.advance(closed)
				}
			}
		case e.Deleted:
		case strings.HasPrefix(e.Key, holdPrefix):
			h.turns++
			h.add(e.Key, e.Value, h.turns)
		case e.Key == settledKey:
			var keys []string
			_ = json.Unmarshal(e.Value, &keys) // A hold that is not settled lapses.
			h.settle(keys)
			m.tally.filed.landed(keys...)
		case e.Key == inUseKey:
			h.noteInUse(e.Value)
		case json.Unmarshal(e.Value, &release) == nil:
			h.release(release)
		}
	})
}

// skipped reports whether a snapshot of the book may have skipped holds whose outcomes the index does not show yet.
func (h *holds) skipped() (snapshots int, may bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.snapshots, h.snapshots > h.caughtUp
}

// showSkipped returns once the index shows the outcomes of the holds that snapshots have skipped.
func (m *Meter) showSkipped(ctx context.Context) error {
	h := &m.tally.holds
	snapshots, may := h.skipped()
	if !may {
		return nil
	}
	if err := m.logs.Fresh(ctx); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.caughtUp = max(h.caughtUp, snapshots)
	return nil
}

// release needs mu.
func (h *holds) release(r holdRelease) {
	if held, known := h.byKey[r.Key]; known {
		held.releasedAt, h.changed = max(r.Seq, 1), h.changed || !held.isStanding()
		h.released[r.Key] = held
	}
}

// settle stops counting some holds against the daily limit. It needs mu.
func (h *holds) settle(keys []string) {
	for _, key := range keys {
		if held, known := h.byKey[key]; known {
			h.byOperator[held.Operator].sum.filed -= held.Filed
			held.Filed, h.changed = 0, true
		}
	}
}

// settleHolds is for holds whose filings have all been counted. Other nodes settle them once the book has that count.
func (m *Meter) settleHolds(keys ...string) {
	h := &m.tally.holds
	h.mu.Lock()
	keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return h.byKey[key] != nil && h.byKey[key].Filed == 0 })
	h.settle(keys)
	h.mu.Unlock()
	m.tally.filed.finish(keys...)
}

// underWay is what some holds ask for.
type underWay struct {
	byFlight map[index.ID]share
	// filed is the sum for byFlight, since every change of one flight counts.
	filed    int64
	standing share
}

// before returns what an operator's holds from before the one with this key ask for.
// It leaves out those whose outcomes an index shows once it has applied seq.
func (h *holds) before(key, operator string, seq uint64, dropsAbandoned bool) underWay {
	return h.asked(operator, seq, func(other string, held *hold) bool {
		if dropsAbandoned && held.isAbandoned() {
			return false
		}
		own := h.byKey[key]
		return other != key && (own == nil || own.turn == 0 || held.turn < own.turn)
	})
}

// lingering is before for a dry run. It counts only the holds that a filing would not wait out, as of one that got no verdict.
func (h *holds) lingering(operator string, seq uint64) underWay {
	return h.asked(operator, seq, func(_ string, held *hold) bool { return !held.isStanding() && time.Since(held.arrived) >= holdPatience })
}

func (h *holds) asked(operator string, seq uint64, counts func(key string, held *hold) bool) underWay {
	h.mu.Lock()
	defer h.mu.Unlock()
	asked := underWay{byFlight: map[index.ID]share{}}
	of := h.byOperator[operator]
	if of == nil {
		return asked
	}
	for key, held := range of.byKey {
		if !counts(key, held) {
			continue
		}
		left := held.share()
		if held.shownBy(seq) {
			left = share{filed: held.Filed}
		}
		if held.isStanding() {
			asked.standing = asked.standing.plus(left, +1)
		} else {
			asked.byFlight[held.ID] = asked.byFlight[held.ID].atLeast(left)
			asked.filed += left.filed
		}
	}
	return asked
}

func (h *hold) shownBy(seq uint64) bool { return h.releasedAt != 0 && h.releasedAt <= seq }

// hasLapsed reports whether a hold has outlived its filings, by this node's stopwatch or by the earliest time that it can be.
// The stopwatch alone would give each hold a whole life again at a node that has just started.
func (h *hold) hasLapsed(earliest int64) bool {
	life := holdLife
	if h.isStanding() {
		life += standingUse
	}
	return time.Since(h.arrived) > life || h.At != 0 && earliest-h.At > life.Microseconds()
}

// due returns the holds that dropHolds should look at now, if it has anything to do. They need mu.
// A large provider has thousands of standing holds, and those that have not been released can end only by their age.
func (h *holds) due() (_ map[string]*hold, isDue bool) {
	const ageInterval = 500 * time.Millisecond
	h.mu.Lock()
	defer h.mu.Unlock()
	changed := h.changed
	h.changed = false
	if time.Since(h.lookedAt) < ageInterval {
		return h.released, changed
	}
	h.lookedAt = time.Now()
	return h.byKey, true
}

// dropHolds forgets the holds that no longer count, and releases those that nobody else has.
func (m *Meter) dropHolds() {
	h, seq := &m.tally.holds, m.index.Seq()
	due, isDue := h.due()
	if !isDue {
		return
	}
	m.sayWhatIsInUse()
	done := h.spentStanding(false)
	earliest := min(m.proposer.Earliest(), m.proposer.Now().UnixMicro())
	h.mu.Lock()
	for key, held := range due {
		lapsed := held.hasLapsed(earliest)
		if lapsed && held.releasedAt == 0 {
			done = append(done, key)
		}
		if lapsed || held.shownBy(seq) && held.Filed == 0 {
			h.forget(key, held)
		} else if held.releasedAt != 0 {
			h.changed = true
		}
	}
	h.mu.Unlock()
	for keys := range slices.Chunk(done, releaseBatch) {
		m.releaseHolds(keys...)
	}
}

// releaseHolds tells every node to count some holds only until its index is as far as this one's.
// If that word is lost, they lapse. It returns nil if the word was not sent.
func (m *Meter) releaseHolds(keys ...string) *book.Pending {
	txn, seq, h := book.Txn{Deletes: keys, Urgent: true}, m.index.Seq(), &m.tally.holds
	for _, key := range keys {
		done := holdRelease{key, seq}
		value, _ := json.Marshal(done)
		txn.Puts = append(txn.Puts, book.Put{Key: releaseKey, Value: value})
		h.mu.Lock()
		h.release(done)
		h.mu.Unlock()
	}
	sent, _ := m.book.Submit(txn)
	m.settleHolds(keys...)
	return sent
}

// takeHold holds a filing's share until release is called, or refuses it.
// If the filing may still land by then, its hold is left to lapse.
func (m *Meter) takeHold(ctx context.Context, c access.Caller, id index.ID, priority int, asked share) (release func(), err error) {
	key := holdPrefix + rand.Text()
	saved, err := m.book.Submit(m.saving(key, holdRecord{Operator: c.Operator, ID: id, M2Hours: asked.m2Hours, Bytes: asked.bytes, Filed: asked.filed}, priority > 0))
	if err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	release = func() {
		if attempts.MayStillLand(ctx) {
			m.settleHolds(key)
		} else {
			m.releaseHolds(key)
		}
	}
	if err := saved.Wait(ctx); err != nil {
		m.releaseHolds(key)
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	if err := m.showSkipped(ctx); err != nil {
		m.releaseHolds(key)
		return nil, err
	}
	if m.isFarFromLimits(c) {
		return release, nil
	}
	for began, fresh := time.Now(), false; ; attempts.PauseFor(ctx, admission.Turn, 10*time.Millisecond) {
		patient := time.Since(began) < holdPatience
		// The holds are read first, so that none passes unseen from them to the index.
		others := m.tally.holds.before(key, c.Operator, m.index.Seq(), fresh && m.nodesSayWhatIsInUse())
		err := m.checkLimits(c, id, priority, asked, others)
		switch {
		case err == nil:
			return release, nil
		case !fresh: // This node may not yet have heard of a cancellation.
			fresh, err = true, m.logs.Fresh(ctx)
		case patient && ctx.Err() == nil && m.checkLimits(c, id, priority, asked, underWay{}) == nil:
			err = nil
		case m.checkLimits(c, id, priority, asked, underWay{byFlight: others.byFlight, filed: others.filed}) == nil:
			if priority > 0 || m.isInAir(id) { // These cannot wait for a filing that got no verdict.
				return release, nil
			}
			err = errRoomInDoubt
		}
		if err != nil {
			m.releaseHolds(key)
			return nil, err
		}
	}
}
