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

// ShownBranchBits is how many of a hash's lowest bits are handed out with a count.
const ShownBranchBits = 16

type branches struct {
	mu     sync.RWMutex
	recent []branch // by first
	// replaced is recent as it was before the machine's state was last replaced, at the count replacedAt.
	replaced   []branch
	replacedAt uint64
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
func (b *branches) forget(machine any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if counter, counts := machine.(Counter); counts && len(b.recent) > 0 {
		b.replaced, b.replacedAt = b.recent, counter.Seq()
	}
	b.recent = nil
}

// Branch returns a hash of the log up to the entry in which a Counter reached a count that the caller has seen. Nodes
// agree on it exactly if they agree on that log. It is not known for an old count, or one from before the last snapshot that was loaded.
func (r *Replica) Branch(seq uint64) (hash uint64, known bool) { return r.branches.at(seq) }

func (b *branches) at(seq uint64) (hash uint64, known bool) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	hash, known = chainAt(b.recent, seq)
	if seq > b.replacedAt {
		return hash, known
	}
	// A branch that was undone may show the same bits at this count by chance. Neither is then vouched for.
	if lost, had := chainAt(b.replaced, seq); had && lost != hash && (lost^hash)%(1<<ShownBranchBits) == 0 {
		return 0, false
	}
	return hash, known
}

func chainAt(entries []branch, seq uint64) (hash uint64, known bool) {
	after := sort.Search(len(entries), func(i int) bool { return entries[i].first > seq })
	if after == 0 {
		return 0, false
	}
	return entries[after-1].chain, true
}
