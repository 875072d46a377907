package witness

// A book is Raft on three nodes, of which one at a time may have an old disk. The pool's log holds a
// term and the holders: the nodes that have every confirmed write.
//
//  1. A write is confirmed once all the holders have it. A leader takes all three nodes for the
//     holders until the pool has accepted a set from it, in its own term.
//  2. It proposes only nodes that have every confirmed write, and one of its own term. While a
//     proposal is under way it waits for both sets. The pool refuses a term below its own.
//  3. A rebooted node neither votes nor acknowledges. It has the pool open a new generation, whose
//     terms are above all that an election can have reached, and learns the holders from the answer.
//  4. It hears one other holder, which moves to the new term. It then votes again, but for no log
//     behind any that it has heard, which is its floor. Its disk counts as old until it is there.
//  5. A leader whose proposal is refused moves to the pool's term.

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

const wholeBook set = 0b111

const termsPerGeneration = 8

// bookRules bounds a search, and names the one rule that it breaks, if any.
type bookRules struct {
	entries, elections, reboots, generations, proposals uint8
	broken                                              string
}

type bookNode struct {
	term, log, floor uint8
	leads            bool
	// awaited are the nodes that a leader waits for.
	awaited set
	// rebooted lasts until it votes again, and harmed, for a disk that is old, until it has reached its floor.
	rebooted, harmed bool
	// proposed is on its way to the pool, and may land after its sender has died.
	proposed record
}

type record struct {
	term    uint8
	holders set
}

// opening is a recovery that is under way.
type opening struct {
	record
	by, best uint8
	heard    set
}

type book struct {
	tree
	nodes    [3]bookNode
	pool     record
	openings [2]opening
	// These count what the bounds limit.
	elections, reboots, generations, proposals uint8
}

func newBook() (b book) {
	b.pool = record{1, wholeBook}
	b.nodes = [3]bookNode{{term: 1, leads: true, awaited: wholeBook}, {term: 1}, {term: 1}}
	return b
}

func (n *bookNode) moveTo(term uint8) {
	if term > n.term {
		n.term, n.leads, n.awaited = term, false, 0
	}
}

func (r bookRules) steps(b book, next func(book, step)) {
	for n := range b.nodes {
		r.lead(b, n, next)
		r.follow(b, n, next)
		r.elect(b, n, next)
		r.land(b, n, next)
		r.reboot(b, n, next)
		r.open(b, n, next)
	}
	for g := range b.generations {
		r.recover(b, g, next)
	}
}

func (r bookRules) lead(b book, n int, next func(book, step)) {
	leader := b.nodes[n]
	if !leader.leads {
		return
	}
	if to := b; b.made < r.entries {
		to.nodes[n].log = to.add(leader.log, leader.term, n)
		next(to, step{"node %d makes entry %d", uint8(n), to.made})
	}
	current := wholeBook // the nodes that it may propose
	var first uint8      // its first entry
	for e := leader.log; e != 0 && b.entries[e].term == leader.term; e = b.entries[e].parent {
		acks := b.entries[e].acks
		if to := b; acks.size() >= 2 && (acks.covers(leader.awaited) || r.broken == "a majority confirms") {
			to.confirm(e)
			next(to, step{"node %d confirms entry %d", uint8(n), e})
		}
		if first = e; b.contains(b.confirmed, e) {
			current &= acks
		}
	}
	if first == 0 || leader.proposed != (record{}) || b.proposals == r.proposals {
		return
	}
	if current &= b.entries[first].acks; r.broken == "a node is added before it has caught up" {
		current = wholeBook
	}
	for holders := set(1); holders <= wholeBook; holders++ {
		if r.broken != "" && holders.size() < 2 { // No loss needs a lone holder, and the search is far shorter without.
			continue
		}
		if to := b; current.covers(holders) {
			to.proposals++
			to.nodes[n].proposed = record{leader.term, holders}
			if r.broken != "only the old set is awaited during a proposal" {
				to.nodes[n].awaited |= holders
			}
			next(to, step{"node %d proposes the holders %03b", uint8(n), uint8(holders)})
		}
	}
}

// Any entry may reach any node at any time, long after its leader has gone.
func (r bookRules) follow(b book, n int, next func(book, step)) {
	node := b.nodes[n]
	if node.rebooted && r.broken != "a rebooted node follows any leader" {
		return
	}
	for e := uint8(1); e <= b.made; e++ {
		if to := b; b.entries[e].term >= node.term {
			to.nodes[n].moveTo(b.entries[e].term)
			to.nodes[n].log = to.take(node.log, e, n)
			to.nodes[n].rebooted, to.nodes[n].harmed = false, false
			next(to, step{"node %d stores entry %d", uint8(n), e})
		}
	}
}

func (r bookRules) elect(b book, n int, next func(book, step)) {
	if b.elections == r.elections || b.nodes[n].rebooted || b.before(b.nodes[n].log, b.nodes[n].floor) {
		return
	}
	for v, voter := range b.nodes {
		if v == n || voter.rebooted || b.before(b.nodes[n].log, b.later(voter.log, voter.floor)) {
			continue
		}
		to, term := b, max(b.nodes[n].term, voter.term)+1
		to.elections++
		to.nodes[v].moveTo(term)
		to.nodes[n].moveTo(term)
		to.nodes[n].leads, to.nodes[n].awaited = true, wholeBook
		if r.broken == "a new leader only reads the holders" {
			to.nodes[n].awaited = b.pool.holders | only(n)
		}
		next(to, step{"node %d is elected by node %d", uint8(n), uint8(v)})
	}
}

