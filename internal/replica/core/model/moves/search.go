// Package moves searches for a run in which seats move on bare majorities, and one lying provider
// undoes or contradicts a certified entry. The rules are those of core/commit_settled.go.
//
// Checked: every entry of a later term follows from a certified entry, and no conflicting entry of
// its own term is committed. So nothing certified is undone, or contradicted at either tier.
//
// Five providers have seats, of which three commit and four certify. The liar has no state. It
// acknowledges and promises anything, and may write every entry, so the entries form a tree. The
// search takes each tree in turn, and tries every order of the honest nodes' steps. An election
// is one step, and so is a count of acknowledgements, by any seats that a node can have applied.
//
// A lost disk, or a retired seat that runs on, is a provider whose word about its other node is worthless.
//
// Not modelled: recoveries with no leader, vacancies, snapshots, and other changes of the charter.
package moves

import (
	"cmp"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Bounds limit a search.
type Bounds struct {
	Entries, Terms int
	Movers         int // how many honest providers have a second node, and move their seats
	// Releases lets a seat promise less than it holds, as after a proved fork. That depends on
	// what others hold, so nodes then also take entries, and enter terms, when nothing counts them.
	Releases bool
	// Forgetful lets the first provider's seat say anything about its sibling, and learn no doubt from it.
	Forgetful bool
}

// Rule names a part of the protocol that a search can leave out.
type Rule string

// The parts that can be left out.
const (
	Doubt           Rule = "a seat doubts a provider whose move it has dropped"
	SiblingsDoubts  Rule = "a seat takes over its siblings' doubts"
	PresentCommit   Rule = "a doubted provider's nodes must have committed in the present term"
	SiblingsTerm    Rule = "a sibling that has been in a later term settles nothing"
	GoBackCertified Rule = "a seat goes back to an earlier term only once its new id is certified"
	EndOfMove       Rule = "a seat is settled by the end of its move, and not by the start"
	StopAtStart     Rule = "seats that have not applied the start of a move count no further"
	MovedRival      Rule = "a rival whose seat moves before an entry does not release it"
	OneMore         Rule = "a count that leans on a forgetful provider's word takes one seat more"
)

// Search tries every run within the bounds, and returns how many states it met. The error tells a run that breaks the promise.
func Search(b Bounds, off Rule) (states int64, err error) {
	var total atomic.Int64
	var found atomic.Bool
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, t := range trees(b) {
		group.Go(func() error {
			if found.Load() {
				return nil
			}
			n, err := (&run{tree: t, Bounds: b, off: off}).search()
			total.Add(int64(n))
			found.CompareAndSwap(false, err != nil)
			return err
		})
	}
	err = group.Wait()
	return total.Load(), err
}

// step is one thing that can happen. It reports whether it can in a state, which it may change either way.
type step struct {
	what string
	do   func(*state) bool
}

func (r *run) nodes() uint8 { return uint8(honest + r.Movers) }

func (r *run) steps() (all []step) {
	add := func(do func(*state) bool, format string, args ...any) {
		all = append(all, step{fmt.Sprintf(format, args...), do})
	}
	for e := uint8(1); e < r.entries(); e++ {
		for nodes := set(1); nodes < 1<<r.nodes(); nodes++ {
			var ids []uint8
			var names []string
			for id := range r.nodes() {
				if nodes.has(id) {
					ids, names = append(ids, id), append(names, name(id))
				}
			}
			for applied := range e {
				if r.follows(e, applied) && r.mayCount(applied, ids) {
					add(func(s *state) bool {
						return s.written.has(e) && s.committed.has(applied) && r.count(s, applied, e, nodes)
					},
						"%v acknowledge %d, to a node that has applied %d", names, e, applied)
				}
			}
			if r.opens(e) && bits.OnesCount8(uint8(nodes)) == 2 {
				add(func(s *state) bool { return r.open(s, e, ids[0], ids[1]) }, "%v promise, and %d opens its term", names, e)
			}
		}
		for id := range r.nodes() {
			if r.Releases {
				add(func(s *state) bool { return s.written.has(e) && r.acknowledge(&s.nodes[id], e) }, "%s takes %d", name(id), e)
			}
			if int(party(id)) < r.Movers {
				add(func(s *state) bool { return s.committed.has(e) && r.follow(s, id, e) }, "%s commits %d", name(id), e)
			}
		}
	}
	for id := range r.nodes() {
		add(func(s *state) bool { return r.goBack(s, &s.nodes[id]) }, "%s goes back to the term of its log", name(id))
		for term := uint8(1); int(term) <= r.Terms; term++ {
			if r.Releases && int(term) == r.Terms {
				add(func(s *state) bool { s.nodes[id].raise(term); return true }, "%s enters term %d", name(id), term)
			}
			if int(party(id)) < r.Movers {
				add(func(s *state) bool { return r.hear(s, id, term) }, "%s hears its sibling in term %d", name(id), term)
			}
		}
	}
	return all
}

// mayCount leaves out counts that can decide nothing, or no more than another does.
func (r *run) mayCount(applied uint8, ids []uint8) bool {
	hasSeat := func(id uint8) bool {
		return r.holder(applied, party(id)) == id || r.holder(r.outgoing(applied), party(id)) == id
	}
	return len(ids) >= 2 && (applied == 0 || r.tree[applied].kind != plain) && !slices.ContainsFunc(ids, func(id uint8) bool { return !hasSeat(id) })
}

func (r *run) open(s *state, e, one, two uint8) bool {
	if s.written.has(e) || !s.written.has(r.tree[e].parent) || !r.promises(s, one, e) || !r.promises(s, two, e) {
		return false
	}
	for _, id := range []uint8{one, two} {
		s.nodes[id].raise(r.tree[e].term)
		s.nodes[id].stranded = false
	}
	r.write(s, e)
	return true
}

// search goes breadth first, so that the run which it tells is a shortest one.
func (r *run) search() (int, error) {
	type origin struct{ state, step int32 }
	first := state{committed: 1, certified: 1}
	for id := range r.nodes() {
		first.nodes[id] = node{term: 1, votes: id < honest}
	}
	r.write(&first, 0)
	steps, queue, origins, seen := r.steps(), []state{first}, []origin{{}}, map[state]struct{}{first: {}}
	s := new(state)
	for i := 0; i < len(queue); i++ {
		for j, next := range steps {
			if *s = queue[i]; !next.do(s) || *s == queue[i] {
				continue
			}
			if s.certified != 1 {
				r.endDoubts(s)
			}
			// The providers whose seats never move are alike.
			slices.SortFunc(s.nodes[r.Movers:honest], func(a, b node) int {
				return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.head, b.head), cmp.Compare(a.doubts, b.doubts))
			})
			if _, met := seen[*s]; met {
				continue
			}
			seen[*s], queue, origins = struct{}{}, append(queue, *s), append(origins, origin{int32(i), int32(j)})
			if !r.broken(s) {
				continue
			}
			var story []string
			for at := int32(len(queue) - 1); at != 0; at = origins[at].state {
				story = append(story, steps[origins[at].step].what)
			}
			slices.Reverse(story)
			return len(queue), fmt.Errorf("a certified entry is contradicted (providers with one node trade names)\n%v%s", r.tree, strings.Join(story, "\n"))
		}
	}
	return len(queue), nil
}
