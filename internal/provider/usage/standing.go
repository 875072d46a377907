package usage

// This file spares most filings the wait for a hold of their own.
//
// A hold takes a round of the book, and must come before the round of the pool. But nearly every operator
// is far from its limits. For such an operator a node takes a standing hold, of a small part of each limit,
// and its filings draw on that with no write. The node takes the next before this one runs out, and releases
// the old one once every filing that drew on it has its verdict. Other nodes count it like any hold.
//
// So a standing hold counts for more than its filings take, and must never be why a filing is refused.
// A filing that is near a limit takes a hold of its own. Every node that sees such a hold closes its standing
// holds for that operator, and the filing waits for their release if it needs their room. A node whose filings
// still lack verdicts says so, and only an emergency or a drone in the air then takes that room. A node that
// says nothing is taken for dead after holdPatience, so the limit can be passed by what it still had under way.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
)

const (
	// inUseKey holds the keys of some standing holds that cannot be given back yet, for the book's watchers.
	inUseKey = holdsPrefix + "u"
	// standingParts is how many standing holds make up a limit.
	standingParts = 64
	// standingUse is for how long filings may draw on one. It lapses holdLife after that.
	standingUse = 20 * time.Second
	// farewellWait is how long a node that stops waits for the book to release its standing holds.
	farewellWait = 250 * time.Millisecond
	// unbound stands for a limit that does not bind. It is beyond any provider's quota.
	unbound = 1 << 55
)

// standingHold is one of this node's own. Its fields need the lock of its holds.
//
// It is pending until the local book shows it, then open, and at last closed. A pending one may be closed too.
type standingHold struct {
	key string
	// asked is from before it was sent, so no other node has had it for longer.
	asked time.Time
	// settled is closed once it is no longer pending.
	settled chan struct{}
	state   standingState
	// left is what has not been drawn. Nothing is ever put back.
	left share
	// filings counts those that have drawn on it, and may still land.
	filings int
	// wanted says that a filing has asked for its room, and has had no answer.
	wanted bool
}

type standingState uint8

const (
	pending standingState = iota
	open
	closed
)

// advance never goes back.
func (s *standingHold) advance(to standingState) {
	if s.state == pending {
		close(s.settled)
	}
	s.state = max(s.state, to)
}

// lasts reports whether it can give so much for so much longer.
func (s *standingHold) lasts(asked share, more time.Duration) bool {
	return s.state != closed && s.left.covers(asked) && time.Since(s.asked)+more < standingUse
}

// partOf returns a fraction of an operator's limits.
func partOf(l client.Limits, numerator, denominator int64) share {
	part := func(limit int64) int64 {
		if limit == 0 {
			limit = unbound
		}
		return limit * numerator / denominator
	}
	return share{part(int64(l.Flights)), part(int64(l.HeldKm2Hours) * 1e6), part(int64(l.StoredMiB) << 20), int64(l.FiledMiBPerDay) << 20 * numerator / denominator}
}

// isFarFromLimits reports whether a caller's live flights and all of its holds leave a quarter of each limit free.
func (m *Meter) isFarFromLimits(c access.Caller) (far bool) {
	if _, may := m.tally.holds.skipped(); may {
		return false
	}
	held := m.tally.holds.sum(c.Operator) // This comes first, so that none passes unseen from the holds to the index.
	m.withTally(func(u *tally) {
		held = held.plus(u.byOperator[c.Operator], +1)
		held.m2Hours += u.astray[c.Operator] + u.holds.astrayWith(&astrayHold{operator: c.Operator}).m2Hours
	})
	if c.Limits.FiledMiBPerDay == 0 {
		held.filed = 0
	} else if count, err := m.filedBy(c); err == nil {
		held.filed += count
	} else {
		return false
	}
	return partOf(c.Limits, 3, 4).covers(held)
}

// drawOnStanding is takeHold with no write to the book, as a rule. release is nil if the filing needs a hold of its own.
func (m *Meter) drawOnStanding(ctx context.Context, c access.Caller, asked share) (release func(), err error) {
	h := &m.tally.holds
	if !partOf(c.Limits, 1, 2*standingParts).covers(asked) {
		return nil, nil
	}
	// Once a standing hold is open, this node knows every hold before it. Each later one counts it in full.
	from := h.draw(c.Operator, asked)
	if from == nil && m.isFarFromLimits(c) {
		if err := m.renewStanding(c).await(ctx); err != nil {
			return nil, fail.Unavailable(fail.TheBook, err)
		}
		from = h.draw(c.Operator, asked)
	}
	switch {
	case from == nil:
		return nil, nil
	case !m.isFarFromLimits(c):
		h.finish(from)
		return nil, nil
	}
	m.renewStanding(c)
	return func() {
		if attempts.MayStillLand(ctx) {
			time.AfterFunc(holdLife, func() { h.finish(from) })
		} else {
			h.finish(from)
		}
	}, nil
}

