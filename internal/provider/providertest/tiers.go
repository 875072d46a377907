package providertest

// This file lets a pool run on a bare majority, and undoes what it did then.

import (
	"context"
	"slices"
	"time"
)

func (pool *Pool) anyLog() *Log { return pool.nodes["alpha-1"].IndexLog }

// Weaken stops certifying. Node alpha-1 must have applied the whole log.
func (pool *Pool) Weaken() {
	l := pool.anyLog()
	l.change(func() {
		l.group.weak, l.group.certifiedEntries, l.group.certifiedCursor = true, len(l.group.entries), pool.nodes["alpha-1"].Index.Cursor()
	})
}

// Certify certifies the whole log, and all that follows.
func (pool *Pool) Certify() {
	l := pool.anyLog()
	l.change(func() { l.group.weak = false })
}

// Undo drops all that came after Weaken, rebuilds every index, and certifies again.
func (pool *Pool) Undo() { pool.Branch() }

// Branch is Undo, but returns a function that goes back to what was dropped, in place of all that has followed.
func (pool *Pool) Branch() (back func()) {
	var dropped []*entry
	pool.rebuild(func(g *group) { dropped, g.entries = slices.Clone(g.entries), g.entries[:g.certifiedEntries] })
	return func() { pool.rebuild(func(g *group) { g.entries = dropped }) }
}

// Mark returns the log's present length, for BranchAt.
func (pool *Pool) Mark() (entries int) {
	l := pool.anyLog()
	l.change(func() { entries = len(l.group.entries) })
	return entries
}

// BranchAt is Branch from a Mark. What it drops was certified, so no book has a record of it.
func (pool *Pool) BranchAt(mark int) (back func()) {
	l := pool.anyLog()
	l.change(func() { l.group.certifiedEntries = mark })
	return pool.Branch()
}

func (pool *Pool) rebuild(edit func(*group)) {
	g := pool.anyLog().group
	pool.anyLog().change(func() {
		edit(g)
		g.weak = false
		g.undos++
		for i, e := range g.entries {
			g.entries[i] = &entry{from: &Log{party: e.from.party}, command: e.command, branch: e.branch} // Nobody waits for it again.
		}
		for _, l := range g.members {
			l.applied = 0
			l.machine.Reset()
		}
	})
}

// Branch implements provider.Log. The index counts at most one for each entry.
func (l *Log) Branch(seq uint64) (uint64, bool) {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	if seq <= l.group.forgotten {
		return 0, false
	}
	if seq > uint64(l.applied) {
		return 0, true
	}
	return l.group.entries[seq-1].branch, true
}

// ForgetBranches makes every node know as little of the log so far as one that has just loaded a snapshot.
func (pool *Pool) ForgetBranches() {
	l := pool.anyLog()
	l.change(func() { l.group.forgotten = uint64(len(l.group.entries)) })
}

// Undos implements provider.Log.
func (l *Log) Undos() int {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	return l.group.undos
}

// IsCertified implements provider.Log.
func (l *Log) IsCertified(cursor uint64) bool {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	return !l.group.weak || cursor <= l.group.certifiedCursor
}

// AwaitCertified implements provider.Log.
func (l *Log) AwaitCertified(ctx context.Context, cursor uint64) error {
	for !l.IsCertified(cursor) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}
