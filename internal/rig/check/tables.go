package check

// This file numbers what many answers repeat, so that a history holds it once.

import (
	"slices"
	"strings"
	"sync"
	"unique"
)

// tables are those of one history. They are safe for concurrent use.
type tables struct {
	callers   table[Caller]
	entries   table[entry]
	sightings table[*sighting]
	audiences table[[]string]
}

func (t *tables) numberCaller(who Caller) uint32 {
	return t.callers.intern(hashStrings(who.Provider, who.Operator, who.Node), func() Caller { return who })
}

// numberEntry keeps no reference to the entry's texts.
func (t *tables) numberEntry(e entry) uint32 {
	return t.entries.intern(mix(hashStrings(e.ID, e.Token, e.Kind, e.Provider, e.State), uint64(e.Priority)), func() entry {
		return entry{strings.Clone(e.ID), strings.Clone(e.Token), common(e.Kind), common(e.Provider), common(e.State), e.Priority}
	})
}

// common returns the one copy of a text that is often repeated.
func common(text string) string { return unique.Make(text).Value() }

// fill reads each table before those that its values point into.
func (t *tables) fill(d *records) {
	d.Sightings, d.Entries, d.Audiences, d.Callers = t.sightings.all(), t.entries.all(), t.audiences.all(), t.callers.all()
}

// table numbers distinct values by a 64-bit hash of their source.
type table[T any] struct {
	shards [256]struct {
		mu      sync.Mutex
		numbers map[uint64]uint32
	}
	mu     sync.Mutex
	blocks [][]T // in blocks, so that growth never copies much
	count  uint32
}

const blockValues = 4096

func (t *table[T]) find(hash uint64) (uint32, bool) {
	shard := &t.shards[hash>>56]
	shard.mu.Lock()
	n, ok := shard.numbers[hash]
	shard.mu.Unlock()
	return n, ok
}

func (t *table[T]) intern(hash uint64, build func() T) uint32 {
	if n, ok := t.find(hash); ok {
		return n
	}
	value := build()
	shard := &t.shards[hash>>56]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if n, ok := shard.numbers[hash]; ok {
		return n
	}
	if shard.numbers == nil {
		shard.numbers = map[uint64]uint32{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count%blockValues == 0 {
		t.blocks = append(t.blocks, nil)
	}
	t.blocks[len(t.blocks)-1] = append(t.blocks[len(t.blocks)-1], value)
	shard.numbers[hash] = t.count
	t.count++
	return t.count - 1
}

func (t *table[T]) all() []T {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Concat(t.blocks...)
}

func (t *table[T]) empty() {
	for i := range t.shards {
		t.shards[i].mu.Lock()
		t.shards[i].numbers = nil
		t.shards[i].mu.Unlock()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.blocks, t.count = nil, 0
}
