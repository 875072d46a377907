package witness

// Five seats run Raft, and lose power. Seat 0 does not answer afterwards, although it may only be cut
// off. Seats 1 and 2 come back with old disks, and so may one of seat 0's two siblings.
//
//  1. An election or a commit takes four seats, or three that have each given notice for that very term.
//  2. A seat gives notice by having both its siblings sync the term.
//  3. The other four recover without it once both its siblings have answered. Each sibling
//     then refuses notice of any term below the recovery's.
//  4. They go on only if the best of their logs is of a later term than any notice that they heard of.
//
// Only seat 0's notices are in the model, since the siblings of seats 1 and 2 may have lost theirs.
// With a liar, only what four seats hold is promised, and only seat 2 has an old disk. The
// liar votes for anyone, acknowledges anything and hides what it has. It does not fork the log.

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

const (
	absent        = 0
	nobody        = -1
	everySeat set = 0b11111
)

type seatRules struct {
	// elections bounds those before the power cut, and later those after it.
	entries, elections, later uint8
	// electors are the only sets of seats that may elect, if there are any.
	electors []set
	liar     int
	broken   string
}

type seat struct {
	term, log uint8
	leads     bool
}

type sibling struct {
	notice, refusesBelow uint8
	answered             bool
}

type phase uint8

// A pool goes through these in order.
const (
	running phase = iota
	recovering
	resumed
)

type pool struct {
	tree
	seats    [5]seat
	siblings [2]sibling
	// owners has the one seat that may lead each term, plus one, once it has done so.
	owners [16]uint8
	// given has a bit for each term for which seat 0 has given notice.
	given uint16
	// heard is the latest notice that the recovery has heard of.
	heard uint8
	phase phase
	// The recovery resumes in target, and backs no candidate below floor.
	target, floor uint8
	elections     uint8
	siblingHarmed bool
}

func (p *pool) counts(n int) bool { return p.phase != recovering || n == absent }

// decides reports whether some seats are enough for a term.
func (r seatRules) decides(p *pool, seats set, term uint8) bool {
	given := p.given>>term&1 != 0 || r.broken == "a notice covers earlier terms" && p.given>>term != 0
	if seats.has(absent) && !given && r.liar != absent {
		return seats.size() >= 4
	}
	return seats.size() >= 3
}

func (r seatRules) steps(p pool, next func(pool, step)) {
	for n := range p.seats {
		if p.counts(n) {
			r.write(p, n, next)
			r.elect(p, n, next)
		}
	}
	for e := uint8(1); e <= p.made; e++ {
		acks := p.entries[e].acks
		if r.liar != nobody {
			acks |= only(r.liar)
		}
		if to := p; acks.size() >= 4 || r.liar == nobody && r.decides(&p, acks, p.entries[e].term) ||
			r.broken == "three commit with no notice" && acks.size() == 3 {
			to.confirm(e)
			next(to, step{"entry %d is confirmed by %05b", e, uint8(acks)})
		}
	}
	r.giveNotice(p, next)
	r.recover(p, next)
}

func (r seatRules) write(p pool, n int, next func(pool, step)) {
	s := p.seats[n]
	if to := p; s.leads && p.made < r.entries {
		to.seats[n].log = to.add(s.log, s.term, n)
		next(to, step{"seat %d makes entry %d", uint8(n), to.made})
	}
	for e := uint8(1); e <= p.made && n != r.liar; e++ {
		if to, term := p, p.entries[e].term; term >= s.term {
			to.seats[n] = seat{term, to.take(s.log, e, n), s.leads && term == s.term}
			next(to, step{"seat %d stores entry %d", uint8(n), e})
		}
	}
}

// An election may skip terms, as failed ones would have done.
func (r seatRules) elect(p pool, n int, next func(pool, step)) {
	if p.elections == [...]uint8{r.elections, 0, r.later}[p.phase] {
		return
	}
	for voters := set(1); voters < everySeat; voters++ {
		if r.electors != nil && !slices.Contains(r.electors, voters) {
			continue
		}
		term, backed := uint8(0), voters.has(n) && !p.before(p.seats[n].log, p.floor)
		for v, voter := range p.seats {
			if voters.has(v) && v != r.liar {
				term, backed = max(term, voter.term), backed && !p.before(p.seats[n].log, voter.log)
			}
		}
		for _, skip := range []uint8{1, 3} {
			if !backed || voters.size() < 3 {
				continue
			}
			to := p
			if to.owners[term+skip] = uint8(n + 1); p.owners[term+skip] != 0 && to.owners != p.owners {
				continue
			}
			if !r.decides(&p, voters, term+skip) && r.broken != "three elect with no notice" {
				// The notice comes first, and it is all that the vote waits for.
				if !r.storeNotice(&to, 0, term+skip) || !r.storeNotice(&to, 1, term+skip) {
					continue
				}
				to.given |= 1 << (term + skip)
			}
			to.elections++
			for v := range p.seats {
				if voters.has(v) {
					to.seats[v].term, to.seats[v].leads = term+skip, v == n
				}
			}
			next(to, step{"seat %d is elected by %05b", uint8(n), uint8(voters)})
		}
	}
}

