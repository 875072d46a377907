package replica

// This file says on which branch of the log the machine counted each recent command. When entries
// are undone the same counts come round again, so a count that is handed out needs its branch beside it.

import (
	"encoding/binary"
	"sort"
	"sync"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// Counter is a machine that counts the commands that it has applied. Seq is safe on any goroutine.
type Counter interface{ Seq() uint64 }

// keptBranches is how many entries are remembered at least: over ten seconds of the fastest log.
const keptBranches = 1 << 15

type branches struct {
	mu     sync.RWMutex
	recent []branch // by first
}

// branch is an entry: the count that its first command gets, and part of its chain hash.
type branch struct{ first, chain uint64 }

// noteBranch comes before an entry is applied, so that no count is seen without its branch.
func (r *Replica) noteBranch(e *ledger.Entry) {
	counter, counts := r.cfg.Machine.(Counter)
	if !counts {
		return
	}
	b, first := &r.branches, counter.Seq()+1
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := len(b.recent); n > 0 && b.recent[n-1].first == first { // The entry before had no command.
		b.recent = b.recent[:n-1]
	} else if n >= 2*keptBranches {
		b.recent = append(b.recent[:0], b.recent[keptBranches:]...)
	}
	b.recent = append(b.recent, branch{first, binary.BigEndian.Uint64(e.Chain[:])})
}

// forget comes before the machine's state is replaced.
func (b *branches) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.recent = nil
}

// Branch returns a hash of the log up to the entry in which a Counter reached a count that the caller has seen. Nodes
// agree on it exactly if they agree on that log. It is not known for an old count, or one from before the last snapshot that was loaded.
func (r *Replica) Branch(seq uint64) (hash uint64, known bool) {
	b := &r.branches
	b.mu.RLock()
	defer b.mu.RUnlock()
	after := sort.Search(len(b.recent), func(i int) bool { return b.recent[i].first > seq })
	if after == 0 {
		return 0, false
	}
	return b.recent[after-1].chain, true
}
