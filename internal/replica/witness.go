package replica

// This file joins a book to the pool that is its witness (core/holders.go).

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/replica/core"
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
	command := ledger.PetitionCommand(&wire.Petition{Book: w.Book, Term: p.Term, Serial: p.Serial, Holders: p.Holders, Recovers: p.Recovers})
	pending, err := pool.Submit(command, Urgent)
	if err != nil {
		return nil
	}
	result, _ := pending.Wait(ctx)
	holding, _ := result.(*wire.Holding)
	return holding
}

// petition runs under the lock, and reports the answer later.
func (u *run) petition(p *wire.Petition) {
	if p == nil || u.stopped {
		return
	}
	u.tasks.Go(func() {
		holding := u.r.cfg.Witness.ask(u.ctx, p)
		u.with(func(c *core.Core) { c.Answered(holding) })
	})
}