func (r seatRules) storeNotice(p *pool, i int, term uint8) (stored bool) {
	if i == 1 && r.broken == "one sibling takes the notice" {
		return true
	}
	s := &p.siblings[i]
	if term < s.refusesBelow && r.broken != "a sibling takes notices after it has answered" {
		return false
	}
	s.notice = max(s.notice, term)
	return true
}

func (r seatRules) giveNotice(p pool, next func(pool, step)) {
	if term, to := p.seats[absent].term, p; term > 0 && r.liar == nobody {
		if r.storeNotice(&to, 0, term) && r.storeNotice(&to, 1, term) {
			to.given |= 1 << term
		}
		next(to, step{text: "seat 0 gives notice for term %d", a: term})
	}
	if !p.siblingHarmed {
		p.siblings[0].notice, p.siblings[0].refusesBelow, p.siblingHarmed = 0, 0, true
		next(p, step{text: "a sibling's disk goes back"})
	}
}

func (r seatRules) recover(p pool, next func(pool, step)) {
	switch p.phase {
	case running:
		r.losePower(p, next)
	case recovering:
		for i, s := range p.siblings {
			if to := p; !s.answered {
				to.siblings[i].answered, to.siblings[i].refusesBelow = true, p.target
				if r.liar != absent {
					to.heard = max(p.heard, s.notice)
				}
				next(to, step{"sibling %d answers that it has notice of term %d", uint8(i), s.notice})
			}
		}
		superseded := p.heard == 0 || p.entries[p.floor].term > p.heard
		if r.broken == "a log of the notice's own term will do" {
			superseded = p.entries[p.floor].term >= p.heard
		}
		if p.siblings[0].answered && p.siblings[1].answered && superseded {
			p.phase, p.elections = resumed, 0
			next(p, step{"four resume in term %d, from entry %d", p.target, p.floor})
		}
	}
}

// losePower puts the old disks back to an entry that they held, and takes the recovery to where it asks the siblings.
func (r seatRules) losePower(p pool, next func(pool, step)) {
	for e := range p.made + 1 {
		to := p
		to.phase, to.elections = recovering, 0
		for n := 1; n < len(p.seats); n++ {
			if n == 2 || n == 1 && r.liar != absent {
				to.seats[n] = seat{}
				if p.entries[e].acks.has(n) && n != r.liar {
					to.seats[n] = seat{term: p.entries[e].term, log: e}
				}
			}
			to.target, to.floor = max(to.target, to.seats[n].term+1), p.later(to.floor, to.seats[n].log)
		}
		for n := 1; n < len(p.seats); n++ {
			to.seats[n].term, to.seats[n].leads = to.target, false
		}
		next(to, step{text: "the power fails, and old disks end at entry %d", a: e})
	}
}

// In twoLaterElections the absent seat can come back and win.
var twoLaterElections = seatRules{entries: 3, elections: 1, later: 2, electors: []set{0b00111, 0b01110}}

var seatBounds = []seatRules{
	{entries: 2, elections: 1, later: 1},
	{entries: 3, elections: 1, later: 1},
	twoLaterElections,
}

func TestFourSeatsLoseNoAnswerWithoutTheFifth(t *testing.T) {
	for name, liar := range map[string]int{"no liar": nobody, "the absent one lies": absent, "a rival lies": 1} {
		t.Run(name, func(t *testing.T) {
			effort.NeedsFull(t)
			for _, r := range seatBounds[:effort.Pick(1, 1, len(seatBounds))] {
				r.liar = liar
				story, states := search(pool{}, r.steps, func(p pool) bool { return p.lost })
				require.Empty(t, story, strings.Join(story, "\n"))
				t.Logf("%+v: %d states", r, states)
			}
		})
	}
}

func TestFourSeatsGoOnFromAnAnswerThatTheFifthHeld(t *testing.T) {
	story, _ := search(pool{}, seatRules{entries: 2, elections: 1, later: 1, liar: nobody}.steps, func(p pool) bool {
		return p.phase == resumed && p.confirmed == 2 && p.entries[2].term > p.target && p.entries[2].parent == 1 && p.entries[1].acks == 0b01111
	})
	require.NotEmpty(t, story)
}

func TestEachRuleOfTheSeatsIsNeeded(t *testing.T) {
	effort.NeedsFull(t)
	for broken, r := range map[string]seatRules{
		"three commit with no notice":                   {entries: 2, elections: 1, later: 1},
		"three elect with no notice":                    twoLaterElections,
		"a notice covers earlier terms":                 {entries: 2, elections: 1, later: 1},
		"one sibling takes the notice":                  {entries: 2, elections: 1, later: 1},
		"a sibling takes notices after it has answered": {entries: 2, elections: 1, later: 1},
		"a log of the notice's own term will do":        {entries: 3, elections: 1, later: 1},
	} {
		t.Run(broken, func(t *testing.T) {
			if r.entries > 2 {
				effort.NeedsLong(t)
			}
			r.broken, r.liar = broken, nobody
			story, states := search(pool{}, r.steps, func(p pool) bool { return p.lost })
			require.NotEmpty(t, story, "%d states", states)
			t.Log("\n" + strings.Join(story, "\n"))
		})
	}
}