func (r bookRules) land(b book, n int, next func(book, step)) {
	node := &b.nodes[n]
	proposed := node.proposed
	if proposed == (record{}) {
		return
	}
	node.proposed = record{}
	if proposed.term >= b.pool.term || r.broken == "the pool takes an older term" {
		b.pool = proposed
		if node.leads && node.term == proposed.term {
			node.awaited = proposed.holders
		}
	} else if node.leads {
		node.moveTo(b.pool.term)
	}
	next(b, step{"node %d's proposal reaches the pool, which has %03b", uint8(n), uint8(b.pool.holders)})
}

func (r bookRules) reboot(b book, n int, next func(book, step)) {
	if b.reboots == r.reboots {
		return
	}
	b.reboots++
	node := &b.nodes[n]
	node.leads, node.awaited, node.rebooted, node.floor = false, 0, true, 0
	for g := range b.openings {
		if b.openings[g].by == uint8(n) {
			b.openings[g] = opening{}
		}
	}
	next(b, step{text: "node %d reboots", a: uint8(n)})
	if b.nodes[(n+1)%3].harmed || b.nodes[(n+2)%3].harmed {
		return
	}
	for e := range b.made + 1 {
		if e == 0 || b.entries[e].acks.has(n) {
			node.term, node.log, node.harmed = b.entries[e].term, e, true
			next(b, step{"node %d reboots with an old disk, which ends at entry %d", uint8(n), e})
		}
	}
}

func (r bookRules) open(b book, n int, next func(book, step)) {
	if b.generations == r.generations || !b.nodes[n].rebooted {
		return
	}
	b.generations++
	b.pool.term = b.generations * termsPerGeneration
	b.openings[b.generations-1] = opening{record: b.pool, by: uint8(n)}
	next(b, step{"node %d opens generation %d", uint8(n), b.generations})
}

func (r bookRules) recover(b book, g uint8, next func(book, step)) {
	o := b.openings[g]
	if o.term == 0 {
		return
	}
	for n, node := range b.nodes {
		if o.heard.has(n) || n == int(o.by) {
			continue
		}
		to := b
		to.nodes[n].moveTo(o.term)
		to.openings[g].heard, to.openings[g].best = o.heard|only(n), b.later(o.best, node.log)
		next(to, step{"node %d answers generation %d", uint8(n), g + 1})
	}
	if o.heard&o.holders == 0 && (o.heard == 0 || r.broken != "any other node is enough") {
		return
	}
	opener := &b.nodes[o.by]
	opener.moveTo(o.term)
	if r.broken != "a node votes below its floor" {
		opener.floor = o.best
	}
	opener.rebooted, opener.harmed = false, opener.harmed && b.before(opener.log, o.best)
	b.openings[g] = opening{}
	next(b, step{"node %d votes again, from entry %d", o.by, o.best})
}

var bookBounds = []bookRules{
	{entries: 2, elections: 1, reboots: 1, generations: 1, proposals: 1},
	{entries: 2, elections: 1, reboots: 2, generations: 2, proposals: 0},
	{entries: 2, elections: 1, reboots: 1, generations: 1, proposals: 2},
	{entries: 3, elections: 1, reboots: 1, generations: 1, proposals: 3},
	{entries: 2, elections: 2, reboots: 1, generations: 1, proposals: 2},
	{entries: 2, elections: 1, reboots: 2, generations: 2, proposals: 1},
}

func TestABookLosesNoConfirmedWrite(t *testing.T) {
	for _, r := range bookBounds[:effort.Pick(1, 3, len(bookBounds))] {
		story, states := search(newBook(), r.steps, func(b book) bool { return b.lost })
		require.Empty(t, story, strings.Join(story, "\n"))
		t.Logf("%+v: %d states", r, states)
	}
}

func TestABookGoesOnWithANodeGoneAndTwoRebooted(t *testing.T) {
	effort.NeedsLong(t)
	story, _ := search(newBook(), bookRules{entries: 2, elections: 1, reboots: 2, generations: 2, proposals: 1}.steps, func(b book) bool {
		last := b.entries[b.confirmed]
		return b.reboots == 2 && last.term > termsPerGeneration && last.acks == 0b110 && last.parent != 0 &&
			b.nodes[0].term == 1 && !b.nodes[0].rebooted
	})
	require.NotEmpty(t, story)
}

func TestEachRuleOfTheBookIsNeeded(t *testing.T) {
	effort.NeedsFull(t)
	for broken, r := range map[string]bookRules{
		"a majority confirms":                           {entries: 2, elections: 1, reboots: 1, generations: 1},
		"any other node is enough":                      {entries: 2, elections: 1, reboots: 1, generations: 1, proposals: 2},
		"a node is added before it has caught up":       {entries: 2, elections: 1, reboots: 1, generations: 1, proposals: 3},
		"only the old set is awaited during a proposal": {entries: 3, elections: 1, reboots: 1, generations: 1, proposals: 3},
		"the pool takes an older term":                  {entries: 2, elections: 1, reboots: 1, generations: 1, proposals: 2},
		"a new leader only reads the holders":           {entries: 3, elections: 2, reboots: 1, generations: 1, proposals: 2},
		"a rebooted node follows any leader":            {entries: 3, elections: 1, reboots: 1, proposals: 1},
		"a node votes below its floor":                  {entries: 2, elections: 1, reboots: 1, generations: 1, proposals: 1},
	} {
		t.Run(broken, func(t *testing.T) {
			if r.elections+r.proposals > 3 {
				effort.NeedsLong(t)
			}
			r.broken = broken
			story, states := search(newBook(), r.steps, func(b book) bool { return b.lost })
			require.NotEmpty(t, story, "%d states", states)
			t.Log("\n" + strings.Join(story, "\n"))
		})
	}
}
