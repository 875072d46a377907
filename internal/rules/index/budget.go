package index

import (
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

// Every node applies every command, and later commands wait for it. So a search that is made
// in line, which means in the ordered step, has a limit, whatever is in the sky and whoever
// sent the command. A geo.Meter counts its work, in units of about a nanosecond.
//
// A command has some work free, in proportion to its own size. It may draw a few
// milliseconds more from its provider's budget. One that needs more still is Costly.
// That is no refusal: it is judged out of line instead, as ticket.go describes.
//
// What a command draws is a part of the state, so it must be the same at every node. Its true
// cost is that of one fresh search at its turn. What Prepare and catching up have spent depends
// on timing, but is never less than that. So if it is within the free work, the true cost is
// too, and nothing is drawn. Otherwise the ordered step searches again, and counts exactly.

const (
	// baseWork is free for every command, and the rest for each part of the plan that it carries.
	baseWork, volumeWork, vertexWork = 150_000, 500, 100
	// maxDraw is the most that one command draws from its provider's budget.
	maxDraw = 3_000_000
	// budgetWork is the most that a provider can save up. Priorities above 0 may overdraw by as much again.
	budgetWork = 3 * maxDraw
	// refillWork is what a budget gains in each microsecond: 6% of the ordered step.
	refillWork = 60
)

// freeWork returns the work that a command which carries p may do without drawing on its budget.
func freeWork(p *geo.Plan) int64 {
	return int64(baseWork + volumeWork*p.Len() + vertexWork*p.Vertices())
}

// budget is the work that a provider has drawn, and not yet earned back, as of a steady time.
type budget struct{ drawn, at int64 }

func (b *budget) fields(k *codec) {
	if !k.legacy {
		number(k, &b.drawn)
		number(k, &b.at)
	}
}

// owed returns what is still drawn at a steady time, for a budget that gains refill in each microsecond.
func (b *budget) owed(steady, refill int64) int64 {
	return max(0, b.drawn-min(steady-b.at, hour)*refill)
}

func (b *budget) add(work, steady, refill int64) { *b = budget{b.owed(steady, refill) + work, steady} }

// spareWork is what one command of the provider's may draw at a run time.
func (a *account) spareWork(steady int64, priority int) int64 {
	spare := budgetWork - a.budget.owed(steady, refillWork)
	if priority > 0 {
		spare += budgetWork
	}
	return max(0, min(spare, maxDraw))
}

// draw takes work from the provider's budget. It changes nothing unless work is above zero.
func (a *account) draw(steady, work int64) {
	if work > 0 {
		a.budget.add(work, steady, refillWork)
	}
}

// chargeSpent takes work that has been done from a provider's budget. An empty one stops no drone, but then the provider's next commands wait.
func (s *state) chargeSpent(party string, work int64) {
	if work == 0 {
		return
	}
	if work > baseWork+s.accounts[party].spareWork(s.clock.Run, 0) {
		s.accounts[party].tolls.usual.add(work, s.clock.Run, usualRefill)
	}
	s.accounts[party].draw(s.clock.Run, work)
}

// metered runs job with the free work and all that party may draw, and reports
// whether that was enough. The job's cost must be the same at every node.
func (s *state) metered(party string, priority int, free int64, job func(*geo.Meter)) bool {
	limit := free + s.accounts[party].spareWork(s.clock.Run, priority)
	m := geo.NewMeter(limit)
	job(m)
	s.paid.searched(m, free, inLineTimes)
	s.accounts[party].draw(s.clock.Run, min(m.Spent(), limit)-free)
	if m.Over() {
		s.accounts[party].tolls.usual.add(overrunWork, s.clock.Run, usualRefill)
	}
	return !m.Over()
}

// Sky is the index's entries, as a job that Metered runs may search them.
type Sky struct {
	q     *searcher
	meter *geo.Meter
}

// Overlapping visits the open entries that overlap p and are wanted, in no order, and some more than once.
func (k Sky) Overlapping(p *geo.Plan, wanted func(*Entry) bool, visit func(*Entry)) {
	k.each(p, func(e *Entry) bool { return !e.unlisted() && wanted(e) }, visit)
}

func (k Sky) each(p *geo.Plan, wanted func(*Entry) bool, visit func(*Entry)) {
	k.q.Seek(&k.q.s.sky.index, p, k.meter, func(c space.Candidate[*slot]) {
		if e := c.Value.entry.Load(); wanted(e) {
			if _, overlap := k.meter.StacksOverlap(p, int(c.Sought), e.Plan, int(c.Leader)); overlap {
				visit(e)
			}
		}
	})
}

// Claimed reports whether a priority above the given one has a claim on any of p.
func (k Sky) Claimed(p *geo.Plan, priority int) (claimed bool) {
	if k.q.s.claims.Len() > 0 {
		k.each(p, func(e *Entry) bool { return e.Kind == claim && e.Priority > priority }, func(*Entry) { claimed = true })
	}
	return claimed
}

// Metered lets a machine that wraps the index search it in the ordered step, for a command
// of a member's that carries p. It reports whether the work that the command may do was
// enough, and whether it was the most that any command may do. What job spends must depend
// only on the state, and not on the order of any visits.
func (x *Index) Metered(party string, priority int, p *geo.Plan, job func(*geo.Meter, Sky)) (enough, most bool) {
	x.ordered.Lock()
	defer x.ordered.Unlock()
	s := x.state.Load()
	s.sky.settle()
	q := s.searcher()
	defer q.release()
	if s.legacy.Load() {
		m := unmetered()
		job(m, Sky{q, m})
		return true, true
	}
	most = s.accounts[party].spareWork(s.clock.Run, priority) == maxDraw
	return s.metered(party, priority, freeWork(p), func(m *geo.Meter) { job(m, Sky{q, m}) }), most
}

// begin makes a survey in Prepare. It stops once the free work is spent, and leaves the rest to conclude.
func (v *survey) begin(s *state, free int64, b *Bill) {
	if s.legacy.Load() {
		v.search(s, unmetered())
	} else {
		v.search(s, geo.GenerousMeter(free))
		b.searched(v.meter, free, aheadTimes)
	}
}

// lane says where a command may be judged.
type lane uint8

const (
	inLine lane = iota
	outOfLine
	eitherLane // in line if it can be
)

// conclude makes a survey exact, in the ordered step. It tries catching up, then a
// fresh search, unless the command has a ticket or asks for one. It returns nil, or else
// a verdict, such as Costly, that stands in for the command's.
func (v *survey) conclude(s *state, party string, free int64, where lane) *Verdict {
	if s.legacy.Load() {
		return v.concludeLegacy(s)
	}
	t := s.tickets.find(party, v)
	if t == nil && where != outOfLine {
		v.skip = s.knownBlocked(v)
		if v.skip == 0 && v.s == s && v.catchUp() && !v.deep() {
			return nil
		}
		s.sky.settle()
		if s.metered(party, v.rivalry.priority, free, func(m *geo.Meter) { v.search(s, m) }) {
			s.solids.note(v)
			return nil
		}
	}
	if t != nil {
		return t.redeem(s, v)
	}
	if where != inLine {
		s.openTicket(party, v)
	}
	return costly()
}

func laneOf(out bool) lane {
	if out {
		return outOfLine
	}
	return inLine
}
