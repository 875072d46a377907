package witness

// Five seats take a leader's entries. Seat 1 loses power and recovers without seat 0, which may only be cut off. It asks each
// other node at any moment. Seats 1 and 2 may get old disks, and so may one mirror of seat 0's and one of seat 3's.
//
//  1. A notice is given once two of its seat's mirrors keep it, or three rivals, each at its seat or at two mirrors.
//  2. Three seats decide only by what they have said since their notices were given.
//  3. A seat promises only near a term that four seats have reached, or three by the second rule.
//  4. A seat ends its notice once it has stopped counting on it, and four hold all that it held by then.
//
// The recovery goes on if the last notice of seat 0's that it hears of has ended. It must then know of every
// entry that seat 1 has helped or will help to commit, and skip every term in which seat 1 has promised. The seat is
// then as good as one that never lost power, and the rest is Raft.
//
// Only seat 0's notices are in the model, since the parties of seats 1 and 2 may have lost theirs.
// With a liar, only what four seats hold is promised, and only seat 1 has an old disk.

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

const (
	absent, recoverer, nobody = 0, 1, -1
	// After the five seats come two mirrors of seat 0's, and two of seat 3's.
	seats, ownMirror, rivalsMirror, nodes = 5, 5, 7, 9
)

// The nodes answer in one of these orders, with any steps between.
var orders = [...][nodes - 1]uint8{{5, 6, 7, 8, 4, 3, 2, 1}, {1, 2, 3, 4, 8, 7, 6, 5}, {6, 3, 8, 2, 5, 4, 7, 1}}

type seatRules struct {
	entries, terms, notices uint8
	liar, order             int
	// upgraded starts from disks that know of no notice, although three seats have committed an entry.
	upgraded bool
	broken   string
}

// A notice is odd once it has ended.
type disk struct{ held, term, notice uint8 }

type stage uint8

const (
	unused stage = iota
	asked
	given
)

type pool struct {
	disks [nodes]disk
	// said is each seat's last word, which outlives its process and its disk. fresh are those that have spoken since the notice was given.
	said  [seats]disk
	fresh set
	// noticed is seat 0's last word while its notice was given. A rival may count by it long afterwards.
	noticed        disk
	stage          stage
	through        uint8
	lastEnded      uint8 // the worst notice that an old disk can show
	rebooted       set
	answered       set // of the seats
	answers        uint8
	heard          disk
	owed, promised uint8 // by seat 1
}

func (r seatRules) first() (p pool) {
	if r.upgraded {
		p.disks[0].held, p.disks[1].held, p.disks[2].held, p.owed = 1, 1, 1, 1
		p.said[0].held, p.said[1].held, p.said[2].held, p.through = 1, 1, 1, 1
		return p
	}
	p.disks[absent].notice, p.disks[ownMirror].notice, p.disks[ownMirror+1].notice, p.lastEnded = 1, 1, 1, 1
	return p
}

// decided reports whether enough seats, with seat 1 among them, have said something.
func (r seatRules) decided(p *pool, has func(disk) bool) bool {
	var all set
	for n, said := range p.said {
		if has(said) || n == r.liar {
			all |= only(n)
		}
	}
	bare := all &^ only(absent)
	if r.broken != "what was said before the notice counts" && bare.size() < 3 {
		bare &= p.fresh
	}
	if has(p.noticed) {
		bare |= only(absent)
	}
	if r.broken == "three decide with no notice" {
		bare = all
	}
	return all.has(recoverer) && all.size() >= 4 || r.liar == nobody && bare.has(recoverer) && bare.size() >= 3
}

func (r seatRules) steps(p pool, next func(pool, step)) {
	for n := range uint8(seats) {
		if !p.rebooted.has(int(n)) && !p.answered.has(int(n)) && int(n) != r.liar { // An answer comes from a later term.
			r.work(p, n, next)
		}
	}
	if to := p; p.owed < r.entries && r.decided(&p, func(d disk) bool { return d.held > p.owed }) {
		to.owed++
		next(to, step{text: "entry %d is committed", a: to.owed})
	}
	near := p.promised == 0 || r.broken == "a seat promises in any term" || r.decided(&p, func(d disk) bool { return d.term >= p.promised })
	if to := p; near && r.terms > 0 && p.promised <= r.terms && !p.rebooted.has(recoverer) {
		to.promised++
		next(to, step{text: "seat 1 promises in term %d", a: to.promised})
	}
	if r.liar == nobody {
		r.giveNotice(p, next)
	}
	r.recover(p, next)
}

func (r seatRules) work(p pool, n uint8, next func(pool, step)) {
	speak := func(to pool, how step) {
		to.said[n] = disk{held: to.disks[n].held, term: to.disks[n].term}
		if p.stage == given && n == absent {
			to.noticed = to.said[n]
		} else if p.stage == given {
			to.fresh |= only(int(n))
		}
		next(to, how)
	}
	speak(p, step{text: "seat %d speaks", a: n})
	if to := p; p.disks[n].held < r.entries {
		to.disks[n].held++
		speak(to, step{"seat %d holds entry %d", n, to.disks[n].held})
	}
	if to := p; p.disks[n].term < r.terms {
		to.disks[n].term++
		speak(to, step{"seat %d reaches term %d", n, to.disks[n].term})
	}
}

