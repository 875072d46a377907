package index

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A command that is too costly to judge in line takes a ticket, and nothing waits for it:
//
//  1. Its node sends it again with OutOfLine set. That opens the ticket, and is answered Costly.
//  2. Every node surveys the ticket's plan in the background. Each plan that enters the
//     sky meanwhile is compared with it at once, at the cost of the ticket's provider.
//  3. Each seat sends Surveyed once it has finished, and has waited as long again for slower nodes.
//  4. Once a majority has, the same command is sent again and judged from those results.
//
// The verdict is that of the second command's own place in the log. A survey's result
// is the same wherever it is made, so a node that lacks one makes it then, and a ticket
// decides only when. A job that a majority cannot finish lapses with its ticket.

const (
	ticketLife = 5 * second
	// maxTickets and maxTicketBytes bound one provider's open tickets.
	maxTickets, maxTicketBytes = 16, 1 << 20
	// redeemWork is what each overlapped entry costs when a ticket is used.
	redeemWork = 100
)

// Surveyed says that the sender's seat has finished the survey of a ticket.
type Surveyed struct{ Ticket uint64 }

// ticket is a part of the state. It goes when the entry that it is about changes.
type ticket struct {
	number uint64 // the Seq of the command that opened it
	party  string
	ticketTerms
	plan    *geo.Plan
	expires int64 // steady time
	// free is what is left of its free work, and surveyed lists the providers that have sent Surveyed.
	free     int64
	surveyed []string

	// The rest is this node's own. before surveys the sky in the background, and since takes in each
	// plan that arrives later. finish waits for before, which then waits for nothing.
	bytes          int64
	before, since  *survey
	finish, cancel func()
}

// ticketTerms are all that a command must share with a ticket to use it.
type ticketTerms struct {
	id       ID
	purpose  purpose
	priority int
	plain    bool
	digest   [32]byte // of the plan
}

func (t *ticket) fields(k *codec) {
	number(k, &t.number)
	k.text(&t.party)
	k.array(t.id[:])
	enum(k, &t.purpose, forStanding)
	number(k, &t.priority)
	k.flag(&t.plain)
	number(k, &t.expires)
	number(k, &t.free)
	list(k, &t.surveyed, maxAccounts, k.text)
	if k.hashing {
		k.array(t.digest[:])
		return
	}
	k.plan(&t.plan)
	if k.reading && k.err == nil {
		w := weigh(t.plan)
		t.digest, t.bytes = w.digest, w.bytes
	}
}

// tickets are those that are open. Only the ordered step changes them, and it holds writing to do so.
type tickets struct {
	open    []*ticket // oldest first
	writing sync.Locker
}

func (ts *tickets) fields(k *codec) {
	if k.legacy {
		return
	}
	list(k, &ts.open, maxAccounts, func(t **ticket) {
		if k.reading {
			*t = new(ticket)
		}
		(*t).fields(k)
	})
}

func (ts *tickets) add(t *ticket) {
	ts.writing.Lock()
	defer ts.writing.Unlock()
	ts.open = append(ts.open, t)
}

func (v *survey) terms(w weight) ticketTerms {
	return ticketTerms{v.self, v.purpose, v.rivalry.priority, v.rivalry.plain, w.digest}
}

// find returns party's ticket for the survey, if any. One for another plan with its id is dropped.
func (ts *tickets) find(party string, v *survey) *ticket {
	for _, t := range ts.open {
		if t.id != v.self || t.party != party {
			continue
		}
		if t.plan.Len() == v.asked.Len() && t.ticketTerms == v.terms(weigh(v.asked.Shift(v.from))) {
			return t
		}
		ts.drop(t)
		break
	}
	return nil
}

// openTicket opens a ticket for the survey's plan, if party has room for one. Its tickets that
// are ready give way, oldest first.
func (s *state) openTicket(party string, v *survey) {
	sh := v.firstShape()
	w := weigh(sh.Plan)
	count, bytes := 1, w.bytes
	for _, t := range s.tickets.open {
		if t.party == party && !t.ready(s.rules.Load()) {
			count, bytes = count+1, bytes+t.bytes
		}
	}
	if count > maxTickets || bytes > maxTicketBytes {
		return
	}
	for _, t := range slices.Backward(s.tickets.open) {
		if t.party == party && t.ready(s.rules.Load()) {
			count, bytes = count+1, bytes+t.bytes
			if count > maxTickets || bytes > maxTicketBytes {
				s.tickets.drop(t)
			}
		}
	}
	t := &ticket{
		number: s.seq, party: s.accounts[party].id, ticketTerms: v.terms(w), plan: sh.Plan, bytes: w.bytes,
		expires: s.clock.Run + ticketLife, free: baseWork,
	}
	s.tickets.add(t)
	t.start(s, sh)
}

