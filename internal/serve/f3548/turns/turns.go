// Package turns keeps standard clients from starving each other.
//
// Sixteen clients query one hub, and each writes with the tokens that it saw. The first commit
// makes the other fifteen keys stale. They all try again, and the client nearest the log's leader
// wins again. The furthest never does.
//
// So a write that loses twice joins a line. Its node keeps the refusal back until those
// ahead have had their turns (AwaitTurn). During its own turn, every node keeps back other writes to
// that sky (GiveWay), so the tokens that its client now reads are still current when it writes.
//
// A standard client queries before it writes, which would take nearly half of each turn. So it is
// called one turn early, and its query, once proved fresh, waits for its turn to begin (AwaitView).
//
// Nodes exchange nothing for this. Refusals are in the log, so each node works out the same line,
// and times the turns on its own clock. A line only delays requests, and the registry still checks
// every key. So a node that has just started, or that ignores the line, costs others one more try.
// journal/turns-at-a-hub.md has the options and the figures.
package turns

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

const (
	// A turn lasts at most turnSlack and turnRoundTrips of the charter's. A query and a write take two
	// and a half, so there is room to ask other managers for their tokens, or to try twice more.
	turnSlack, turnRoundTrips = 250 * time.Millisecond, 8
	// longestWait bounds each wait of a request. A writer that is answered early keeps its position.
	longestWait = 2 * time.Second
	// mostContenders is how many one provider may have.
	mostContenders = 64
)

// Line is one node's view of who waits for which sky.
type Line struct {
	provider  string
	roundTrip func() time.Duration
	// present is pool time as of what this node has applied.
	present func() int64
	// length is len(contenders), for writes to read with no lock.
	length atomic.Int32

	mu sync.Mutex
	// contenders is sorted by round, and then by arrival.
	contenders []*contender
	losers     losers
	waste      waste
}

// write names all the tries of one write.
type write struct {
	provider string
	id       index.ID
}

// contender is a write in the line. It waits, then has its turn, and then leaves; or it leaves early.
type contender struct {
	write
	manager string
	sky     sky
	// rivals are the contenders whose sky meets this one's. No two rivals have a turn at once.
	rivals []*contender
	// round shares turns among managers: each has one turn in a round, however many it asks for.
	round int
	// lostAt is the pool time of its latest refusal.
	lostAt int64
	// These two are set once the turn has begun.
	since time.Time
	lapse *time.Timer
	// queried says that its client was called early, and so should have sent its query before the turn.
	queried bool
	// These come in this order: its refusal may be answered, its turn has begun, it has left.
	called, begun, left event
}

// event happens once, under Line.mu.
type event chan struct{}

func (e event) fire() {
	select {
	case <-e:
	default:
		close(e)
	}
}

func (p *contender) hasTurn() bool { return p.lapse != nil }

// New returns the line at one of a provider's nodes, which follows that node's registry.
func New(provider string, m *registry.Machine) *Line {
	l := &Line{provider: provider, present: m.Index().Present, roundTrip: func() time.Duration { return m.Index().Charter().RoundTrip() }}
	m.WatchRaces(l.note)
	return l
}

// lock takes mu, and drops the writers that have gone.
//
// A node that restarts or wakes applies refusals from minutes ago, and would give each loser a turn. But a writer that
// still waits is answered within longestWait, and tries again. So one whose last refusal is much older by pool time has gone.
func (l *Line) lock() {
	l.mu.Lock()
	if len(l.contenders) == 0 {
		return
	}
	since := l.present() - (longestWait + 2*l.turn()).Microseconds()
	hasGone := func(p *contender) bool { return p.lostAt < since }
	if slices.ContainsFunc(l.contenders, hasGone) {
		l.remove(hasGone)
	}
}

// GiveWay comes before a write of priority 0 is proposed. It waits for the turns that the write could spoil.
// It need not wait for later ones: a turn that is used makes the write's key stale, and so harmless.
func (l *Line) GiveWay(ctx context.Context, id index.ID, plan *geo.Plan) {
	if l.length.Load() == 0 {
		return
	}
	wanted := skyOf(plan)
	var turns []event
	l.lock()
	for _, p := range l.contenders {
		if p.hasTurn() && p.write != (write{l.provider, id}) && p.sky.meets(&wanted) {
			turns = append(turns, p.left)
		}
	}
	l.mu.Unlock()
	await(ctx, longestWait, turns...)
}

// AwaitTurn comes before a refusal for a key is answered. It reports whether the
// write is in the line. The caller must then list afresh what the key lacks.
func (l *Line) AwaitTurn(ctx context.Context, id index.ID) bool {
	l.lock()
	p := l.find(write{l.provider, id})
	l.mu.Unlock()
	if p != nil {
		await(ctx, longestWait, p.called)
	}
	return p != nil
}

// AwaitView comes between a query's barrier and its search. If the manager is next in line
// for some of the area, it waits for that turn, so that the answer is not stale at once.
func (l *Line) AwaitView(ctx context.Context, provider, manager string, area *geo.Plan) (waited bool) {
	if l.length.Load() == 0 {
		return false
	}
	next := l.nextOf(provider, manager, skyOf(area))
	if next != nil {
		await(ctx, l.turn()/2, next.begun)
	}
	return next != nil
}

