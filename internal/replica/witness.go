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
func (w *Witness) Serve(ctx context.Context, pool, book *Replica) {
	told := pool.Undos()
	w.pool.Store(pool)
	for tick := time.Tick(watchEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if undos := pool.Undos(); undos != told {
			told = undos
			book.current.Load().with((*core.Core).ForgetHolders)
		}
	}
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
