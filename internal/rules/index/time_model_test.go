package index

// This file holds a model of the rule for time, which shares no code with the index, and the
// mistakes that can be planted in it. time_schedules_test.go runs both through the same faults.

import "slices"

// times is what a rule says after a reading. All are in microseconds.
type times struct{ run, pool, earliest, present, latest int64 }

// timekeeper is a rule for time. Providers are numbered from zero.
type timekeeper interface {
	hear(provider int, c Clock)
	times() times
}

type mistake string

const (
	noMistake         mistake = ""
	majorityLeaps     mistake = "a majority's clocks are enough for a leap"
	allButOneLeap     mistake = "a leap needs all providers but one"
	noBreaks          mistake = "a recent reading is always current"
	oneBreak          mistake = "one provider's break outdates the others' readings"
	noOwnBreak        mistake = "a provider's own break outdates nothing for a leap"
	fewTakeBack       mistake = "fewer than a majority can lower the latest time"
	fastestStopwatch  mistake = "one stopwatch is believed"
	countsFromItsTurn mistake = "a count starts at its reading's turn in the log"
	bareMiddle        mistake = "the present is the middle of the clocks and no more"
	stepsCount        mistake = "a clock that is set ahead under a running stopwatch moves the present"
	noCorrections     mistake = "a step ahead never counts, even at a clock that no quorum has borne out"
	presentOnlyRises  mistake = "the present never goes back"
	runTimeLeaps      mistake = "run time gains a whole leap"
)

type modelWatch struct {
	last                               Clock
	count, stepped, at, broke, expires int64
	inRound, borneOut                  bool
}

type timeModel struct {
	mistake
	watches []modelWatch
	t       times
	// turn counts readings and round rounds.
	turn, round, runAtRound, utmost int64
}

func (m *timeModel) times() times { return m.t }

// highest returns the kth highest value among the recent readings from a turn on, or zero, and how many those are.
func (m *timeModel) highest(k int, from int64, of func(modelWatch) int64) (value int64, among int) {
	var values []int64
	for _, w := range m.watches {
		if w.expires > m.round && w.at >= from {
			values = append(values, of(w))
		}
	}
	if slices.Sort(values); k <= len(values) {
		value = values[len(values)-k]
	}
	return value, len(values)
}

// unless returns right, or wrong if the model makes that mistake.
func unless[T any](m *timeModel, made mistake, wrong, right T) T {
	if m.mistake == made {
		return wrong
	}
	return right
}

func (m *timeModel) hear(provider int, c Clock) {
	m.turn++
	w, all := &m.watches[provider], len(m.watches)
	passed := c.Elapsed - w.last.Elapsed
	if step := c.Now - w.last.Now - passed; max(step, -step) > 2*second || c.Now <= m.t.present+2*second {
		w.stepped = max(0, min(w.stepped+step, c.Now-m.t.present))
	}
	if c.Stopwatch != w.last.Stopwatch {
		w.count, w.stepped, w.broke, w.borneOut = 0, 0, m.turn, false
	} else if w.count += passed; max(passed, c.Now-w.last.Now, w.last.Now-c.Now) > 2*second {
		w.broke = m.turn
	}
	if !w.borneOut && m.mistake != noCorrections {
		w.stepped = 0
	}
	w.count = max(w.count, unless(m, countsFromItsTurn, m.t.earliest, min(c.Heard, m.t.earliest)))
	w.last, w.at, w.expires, w.inRound = c, m.turn, m.round+int64(all)+1, true
	m.move(w)

	heard := 0
	for _, w := range m.watches {
		if w.inRound {
			heard++
		}
	}
	if heard > all/2 {
		m.round, m.t.run = m.round+1, max(m.t.run, m.runAtRound+second/10)
		m.runAtRound = m.t.run
		for i := range m.watches {
			m.watches[i].inRound = false
		}
	}
}

func (m *timeModel) move(own *modelWatch) {
	all, t, ownBreak := len(m.watches), &m.t, own.broke
	majority := all/2 + 1
	two := min(2, majority)
	clock := func(k int, from int64) int64 {
		value, _ := m.highest(k, from, func(w modelWatch) int64 { return w.last.Now })
		return value
	}
	broke, recent := m.highest(unless(m, oneBreak, 1, two), 0, func(w modelWatch) int64 { return w.broke })
	if recent < majority {
		return
	}
	broke, ownBreak = unless(m, noBreaks, 0, broke), unless(m, noBreaks, 0, unless(m, noOwnBreak, 0, ownBreak))

	quorum := max(majority, min(majority+1, all-1))
	quorum = unless(m, majorityLeaps, majority, unless(m, allButOneLeap, max(majority, all-1), quorum))
	apart, among := m.highest(quorum, max(broke, ownBreak), func(w modelWatch) int64 { return min(w.last.Now-own.last.Now, own.last.Now-w.last.Now) })
	own.borneOut = own.borneOut || among >= quorum && apart >= -2*second
	if t.pool == 0 {
		t.earliest = clock(majority, 0)
	}
	measured, _ := m.highest(unless(m, fastestStopwatch, 1, two), 0, func(w modelWatch) int64 { return w.count })
	gain := max(0, max(min(measured, clock(1, 0)), clock(quorum, max(broke, ownBreak)))-t.earliest)
	t.earliest, t.run = t.earliest+gain, t.run+unless(m, runTimeLeaps, gain, min(gain, 2*second))
	t.pool = max(t.pool, min(t.earliest, clock(majority, 0)))

	middle, _ := m.highest(recent/2+1, 0, func(w modelWatch) int64 { return w.last.Now - unless(m, stepsCount, 0, w.stepped) })
	middle = max(unless(m, bareMiddle, 0, t.earliest), middle)
	t.present = unless(m, presentOnlyRises, max(t.present, middle), middle)

	_, current := m.highest(1, broke, func(modelWatch) int64 { return 0 })
	if utmost := clock(max(1, current-majority+1), broke); current >= majority || utmost > m.utmost || m.mistake == fewTakeBack {
		m.utmost = utmost
	}
	t.latest = max(t.present, m.utmost)
}