// nextOf returns nil if the query may be for a turn that has begun.
func (l *Line) nextOf(provider, manager string, area sky) (next *contender) {
	l.lock()
	defer l.mu.Unlock()
	for _, p := range l.contenders {
		switch {
		case p.provider != provider || p.manager != manager || !p.sky.meets(&area):
		case p.hasTurn() && !p.queried:
			return nil
		case !p.hasTurn() && p.queried:
			next = p
		}
	}
	return next
}

func (l *Line) turn() time.Duration { return turnSlack + turnRoundTrips*l.roundTrip() }

// await holds up no other request, and leaves this one at least half of its time.
func await(ctx context.Context, limit time.Duration, events ...event) {
	if len(events) == 0 {
		return
	}
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/2)
	}
	admission.Of(ctx).StepAside()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for _, event := range events {
		select {
		case <-event:
		case <-ctx.Done():
		}
	}
}

// note follows the log.
func (l *Line) note(r registry.Race) {
	l.lock()
	defer l.mu.Unlock()
	w := write{r.Provider, r.ID}
	switch p := l.find(w); {
	case p == nil && r.Lost:
		l.join(r, l.losers.add(w))
	case p == nil:
		l.losers.forget(w)
	case p.manager != r.Manager: // A colleague cannot end its position.
	case !r.Lost:
		l.losers.forget(w)
		l.end(p, r.Won)
	default: // One that loses again keeps its position, or what is left of its turn.
		p.lostAt, p.queried = l.present(), p.queried && !p.hasTurn()
	}
}

func (l *Line) find(w write) *contender {
	if i := slices.IndexFunc(l.contenders, func(p *contender) bool { return p.write == w }); i >= 0 {
		return l.contenders[i]
	}
	return nil
}

// join puts a loser in the line, if it is due a turn.
func (l *Line) join(r registry.Race, lostBefore bool) {
	p := &contender{write: write{r.Provider, r.ID}, manager: r.Manager, sky: skyOf(r.Plan), lostAt: l.present()}
	p.sky.narrow(r.Missing)
	held := 0
	for _, other := range l.contenders {
		if other.provider == p.provider {
			held++
		}
	}
	if held >= mostContenders || !p.sky.isLocal() || l.waste.bars(p) {
		return
	}
	for _, other := range l.contenders {
		if other.sky.meets(&p.sky) {
			p.rivals = append(p.rivals, other)
		}
	}
	if len(p.rivals) > 0 {
		p.round = p.rivals[0].round + 1
	} else if !lostBefore { // Most writes that lose once win next time, and nobody need wait for those.
		return
	}
	for _, rival := range p.rivals {
		rival.rivals = append(rival.rivals, p)
		if rival.provider == p.provider && rival.manager == p.manager {
			p.round = rival.round + 1
		}
	}
	p.called, p.begun, p.left = make(event), make(event), make(event)
	at, _ := slices.BinarySearchFunc(l.contenders, p.round+1, func(other *contender, round int) int { return other.round - round })
	l.contenders = slices.Insert(l.contenders, at, p)
	l.advance()
}

// end takes a contender out of the line. A turn with no commit is wasted, and whoever has wasted too much leaves it altogether.
func (l *Line) end(ended *contender, committed bool) {
	if ended.hasTurn() && !committed {
		l.waste.charge(ended, min(1, float64(time.Since(ended.since))/float64(l.turn())))
	}
	l.remove(func(p *contender) bool { return p == ended || l.waste.bars(p) })
}

func (l *Line) remove(leaves func(*contender) bool) {
	l.contenders = slices.DeleteFunc(l.contenders, func(p *contender) bool {
		if !leaves(p) {
			return false
		}
		for _, rival := range p.rivals {
			rival.rivals = slices.DeleteFunc(rival.rivals, func(other *contender) bool { return other == p })
		}
		if p.hasTurn() {
			p.lapse.Stop()
		}
		p.called.fire()
		p.begun.fire()
		p.left.fire()
		return true
	})
	l.advance()
}

// advance follows each change of the contenders. It begins the turn of each that no rival is ahead of, and calls the next.
func (l *Line) advance() {
	l.length.Store(int32(len(l.contenders)))
	ahead := make(map[*contender]bool, len(l.contenders))
	for _, p := range l.contenders {
		switch {
		case p.hasTurn():
		case slices.ContainsFunc(p.rivals, func(rival *contender) bool { return ahead[rival] && !rival.hasTurn() }):
		case !slices.ContainsFunc(p.rivals, (*contender).hasTurn):
			p.since, p.lapse = time.Now(), time.AfterFunc(l.turn(), func() { l.lapsed(p) })
			p.called.fire()
			p.begun.fire()
		default: // It is next.
			p.called.fire()
			p.queried = true
		}
		ahead[p] = true
	}
}

func (l *Line) lapsed(p *contender) {
	l.lock()
	defer l.mu.Unlock()
	if l.find(p.write) == p {
		l.end(p, false)
	}
}