// start begins this node's survey. A provider's surveys share half a core, as ticket_turn.go describes.
func (t *ticket) start(s *state, sh *shape) {
	r := request{purpose: t.purpose, self: t.id, asked: t.plan}
	r.rivalry.set(s, t.priority, t.plain, s.row(t.id).entry)
	t.before, t.since = &survey{request: r, first: sh}, &survey{request: r, shape: sh}
	ctx, cancel := context.WithCancel(context.Background())
	patience, hurry := context.WithCancel(ctx)
	done := make(chan struct{})
	t.cancel, t.finish = cancel, func() {
		hurry()
		<-done
	}
	go func() {
		took := s.queues.of(t.party).run(patience, t.priority, t.number, func(pause func()) {
			s.sky.settle()
			slices.SortFunc(t.before.search(s, geo.PausingMeter(ctx, pause)).hits, byID)
		})
		close(done)
		sleep(ctx, took)
		if tell := s.surveyed.Load(); tell != nil && ctx.Err() == nil {
			(*tell)(&Surveyed{t.number})
		}
	}()
}

// drop makes a new list, since its caller may be ranging over the old one.
func (ts *tickets) drop(t *ticket) {
	t.cancel()
	rest := slices.DeleteFunc(slices.Clone(ts.open), func(other *ticket) bool { return other == t })
	ts.writing.Lock()
	defer ts.writing.Unlock()
	ts.open = rest
}

func (ts *tickets) lapse(run int64) {
	for _, t := range ts.open {
		if t.expires <= run {
			ts.drop(t)
		}
	}
}

// tellTickets takes in a change of old to e. A plan that has entered the sky comes as a.
func (s *state) tellTickets(old, e *Entry, a arrival) {
	for _, t := range s.tickets.open {
		switch {
		case old != nil && old.ID == t.id && (e == nil || a.slot != nil || e.State != old.State), old == nil && e != nil && e.ID == t.id:
			s.tickets.drop(t)
		case a.slot != nil && t.since.concerns(e) && !t.meet(s, a):
			s.tickets.drop(t) // Its command takes another, whose survey covers that plan.
		}
	}
}

// meet compares the ticket's plan with one that has arrived, and reports whether its provider could afford that.
func (t *ticket) meet(s *state, a arrival) bool {
	if mine, theirs := t.since.shape.Bounds(), a.shape.Bounds(); !mine.Meets(&theirs) {
		return true
	}
	return s.metered(t.party, t.priority, t.free, func(m *geo.Meter) {
		t.since.meter = m
		t.since.meetWhole(a)
		t.free = max(0, t.free-m.Spent())
	})
}

// ready reports whether a majority has surveyed a ticket.
func (t *ticket) ready(r *rules) bool { return len(t.surveyed) >= r.charter.Majority() }

// redeem gives v the ticket's results. The ticket stays, for a try that has to be made again.
func (t *ticket) redeem(s *state, v *survey) *Verdict {
	if !t.ready(s.rules.Load()) || s.accounts[t.party].spareWork(s.clock.Run, t.priority) == 0 {
		return costly()
	}
	t.finish()
	v.s, v.lastMove, v.delay, v.full, v.shape = s, s.recent.lastMove, v.from, false, t.since.shape
	slices.SortFunc(t.since.hits, byID)
	v.hits = mergeHits(t.before.hits, t.since.hits, v.lastMove)
	s.accounts[t.party].draw(s.clock.Run, int64(redeemWork*len(v.hits)))
	switch {
	case len(v.hits) > maxOverlaps:
		s.tickets.drop(t)
		return tooManyOverlaps()
	case v.window > v.from && v.blocked(v.hits) && (v.rivalry.former || v.blocked(v.unkept())):
		s.tickets.drop(t)
		return costly() // Its node must look for a later delay.
	}
	return nil
}

// mergeHits returns, by ID, the hits of two sorted lists that are in the sky after lastMove. One may be in both.
func mergeHits(a, b []hit, lastMove uint64) []hit {
	merged := make([]hit, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && idLess(b[0].id, a[0].id) {
			a, b = b, a
		}
		if h := a[0]; h.slot.liveAt(lastMove) && (len(merged) == 0 || merged[len(merged)-1].slot != h.slot) {
			merged = append(merged, h)
		}
		a = a[1:]
	}
	return merged
}

func (c *Surveyed) fields(k *codec) { number(k, &c.Ticket) }

func (c *Surveyed) prepare(_ *state, party string) step {
	return func(s *state) *Verdict {
		at := slices.IndexFunc(s.tickets.open, func(t *ticket) bool { return t.number == c.Ticket })
		if at < 0 || slices.Contains(s.tickets.open[at].surveyed, party) {
			return &Verdict{Outcome: Repeated}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tickets.open[at].surveyed = append(s.tickets.open[at].surveyed, party)
		return &Verdict{Outcome: Done}
	}
}

// OnSurveyed sets who is told, on any goroutine, of each command that this node should send if it holds a seat.
func (x *Index) OnSurveyed(tell func(*Surveyed)) { x.surveyed.Store(&tell) }

// AwaitTicket waits until party's ticket about an entry is ready. It returns false
// if there is none, or once ctx has ended.
func (x *Index) AwaitTicket(ctx context.Context, party string, id ID) bool {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		s := x.state.Load()
		s.mu.RLock()
		at := slices.IndexFunc(s.tickets.open, func(t *ticket) bool { return t.id == id && t.party == party })
		ready := at >= 0 && s.tickets.open[at].ready(s.rules.Load())
		s.mu.RUnlock()
		if at < 0 || ready {
			return ready
		}
	}
	return false
}
