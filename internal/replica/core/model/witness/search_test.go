package witness

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
)

// set has a bit for each node.
type set uint8

func only(n int) set            { return 1 << n }
func (s set) has(n int) bool    { return s&only(n) != 0 }
func (s set) size() int         { return bits.OnesCount8(uint8(s)) }
func (s set) covers(o set) bool { return s&o == o }

// tree holds every entry ever made. A log is the number of its last entry, and 0 is the empty log.
type tree struct {
	entries [5]entry
	made    uint8
	// confirmed is the last entry that a client has been told of.
	confirmed uint8
	// lost is set once an entry is confirmed that is not in one line with those before.
	lost bool
}

type entry struct {
	parent, term uint8
	// acks are the nodes that have acknowledged it in its own term. They are never
	// taken back, since a message outlives the process and the disk that sent it.
	acks set
}

func (t *tree) add(parent, term uint8, by int) uint8 {
	t.made++
	t.entries[t.made] = entry{parent, term, only(by)}
	return t.made
}

func (t *tree) contains(log, e uint8) bool {
	for log > e {
		log = t.entries[log].parent
	}
	return log == e
}

// before orders logs as Raft does.
func (t *tree) before(a, b uint8) bool {
	if t.entries[a].term != t.entries[b].term {
		return t.entries[a].term < t.entries[b].term
	}
	return a != b && t.contains(b, a)
}

func (t *tree) later(a, b uint8) uint8 {
	if t.before(a, b) {
		return b
	}
	return a
}

// take returns a node's log once it has acknowledged e.
func (t *tree) take(log, e uint8, by int) uint8 {
	for at := e; at != 0 && t.entries[at].term == t.entries[e].term; at = t.entries[at].parent {
		t.entries[at].acks |= only(by)
	}
	if t.contains(log, e) {
		return log
	}
	return e
}

func (t *tree) confirm(e uint8) {
	if t.contains(e, t.confirmed) {
		t.confirmed = e
	} else if !t.contains(t.confirmed, e) {
		t.lost = true
	}
}

// step names a step for a story. It is formatted only if it is told.
type step struct {
	text string
	a, b uint8
}

// search visits every state that steps can reach, until one is wanted. It returns the shortest story of
// that one, if any, and how many it saw. States are told apart by 64 bits of hash.
func search[S comparable](first S, steps func(S, func(S, step)), wanted func(S) bool) (story []string, states int) {
	seed := maphash.MakeSeed()
	name := func(s S) uint64 { return maphash.Comparable(seed, s) }
	parents := map[uint64]uint64{name(first): 0}
	for level := []S{first}; len(level) > 0; {
		var next []S
		for _, s := range level {
			from := name(s)
			if wanted(s) {
				var path []uint64
				for at := from; at != name(first); at = parents[at] {
					path = append(path, at)
				}
				slices.Reverse(path)
				return tell(first, steps, name, path), len(parents)
			}
			steps(s, func(to S, _ step) {
				if _, seen := parents[name(to)]; !seen {
					parents[name(to)], next = from, append(next, to)
				}
			})
		}
		level = next
	}
	return nil, len(parents)
}

func tell[S any](s S, steps func(S, func(S, step)), name func(S) uint64, path []uint64) []string {
	story := make([]string, len(path))
	for i, wanted := range path {
		steps(s, func(to S, how step) {
			if name(to) == wanted {
				s, story[i] = to, fmt.Sprintf(how.text+"%.0[3]s", how.a, how.b, "") // The last verb uses up what text does not.
			}
		})
	}
	return story
}
