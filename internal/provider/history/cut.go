package history

// This file follows the index and cuts its past into pages. A page depends on the
// log alone, so every node that saw all of a minute cuts the same one.

import (
	"crypto/sha256"
	"iter"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// A whole page starts each hour, so an answer reads sixty pages at most.
	wholeEvery = int64(time.Hour / time.Microsecond)
	// briefBytes bounds what one provider adds to a page in versions that came and went within it.
	// Its quotas bound the rest. Past this, the page says that it is incomplete for that provider.
	briefBytes = 4 << 20
	// entryBytes is about what a version takes beside its plan.
	entryBytes = 256
)

// minute is what the index did during one page.
type minute struct {
	from, until int64
	whole       bool
	setBacks    int
	// after is the last cursor of the page before.
	after uint64
	// came has the time at which each version came into force, if its plan had begun by then.
	came map[uint64]int64
	// left has the versions that went after their plans had begun.
	left []holding
	// brief counts towards briefBytes, by provider.
	brief map[string]int
	// open has the entries at its end.
	open iter.Seq[*index.Entry]
}

// cutter is an index.Timekeeper. Its methods run in the ordered step.
type cutter struct {
	*History
	// present is nil until a minute starts, if this node has not seen all of the one before.
	present *minute
	// turned is told of every new minute, seen whole or not, and of every page that is signed.
	turned chan struct{}
	// oneLineage says that each snapshot which the index takes in follows from what it held, so no draft is undone.
	oneLineage bool
}

func startOf(e *index.Entry) int64 {
	start, _ := e.Plan.Span()
	return start
}

// Changed implements index.Observer.
func (c *cutter) Changed(change index.Change) {
	m := c.present
	if m == nil {
		return
	}
	now := c.config.Index.Recorded()
	if old := change.Old; old != nil && startOf(old) < now {
		if old.Cursor > m.after {
			m.brief[old.Owner] += entryBytes + old.Plan.SizeBytes()
		}
		if old.Cursor <= m.after || m.brief[old.Owner] <= briefBytes {
			m.left = append(m.left, holding{entry: old, from: m.heldFrom(old), until: now})
		}
		delete(m.came, old.Cursor)
	}
	if e := change.New; e != nil && startOf(e) < now {
		m.came[e.Cursor] = now
	}
}

func (m *minute) heldFrom(e *index.Entry) int64 { return max(m.from, startOf(e), m.came[e.Cursor]) }

// Turned implements index.Timekeeper.
func (c *cutter) Turned(turn index.Turn) {
	c.setBacks.Store(&turn.SetBacks)
	c.turnedAt.Store(turn.At)
	if m := c.present; m != nil && m.from < turn.Until {
		m.until, m.open = turn.Until, turn.Open
		c.drafts.add(&draft{Cursor: turn.Cursor, minute: m})
	}
	c.askSoon()
	c.present = &minute{
		from: turn.At, whole: turn.Until != turn.At || turn.Began/wholeEvery != turn.At/wholeEvery, setBacks: len(turn.SetBacks), after: turn.Cursor,
		came: map[uint64]int64{}, brief: map[string]int{},
	}
}

func (c *cutter) askSoon() {
	select {
	case c.turned <- struct{}{}:
	default:
	}
}

// page does the work of a minute, away from the ordered step.
func (m *minute) page(pool string, alone bool) *page {
	all := m.left
	for e := range m.open {
		if startOf(e) < m.until {
			all = append(all, holding{e, m.heldFrom(e), m.until, true})
		}
	}
	slices.SortFunc(all, byProvider)
	p := &page{alone: alone, HistoryPage: client.HistoryPage{
		Format: Format, Pool: pool, From: timeOf(m.from), Until: timeOf(m.until), Whole: m.whole, SetBacks: m.setBacks,
		Holdings: int64(len(all)), Root: treeOf(all).root(),
	}}
	if len(all) > 0 {
		p.body = layout{ByProvider: true}.record()
	}
	var leftOut []byte
	for _, h := range all {
		inPageBefore := h.entry.Cursor <= m.after && startOf(h.entry) < m.from
		if m.whole || !inPageBefore || !h.stays {
			p.body = appendHolding(p.body, h)
		} else if alone {
			leftOut = appendHolding(leftOut, h)
		}
	}
	sum := sha256.Sum256(p.body)
	p.BodySum, p.BodyBytes = sum[:], int64(len(p.body))
	p.body = append(p.body, leftOut...)
	for provider, size := range m.brief {
		if size > briefBytes {
			p.Incomplete = append(p.Incomplete, provider)
		}
	}
	slices.Sort(p.Incomplete)
	return p
}

func timeOf(us int64) time.Time { return time.UnixMicro(us).UTC() }
