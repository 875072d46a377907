package replica

// This file joins a book to the pool that is its witness (core/holders.go).

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Witness takes a book's petitions to the pool's log. They fail until Serve is called.
type Witness struct {
	// Book is the book's generation. The pool refuses any below the highest that it has seen.
	Book uint64
	pool atomic.Pointer[Replica]
}

// Serve has pool answer for book, and tells book whenever an answer may have been undone, until ctx ends.
// A new roster counts as that, since the pool forgets the holders of a provider that it removes and admits again.
func (w *Witness) Serve(ctx context.Context, pool, book *Replica) {
	told := pool.epoch()
	w.pool.Store(pool)
	for tick := time.Tick(watchEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if present := pool.epoch(); present != told {
			told = present
			book.current.Load().with((*core.Core).ForgetHolders)
		}
	}
}

// Within one epoch, a pool keeps all that it has answered.
type epoch struct {
	undos  int
	roster uint64
}

func (r *Replica) epoch() epoch {
	e := epoch{undos: r.Undos()}
	if saved := r.saved.Load(); saved != nil {
		e.roster = saved.Version
	}
	return e
}

// ask returns what the pool holds after a petition, or nil if that is unknown.
func (w *Witness) ask(ctx context.Context, p *wire.Petition) *wire.Holding {
	pool := w.pool.Load()
	if pool == nil {
		return nil
	}
	command := ledger.PetitionCommand(w.forThisBook(p))
	pending, err := pool.Submit(command, Urgent)
	if err != nil {
		return nil
	}
	result, _ := pending.Wait(ctx)
	holding, _ := result.(*wire.Holding)
	return holding
}

func (w *Witness) forThisBook(p *wire.Petition) *wire.Petition {
	return &wire.Petition{Book: w.Book, Term: p.Term, Serial: p.Serial, Holders: p.Holders, Recovers: p.Recovers}
}

// petition runs under the lock, and reports the answer later.
func (u *run) petition(p *wire.Petition, carriers []string) {
	if p == nil || u.stopped {
		return
	}
	u.tasks.Go(func() {
		holding := u.r.cfg.Witness.ask(u.ctx, p)
		for ; holding == nil && len(carriers) > 0; carriers = carriers[1:] {
			holding = peers{r: u.r, ctx: u.ctx}.askThrough(carriers[0], p)
		}
		u.with(func(c *core.Core) { c.Answered(holding) })
	})
}

// askThrough is Witness.ask by way of a sibling, for a node that is cut off from the pool or has been left at a gate.
// A sibling of an earlier release sends a report with no holding.
func (p peers) askThrough(sibling string, petition *wire.Petition) *wire.Holding {
	report := p.askOne(sibling, host.Question{Petition: ledger.PetitionCommand(p.r.cfg.Witness.forThisBook(petition))})
	holding := new(wire.Holding)
	if report == nil || len(report.Holding) == 0 || holding.UnmarshalVT(report.Holding) != nil {
		return nil
	}
	return holding
}

// carry takes a sibling's petition to the pool. Only a book has a witness, so no rival can have this node propose.
func (r *Replica) carry(command []byte) *host.Report {
	p := ledger.PetitionIn(command)
	if r.cfg.Witness == nil || p == nil || p.Book != r.cfg.Witness.Book {
		return &host.Report{}
	}
	ctx, cancel := context.WithTimeout(r.ctx, freshPatience)
	defer cancel()
	holding := r.cfg.Witness.ask(ctx, p)
	if holding == nil {
		return &host.Report{}
	}
	return &host.Report{Holding: ledger.Encode(holding)}
}
