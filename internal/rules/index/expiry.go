package index

import (
	"container/heap"
	"math"
)

// expiry is a heap of the open entries, by Expires and then ID. A change to a heap
// misses the cache about once, where a change to a tree would a dozen times.
type expiry []deadline

type deadline struct {
	at   int64
	slot *slot
}

func (h expiry) Len() int { return len(h) }

func (h expiry) Less(i, j int) bool {
	a, b := h[i], h[j]
	return a.at < b.at || a.at == b.at && idLess(a.slot.entry.Load().ID, b.slot.entry.Load().ID)
}

func (h expiry) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].slot.due, h[j].slot.due = int32(i), int32(j)
}

func (h *expiry) Push(t any) {
	slot := t.(*slot)
	slot.due, *h = int32(len(*h)), append(*h, deadline{slot.entry.Load().Expires, slot})
}

func (h *expiry) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = deadline{}, (*h)[:last]
	return nil
}

// replace follows a change of row. Either may be absent, a tombstone or a claim.
func (h *expiry) replace(old, next row) {
	switch was, is := old.expires(), next.expires(); {
	case was && is:
		next.slot.due = old.slot.due
		(*h)[next.slot.due] = deadline{next.entry.Expires, next.slot}
		heap.Fix(h, int(next.slot.due))
	case was:
		heap.Remove(h, int(old.slot.due))
	case is:
		heap.Push(h, next.slot)
	}
}

func (r row) expires() bool { return r.slot != nil && r.entry.Kind != claim }

// expiryBudget is the work, in volumes, that one reading spends on expiry,
// and entryWork is what an entry costs beyond its volumes.
const expiryBudget, entryWork = 2000, 4

// departedWait is how long a removed provider's tombstones wait for its return, in microseconds. Its book
// cannot collect them meanwhile, and by default keeps a closed flight for as long.
const departedWait = 30 * 24 * 3600 * 1_000_000

// expire ends a few of the entries whose time is over, oldest first, and drops
// a few of the tombstones that removed providers have not come back for.
func (s *state) expire() {
	settled := s.ringAlarms()
	for work := 0; settled && work < expiryBudget && len(s.expiry) > 0 && s.expiry[0].at <= s.clock.now; {
		r := s.row(s.expiry[0].slot.entry.Load().ID)
		work += entryWork + r.entry.Plan.Len()
		if left := s.placesLeft(r.entry); left > 0 { // Pool time frees no place.
			e := *r.entry
			e.Expires = s.clock.now + max(left, second)
			s.write(r, &e, nil)
		} else {
			s.leaveTrail(r.entry)
			s.close(r, Ended)
		}
	}
	s.expireSheaves()
	s.expireTrails()
	for id, a := range s.accounts {
		if s.rules.Load().members[id] == nil {
			s.forget(a, s.abandonedThrough(a))
		}
	}
}

// abandonedThrough returns the cursor up to which a removed provider's tombstones may go now.
func (s *state) abandonedThrough(a *account) (cursor uint64) {
	if s.former.Load() {
		return math.MaxUint64
	}
	for _, e := range a.tombstones[:min(len(a.tombstones), MaxForget)] {
		if e.StateSince > s.clock.now-departedWait {
			break
		}
		cursor = e.Cursor
	}
	return cursor
}
