package geo

import (
	"context"
	"errors"
)

// Work is counted in units of about a nanosecond. These are the prices of geometry.
const (
	cornerWork   = 40  // working out a corner from its position
	stripWork    = 10  // trying one node of an outline's tree
	edgeWork     = 8   // trying one edge against another, or against a ray
	distanceWork = 40  // measuring from a point to an edge or a point
	sweepWork    = 800 // for each corner
	recallWork   = 40  // looking up an earlier answer
	deepWork     = 30
	rangeWork    = 2 // comparing two volumes' times and altitudes
	// lookEvery is how much work a local meter lets pass between looks at its context.
	lookEvery = 200_000
)

// Meter counts the work of one job, and stops it. Once it is Over, every answer
// that it gave or gives must be thrown away. A nil Meter counts and stops nothing.
//
// A meter from NewMeter counts the same on every processor, and its total for a set
// of tests does not depend on their order, so a replicated rule may use it.
// A local meter stops when its context ends, and lets searches take short cuts.
type Meter struct {
	spent, limit int64
	ctx          context.Context
	pause        func()
	pauseAt      int64
	generous     bool
	answers      map[[2]outlineName]bool
}

// NewMeter returns a meter that is Over once more than limit is spent.
func NewMeter(limit int64) *Meter { return &Meter{limit: limit} }

// GenerousMeter is NewMeter for a job that needs only an upper bound on that count.
func GenerousMeter(limit int64) *Meter { return &Meter{limit: limit, generous: true} }

// Generous reports whether m is from GenerousMeter, and so may be charged too much.
func (m *Meter) Generous() bool { return m != nil && m.generous }

// LocalMeter returns a meter that is Over soon after ctx ends.
func LocalMeter(ctx context.Context) *Meter { return &Meter{ctx: ctx} }

// LocalMeterAfter is LocalMeter for a job that may do so much work before it first looks at ctx.
func LocalMeterAfter(ctx context.Context, work int64) *Meter { return &Meter{ctx: ctx, limit: work} }

// PausingMeter is LocalMeter for a job that shares its time with others. Yield calls pause now and then.
func PausingMeter(ctx context.Context, pause func()) *Meter { return &Meter{ctx: ctx, pause: pause} }

// Yield lets the job be paused, for any time. Its caller must hold no lock.
func (m *Meter) Yield() {
	if m != nil && m.pause != nil && m.spent >= m.pauseAt {
		m.pauseAt = m.spent + lookEvery
		m.pause()
	}
}

// Replicated reports whether m is from NewMeter or GenerousMeter.
func (m *Meter) Replicated() bool { return m != nil && m.ctx == nil }

// Spend counts some work, and reports whether the job may go on.
func (m *Meter) Spend(work int) bool {
	if m == nil {
		return true
	}
	m.spent += int64(work)
	return m.spent <= m.limit || m.extend()
}

func (m *Meter) extend() bool {
	if m.ctx == nil || m.ctx.Err() != nil {
		return false
	}
	m.limit = m.spent + lookEvery
	return true
}

// Over reports whether the job has been stopped.
func (m *Meter) Over() bool { return m != nil && m.spent > m.limit }

// Spent returns the work so far.
func (m *Meter) Spent() int64 { return m.spent }

// ErrOver means that a meter could not pay for reading a plan.
var ErrOver = errors.New("geo: the plan is too costly to read now")

// RareWork is the price of checking the plan's large outlines, which most plans lack.
func (p *Plan) RareWork() (work int64) {
	for i := 0; i < len(p.volumes) && p.vertices-len(p.volumes) >= treeCorners; i++ {
		if corners := p.volumes[i].sent; corners > treeCorners {
			work += sweepWork * int64(corners)
		}
	}
	return work
}

func (d *draft) prepareAt(m *Meter, area bool) (*Plan, error) {
	if !m.Spend(int(d.RareWork())) {
		return nil, ErrOver
	}
	return d.prepare(area)
}

// outline is Plan.outline for an outline whose tests m pays for.
func (m *Meter) outline(p *Plan, i int, r *room) outline {
	o := p.outline(i, r)
	o.meter = m
	if p.volumes[i].kept == 0 {
		m.Spend(cornerWork * len(o.ring))
	}
	return o
}

// PlainlyOverlap says yes, at little cost, for most outlines that share a pad, and never for two that do not overlap.
func (m *Meter) PlainlyOverlap(a *Plan, i int, b *Plan, j int) bool {
	return m.Spend(deepWork) && deeplyOverlap(a, i, b, j)
}

// RecallOverlap is OutlinesOverlap, but tests a large outline or a stack's against
// another only once, in whatever plans they come. m must not be nil.
func (m *Meter) RecallOverlap(a *Plan, i int, b *Plan, j int) bool {
	if v, w := &a.volumes[i], &b.volumes[j]; max(v.sent, w.sent) <= treeCorners && v.stack == 0 && w.stack == 0 {
		return m.OutlinesOverlap(a, i, b, j)
	}
	if !a.Box(i).Meets(b.Box(j)) || !m.Spend(recallWork) {
		return false
	}
	pair := [2]outlineName{a.shortNameOf(i), b.shortNameOf(j)}
	answer, known := m.answers[pair]
	if !known {
		if m.answers == nil {
			m.answers = map[[2]outlineName]bool{}
		}
		m.Spend(2 * recallWork)
		answer = m.OutlinesOverlap(a, i, b, j)
		m.answers[pair] = answer
	}
	return answer
}

// shortNameOf names a large polygon by its digest.
func (p *Plan) shortNameOf(i int) outlineName {
	v := &p.volumes[i]
	if v.sent > treeCorners {
		return outlineName{positions: p.kept[v.kept-1].digest, radiusM: 1<<64 - 1}
	}
	return p.nameOf(v)
}

// StacksOverlap reports whether the stacks that volume i of a and volume j of b
// lead share space and time, and until when they do. m must not be nil.
func (m *Meter) StacksOverlap(a *Plan, i int, b *Plan, j int) (until int64, overlap bool) {
	v, w := &a.volumes[i], &b.volumes[j]
	theirs := b.StackExtent(j)
	overlap = a.StackExtent(i).Meets(theirs) && m.RecallOverlap(a, i, b, j)
	if !overlap || v.stack == 0 && w.stack == 0 {
		return min(v.end, w.end), overlap
	}
	until = Always
	for _, k := range a.Stack(i) {
		mine := a.Extent(int(k))
		m.Spend(rangeWork)
		if min(mine.End, theirs.End) <= until || !mine.Meets(theirs) {
			continue
		}
		if !m.Spend(rangeWork * len(b.Stack(j))) {
			break
		}
		for _, l := range b.Stack(j) {
			if other := b.Extent(int(l)); mine.Meets(other) {
				until = max(until, min(mine.End, other.End))
			}
		}
	}
	return until, until > Always
}
