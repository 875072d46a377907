package api

// This file lets a call wait for a round of the pool with no goroutine.
//
// The call is parked on its round's list. One goroutine waits for the oldest list's round, and
// workers then go on with its calls in a row. A list decides only when a call goes on. The call then
// waits for its own round, and confirms its own credential, which by then takes no time. If it must wait
// for its turn, it is parked again, in its operator's line.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/base/crew"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/serve/web"
)

// errParked ends a handler that has left the rest of its work for later.
var errParked = errors.New("the call is parked")

// parking is what a call has left for after a round.
type parking struct {
	ctx   context.Context //nolint:containedctx // It is the handler's, which goes on.
	rest  Handler
	round replica.Round
	// list is nil if the call's server cannot park it. Otherwise the call joined it at since.
	list  *roundList
	since time.Time
	// fresh is set once the round has ended. If the call is parked after that, it is for a turn.
	fresh bool
}

// AfterRound has rest go on with the call once the local index shows all that was acknowledged
// before now. A handler must return its result at once. rest has a turn, and ends the call
// as the handler would have. It is for a route that Parks, and not for one that is Lasting.
func (c *Call) AfterRound(ctx context.Context, rest Handler) error {
	c.ticket.Rest()
	c.parking = parking{ctx: ctx, rest: rest, round: c.server.provider.JoinRound()}
	return errParked
}

// goOn runs what the handler has left for after its round.
func (c *Call) goOn() error {
	p := &c.parking
	if !p.fresh {
		if err := c.awaitRound(); err != nil {
			return c.conclude(err)
		}
		if p.fresh = true; !c.ticket.AskForTurn() {
			return errParked
		}
	}
	err := c.ticket.Work()
	if err == nil {
		err = p.rest(p.ctx, c)
	}
	return c.conclude(err)
}

func (c *Call) awaitRound() error {
	p := &c.parking
	if l := p.list; l != nil {
		c.ticket.Add(admission.Pool, max(0, l.poolDone.Sub(p.since)))
		if c.unconfirmed != nil {
			c.ticket.Add(admission.Book, l.bookTook)
		}
	}
	return c.server.provider.AwaitRound(p.ctx, p.round)
}

// pausedCall is a Call as package web sees it.
type pausedCall Call

func (p *pausedCall) Park(resume crew.Job) {
	if p.parking.fresh {
		p.ticket.WhenAnswered(resume)
	} else {
		p.server.parked.add((*Call)(p), resume)
	}
}

func (p *pausedCall) Resume() {
	c := (*Call)(p)
	c.ticket.RunsOn(web.Worker(c.conn))
	c.proceed((*Call).goOn)
}

// roundList is the calls that wait for one round.
type roundList struct {
	round replica.Round
	// deadline is that of the first call. The others go on then too, and wait out their own.
	deadline context.Context //nolint:containedctx // It is the deadline.
	// bookJobs wait for the book too. The others, such as reports with a pass, must go on while it has stalled.
	jobs, bookJobs []crew.Job
	// confirm is the last call's that has one. Its barrier of the book is the latest.
	confirm func(context.Context) error
	// poolDone is set before any job is done, and bookTook before those that wait for it.
	poolDone time.Time
	bookTook time.Duration
}

// parkedCalls is a server's lists.
type parkedCalls struct {
	mu sync.Mutex
	// lists are oldest first, as rounds end. While there are any, one job of await is due or running.
	lists []*roundList
}

func (p *parkedCalls) add(c *Call, resume crew.Job) {
	c.parking.since = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.lists, func(l *roundList) bool { return l.round == c.parking.round })
	if i < 0 {
		i, p.lists = len(p.lists), append(p.lists, &roundList{round: c.parking.round, deadline: c.ticket.Context})
		if i == 0 {
			crew.Go(p.await)
		}
	}
	l := p.lists[i]
	if c.parking.list = l; c.unconfirmed == nil {
		l.jobs = append(l.jobs, resume)
	} else {
		l.bookJobs, l.confirm = append(l.bookJobs, resume), c.unconfirmed
	}
}

// await waits for the oldest list, and has its calls go on. Waiting for the next list is the last job of this one.
// Each call will meet any error for itself.
func (p *parkedCalls) await(w *crew.Worker) {
	p.mu.Lock()
	l := p.lists[0]
	p.mu.Unlock()
	err := l.round.Wait(l.deadline)
	l.poolDone = time.Now()

	p.mu.Lock()
	if p.lists = slices.Delete(p.lists, 0, 1); len(p.lists) > 0 {
		l.jobs = append(l.jobs, p.await)
	}
	p.mu.Unlock()
	if l.confirm == nil {
		w.Next(l.jobs)
		return
	}
	if len(l.jobs) > 0 {
		crew.Go(func(other *crew.Worker) { other.Next(l.jobs) })
	}
	if err == nil {
		l.awaitBook()
	}
	w.Next(l.bookJobs)
}

func (l *roundList) awaitBook() {
	defer func() { _ = recover() }() // The call that it belongs to will panic too, and that is logged.
	_ = l.confirm(l.deadline)
	l.bookTook = time.Since(l.poolDone)
}
