package sim

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

// span is from when a request was sent to when its answer came, on one clock.
type span struct{ sent, answered time.Duration }

// versionName is one version of a reference, as an answer shows it.
type versionName struct {
	flight        uint32
	life, version uint16
}

// intentVersion is an accepted write. A deletion has no plan.
type intentVersion struct {
	versionName
	plan  *geo.Plan
	reach reach
	span
}

type standardQuery struct {
	area geo.Volume
	span
	shown []versionName
}

type standardRefusal struct {
	plan *geo.Plan
	span
	shown []versionName
}

// noticeSums has the notification indices given out for one subscription.
type noticeSums struct{ count, sum atomic.Int64 }

// standardHistory is the answers of a run through the standard's API. Unlike
// check, its judge shares the nodes' test of overlap.
type standardHistory struct {
	began   time.Time
	queries []standardQuery
	notices []noticeSums
	// mayOverlap says that the pool has plain_overlap.
	mayOverlap bool

	mu       sync.Mutex
	refusals []standardRefusal
	lost     map[uint32]bool // flights with a failed write, which are not judged
	report   check.Report
}

func (h *standardHistory) now() time.Duration { return time.Since(h.began) }

func (h *standardHistory) refuse(r standardRefusal) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.refusals = append(h.refusals, r)
}

func (h *standardHistory) lose(flight int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lost == nil {
		h.lost = map[uint32]bool{}
	}
	h.lost[uint32(flight)] = true
	h.report.Unknown++
}

func (h *standardHistory) noteNotices(answer []byte) {
	const marker = `{"subscription_id":"`
	for rest := textAfter(answer, marker); rest != nil; rest = textAfter(rest, marker) {
		if number, _ := skimID(rest); int(number) < len(h.notices) {
			h.notices[number].count.Add(1)
			h.notices[number].sum.Add(int64(leadingNumber(textAfter(rest, `x":`))))
		}
	}
}

func (h *standardHistory) broke(rule check.Rule, format string, args ...any) {
	const shownPerRule = 3
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.report.Broken == nil {
		h.report.Broken = map[check.Rule]int{}
	}
	if h.report.Broken[rule]++; h.report.Broken[rule] <= shownPerRule {
		h.report.Violations = append(h.report.Violations, check.Violation{Rule: rule, Message: fmt.Sprintf(format, args...)})
	}
}

// tenure is a version's time in force: from within its own span to within until.
type tenure struct {
	*intentVersion
	until span
}

func (t *tenure) possible(s span) bool { return t.sent <= s.answered && s.sent <= t.until.answered }
func (t *tenure) certain(s span) bool  { return t.answered <= s.sent && s.answered <= t.until.sent }

type standardJudge struct {
	*standardHistory
	tenures map[versionName]*tenure
	sky     space.Index[*tenure]
}

func (h *standardHistory) judge(ctx context.Context, intents []intent) *check.Report {
	j := &standardJudge{standardHistory: h, tenures: map[versionName]*tenure{}}
	var all []*tenure
	for flight := range intents {
		versions := intents[flight].versions
		h.report.Writes += len(versions)
		for i := range versions {
			t := &tenure{&versions[i], span{math.MaxInt64, math.MaxInt64}}
			if i+1 < len(versions) {
				t.until = versions[i+1].span
			}
			if t.plan != nil && !h.lost[uint32(flight)] {
				j.tenures[t.versionName], all = t, append(all, t)
				j.sky.Insert(t.plan, t)
			}
		}
	}
	h.report.Writes, h.report.Refusals, h.report.Queries = h.report.Writes+len(h.refusals), len(h.refusals), len(h.queries)
	workers := runtime.GOMAXPROCS(0)
	_ = inParallel(ctx, workers, func(_ context.Context, first int) error { // It has no error to give.
		for i := first; i < len(all) && !h.mayOverlap; i += workers {
			j.checkExclusive(all[i])
		}
		for i := first; i < len(h.refusals); i += workers {
			j.checkRefusal(&h.refusals[i])
		}
		for i := first; i < len(h.queries); i += workers {
			j.checkQuery(&h.queries[i])
		}
		return nil
	})
	for i := range h.notices {
		if n := h.notices[i].count.Load(); len(h.lost) == 0 && h.notices[i].sum.Load() != n*(n+1)/2 {
			h.broke(check.EventGap, "the %d notification indices of subscription %d are not 1 to %[1]d", n, i)
		}
	}
	return &h.report
}

// overlapping visits each version whose plan overlaps p, perhaps more than once.
func (j *standardJudge) overlapping(p *geo.Plan, visit func(*tenure)) {
	for i := range p.Len() {
		start, end := p.Times(i)
		j.sky.Search(p, i, start, end, func(t *tenure, volume int) bool {
			if geo.Overlap(p, i, t.plan, volume) {
				visit(t)
			}
			return true
		})
	}
}

func (j *standardJudge) checkExclusive(t *tenure) {
	j.overlapping(t.plan, func(other *tenure) {
		if other.flight != t.flight && max(t.answered, other.answered) < min(t.until.sent, other.until.sent) {
			j.broke(check.Exclusive, "%+v and %+v overlap, and were in force together", t.versionName, other.versionName)
		}
	})
}

func (j *standardJudge) checkRefusal(r *standardRefusal) {
	obstacles := map[versionName]bool{}
	j.overlapping(r.plan, func(t *tenure) { obstacles[t.versionName] = t.possible(r.span) })
	if len(r.shown) == 0 || slices.ContainsFunc(r.shown, func(name versionName) bool { return !obstacles[name] && !j.lost[name.flight] }) {
		j.broke(check.TrueRefusal, "a plan was refused for %+v, not all of which it overlapped", r.shown)
	}
}

func (j *standardJudge) checkQuery(q *standardQuery) {
	area, err := newAnyHeight(q.area)
	if err != nil { // It was never answered.
		return
	}
	near := reachOf(area)
	near.box = near.box.Grown(nearM)
	for _, name := range q.shown {
		switch t := j.tenures[name]; {
		case j.lost[name.flight]:
		case t == nil || !t.reach.meets(&near):
			j.broke(check.Phantom, "a query showed %+v, which nobody filed near it", name)
		case !t.possible(q.span):
			j.broke(check.Fresh, "a query during %+v showed %+v, in force from %+v until %+v", q.span, name, t.span, t.until)
		}
	}
	j.overlapping(area, func(t *tenure) {
		if t.certain(q.span) && !slices.Contains(q.shown, t.versionName) {
			j.broke(check.Visible, "a query during %+v left out %+v, in force from %+v", q.span, t.versionName, t.span)
		}
	})
}