func (r seatRules) kept(p *pool) bool {
	keeps := func(n int) bool { return p.disks[n].notice == p.disks[absent].notice }
	pair := func(n int, either string) bool { return keeps(n) && (keeps(n+1) || r.broken == either) }
	rivals := 2 // Seats 1 and 2 keep every notice, and forget it.
	for n := 3; n < seats; n++ {
		if keeps(n) || n == 3 && pair(rivalsMirror, "one mirror keeps it for a rival") {
			rivals++
		}
	}
	return pair(ownMirror, "one mirror keeps the notice") || rivals >= 3 || rivals == 2 && r.broken == "two rivals keep the notice"
}

func (r seatRules) giveNotice(p pool, next func(pool, step)) {
	own := p.disks[absent]
	for n := uint8(3); n < nodes; n++ {
		if slices.Contains(orders[r.order][:p.answers], n) && p.stage != asked { // Nobody will read it.
			continue
		}
		if to := p; own.notice%2 == 0 || n == ownMirror || n == ownMirror+1 { // Rivals do not store one that has ended.
			to.disks[n].notice = own.notice
			next(to, step{"node %d keeps notice %d", n, own.notice})
		}
	}
	spare := 0
	for _, said := range p.said {
		if max(said.held, said.term) >= p.through {
			spare++
		}
	}
	to := p
	switch {
	case p.stage == asked && r.kept(&p):
		to.stage, to.fresh = given, 0
		next(to, step{text: "the notice is given"})
	case p.stage == given:
		to.stage, to.through = unused, max(own.held, own.term)
		next(to, step{text: "seat 0 stops counting on its notice"})
	case p.stage == unused && own.notice/2 < r.notices:
		to.stage, to.disks[absent].notice = asked, own.notice/2*2+2
		next(to, step{text: "seat 0 asks for a notice"})
	}
	stopped := p.stage == unused || r.broken == "a notice ends while it is counted on"
	if stopped && (spare >= 4 || r.broken == "a notice ends before four hold its entries") {
		p.disks[absent].notice, p.lastEnded = own.notice|1, own.notice|1
		next(p, step{text: "seat 0 ends its notice"})
	}
}

func (r seatRules) recover(p pool, next func(pool, step)) {
	harmed := []uint8{recoverer, 2, ownMirror, rivalsMirror}
	if r.liar != nobody {
		harmed = harmed[:1]
	}
	for _, n := range harmed {
		to := p
		if to.disks[n] = (disk{notice: min(p.disks[n].notice, p.lastEnded)}); n < seats {
			to.rebooted |= only(int(n))
		}
		next(to, step{"the disk of node %d goes back to notice %d", n, to.disks[n].notice})
	}
	if p.rebooted.has(recoverer) && p.answers < nodes-1 {
		n := orders[r.order][p.answers]
		if n < seats {
			p.answered |= only(int(n))
		}
		d := p.disks[n]
		p.answers, p.heard = p.answers+1, disk{max(p.heard.held, d.held), max(p.heard.term, d.term), max(p.heard.notice, d.notice)}
		next(p, step{text: "node %d answers", a: n})
	}
}

func (r seatRules) resumes(p pool) bool {
	ended := p.heard.notice%2 == 1 || r.liar != nobody || p.heard.notice == 0 && r.broken == "no word is no notice"
	return p.answers == nodes-1 && ended
}

// A recovery skips one term past the last that it hears of.
func (r seatRules) forgets(p pool) bool {
	return r.resumes(p) && (p.heard.held < p.owed || p.heard.term+1 < p.promised)
}

func TestFourSeatsLoseNoAnswerWithoutTheFifth(t *testing.T) {
	effort.NeedsFull(t)
	bounds := []seatRules{
		{entries: 2, liar: absent},
		{entries: 2, liar: 2},
		{terms: 2, liar: 2},
		{entries: 1, liar: nobody, upgraded: true},
		{entries: 1, notices: 1, liar: nobody},
		{terms: 1, notices: 1, liar: nobody},
		{entries: 1, notices: 1, liar: nobody, order: 1},
		{entries: 1, notices: 1, liar: nobody, order: 2},
	}
	for _, r := range bounds[:effort.Pick(4, 4, len(bounds))] {
		story, states := search(r.first(), r.steps, r.forgets)
		require.Empty(t, story, strings.Join(story, "\n"))
		t.Logf("%+v: %d states", r, states)
	}
}

func TestFourSeatsGoOnOnceANoticeHasEnded(t *testing.T) {
	r := seatRules{entries: 1, liar: nobody, upgraded: true}
	story, _ := search(r.first(), r.steps, r.resumes)
	require.NotEmpty(t, story)
}

func TestEachRuleOfTheSeatsIsNeeded(t *testing.T) {
	effort.NeedsFull(t)
	for broken, r := range map[string]seatRules{
		"three decide with no notice":                {entries: 1},
		"one mirror keeps the notice":                {entries: 1, notices: 1},
		"two rivals keep the notice":                 {entries: 1, notices: 1},
		"one mirror keeps it for a rival":            {entries: 1, notices: 1},
		"what was said before the notice counts":     {entries: 1, notices: 1},
		"a seat promises in any term":                {terms: 1},
		"a notice ends while it is counted on":       {entries: 1, notices: 1},
		"a notice ends before four hold its entries": {entries: 1, upgraded: true},
		"no word is no notice":                       {entries: 1, upgraded: true},
	} {
		t.Run(broken, func(t *testing.T) {
			if r.notices > 0 {
				effort.NeedsLong(t)
			}
			r.broken, r.liar = broken, nobody
			story, states := search(r.first(), r.steps, r.forgets)
			require.NotEmpty(t, story, "%d states", states)
			t.Log("\n" + strings.Join(story, "\n"))
		})
	}
}
