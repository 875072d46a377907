package replica

// This file says which of the machine's states are certified, and which only a bare
// majority holds. No one dishonest party can undo a certified state. One that it
// helped to commit with a bare majority it can, and the machine is then rebuilt.
//
// A state is named by its position, which Config.Position reads from the machine.

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// ErrUndone ends a wait for a position that may belong to a lineage that has ended.
var ErrUndone = errors.New("entries that only a bare majority held have been undone")

// Certifying returns how many of n parties must hold an entry to certify it.
func Certifying(n int) int { return ledger.Certifying(n) }

type tiers struct {
	through atomic.Uint64 // the core's CertifiedThrough

	mu      sync.Mutex
	changed chan struct{} // closed at the next change; nil while nobody waits
	undos   int           // how many times entries have been undone
}

func (t *tiers) set(through uint64) {
	if t.through.Load() != through {
		t.through.Store(through)
		t.announce(0)
	}
}

func (t *tiers) announce(undos int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.undos += undos
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

func (t *tiers) watch() (changed <-chan struct{}, undos int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return t.changed, t.undos
}

func (r *Replica) position() uint64 {
	if r.cfg.Position == nil {
		return 0
	}
	return r.cfg.Position()
}

// IsCertified reports whether a position that the caller has already seen, in the
// machine or in a result, is certified. It costs one atomic load.
func (r *Replica) IsCertified(position uint64) bool { return position <= r.tiers.through.Load() }

// Certified returns the machine's last certified position. In a healthy pool that is its present one.
func (r *Replica) Certified() uint64 {
	position := r.position() // The bound falls before the machine passes it, so this is read first.
	return min(position, r.tiers.through.Load())
}

// AwaitCertified returns once a position that the caller has just seen is certified.
// It fails with ErrUndone, or with the context's error.
func (r *Replica) AwaitCertified(ctx context.Context, position uint64) error {
	_, before := r.tiers.watch()
	for {
		certified := r.IsCertified(position)
		changed, undos := r.tiers.watch()
		switch {
		case undos != before:
			return ErrUndone
		case certified:
			return nil
		case r.IsCertified(position): // It changed before the watch began.
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