// await returns once the hold is no longer pending.
func (s *standingHold) await(ctx context.Context) error {
	return admission.Await(ctx, admission.Book, func(ctx context.Context) error {
		select {
		case <-s.settled:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// renewStanding returns a caller's newest standing hold. It first asks for another, if half of that one has gone.
func (m *Meter) renewStanding(c access.Caller) *standingHold {
	h := &m.tally.holds
	h.mu.Lock()
	own := h.standing[c.Operator]
	if last := len(own) - 1; last >= 0 && own[last].lasts(partOf(c.Limits, 1, 2*standingParts), standingUse/2) {
		defer h.mu.Unlock()
		return own[last]
	}
	size := partOf(c.Limits, 1, standingParts)
	next := &standingHold{key: holdPrefix + rand.Text(), asked: time.Now(), settled: make(chan struct{}), left: size}
	h.standing[c.Operator] = append(own, next)
	h.mu.Unlock()
	record := holdRecord{Operator: c.Operator, Flights: size.flights, M2Hours: size.m2Hours, Bytes: size.bytes, Filed: size.filed}
	if _, err := m.book.Submit(m.saving(next.key, record, true)); err != nil { // An emergency may come to wait for it.
		h.mu.Lock()
		defer h.mu.Unlock()
		next.advance(closed)
	}
	return next
}

// draw takes a filing's share from an open standing hold, and returns that, or nil. finish must follow.
func (h *holds) draw(operator string, asked share) *standingHold {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range slices.Backward(h.standing[operator]) {
		if s.state == open && s.lasts(asked, 0) {
			s.left = s.left.plus(asked, -1)
			s.filings++
			return s
		}
	}
	return nil
}

func (h *holds) finish(s *standingHold) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.filings--
	h.changed = h.changed || s.state == closed
}

// followStanding acts on a hold that has just come to the local book. It needs mu.
func (h *holds) followStanding(key string, r holdRecord) {
	own := h.standing[r.Operator]
	older := len(own)
	if r.isStanding() {
		older = slices.IndexFunc(own, func(s *standingHold) bool { return s.key == key })
		if older < 0 {
			return
		}
		own[older].advance(open)
	} else {
		h.wantStanding(r.Operator)
	}
	for _, s := range own[:older] {
		s.advance(closed)
		h.changed = true
	}
}

// wantStanding notes that a filing has asked for all of an operator's standing holds. It needs mu.
func (h *holds) wantStanding(operator string) {
	for _, s := range h.standing[operator] {
		s.wanted = true
	}
	for _, held := range h.byOperator[operator].byKey {
		if held.isStanding() && held.wantedAt.IsZero() {
			held.wantedAt = time.Now()
		}
	}
}

// isAbandoned reports whether a standing hold's node has been asked for it, and has said nothing.
func (h *hold) isAbandoned() bool {
	silent := !h.inUse && h.releasedAt == 0
	return silent && !h.wantedAt.IsZero() && time.Since(h.wantedAt) >= holdPatience
}

// nodesSayWhatIsInUse reports whether silence means that a node is dead. Delete it once the oldest live version is 6.
func (m *Meter) nodesSayWhatIsInUse() bool { return m.book.PoolVersion() >= 6 }

// sayWhatIsInUse answers for this node's standing holds that are wanted, and have filings that may still land.
func (m *Meter) sayWhatIsInUse() {
	h := &m.tally.holds
	var keys []string
	h.mu.Lock()
	for _, own := range h.standing {
		for _, s := range own {
			if s.wanted && s.filings > 0 {
				keys = append(keys, s.key)
			}
			s.wanted = false
		}
	}
	h.mu.Unlock()
	if len(keys) > 0 && m.nodesSayWhatIsInUse() {
		value, _ := json.Marshal(keys)
		_, _ = m.book.Submit(book.Txn{Puts: []book.Put{{Key: inUseKey, Value: value}}, Urgent: true}) // The next filing asks again.
	}
}

// noteInUse needs mu.
func (h *holds) noteInUse(value []byte) {
	var keys []string
	_ = json.Unmarshal(value, &keys) // Only sayWhatIsInUse writes it.
	for _, key := range keys {
		if held, known := h.byKey[key]; known {
			held.inUse = true
		}
	}
}

// spentStanding forgets and returns this node's standing holds that have no more use, or with all, that have no filings.
func (h *holds) spentStanding(all bool) (keys []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	for operator, own := range h.standing {
		h.standing[operator] = slices.DeleteFunc(own, func(s *standingHold) bool {
			age := now.Sub(s.asked)
			mayBeLost := s.state == pending && age >= holdPatience
			if all || age >= standingUse || mayBeLost {
				s.advance(closed)
			}
			switch {
			case s.state != closed, s.filings > 0:
				return false
			case h.byKey[s.key] == nil: // A release could overtake it.
				return age >= standingUse
			}
			keys = append(keys, s.key)
			return true
		})
		if len(h.standing[operator]) == 0 {
			delete(h.standing, operator)
		}
	}
	return keys
}

// leaveStanding releases the standing holds of a node that stops. If that fails, they lapse.
func (m *Meter) leaveStanding() {
	ctx, cancel := context.WithTimeout(context.Background(), farewellWait)
	defer cancel()
	var last *book.Pending
	for keys := range slices.Chunk(m.tally.holds.spentStanding(true), releaseBatch) {
		last = m.releaseHolds(keys...)
	}
	if last = cmp.Or(m.saveFiled(attempts.AsDuty(ctx)), last); last != nil {
		_ = last.Wait(ctx)
	}
}
